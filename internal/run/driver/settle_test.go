package driver

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

func TestALateSiteMayLoadTheRestButNotForEver(t *testing.T) {
	for _, c := range []struct {
		name        string
		loadsFor    int // seconds, with a load in each
		sealed      bool
		startsAfter time.Duration
	}{
		{"one load", 1, false, quietFor},
		{"a loop of loads", 11, false, 10*time.Second + quietFor},
		{"loads that never stop", 1000, false, longestSettling},
		{"a seal", 1, true, 0},
	} {
		var s settling
		s.note(MissingInput{delays: []delay{{table: "t", site: "c", lack: unloaded, partitions: []string{"day=2027-01-04"}}}})
		table, began, waited := tabledb.Table{Name: "t"}, time.Now(), time.Duration(0)
		if c.sealed {
			table.Seals = []tabledb.Seal{{Site: "c", Partition: "day=2027-01-04"}}
		}
		for ; ; waited += time.Second {
			at := activity{Newest: piece.Position(min(int(waited/time.Second)+1, c.loadsFor))}
			if s.why([]tabledb.Table{table}, began.Add(waited), func(delay) activity { return at }) == "" {
				break
			}
		}
		if waited != c.startsAfter {
			t.Errorf("%s: the job starts after %v, want %v", c.name, waited, c.startsAfter)
		}
	}
}

func TestALateSiteWhoseLoadFailedMayLoadTheRestToo(t *testing.T) {
	table, day := tabledb.Table{Name: "t"}, map[piece.Site][]string{"c": {"day=2027-01-04"}}
	var v MissingInput
	v.add(table, unloaded, day)
	v.add(table, abandoned, day)
	var s settling
	if s.note(v); s.why([]tabledb.Table{table}, time.Now(), func(delay) activity { return activity{} }) == "" {
		t.Error("the job starts on the site's first file")
	}
}

func TestASiteThatWentOnLoadingWhileItWasCutOffHoldsNoJobOnItsReturn(t *testing.T) {
	now := time.Now()
	// each gives a load for every second from so many ago up to so many ago.
	each := func(from, to int) (loads []tabledb.Load) {
		for ago := from; ago >= to; ago-- {
			loads = append(loads, tabledb.Load{Committed: now.Add(-time.Duration(ago) * time.Second)})
		}
		return loads
	}
	for name, c := range map[string]struct {
		lacks []lack
		loads []tabledb.Load
		waits bool
	}{
		"its shippers never stopped":        {[]lack{unreached}, each(100, 0), false},
		"it has just begun to catch up":     {[]lack{unreached}, append(each(900, 600), each(20, 0)...), true},
		"it was down, and has yet to begin": {[]lack{unreached}, each(900, 600), true},
		"it also lacked the job's date":     {[]lack{unreached, unloaded, unreached}, each(100, 0), true},
	} {
		var s settling
		for _, lack := range c.lacks {
			s.note(MissingInput{delays: []delay{{table: "t", site: "c", lack: lack, partitions: []string{"day=2027-01-04"}}}})
		}
		why := s.why([]tabledb.Table{{Name: "t"}}, now, func(delay) activity { return activity{Steady: isSteady(c.loads, now)} })
		if why != "" != c.waits {
			t.Errorf("%s: the job waits for %q", name, why)
		}
	}
}
