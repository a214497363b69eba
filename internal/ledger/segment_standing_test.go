package ledger_test

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// run carries out a statement that has SQL, without some input if any is given.
func (d daily) run(sql string, w *ledger.Write, written ledger.Written, without ...tabledb.Shortfall) ledger.Job {
	j := ok(d.Submit(d.ctx, ledger.Spec{RequestID: rand.Text(), SQL: sql, Writes: w, AllowPartial: without != nil}, "a", nil, false))
	m := dailyManifest()
	if w.Mode == ledger.Rewrite { // which has two more columns
		m.Columns = append(slices.Clip(m.Columns), piece.Column{Name: piece.MarkerColumn}, piece.Column{Name: piece.ChangedColumn})
	}
	j = ok(d.segments().Publish(d.ctx, ok(d.Pin(d.ctx, j.Attempt, j.Epoch, nil, without...)), m, nil, written))
	d.same(j.State, ledger.Finished)
	return j
}

func (d daily) deleteDay(day string) {
	w := d.Write(ledger.Rewrite)
	w.DeletesBy = []string{"day"}
	d.run("DELETE FROM s.t WHERE "+day, w, adding(nil, day))
}

var lateSite = tabledb.Shortfall{Table: "scans", Site: "b", Why: "late"}

func TestOnlyItsOwnQueryMakesAPartialInsertGood(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	d.run("INSERT INTO s.t FROM scans", d.Write(ledger.Append), adding(days{"day=2": 1}), lateSite)
	d.run("DELETE FROM s.t WHERE n = 3", d.Write(ledger.Rewrite), adding(nil, "day=2"))
	d.same(d.marks("2"), true)
	d.run("INSERT OVERWRITE s.t PARTITION (day) FROM scans WHERE day = 2", d.Write(ledger.OverwriteGiven), adding(days{"day=2": 1}, "day=2"))
	d.deleteDay("day=2")
	d.same(d.marks("3"), true)
	d.run("INSERT OVERWRITE s.t PARTITION (day)\n  FROM scans -- again", d.Write(ledger.OverwriteGiven), adding(days{"day=2": 1, "day=3": 1}, "day=2", "day=3"))
	d.same(d.marks("3"), false)

	d.run("INSERT INTO s.t FROM scans", d.Write(ledger.Append), adding(days{"day=2": 1}), lateSite)
	d.run("TRUNCATE s.t", d.Write(ledger.Rewrite), adding(nil, "day=1", "day=2", "day=3"))
	d.same(d.marks("4"), false)
}

func TestADeleteEndsAMarkOnlyIfItWouldHaveTakenTheMissingRows(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	for _, day := range []string{"day=2", "day=3"} {
		d.run("INSERT OVERWRITE s.t PARTITION ("+day+") FROM scans", d.Write(ledger.OverwriteNamed, day), adding(days{day: 1}, day), lateSite)
	}
	d.run("DELETE FROM s.t WHERE n = 3", d.Write(ledger.Rewrite), adding(nil, "day=2"))
	d.deleteDay("day=3")
	d.same([]bool{d.marks("2"), d.marks("3")}, []bool{true, false})
}

func TestAStatementsWorkStandsUntilItIsOverwrittenOrDoneAgain(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	jobs := []ledger.Job{
		d.run("INSERT INTO s.t FROM second", d.Write(ledger.Append), adding(days{"day=2": 1})),
		d.run("INSERT INTO s.t FROM third", d.Write(ledger.Append), adding(days{"day=3": 1})),
		d.run("INSERT OVERWRITE s.t PARTITION (day = 4) FROM fourth", d.Write(ledger.OverwriteNamed, "day=4"), adding(nil, "day=4")),
		d.run("INSERT INTO s.t FROM fifth", d.Write(ledger.Append), adding(nil)),
		d.run("INSERT INTO s.t FROM scans WHERE day = current_date", d.Write(ledger.Append), adding(nil)),
	}
	standing := func() (places []int) {
		found := ok(d.segments().Standing(d.ctx, []tabledb.JobID{d.Definition.Job}, func(sql string) bool { return strings.Contains(sql, "current_date") }))
		for i, j := range jobs {
			if slices.ContainsFunc(found, func(other ledger.Job) bool { return other.ID == j.ID }) {
				places = append(places, i)
			}
		}
		return places
	}
	d.finish(d.compaction(always))
	d.run("UPDATE s.t SET n = 0", d.Write(ledger.Rewrite), adding(days{"day=2": 1}, "day=2"))
	ok(d.DropOutput(d.ctx, jobs[0].ID, ""))
	d.same(standing(), "[0 1 2 3 4]")
	d.overwrite(days{"day=2": 1, "day=4": 1}, "day=2", "day=4")
	d.same(standing(), "[1 3 4]")
	d.deleteDay("day=3")
	for _, j := range jobs[3:] {
		d.run(j.SQL, d.Write(ledger.Append), adding(days{"day=5": 1}))
	}
	d.same(standing(), "[4]")
	d.is(d.apply("drop", ledger.Change{Delete: &tableKey}), nil)
	d.same(standing(), "[]")
}
