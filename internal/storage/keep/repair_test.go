package keep

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

type peers = map[piece.Site]peer

var (
	well    = peer{condition: steady, rate: 1, room: 1}
	lacking = peer{condition: steady, rate: 1, room: 1, lacks: map[tabledb.JobID]fileSet{"job": fileSet{}.with(0)}}
)

func sitesOf(letters string) (sites []piece.Site) {
	for _, letter := range letters {
		sites = append(sites, piece.Site(letter))
	}
	return sites
}

func TestWhatIsCopiedAndWhatIsDropped(t *testing.T) {
	away, late, lost := peer{condition: dark}, peer{condition: overdue}, peer{condition: gone}
	returned, cut, full := peer{condition: back, rate: 1, room: 1}, peer{condition: steady, room: 1}, peer{condition: steady, rate: 1, room: 0.01}
	spoke := peer{condition: steady, rate: 1, room: 1, cut: sitesOf("c")}
	for name, c := range map[string]struct {
		sites                           peers
		named, former, draining, barred string
		// want has "a>c" for a copy, "a>c!" for an urgent one, and "a-c" where a drops the copy at c.
		want string
	}{
		"all is well":                   {sites: peers{"a": well, "b": well, "c": well}, named: "ab"},
		"a holder is only dark":         {sites: peers{"a": away, "b": well, "c": well}, named: "ab"},
		"a holder is overdue":           {sites: peers{"a": late, "b": well, "c": well}, named: "ab", want: "b>c"},
		"a holder is declared lost":     {sites: peers{"a": lost, "b": well, "c": well}, named: "ab", want: "b>c!"},
		"a holder was removed":          {sites: peers{"b": well, "c": well}, named: "ab", want: "b>c!"},
		"a holder was wiped":            {sites: peers{"a": lacking, "b": well, "c": well, "d": well}, named: "ab", want: "b>a!"},
		"a second site has joined":      {sites: peers{"a": well, "b": well}, named: "a", want: "a>b!"},
		"the nearest link is cut":       {sites: peers{"a": late, "b": well, "c": cut, "d": well}, named: "ab", want: "b>d"},
		"the first holder has no link":  {sites: peers{"a": spoke, "b": well, "c": well}, named: "ab", draining: "a", want: "b>c"},
		"it has one to another site":    {sites: peers{"a": spoke, "b": well, "c": well, "d": well}, named: "ab", draining: "a", want: "a>d"},
		"a site is nearly full":         {sites: peers{"a": late, "b": well, "c": well, "d": full}, named: "ab", want: "b>c"},
		"a rule bars a site":            {sites: peers{"a": late, "b": well, "c": well, "d": well}, named: "ab", barred: "c", want: "b>d"},
		"a rule bars another":           {sites: peers{"a": late, "b": well, "c": well, "d": well}, named: "ab", barred: "d", want: "b>c"},
		"a rule bars the only site":     {sites: peers{"a": lost, "b": well, "c": well}, named: "ab", barred: "c"},
		"both holders are drained":      {sites: peers{"a": well, "b": well, "c": well, "d": well}, named: "ab", draining: "ab", want: "a>c a>d"},
		"the drained holder is dark":    {sites: peers{"a": away, "b": well, "c": well}, named: "ab", draining: "a", want: "b>c"},
		"no other site is left":         {sites: peers{"a": late, "b": well}, named: "ab"},
		"no holder is left":             {sites: peers{"a": late, "b": lacking, "c": well}, named: "ab"},
		"a former holder comes last":    {sites: peers{"a": late, "b": well, "c": well, "d": well}, named: "ab", former: "c", want: "b>d"},
		"whichever that is":             {sites: peers{"a": late, "b": well, "c": well, "d": well}, named: "ab", former: "d", want: "b>c"},
		"but is better than none":       {sites: peers{"a": late, "b": well, "c": well}, named: "ab", former: "c", want: "b>c"},
		"the holder is still dark":      {sites: peers{"a": late, "b": well, "c": well}, named: "abc"},
		"it has only just returned":     {sites: peers{"a": returned, "b": well, "c": well}, named: "abc"},
		"it has returned":               {sites: peers{"a": well, "b": well, "c": well}, named: "abc", want: "a-c"},
		"it has returned empty":         {sites: peers{"a": lacking, "b": well, "c": well}, named: "abc", want: "b-a"},
		"it has been removed":           {sites: peers{"b": well, "c": well}, named: "abc", want: "b-a"},
		"a drained site never survives": {sites: peers{"a": well, "b": well, "c": well}, named: "abc", draining: "a", want: "b-a"},
		"nor does a former holder":      {sites: peers{"a": lacking, "b": well, "c": well}, named: "abc", former: "c", want: "b>a"},
		"a former holder goes first":    {sites: peers{"a": well, "b": well, "c": well}, named: "abc", former: "a", want: "b-a"},
		"all have dropped it before":    {sites: peers{"a": well, "b": well, "c": well}, named: "abcd", former: "abc", want: "a-c a-d"},
	} {
		bar := func(data permit.Data, site piece.Site, _ permit.Use) permit.Verdict {
			return map[bool]permit.Verdict{true: permit.No}[slices.Contains(data.Tables, "cards") && slices.Contains(sitesOf(c.barred), site)]
		}
		h := ledger.Holders{Sites: sitesOf(c.named), Former: sitesOf(c.former)}
		j := ledger.Job{ID: "job", Spec: ledger.Spec{Tables: []string{"cards"}}, Output: ledger.Output{Spread: []ledger.Spread{{Sites: h.Sites, Files: 1}}}}
		var got []string
		for self := range c.sites {
			seen := maps.Clone(c.sites)
			for _, site := range c.sites[self].cut {
				seen[site] = peer{condition: steady, room: 1}
			}
			r := (&situation{self: self, sites: seen, rules: permit.Rules{permit.Membership(sitesOf(c.draining), nil), bar}}).review(j)
			to, kind := r.receivers(0, piece.Hash{}, h)
			for _, site := range to {
				if r.concerns(j.Output, kind) {
					got = append(got, fmt.Sprint(self, ">", site, map[task]string{rescue: "!"}[kind]))
				}
			}
			for _, s := range r.surplus(0, h) {
				if r.concerns(j.Output, trim) {
					got = append(got, fmt.Sprint(self, "-", s.Site))
				}
			}
		}
		if slices.Sort(got); strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %q", name, got, c.want)
		}
	}
}

func TestReceiversShareTheFilesByLinkAndSpace(t *testing.T) {
	s := situation{self: "a", sites: peers{"a": well, "fast": {steady, 6, 0.5, nil, nil}, "slow": {steady, 1, 0.5, nil, nil}, "tight": {steady, 6, roomy / 2, nil, nil}}}
	const files = 10_000
	got := map[piece.Site]float64{}
	for i := range files {
		to, _ := s.review(ledger.Job{}).receivers(i, sha256.Sum256(fmt.Append(nil, i)), ledger.Holders{Sites: sitesOf("az")})
		got[to[0]] += 1.0 / files
	}
	for site, want := range map[piece.Site]float64{"fast": 0.6, "slow": 0.1, "tight": 0.3} {
		if math.Abs(got[site]-want) > 0.02 {
			t.Errorf("%s gets %.2f of the files, want %.2f", site, got[site], want)
		}
	}
}

func TestWhatPeopleAreToldOfAnOutage(t *testing.T) {
	now := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		members, dark, named string
		absence              Absence
		want                 string
	}{
		{"abc", "c", "ab", Absence{}, ""},
		{"a", "", "a", Absence{}, ""},
		{"abc", "", "a", Absence{}, "2 files can be reached at only one site; braid is making new copies"},
		{"ab", "b", "a", Absence{}, "2 files can be reached at only one site; no other site is up"},
		{"abc", "a", "abc", Absence{}, ""},
		{"abc", "a", "ab", Absence{Since: now.Add(-time.Hour)}, "without a, 2 files can be reached at only one site; braid waits for a return until 2027-01-05 06:00:00 UTC (in 3h0m0s)"},
		{"abc", "a", "ab", Absence{Since: now.Add(-5 * time.Hour)}, "only one site; braid is making new copies"},
		{"abc", "a", "ab", Absence{Since: now, Lost: true}, "only one site; braid is making new copies"},
		{"bc", "", "ab", Absence{}, "without a, 2 files can be reached at only one site; braid is making new copies"},
		{"abc", "ac", "ab", Absence{Since: now}, "no other site is up"},
		{"abc", "ab", "ab", Absence{Since: now}, "without a and b, 2 files can be reached at no site; there is no copy"},
	} {
		o := Outage{dark: sitesOf(c.dark), members: sitesOf(c.members), policy: defaults, recorded: map[string]Absence{"a": c.absence}}
		if !strings.Contains(c.members, "a") {
			o.rules, o.recorded = permit.Rules{permit.Membership(nil, sitesOf("a"))}, nil
		}
		var e Exposure
		exposed := o.Add(&e, ledger.Job{Output: ledger.Output{Spread: []ledger.Spread{{Sites: sitesOf(c.named), Files: 2}}}}, now)
		if state, next := e.Describe(now); exposed != (c.want != "") || !strings.Contains(state+"; "+next, c.want) {
			t.Errorf("%+v: got %t, %q, %q", c, exposed, state, next)
		}
	}
}

func TestAnOutputIsCopiedOnlyWithinItsRegion(t *testing.T) {
	j := ledger.Job{Spec: ledger.Spec{Tables: []string{"t"}}}
	for region, want := range map[string]string{"abc": "c", "abd": "d", "ab": ""} {
		s := situation{self: "b", sites: peers{"a": {condition: gone}, "b": well, "c": well, "d": well}}
		s.residency.ByTable = map[string]tabledb.Rule{"t": {Sites: sitesOf(region)}}
		if to, _ := s.review(j).receivers(0, piece.Hash{}, ledger.Holders{Sites: sitesOf("ab")}); !slices.Equal(to, sitesOf(want)) {
			t.Errorf("in the region %s the file goes to %v", region, to)
		}
	}
}
