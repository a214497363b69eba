package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/piece"
)

func TestAMoveKeepsEachRowOnceInEveryVersion(t *testing.T) {
	f := setUp(t)
	old := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"}, file{"z", "day=2"})
	before := f.submit("r", "", "t")
	first, second := ok(f.BeginEmpty(f.ctx, "t", "b/0")), ok(f.BeginEmpty(f.ctx, "t", "b/0"))
	ok(f.DropAsOf(f.ctx, "t", ledger.Selection{Partition: "day=1"}, 0))
	f.loseNextAnswer(func() {})
	f.is(f.at("b").CommitMove(f.ctx, old, first), nil)
	f.is(f.at("b").CommitMove(f.ctx, old, second), ledger.ErrFenced)

	now := ok(f.Table(f.ctx, "t"))
	f.same([]any{rowsOf(now), len(now.Loads), now.Loads[0].Site, len(ok(f.Splits(f.ctx, now.Loads[0])))}, []any{2, 1, "b", 2})
	pinned := ok(f.Pinned(f.ctx, before.Pin...))[0]
	f.same([]any{rowsOf(pinned), pinned.Loads[0].Site, f.life(old.ID)}, []any{3, "a", ledger.Kept})
	f.same(ok(f.begin("t", "b", file{"y", "day=2"})).Sources, "[]")

	ok(f.Cancel(f.ctx, before.Attempt, ""))
	f.same([]any{f.life(old.ID), ok(f.at("b").Fate(f.ctx, first)).Keeps(splitOf("y"))}, []any{ledger.Dead, true})
}

func TestAForgottenSiteHoldsNoRowsAndOwesNoSeals(t *testing.T) {
	f := setUp(t)
	f.is(f.Declare(f.ctx, "t", ledger.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: []string{"day"}}), nil)
	f.load("t", "a", file{"x", "day=1"})
	f.load("t", "b", file{"y", "day=1"})
	open := ok(f.begin("t", "b", file{"z", "day=1"}))
	f.is(f.ForgetSite(f.ctx, "b"), nil)
	f.is(errOf(f.commit(open, numbers)), ledger.ErrFenced)
	f.same([]any{f.rows("t"), ok(f.Table(f.ctx, "t")).Sites}, []any{1, "[a]"})
}
