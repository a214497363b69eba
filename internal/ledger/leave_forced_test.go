package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

func TestAForcedRemovalKeepsADeclaredSitesFailedLoadOpen(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", "day=1"})
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}}), nil)
	f.command(1).tell(tabledb.GaveUp, "day=1")
	ok(0, f.statusChanges().Put(f.ctx, "a", standing{2}))
	ok(0, f.ForgetSite(f.ctx, "a"))
	f.same(len(f.table().Failures("a")), 1)
	ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
	f.same(len(f.table().Failures("a")), 0)
}

func TestAForcedRemovalNotesTheRowsThatItTakes(t *testing.T) {
	f := setUp(t)
	f.add("b", plainly, at(3, "day=3", "of b"))
	f.add("a", plainly, at(1, "day=1", "wrong"), at(2, "day=2", "right"))
	read := f.table().Version
	f.add("a", replacing, at(1, "day=1", "fixed"))
	ok(0, f.ForgetSite(f.ctx, "a"))
	partitions, _ := f.table().RemovedSince(read).Partitions()
	f.same(partitions, "[day=1 day=1 day=2]") // the replacement, and then the removal
}
