package driver

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestAWaitingJobHasAReasonBeforeItsNewDriverHasLookedAtIt(t *testing.T) {
	office := new(Supervisor)
	office.term.Store(&term{self: "b", cases: map[tabledb.JobID]*entry{
		"unclaimed": {record: ledger.Job{State: ledger.Waiting}},
		"asking":    {record: ledger.Job{State: ledger.Running, Asking: true}},
		"running":   {record: ledger.Job{State: ledger.Running}},
	}})
	const reason = "its driver at b has yet to check its input"
	for id, want := range map[tabledb.JobID]string{"unclaimed": reason, "asking": reason, "running": ""} {
		if status, err := office.answer(t.Context(), &question{Job: id}); err != nil || status.Waiting != want {
			t.Errorf("the %s job waits for %q (%v), want %q", id, status.Waiting, err, want)
		}
	}
}
