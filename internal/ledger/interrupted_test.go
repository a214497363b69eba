package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestAnInterruptedLoadKeepsItsSplitsForAWhileAndCannotBeCommitted(t *testing.T) {
	f := setUp(t)
	begin := func(resumable bool, sources ...tabledb.Source) tabledb.Loading {
		return ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: sources, Resumable: resumable}))
	}
	life := func(load tabledb.Loading) ledger.Life { return ok(f.Fate(f.ctx, load.ID)).Life }
	plain, released, expired := begin(false, at(1, "day=1", "x")), begin(true, at(2, "day=2", "y")), begin(true, at(3, "day=3", "z"))
	for _, load := range []tabledb.Loading{plain, released, expired} {
		ok(0, f.InterruptLoad(f.ctx, load.ID))
		f.is(errOf(f.commit(load, numbers)), core.ErrFenced)
	}
	ok(0, f.site("b").Log.ReleaseInterrupted(f.ctx, released.ID))
	ok(0, f.tidyLogs("t", time.Now().Add(-time.Hour)))
	ok(f.Tidy(f.ctx))
	f.same([]ledger.Life{life(plain), life(released), life(expired)}, []ledger.Life{ledger.Dead, ledger.Alive, ledger.Alive})

	ok(0, f.Log.ReleaseInterrupted(f.ctx, released.ID))
	f.same([]ledger.Life{life(released), life(expired)}, []ledger.Life{ledger.Dead, ledger.Alive})
	ok(0, f.tidyLogs("t", time.Now().Add(time.Hour)))
	ok(0, f.InterruptLoad(f.ctx, expired.ID)) // a late repeat must not bring it back
	f.same(life(expired), ledger.Dead)

	dropped := begin(true, at(4, "day=4", "w"))
	ok(0, f.InterruptLoad(f.ctx, dropped.ID))
	f.add("a", plainly, at(5, "day=5", "v"))
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=5"}, 0))
	ok(0, f.tidyLogs("t", time.Time{}))
	f.same(life(dropped), ledger.Alive)
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0))
	ok(0, f.tidyLogs("t", time.Time{}))
	f.same(life(dropped), ledger.Dead)
}

func TestALoadWhoseRerunCameFirstLeavesNoWarningAndNoSplits(t *testing.T) {
	f := setUp(t)
	first := f.command(1)
	killed := ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Run: first.notice.Run, Sources: []tabledb.Source{first.source("day=1")}, Resumable: true}))
	f.command(1).succeed("day=1")
	ok(0, f.InterruptLoad(f.ctx, killed.ID))
	f.same(len(ok(f.Table(f.ctx, "t")).OpenFailedLoads()), 0)
	f.same(ok(f.Fate(f.ctx, killed.ID)).Life, ledger.Dead)
}

// A load that is refused at its beginning for that reason leaves no failed load, so one that learns of it later must not either.
func TestALoadThatLostARaceForItsFilesDoesNotStopTheSeal(t *testing.T) {
	f := setUp(t)
	const day = "day=2027-01-04"
	seal := func(site piece.Site) error { return f.Seal(f.ctx, "t", tabledb.Seal{Site: site, Partition: day}) }
	offers := map[piece.Site][]tabledb.Source{"b": {at(2, day, "x")}, "c": {at(3, day, "x"), at(4, day, "y")}}
	runs := map[piece.Site]tabledb.Run{"b": f.command(1).notice.Run, "c": f.command(1).notice.Run}
	offer := func(site piece.Site) (tabledb.Loading, error) {
		return f.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), tabledb.Offer{Run: runs[site], Sources: offers[site]})
	}
	var open []tabledb.Loading
	for site := range offers {
		open = append(open, ok(offer(site)))
	}
	f.add("a", plainly, at(1, day, "x"))
	for _, load := range open {
		ok(0, f.AbandonLoad(f.ctx, load.ID))
		f.is(errOf(offer(load.Site)), core.ErrInvalid)
	}
	f.is(seal("b"), nil)
	f.is(seal("c"), core.ErrInvalid) // the table still lacks one of its files
}

// The ledger's time is ahead of this machine's, as it is of one whose clock is behind.
func TestWhatASlowClockInterruptsOrReplacesIsKeptForItsWholeTime(t *testing.T) {
	f := setUp(t)
	now := time.Now().AddDate(0, 0, 40)
	f.is(f.SetClock(f.ctx, core.Clock{At: now}), nil)
	killed := ok(f.BeginLoad(f.ctx, "u", "a/0", tabledb.Offer{Sources: []tabledb.Source{at(1, "day=1", "x")}, Resumable: true}))
	f.is(f.InterruptLoad(f.ctx, killed.ID), nil)
	old := f.add("a", plainly, at(2, "day=1", "y"))
	f.add("a", replacing, at(2, "day=1", "fixed"))
	f.is(f.tidyLogs("u", now.Add(-time.Hour)), nil)
	f.is(f.ReleaseReplaced(f.ctx, now.Add(-time.Hour)), nil)
	f.same([]ledger.Life{f.life(killed.ID), f.life(old.ID)}, []ledger.Life{ledger.Alive, ledger.Kept})
}

func TestALoadOfAllButOneOfAKilledLoadsFilesIsNotItsRerun(t *testing.T) {
	const first, second = "day=2027-01-03", "day=2027-01-04"
	for _, count := range []int{31, 32, 500} {
		for _, whole := range []bool{false, true} {
			t.Run(fmt.Sprint(count, whole), func(t *testing.T) {
				f := setUp(t)
				var most []string
				for n := range count {
					most = append(most, fmt.Sprint(first, "/n=", n))
				}
				f.command(1).begin(append(slices.Clone(most), second)...)
				want, sealing := []string{second}, core.ErrLoading
				if whole {
					most, want, sealing = append(most, second, second+"/n=1"), []string{}, nil
				}
				f.command(1).succeed(most...)
				f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: second}), sealing)
				f.expire()
				f.same(f.owed("a"), want)
			})
		}
	}
}
