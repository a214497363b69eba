package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

func TestASiteGivesItsGrantBackOnlyIfItIsLeftOutAndHasNoRows(t *testing.T) {
	f := setUp(t)
	granted := func() []piece.Site {
		ok(0, tabledb.Barriers{Ledger: &f.site("b").TableDB}.GiveBack(f.ctx, "t", "b"))
		return ok(f.Table(f.ctx, "t")).Grants.Sites()
	}
	drop := func() { ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Site: "b"}, 0)) }
	both := []piece.Site{"a", "b"}
	f.add("a", plainly, at(1, "day=1", "a's"))
	f.add("b", plainly, at(2, "day=1", "b's"))
	drop()
	f.same(granted(), both)

	f.confirm("b", plainly, at(3, "day=2", "more"))
	ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}}))
	f.same(granted(), both)
	drop()
	f.same(granted(), []piece.Site{"a"})

	ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: both}))
	f.add("b", plainly, at(4, "day=3", "later"))
	f.same(granted(), both)
}
