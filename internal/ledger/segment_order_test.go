package ledger_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// waiting submits a statement that has pinned nothing, as one does that waits for a late site.
func (d daily) waiting(mode ledger.WriteMode) ledger.Job {
	return ok(d.Submit(d.ctx, ledger.Spec{RequestID: rand.Text(), Writes: d.Write(mode)}, "a", nil, false))
}

func (d daily) isOvertaken(j ledger.Job, w ledger.Written) bool {
	d.t.Helper()
	j = d.finish(ok(d.Pin(d.ctx, j.Attempt, j.Epoch, nil)), w)
	if j.State != ledger.Finished && !strings.Contains(j.Reason, "submitted later") {
		d.t.Fatalf("the job is %s: %s", j.State, j.Reason)
	}
	return j.State != ledger.Finished
}

func TestAStatementThatWaitedUndoesNoLaterOne(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1, "day=2": 1, "day=3": 1})
	late := map[string]ledger.Job{}
	for _, replaced := range []string{"", "day=1", "day=2", "day=3"} {
		late[replaced] = d.waiting(ledger.OverwriteNamed)
	}
	insert := d.waiting(ledger.Append)
	d.insert(days{"day=1": 10})
	d.overwrite(nil, "day=2")
	d.finish(d.compaction(always))
	d.collect()

	d.same(d.isOvertaken(late[""], adding(nil, "")), true)
	d.same(d.isOvertaken(late["day=1"], adding(days{"day=1": 5}, "day=1")), true)
	d.same(d.isOvertaken(late["day=2"], adding(days{"day=2": 5}, "day=2")), true)
	d.same(d.isOvertaken(late["day=3"], adding(days{"day=3": 5}, "day=3")), false)
	d.same(d.isOvertaken(insert, adding(days{"day=1": 100, "day=2": 100})), false)
	d.has(days{"day=1": 111, "day=2": 100, "day=3": 5})
}

func TestARetriedInsertDoesNotFollowWhatWasToReplaceItsRows(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	retried := func() ledger.Job {
		cancelled := ok(d.Cancel(d.ctx, d.waiting(ledger.Append).Attempt, "by the test"))
		return ok(d.Retry(d.ctx, cancelled.Attempt, "a"))
	}
	first, second, third := retried(), retried(), retried()
	d.overwrite(days{"day=1": 2}, "day=1")
	d.insert(days{"day=2": 2})

	d.same(d.isOvertaken(first, adding(days{"day=1": 5})), true)
	d.same(d.isOvertaken(second, adding(days{"day=2": 5})), false)
	marked := dailyManifest()
	marked.Columns = slices.Concat(dailyColumns, []piece.Column{{Name: piece.MarkerColumn}, {Name: piece.ChangedColumn}})
	d.same(ok(d.segments().Publish(d.ctx, d.blind(d.Write(ledger.Rewrite)), marked, nil, adding(nil))).State, ledger.Finished)
	d.same(d.isOvertaken(third, adding(days{"day=3": 5})), true)
	d.has(days{"day=1": 2, "day=2": 7})
}

func TestALaterStatementIsSafeThoughItsPartitionsAreTooManyToRemember(t *testing.T) {
	d := createDaily(setUp(t), days{"day=0": 1})
	late, many := d.waiting(ledger.OverwriteNamed), days{}
	for day := range 2000 {
		many[fmt.Sprint("day=", day)] = 1
	}
	d.insert(many)

	d.same(d.isOvertaken(late, adding(nil, "day=0")), true)
	d.same(d.isOvertaken(d.waiting(ledger.OverwriteNamed), adding(nil, "day=0")), false)
}

func TestAnAbridgedWriteStillMeetsAnOverwriteByAnotherColumn(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1/hour=1": 1})
	byHour, byDay, hours := d.waiting(ledger.OverwriteNamed), d.waiting(ledger.OverwriteNamed), days{}
	for hour := range 100 {
		hours[fmt.Sprint("day=2/hour=", hour)] = 1
	}
	d.insert(hours)

	d.same(d.isOvertaken(byHour, adding(nil, "hour=1")), true)
	d.same(d.isOvertaken(byDay, adding(nil, "day=1")), false)
}

func TestAMergeThatOnlyAddsDoesNotFollowALaterDelete(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	marked := dailyManifest()
	marked.Columns = slices.Concat(dailyColumns, []piece.Column{{Name: piece.MarkerColumn}, {Name: piece.ChangedColumn}})
	rewrite := func(j ledger.Job, w ledger.Written) ledger.State {
		return ok(d.segments().Publish(d.ctx, j, marked, nil, w)).State
	}
	merge, overwrite, insert := d.waiting(ledger.Rewrite), d.waiting(ledger.OverwriteNamed), d.waiting(ledger.Append)
	d.same(rewrite(d.blind(d.Write(ledger.Rewrite)), adding(nil)), ledger.Finished)

	d.same(rewrite(ok(d.Pin(d.ctx, merge.Attempt, merge.Epoch, nil)), adding(days{"day=2": 1})), ledger.Failed)
	d.same(d.isOvertaken(overwrite, adding(days{"day=3": 1}, "day=3")), true)
	d.same(d.isOvertaken(insert, adding(days{"day=4": 1})), false)
}
