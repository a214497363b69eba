package ledger_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// partially runs a statement without site b.
func (d daily) partially(w *ledger.Write, why string, written ledger.Written) {
	j := ok(d.Submit(d.ctx, ledger.Spec{RequestID: rand.Text(), Writes: w, AllowPartial: true}, "a", nil, false))
	j = ok(d.Pin(d.ctx, j.Attempt, j.Epoch, nil, tabledb.Shortfall{Table: "scans", Site: "b", Why: why}))
	d.same(d.finish(j, written).State, ledger.Finished)
}

func (d daily) marks(day onlyDay) bool { return len(ok(d.latest().Lacking(d.ctx, nil, day))) > 0 }

func TestAPartialOverwriteMarksItsPartitionUntilThatIsOverwritten(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1, "day=2": 1})
	d.partially(d.Write(ledger.OverwriteNamed, "day=2"), "late", adding(nil, "day=2"))
	d.insert(days{"day=2": 1})
	d.finish(d.compaction(always))
	d.overwrite(days{"day=1": 1}, "day=1")
	d.collect()
	d.same([]bool{d.marks("1"), d.marks("2")}, []bool{false, true})
	d.overwrite(days{"day=2": 2}, "day=2")
	d.same(d.marks("2"), false)
}

func TestAPartialInsertMarksTheWholeTable(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	d.partially(d.Write(ledger.Append), "late", adding(days{"day=2": 1, "day=3": 1}))
	d.overwrite(days{"day=2": 2}, "day=2")
	d.same(d.marks("4"), true)
	d.overwrite(days{"day=3": 2}, "day=3")
	d.same(d.marks("4"), false)

	d.partially(d.Write(ledger.Append), "late", adding(nil))
	d.overwrite(days{"day=1": 2}, "day=1")
	d.same(d.marks("4"), true)
	d.finish(d.blind(d.Write(ledger.OverwriteNamed)), adding(days{"day=4": 1}, ""))
	d.same(d.marks("4"), false)
}

func TestManyPartialWritesAreMergedAndNoneIsForgotten(t *testing.T) {
	d := createDaily(setUp(t), days{"day=first": 1})
	const nights = 30
	for night := range nights {
		day, why := fmt.Sprint("day=", night), ""
		for range 100 {
			why += rand.Text()
		}
		d.partially(d.Write(ledger.OverwriteNamed, day), why, adding(nil, day))
	}
	d.same(d.marks("first"), true)
	for night := range nights {
		d.same(d.marks(onlyDay(fmt.Sprint(night))), true)
		d.overwrite(nil, fmt.Sprint("day=", night))
	}
	d.same(ok(d.latest().Lacking(d.ctx, nil)) == nil, true)
}
