package keep

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestExpiry(t *testing.T) {
	ended := time.Unix(0, 0)
	named := ledger.Job{Spec: ledger.Spec{Name: "out"}, ID: "old", State: ledger.Finished, Ended: ended}
	unnamed := ledger.Job{State: ledger.Finished, Ended: ended}
	table := ledger.Job{Spec: ledger.Spec{Creates: new(ledger.Target)}, State: ledger.Finished, Ended: ended}
	for _, c := range []struct {
		job           ledger.Job
		age, replaced time.Duration
		goes          bool
	}{
		{named, 29 * day, time.Second, false}, {named, 31 * day, 0, true}, {named, time.Hour, time.Hour, true},
		{unnamed, time.Hour, 0, false}, {unnamed, 2 * day, 0, true}, {unnamed, -time.Hour, 0, false},
		{table, 3650 * day, 0, false}, {table, 3650 * day, time.Second, false}, {table, time.Hour, time.Hour, true},
	} {
		if reason := defaults.expiry(c.job, ended.Add(c.age), c.replaced); (reason != "") != c.goes {
			t.Errorf("%q at %v, replaced for %v: %q", c.job.Name, c.age, c.replaced, reason)
		}
	}
	if later := ended.Add(99 * day); defaults.forgets(named, later) || defaults.forgets(ledger.Job{State: ledger.Running}, later) {
		t.Error("a job with an output, or one that runs, would be forgotten")
	}
	jobs := []ledger.Job{named, unnamed}
	inOtherCase := []ledger.Job{named, named}
	inOtherCase[1].ID, inOtherCase[1].Name = "new", "Out"
	if got := superseded(inOtherCase, map[string]tabledb.JobID{"out": "new"}); len(got) > 0 {
		t.Errorf("a name in another case has replaced %v", got)
	}
	if got := fmt.Sprint(superseded(jobs, map[string]tabledb.JobID{"out": "old"}), superseded(jobs, map[string]tabledb.JobID{"out": "new"})); got != "[] [old]" {
		t.Errorf("superseded: %s", got)
	}
}

func TestEachNamesJobsAreForgottenOldestFirst(t *testing.T) {
	var jobs []ledger.Job
	for i, name := range []string{"rollup", "", "fraud", "", "Rollup"} {
		jobs = append(jobs, ledger.Job{Seq: int64(5 - i), Spec: ledger.Spec{Name: name}})
	}
	var got string
	for _, group := range byName(jobs) {
		for _, j := range group {
			got += fmt.Sprint(j.Seq)
		}
		got += ";"
	}
	if want := "15;2;3;4;"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestCompactedFilesOutlastReplacedOnes(t *testing.T) {
	if got := defaults.compactedFor(); got != time.Hour {
		t.Fatal(got)
	}
}
