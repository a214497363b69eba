package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

var mangled = []piece.Column{{Name: "n", Type: "DOUBLE"}, {Name: "note", Type: "VARCHAR"}}

func TestARevertTakesBackTheTypesOfItsLoad(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "good"))
	bad := ok(f.commit(ok(f.offer("a", replacing, at(1, "day=1", "bad"))), mangled))
	running := ok(f.offer("b", plainly, at(2, "day=1", "other")))
	ok(f.at("a").Revert(f.ctx, "t", bad.ID, "a/0", false))
	f.same(f.table().Columns, numbers)
	f.is(errOf(f.commit(running, running.Columns)), core.ErrChanged)
}

func TestADropTakesBackTheTypesThatNoOtherRowsHave(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "good"))
	bad := ok(f.commit(ok(f.offer("a", plainly, at(2, "day=2", "bad"))), mangled))
	later := ok(f.commit(ok(f.offer("b", plainly, at(3, "day=2", "later"))), mangled))
	f.dropRows(tabledb.Selection{Load: bad.ID})
	f.same(f.table().Columns, mangled)
	f.dropRows(tabledb.Selection{Load: later.ID})
	f.same(f.table().Columns, append(column("n", "INTEGER"), column("note", `"NULL"`)...))
}

func TestADroppedPartitionCanBringItsTypeAgain(t *testing.T) {
	f := setUp(t)
	f.is(f.commitAs(ok(f.offer("a", plainly, at(1, "day=1", "whole"))), "BIGINT[]", true), nil)
	for range 2 {
		f.is(f.commitAs(ok(f.offer("a", plainly, at(2, "day=2", "halves"))), "DOUBLE[]", true), nil)
		f.same(f.table().Columns[0].Type, "DOUBLE[]")
		f.dropRows(tabledb.Selection{Partition: "day=2"})
		f.same(f.table().Columns[0].Type, "BIGINT[]")
	}
}

func TestARevertIsRefusedIfALaterLoadWouldKeepItsType(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "good"))
	bad := ok(f.commit(ok(f.offer("a", replacing, at(1, "day=1", "bad"))), mangled))
	ok(f.commit(ok(f.offer("b", plainly, at(2, "day=2", "later"))), mangled))
	f.is(errOf(f.Revert(f.ctx, "t", bad.ID, "a/0", true)), core.ErrInvalid)
	ok(tabledb.RevertWith(f.ctx, &f.Ledger.TableDB, "t", bad.ID, "a/0", tabledb.RevertOptions{KeepTypes: true}))
	f.same(f.table().Columns, mangled)
}
