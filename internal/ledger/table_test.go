package ledger_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestALoadIsAllOrNothing(t *testing.T) {
	f := setUp(t)
	begun := ok(f.begin("t", "a", file{name: "x"}, file{name: "y"}))
	f.is(errOf(f.Table(f.ctx, "t")), core.ErrNotFound)
	f.same(f.life(begun.ID), ledger.Alive)
	f.is(f.AbandonLoad(f.ctx, begun.ID), nil)
	f.is(errOf(f.commit(begun, numbers)), core.ErrFenced)
	f.same(f.life(begun.ID), ledger.Dead)

	f.loseNextAnswer(func() {})
	begun = ok(f.begin("t", "a", file{name: "x"}, file{name: "y"}))
	f.loseNextAnswer(func() {})
	ok(f.commit(begun, numbers))
	f.is(f.AbandonLoad(f.ctx, begun.ID), nil)
	f.same([]any{f.rows("T"), f.life(begun.ID)}, []any{2, ledger.Kept})
}

func TestADropWhoseRequestForAPauseIsUnansweredHappensOnceAndLetsLoadsGoOn(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
	f.kv.losesAsking.Store(true)
	var state tabledb.GrantState
	f.loseNextAnswer(func() { state = f.table().Grants.Of("a").State })
	f.same(ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0)).Rows, 1)
	f.load("t", "a", file{"z", "day=1"})
	f.same([]any{state != tabledb.GrantOpen, f.rows("t")}, []any{true, 2})
}

func TestOverlappingLoadsAddNothingTwice(t *testing.T) {
	f := setUp(t)
	var loaders sync.WaitGroup
	for i := range 8 {
		loaders.Go(func() {
			for {
				begun := ok(f.begin("t", "a", file{name: fmt.Sprint(i)}, file{name: fmt.Sprint(i + 1)}, file{name: "all"}))
				if begun.ID == "" {
					return
				}
				if _, err := f.commit(begun, numbers); !errors.Is(err, core.ErrChanged) {
					ok(0, err)
					return
				}
				ok(0, f.AbandonLoad(f.ctx, begun.ID))
			}
		})
	}
	loaders.Wait()
	f.same(f.rows("t"), 10)
	f.same(ok(f.begin("t", "a", file{name: "all"})).ID, "")
	f.load("t", "b", file{name: "all"}) // another site's file is other data
	f.same(f.rows("t"), 11)
}

func TestAPinKeepsItsInputAsItWas(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
	j := f.submit("r", "", "t")
	before := ok(f.Pinned(f.ctx, j.Pin...))[0]

	ok(f.commit(ok(f.begin("t", "b", file{"z", "day=2"})), []piece.Column{{Name: "N", Type: "BIGINT"}}))
	f.loseNextAnswer(func() { f.load("t", "b", file{"late", "day=1"}) })
	f.same(ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0)).Rows, 1)
	f.same(f.rows("t"), 3)
	after := ok(f.Pinned(f.ctx, j.Pin...))[0]
	f.same([]any{after.Columns, after.Loads}, []any{before.Columns, before.Loads})
	f.same(len(ok(f.Splits(f.ctx, after.Loads[0]))), 2)

	keeps := func() []bool {
		fate := ok(f.Fate(f.ctx, load.ID))
		return []bool{fate.Keeps(splitOf("x")), fate.Keeps(splitOf("y"))}
	}
	f.same(keeps(), []bool{true, true})
	ok(f.publish(j))
	f.same(keeps(), []bool{false, true})
	f.same(len(ok(f.begin("t", "a", file{"x", "day=1"}, file{"y", "day=2"})).Sources), 1)

	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0))
	f.same(f.life(load.ID), ledger.Dead)
	f.is(errOf(f.Table(f.ctx, "t")), core.ErrNotFound)
	f.is(errOf(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0)), core.ErrNotFound)
}

func TestAListIsReadOnlyIfTheSiteHasAnotherNumberOfFiles(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
	j := ok(f.publish(f.submit("r", "", "t")))
	tallied := func(owner piece.Owner, stock int) bool { return ok(f.at("a").FateOfStock(f.ctx, owner, stock)).Tallied }
	f.same([]bool{tallied(load.ID, 3), tallied(load.ID, 4), tallied(j.Attempt, 1), tallied(j.Attempt, 2)}, []bool{true, false, true, false})

	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	fate := ok(f.at("a").FateOfStock(f.ctx, load.ID, 3)) // the index and both splits
	f.same([]bool{fate.Keeps(splitOf("x")), fate.Keeps(splitOf("y")), tallied(load.ID, 2)}, []bool{false, true, true})
}

func TestAStaleReadIsNeverPinned(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{name: "x"})
	stale := []tabledb.Table{ok(f.Table(f.ctx, "t"))}
	f.load("t", "b", file{name: "y"})
	j := ok(f.Submit(f.ctx, ledger.Spec{RequestID: "r"}, "a", stale, true))
	f.same(j.State, ledger.Waiting)
	f.is(errOf(f.Pin(f.ctx, j.Attempt, j.Epoch, stale)), core.ErrChanged)
	j = ok(f.Pin(f.ctx, j.Attempt, j.Epoch, []tabledb.Table{ok(f.Table(f.ctx, "t"))}))

	f.load("t", "b", file{name: "z"})
	j = ok(f.Pin(f.ctx, j.Attempt, j.Epoch, []tabledb.Table{ok(f.Table(f.ctx, "t"))}))
	f.same(rowsOf(ok(f.Pinned(f.ctx, j.Pin...))[0]), 2)
}

func TestSeals(t *testing.T) {
	f := setUp(t)
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: []string{"day"}}), nil)
	f.load("t", "a", file{"x", "region=eu/day=1"})
	late := ok(f.begin("t", "b", file{"y", "day=2"}))
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=1"}), nil)
	table := ok(f.Table(f.ctx, "t"))
	table.Loading = f.loading()
	f.same(table.Unsealed(table.Begun()), "[{b day=1} {a day=2} {b day=2}]")

	f.is(errOf(f.begin("t", "a", file{"more", "region=us/day=1"})), core.ErrInvalid)
	f.is(errOf(f.begin("t", "a", file{name: "without a day"})), core.ErrInvalid)
	f.is(errOf(f.begin("t", "c", file{"undeclared", "day=1"})), core.ErrInvalid)
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=2/region=eu"}), core.ErrInvalid)
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "b", Partition: "day=2"}), core.ErrLoading)
	f.load("t", "b", file{"y", "day=2"}) // its loader's second try
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "b", Partition: "day=2"}), nil)
	f.is(errOf(f.commit(late, numbers)), core.ErrInvalid)

	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	f.load("t", "a", file{"more", "region=us/day=1"})
}

func TestAClashingLoadChangesNothing(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{name: "x"})
	clash := []piece.Column{{Name: "extra", Type: "DATE"}, {Name: "n", Type: "VARCHAR"}}
	f.is(errOf(f.commit(ok(f.begin("t", "b", file{name: "y"})), clash)), core.ErrInvalid)
	f.same(ok(f.Table(f.ctx, "t")).Columns, numbers)
}

func TestTypesWidenTheSameInEitherOrder(t *testing.T) {
	for _, c := range [][3]string{
		{"INTEGER", "BIGINT", "BIGINT"},
		{"UINTEGER", "TINYINT", "BIGINT"},
		{"UBIGINT", "BIGINT", "HUGEINT"},
		{"BIGINT", "DOUBLE", "DOUBLE"},
		{"DECIMAL(10,2)", "DECIMAL(6,4)", "DECIMAL(12,4)"},
		{"DECIMAL(10,2)", "INTEGER", "DECIMAL(12,2)"},
		{"DATE", "TIMESTAMP", "TIMESTAMP"},
		{`"NULL"`, "INTEGER[]", "INTEGER[]"},
		{"DECIMAL(38,0)", "DECIMAL(6,4)", ""},
		{"DECIMAL(6,4)[]", "DOUBLE", ""},
		{"INTEGER", "VARCHAR", ""},
		{"TIMESTAMP", "TIMESTAMP WITH TIME ZONE", ""},
	} {
		for i := range 2 {
			got := ""
			if agreed, err := tabledb.Agree([]piece.Column{{Name: "n", Type: c[i]}}, []piece.Column{{Name: "n", Type: c[1-i]}}); err == nil {
				got = agreed[0].Type
			}
			if got != c[2] {
				t.Errorf("%s and %s gave %q, want %q", c[i], c[1-i], got, c[2])
			}
		}
	}
}
