package schedule

import (
	"testing"
	"time"
)

func TestOnlyIdleCoresAreSpentOnDenseCoding(t *testing.T) {
	const tb, mbps = 1e12, 125_000
	for _, c := range []struct {
		site  string
		rate  float64
		load  time.Duration
		slots int
		want  bool
	}{
		{"240 cores behind slow links", 6 * 100 * mbps, 100 * time.Hour, 240, true},
		{"the same, with maps for the whole night", 6 * 100 * mbps, 800 * time.Hour, 240, false},
		{"the same, behind fast links", 6 * 1000 * mbps, 0, 240, false},
		{"3,200 cores behind fast links", 6 * 1000 * mbps, 100 * time.Hour, 3200, true},
		{"one whose links are not measured", 0, 0, 3200, false},
	} {
		if got := paysToCodeDensely(tb, c.rate, c.load, c.slots); got != c.want {
			t.Errorf("%s: dense=%t", c.site, got)
		}
	}
}

func TestBytesAreSpentOnQuickCodingOnlyWhereNoLinkCanBind(t *testing.T) {
	const gbps = 125_000_000
	for name, c := range map[string]struct {
		rates        []int64
		links, slots int
		want         bool
	}{
		"a lone site":                      {nil, 0, 3200, true},
		"few slots behind fast links":      {[]int64{2 * gbps, 2 * gbps}, 2, 8, true},
		"a large site behind the same":     {[]int64{2 * gbps, 2 * gbps}, 2, 240, false},
		"one slow link":                    {[]int64{gbps / 25, 10 * gbps}, 2, 2, false},
		"a link that is down, or untested": {[]int64{10 * gbps}, 2, 2, false},
		"no news of the sites yet":         {nil, -1, 2, false},
	} {
		if got := paysToCodeQuickly(c.rates, c.links, c.slots); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
