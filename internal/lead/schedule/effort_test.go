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
