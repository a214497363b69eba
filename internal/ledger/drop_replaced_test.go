package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestADroppedLoadsReplacedRowsNeverReturn(t *testing.T) {
	for _, partition := range []string{"", "day=1"} {
		t.Run(partition, func(t *testing.T) {
			f := setUp(t)
			unwanted := f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=2", "y"))
			fix := f.add("a", replacing, at(1, "day=1", "fixed"))
			ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: unwanted.ID, Partition: partition}, 0))
			f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), core.ErrNotFound)
			f.same(tabledb.Selection{Partition: "day=1"}.Select(ok(f.Table(f.ctx, "t")).Loads)[0].ID, fix.ID)
		})
	}
}

func TestARevertBringsBackTheLoadsThatWereNotDropped(t *testing.T) {
	f := setUp(t)
	unwanted := f.add("a", plainly, at(1, "day=1", "x"))
	f.add("a", plainly, at(2, "day=1", "y"), at(3, "day=1", "z"))
	fix := f.add("a", replacing, at(1, "day=1", "fixed"))
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: unwanted.ID}, 0))
	f.same([]any{ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, f.rows("t"), f.life(unwanted.ID)}, []any{2, 2, ledger.Dead})
}

func TestADropTakesRowsThatARevertBroughtBackOnItsWay(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=2", "stays"))
	fix := f.add("a", replacing, at(1, "day=1", "fixed"))
	seen := ok(f.Table(f.ctx, "t")).Version
	ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false))
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, seen))
	f.same(f.rows("t"), 1)

	f.add("a", plainly, at(1, "day=1", "loaded after the drop"))
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, seen)) // a repeat
	f.same(f.rows("t"), 2)
}
