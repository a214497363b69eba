package ledger_test

import (
	"sync"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestASiteIsNotRemovedUntilItsFailedLoadIsForgone(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{1}))
	other := f.near()
	f.kv.overtake.Store(new(sync.OnceFunc(func() { other.command(1).tell(tabledb.GaveUp, "day=1") })))
	f.is(f.removeIfEmpty("a"), core.ErrChanged)
	f.is(f.removeIfEmpty("a"), core.ErrInvalid)
	ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
	f.is(f.removeIfEmpty("a"), core.ErrInvalid)
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	f.is(f.removeIfEmpty("a"), nil)
}

func TestWhatASiteOwedOutlivesItsRemovalByForceUntilAnySiteForgoesIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	f.command(1).tell(tabledb.GaveUp, "day=1")
	f.command(2).tell(tabledb.GaveUp, "day=2")
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{2}))
	ok(0, f.ForgetSite(f.ctx, "a"))
	f.same(f.owed("a"), "[day=1 day=2]")
	ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{Partitions: []string{"day=1"}}))
	f.same(f.owed("a"), "[day=2]")
	ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
	f.same(f.owed("a"), "[]")
}

func TestASiteThatWasLoadingMayOweAnythingAfterItsRemovalByForce(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"w", "day=1"})
	f.load("t", "b", file{"x", "day=1"})
	f.command(1).tell(tabledb.Found, "day=2") // of which only its log knows
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{2}))
	ok(0, f.ForgetSite(f.ctx, "a"))
	failures := ok(f.Table(f.ctx, "t")).Failures("a")
	f.same(len(failures) == 1 && len(failures[0].OwingIn([]string{"day=2"})) > 0, true)
	ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
	f.same(len(ok(f.Table(f.ctx, "t")).Failures("a")), 0)
}
