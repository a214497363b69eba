package driver

import (
	"maps"
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestAJobRanksByTheLongestChainOfItsUsersJobsThatWaitForIt(t *testing.T) {
	var open []*ledger.Job
	add := func(id tabledb.JobID, spec ledger.Spec) {
		open = append(open, &ledger.Job{ID: id, Seq: int64(len(open) + 1), Spec: spec})
	}
	after := func(ids ...tabledb.JobID) ledger.Spec { return ledger.Spec{Deferral: &ledger.Deferral{After: ids}} }
	add("staging", ledger.Spec{})
	add("alone", ledger.Spec{})
	add("report", ledger.Spec{Inputs: map[string]tabledb.JobID{"s": "staging", "old": "finished"}})
	add("facts", after("staging"))
	add("merge", after("facts"))
	add("mart", after("merge", "report"))
	add("stranger", ledger.Spec{User: "bo", Inputs: map[string]tabledb.JobID{"a": "alone"}})
	add("monday", ledger.Spec{Deferral: &ledger.Deferral{Writes: []string{"totals"}}})
	add("chart", ledger.Spec{Deferral: &ledger.Deferral{Reads: []string{"totals"}}})
	add("list", ledger.Spec{Deferral: &ledger.Deferral{Reads: []string{"totals"}}})
	add("tuesday", ledger.Spec{Deferral: &ledger.Deferral{Writes: []string{"totals"}}})
	add("bo's day", ledger.Spec{User: "bo", Deferral: &ledger.Deferral{Writes: []string{"totals"}}})
	want := map[tabledb.JobID]int{"staging": 3, "facts": 2, "merge": 1, "report": 1, "monday": 2, "chart": 1, "list": 1}
	if got := chainLengths(open); !maps.Equal(got, want) {
		t.Errorf("the chains have the lengths %v, and not %v", got, want)
	}
}
