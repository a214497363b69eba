package ledger_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// handOver moves a load to an heir, as a drain does.
func (f fixture) handOver(load tabledb.Load, heir piece.Site) piece.Owner {
	to := ok(f.BeginEmpty(f.ctx, "t", piece.Node(heir+"/0")))
	f.is(f.at(heir).CommitMove(f.ctx, ok(f.Load(f.ctx, load.ID)), to), nil)
	return to
}

// rowsAt counts the rows of table t that a site holds.
func (f fixture) rowsAt(site piece.Site) (rows int64) {
	for _, load := range (tabledb.Selection{Site: site}).Select(ok(f.Table(f.ctx, "t")).Loads) {
		rows += load.Sum().Rows
	}
	return rows
}

func TestAnHeirReplacesOnlyTheRowsThatItLoaded(t *testing.T) {
	f := setUp(t)
	f.add("b", replacing, at(1, "day=1", "of b"))
	f.handOver(f.add("a", replacing, at(1, "day=1", "of a"), at(2, "day=1", "more of a")), "b")

	f.same(ok(f.offer("b", replacing, at(1, "day=1", "of b"))).ID, "")
	fix := f.add("b", replacing, at(1, "day=1", "of b, fixed"))
	f.same(f.rows("t"), 3)
	f.same(ok(f.at("b").Revert(f.ctx, "t", fix.ID, "b/0", false)).Rows, 1)
	f.same(f.rows("t"), 3)

	// A new version of an inherited file would count beside the old one.
	_, err := f.offer("b", replacing, at(1, "day=1", "of b"), at(2, "day=1", "more of a, fixed"))
	f.is(err, core.ErrInvalid)
	f.same(strings.Contains(err.Error(), "braid drop"), true)
}

func TestAnInheritedFileDoesNotStandInForTheHeirsEqualOne(t *testing.T) {
	f := setUp(t)
	theirs := f.add("a", plainly, at(1, "day=1", "equal"))
	f.add("b", tabledb.Intent{Append: true}, at(1, "day=1", "equal"), at(2, "day=1", "x"))
	f.handOver(theirs, "b")
	f.add("b", replacing, at(1, "day=1", "equal"), at(2, "day=1", "fixed"))
	f.same(f.rows("t"), 3)
}

func TestASiteKnowsAndReplacesTheRowsThatItHasHandedOver(t *testing.T) {
	f := setUp(t)
	f.handOver(f.add("a", plainly, at(1, "day=1", "x")), "b")
	f.same(ok(f.offer("a", tabledb.Intent{Append: true}, at(1, "day=1", "x"))).ID, "")
	f.add("a", plainly, at(2, "day=1", "y"))

	fix := f.add("a", replacing, at(1, "day=1", "fixed"))
	f.same([]any{f.rowsAt("a"), f.rowsAt("b")}, []any{1, 0})
	f.same(ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, 2)

	// Once the heir has let go of its share of the replaced rows, a revert would bring back only the rest.
	fix = f.add("a", replacing, at(1, "day=1", "fixed again"))
	f.is(f.ForgetSite(f.ctx, "b"), nil)
	f.is(errOf(f.Revert(f.ctx, "t", fix.ID, "a/0", false)), core.ErrInvalid)
}

func TestADropBySiteTakesTheRowsThatTheSiteLoaded(t *testing.T) {
	f := setUp(t)
	drop := func(site piece.Site) error {
		return errOf(f.DropAsOf(f.ctx, "t", tabledb.Selection{Site: site, Partition: "day=1"}, 0))
	}
	f.add("b", plainly, at(1, "day=1", "of b"))
	f.handOver(f.add("a", plainly, at(2, "day=1", "of a")), "b")
	second := f.add("a", plainly, at(3, "day=1", "more of a"))
	f.is(drop("a"), core.ErrInvalid) // to give up what a has yet to hand over must not take the rest
	f.handOver(second, "b")

	f.is(drop("b"), nil)
	f.same(f.rows("t"), 2)
	f.is(drop("b"), core.ErrInvalid)
	f.is(drop("a"), nil)
	f.same(f.rows("t"), 0)
}

func TestAnHeirsReplacementIsNotSplitByAHealOfInheritedRows(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "of a"))
	inherited := tabledb.LoadPartition{Load: f.handOver(f.add("b", plainly, at(2, "day=1", "of b")), "a"), Partition: "day=1"}
	begun := ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{
		Sources: []tabledb.Source{at(1, "day=1", "of a, fixed"), at(2, "day=1", "of b")}, Intent: replacing,
		Lost: func(context.Context, []tabledb.Load) ([]tabledb.LoadPartition, error) {
			return []tabledb.LoadPartition{inherited}, nil
		},
	}))
	f.same([]any{begun.Heals, len(begun.Sources), begun.Replaces.Rows}, []any{false, 1, 1})
}

// healAll heals as the loader does, in as many rounds as it takes.
func (f fixture) healAll(sources ...tabledb.Source) {
	for len(sources) > 0 {
		begun := ok(f.offerLost(sources...))
		ok(f.commit(begun, numbers))
		sources = begun.Later
	}
}

func TestHealedLoadsStayApart(t *testing.T) {
	f := setUp(t)
	files := []tabledb.Source{at(1, "day=1", "x"), at(2, "day=2", "y"), at(3, "day=2", "stray")}
	first, stray := f.add("a", plainly, files[:2]...), f.add("a", plainly, files[2])
	f.healAll(files...)
	rows := map[int64]int64{}
	for _, load := range ok(f.Table(f.ctx, "t")).Loads {
		rows[load.Began.UnixNano()] = load.Sum().Rows
	}
	f.same(len(rows), 2)
	f.same([]any{rows[first.Began.UnixNano()], rows[stray.Began.UnixNano()]}, []any{2, 1})
}

func TestTheDropThatARefusedRevertAdvisesNamesThePartition(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"))
	fix := f.add("a", replacing, at(1, "day=1", "fixed"))
	later := f.add("a", plainly, at(2, "day=1", "stray"), at(3, "day=2", "y"))
	_, err := f.Revert(f.ctx, "t", fix.ID, "a/0", false)
	f.same(strings.Contains(fmt.Sprint(err), fmt.Sprintf("--load %s --partition day=1`", later.ID)), true)
}

func TestALoadIsDroppedByItsFirstIDAfterHealsAndMoves(t *testing.T) {
	f := setUp(t)
	load := f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=2", "y"), at(3, "day=3", "z"))
	f.add("a", plainly, at(4, "day=1", "another load's"))
	f.healAll(at(1, "day=1", "x"))
	f.healAll(at(1, "day=1", "x"))
	f.handOver(ok(f.commit(ok(f.offerLost(at(2, "day=2", "y"))), numbers)), "b")
	ok(f.Tidy(f.ctx))
	f.same(ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: load.ID}, 0)).Rows, 3)
	f.same(f.rows("t"), 1)
}

func TestAHealUsesTheTypesThatItsRowsFirstHad(t *testing.T) {
	f := setUp(t)
	narrow, wide := []piece.Column{{Name: "v", Type: "FLOAT"}}, []piece.Column{{Name: "v", Type: "DOUBLE"}}
	ok(f.commit(ok(f.offer("a", plainly, at(1, "day=1", "x"))), narrow))
	ok(f.commit(ok(f.offer("b", plainly, at(2, "day=2", "y"))), wide))
	for range 2 {
		begun := ok(f.offerLost(at(1, "day=1", "x")))
		f.same(begun.Columns, narrow)
		ok(f.commit(begun, narrow))
	}
	f.same(ok(f.Table(f.ctx, "t")).Columns, wide)
}
