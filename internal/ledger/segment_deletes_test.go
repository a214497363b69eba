package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// deleting describes a statement that takes rows out of the segment at a place. Without a bitmap they are in its parts.
func deleting(place int, rows days, bitmap ...byte) ledger.Written {
	w := adding(nil)
	w.Dead = []ledger.Deleted{{Vector: piece.Vector{Place: place, Bitmap: bitmap}, Partitions: rows}}
	return w
}

func (d daily) delete(place int, rows days, bitmap ...byte) ledger.Job {
	return d.finish(d.reading(d.Write(ledger.Rewrite)), deleting(place, rows, bitmap...))
}

func (d daily) hasOutput(j ledger.Job) bool {
	for _, kept := range ok(d.KeptJobs(d.ctx)) {
		if kept.ID == j.ID {
			return true
		}
	}
	return false
}

func TestAVectorStaysForAsLongAsItsSegment(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 10, "day=2": 5})
	large, small := d.delete(0, days{"day=1": 3}), d.delete(0, days{"day=1": 1, "day=2": 5}, 7)
	d.collect()
	d.has(days{"day=1": 6})
	d.same([]bool{d.hasOutput(large), d.hasOutput(small)}, []bool{true, false})
	want := []piece.Vector{{Rows: 3, Owner: large.Attempt}, {Rows: 6, Bitmap: []byte{7}}}
	d.same(d.toPin()[0].Loads[0].Parts[0].Mask.Vectors, want)

	_, mask, err := d.segments().FormOf(d.ctx, d.Definition.Job, 0, 3) // as a download that began between the two asks
	d.same([]any{mask.Vectors, err}, []any{want[:1], nil})
	_, _, err = d.segments().FormOf(d.ctx, d.Definition.Job, 0, 4)
	d.is(err, core.ErrNotFound)

	d.same(d.finish(d.compaction(always)).State, ledger.Finished)
	d.collect()
	d.collect()
	d.has(days{"day=1": 6})
	d.same([]any{d.hasOutput(large), d.keys("log/" + string(d.Definition.Job) + "/commit/")}, []any{false, int64(1)})
}

func TestASegmentWhoseRowsAreAllDeletedDoesNotComeBack(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 2})
	d.insert(days{"day=2": 1})
	reader := d.reading(nil) // which keeps the first segment's files
	d.delete(0, days{"day=1": 2})
	d.collect()
	d.has(days{"day=2": 1})
	d.same(d.pinnedBy(reader), days{"day=1": 2, "day=2": 1})
}

func TestACompactionGivesWayToAStatementThatMayDeleteItsRows(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 10})
	d.insert(days{"day=2": 4})
	statement := d.reading(d.Write(ledger.Rewrite), onlyDay("1"))
	d.same(d.finish(d.compaction(always)).State, ledger.Cancelled)

	segment := 0
	d.same(d.finish(d.compaction(func() bool { segment++; return segment == 2 })).State, ledger.Finished)
	d.same(d.finish(statement, deleting(0, days{"day=1": 3})).State, ledger.Finished)
	d.has(days{"day=1": 7, "day=2": 4})

	compaction, written := d.compaction(always)
	d.delete(0, days{"day=1": 1})
	d.same(d.finish(compaction, written).State, ledger.Cancelled)

	// A statement that pins just as the compaction is published is seen too.
	compaction, written = d.compaction(always)
	other := daily{d.near(), d.Definition}
	d.kv.overtake.Store(new(func() {
		d.kv.overtake.Store(nil)
		statement = other.reading(d.Write(ledger.Rewrite))
	}))
	d.same(d.finish(compaction, written).State, ledger.Cancelled)
	d.same(d.finish(statement, deleting(0, days{"day=1": 1})).State, ledger.Finished)
	d.has(days{"day=1": 5, "day=2": 4})
}

func TestTwoStatementsCannotDeleteFromOnePartition(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 10, "day=2": 10})
	first, second, third := d.reading(d.Write(ledger.Rewrite)), d.reading(d.Write(ledger.Rewrite)), d.reading(d.Write(ledger.Rewrite))
	d.finish(first, havingRead("1", deleting(0, days{"day=1": 1})))
	d.same(d.finish(second, havingRead("1", deleting(0, days{"day=1": 1}))).State, ledger.Failed)
	d.same(d.finish(third, havingRead("2", deleting(0, days{"day=2": 2}))).State, ledger.Finished)
	d.has(days{"day=1": 9, "day=2": 8})
}
