package ledger_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// A drop that reports success has dropped what it names. The client reads the table's version and then
// sends the drop (client.Drop), and here another site begins a load in between. In the controls none does.
func TestADropThatSucceedsHasDropped(t *testing.T) {
	f := setUp(t)
	today := "day=" + time.Now().UTC().Format(time.DateOnly)
	drop := func(table string, s tabledb.Selection, disturbed bool) error {
		version := ok(f.Table(f.ctx, table)).Version
		if disturbed {
			defer f.AbandonLoad(f.ctx, ok(f.begin(table, "c", file{"elsewhere", today})).ID)
		}
		return errOf(f.DropAsOf(f.ctx, table, s, version))
	}
	for _, disturbed := range []bool{false, true} {
		whole, moved := "whole", "moved"
		report := func(format string, args ...any) { panic("a control failed: " + format) }
		if disturbed {
			whole, moved, report = "whole2", "moved2", t.Errorf
		}

		f.load(whole, "a", file{"x", today})
		f.is(f.Retain(f.ctx, whole, 30, false), nil)
		err := drop(whole, tabledb.Selection{}, disturbed)
		if left, found := f.Table(f.ctx, whole); err == nil && !errors.Is(found, core.ErrNotFound) {
			report("after `drop --table` the table is still there, with the columns %v and a retention of %d days", left.Columns, left.Retention.Days)
		}

		// A drain has handed the load over since `braid loads` listed it.
		load := f.load(moved, "a", file{"x", today})
		f.is(f.at("b").CommitMove(f.ctx, ok(f.Load(f.ctx, load.ID)), ok(f.BeginEmpty(f.ctx, moved, "b/0"))), nil)
		if err := drop(moved, tabledb.Selection{Load: load.ID}, disturbed); err == nil && f.rows(moved) > 0 {
			report("`drop --load` has succeeded, and the load's row is still in the table")
		}
	}
}

func TestATableIsDroppedWholeOrNotAtAllAndOnlyOnce(t *testing.T) {
	f := setUp(t)
	drop := func(version int64) error { return errOf(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, version)) }
	f.add("a", plainly, at(1, "day=1", "x"))
	seen := ok(f.Table(f.ctx, "t")).Version
	f.add("a", plainly, at(2, "day=2", "y"))
	f.is(drop(seen), core.ErrChanged)
	f.same(f.rows("t"), 2)

	seen = ok(f.Table(f.ctx, "t")).Version
	f.is(drop(seen), nil)
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}}), nil)
	f.is(drop(seen), nil)
	f.same(ok(f.Table(f.ctx, "t")).Sites, "[a]")
}

func TestTheSealOfAnEmptyPartitionIsDroppedOnceWhateverElseChanges(t *testing.T) {
	f := setUp(t)
	seal, day := tabledb.Seal{Site: "a", Partition: "day=1"}, tabledb.Selection{Partition: "day=1"}
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}, SealBy: []string{"day"}}), nil)
	f.is(f.Seal(f.ctx, "t", seal), nil)
	seen := ok(f.Table(f.ctx, "t")).Version
	f.add("a", plainly, at(1, "day=2", "x"))
	ok(f.DropAsOf(f.ctx, "t", day, seen))
	f.same(len(ok(f.Table(f.ctx, "t")).Seals), 0)

	f.is(f.Seal(f.ctx, "t", seal), nil)
	ok(f.DropAsOf(f.ctx, "t", day, seen))
	f.same(len(ok(f.Table(f.ctx, "t")).Seals), 1)
}

// The records of these loads are several times what one write to the test's ledger may have.
func TestOneWriteReplacesRevertsOrDropsAnyNumberOfLoads(t *testing.T) {
	tier.Slow(t)
	f := setUpWithin(t, 15*time.Minute) // it needs most of a minute of a core under the race detector, and may share that core
	const loads = 40
	var last tabledb.Load
	for i := range loads {
		split := piece.Split{File: piece.File{Hash: hash(fmt.Sprint(i)), Size: 1}, Rows: 1, Partition: fmt.Sprint("day=1/hour=", i)}
		var columns []piece.Column
		for c := range 1500 {
			columns = append(columns, piece.Column{Name: fmt.Sprint("c", c), Type: "BLOB"}) // the bounds of text would be cut short
			split.Stats = append(split.Stats, piece.Stats{Column: columns[c].Name, Min: "A" + rand.Text() + rand.Text(), Max: "B" + rand.Text() + rand.Text()})
		}
		last = ok(f.CommitLoad(f.ctx, ok(f.offer("a", plainly, at(uint64(i+1), split.Partition, split.Partition))), columns, []piece.Split{split}))
	}
	rowsAtANewNode := func() int64 { return rowsOf(ok(f.at("b").Table(f.ctx, "t"))) }
	job := f.submit("r", "", "t")

	fix := f.add("a", replacing, at(99, "day=1/hour=0", "fixed"))
	f.same([]any{f.rows("t"), rowsAtANewNode(), rowsOf(ok(f.Pinned(f.ctx, job.Pin...))[0])}, []any{1, 1, loads})
	f.same(ok(f.Revert(f.ctx, "t", fix.ID, "a/0", false)).Rows, loads)
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: last.ID}, 0))
	f.same([]any{f.rows("t"), rowsAtANewNode()}, []any{loads - 1, loads - 1})
	ok(f.Tidy(f.ctx))
	f.same([]any{f.rows("t"), rowsAtANewNode()}, []any{loads - 1, loads - 1})

	f.same(ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0)).Rows, loads-1)
	ok(f.Tidy(f.ctx))
	f.same([]any{rowsOf(ok(f.Pinned(f.ctx, job.Pin...))[0]), f.life(last.ID)}, []any{loads, ledger.Kept})
	ok(f.publish(job))
	f.same(ok(f.Tidy(f.ctx)) >= loads, true)
}
