package survey

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestAForecastCountsChainsAndSetsHeldJobsApart(t *testing.T) {
	p, past := sound(), history{jobs: map[tabledb.JobID]ledger.Job{}}
	add := func(id tabledb.JobID, state ledger.State, j ledger.Job) {
		j.ID, j.State, j.Driver, j.Seq = id, state, "a", int64(len(past.jobs)+1)
		past.jobs[id] = j
	}
	reading := func(id tabledb.JobID, name string) ledger.Job {
		return ledger.Job{Spec: ledger.Spec{Name: name, Deadline: p.Now.Add(45 * time.Minute), Inputs: map[string]tabledb.JobID{"input": id}}}
	}
	// Last night's report waited for an hour, and then ran for ten minutes.
	add("old", ledger.Finished, ledger.Job{Spec: ledger.Spec{Name: "Report", Now: p.Now.Add(-23 * time.Hour)}, Ended: p.Now.Add(-22*time.Hour + 10*time.Minute),
		Histories: piece.Histories{{Stages: []piece.StageTimes{{Began: piece.MillisOf(time.Hour)}}}}})
	add("rollup", ledger.Running, ledger.Job{})
	add("late", ledger.Waiting, ledger.Job{})
	add("report", ledger.Waiting, reading("rollup", "report"))
	add("new", ledger.Waiting, reading("report", "new"))
	add("reader", ledger.Waiting, reading("late", ""))
	add("statement", ledger.Waiting, ledger.Job{})
	reports := []report{{Jobs: map[tabledb.JobID]brief{
		"rollup": {Runs: true, Left: 30 * time.Minute}, "late": {Held: true, Note: "site c is late"}, "statement": {After: "reader"},
	}}, {}, {}}
	p.Jobs = nil
	p.addJobs(past, reports)
	p.addForecast(past, reports)
	f := p.Forecast
	if got := fmt.Sprint(f.End.Sub(p.Now), f.Chain, f.Held, f.Jobs, f.Guessed); got != "50m0s [rollup report new] [late reader statement] 3 1" {
		t.Errorf("the forecast is %s", got)
	}
	if last := p.Jobs[6]; !last.Held || last.Note != "site c is late" || last.heldBy != "late" || p.Jobs[3].Late != 0 || p.Jobs[4].Late != 300 {
		t.Errorf("the jobs are %+v", p.Jobs)
	}
}

func TestTheDoctorNamesOnlyJobsWhoseLastRunFailed(t *testing.T) {
	p := sound()
	p.Jobs = []Job{
		{Listed: "mended", State: ledger.Failed}, {Listed: "Mended", State: ledger.Running}, {State: ledger.Failed},
		{Listed: "rollup", State: ledger.Finished}, {Listed: "rollup", ID: "7", State: ledger.Failed, Note: "a bad row\nand more"},
		{Listed: "unwanted", State: ledger.Cancelled},
	}
	findings := slices.DeleteFunc(p.Findings(), func(f Finding) bool { return f.Check != "jobs" })
	if len(findings) != 1 || findings[0].Level != Warning || !strings.HasSuffix(findings[0].Text, "1 job failed on its last run: rollup; for job 7, a bad row") {
		t.Errorf("the findings are %v", findings)
	}
}
