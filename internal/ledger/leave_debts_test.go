package ledger_test

import (
	"sync"
	"testing"

	"braid/internal/ledger"
)

func TestASiteIsNotRemovedUntilItsFailedLoadIsForgone(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{1}))
	other := f.near()
	f.kv.overtake.Store(new(sync.OnceFunc(func() { other.command(1).tell(ledger.GaveUp, "day=1") })))
	f.is(f.removeIfEmpty("a"), ledger.ErrChanged)
	f.is(f.removeIfEmpty("a"), ledger.ErrInvalid)
	ok(0, f.Forgo(f.ctx, "t", "b", ledger.Waiver{}))
	f.is(f.removeIfEmpty("a"), ledger.ErrInvalid)
	ok(0, f.Forgo(f.ctx, "t", "a", ledger.Waiver{}))
	f.is(f.removeIfEmpty("a"), nil)
}

func TestWhatASiteOwedOutlivesItsRemovalByForceUntilAnySiteForgoesIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	f.command(1).tell(ledger.GaveUp, "day=1")
	f.command(2).tell(ledger.Found, "day=2")
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{2}))
	ok(0, f.ForgetSite(f.ctx, "a"))
	f.same(f.owed("a"), "[day=1 day=2]")
	ok(0, f.Forgo(f.ctx, "t", "b", ledger.Waiver{Partitions: []string{"day=1"}}))
	f.same(f.owed("a"), "[day=2]")
	ok(0, f.Forgo(f.ctx, "t", "b", ledger.Waiver{}))
	f.same(f.owed("a"), "[]")
}
