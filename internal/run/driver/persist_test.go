package driver

import (
	"errors"
	"strings"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// driven gives the attempt of a job that has been pinned.
func (n night) driven(j ledger.Job) *attempt {
	a := &attempt{term: n.term, ctx: n.Context(), record: j}
	n.cases = map[tabledb.JobID]*entry{j.ID: {record: j, attempt: a}}
	n.Supervisor.term.Store(n.term)
	return a
}

func TestAStepThatKeepsFailingIsShownAndEndsAsAnyWait(t *testing.T) {
	const step, why = "find its input", "its driver at a cannot find its input: no answer"
	n, passing := newNight(t), errors.New("no answer")
	for name, c := range map[string]struct {
		err             error
		due, failingFor time.Duration
		want            string
	}{
		"in time":            {err: passing, due: time.Hour, failingFor: 7 * time.Hour},
		"late, a first time": {err: passing, due: -time.Hour},
		"late":               {passing, -time.Second, time.Minute, "the deadline passed while " + why},
		"no deadline":        {err: passing, failingFor: 5 * time.Hour},
		"all night":          {passing, 0, 7 * time.Hour, "it has waited 6h0m0s, the most without a --deadline, and still " + why},
		"final":              {core.ErrTooLarge, time.Hour, 0, core.ErrTooLarge.Error()},
	} {
		j, _ := n.run(name)
		if c.due != 0 {
			j.Deadline = time.Now().Add(c.due)
		}
		a := n.driven(j)
		if c.failingFor > 0 {
			a.noteTry(step, errors.New("an older error"), time.Now().Add(-c.failingFor))
		}
		again := a.shouldTryAgain(step, c.err)
		if j = sure(n.Ledger.Job(t.Context(), j.ID)); again != (c.want == "") || again == j.State.Ended() || !strings.HasPrefix(j.Reason, c.want) {
			t.Errorf("%s: tried again: %v, and the job is %s: %s", name, again, j.State, j.Reason)
		}
		if !again {
			continue
		}
		if status := sure(n.Supervisor.answer(t.Context(), &question{Job: j.ID})); status.Waiting != why || n.Docket()[j.ID].Waiting != why {
			t.Errorf("%s: its status says %q, and the list of jobs %q", name, status.Waiting, n.Docket()[j.ID].Waiting)
		}
		if a.shouldTryAgain(step, nil); n.Docket()[j.ID].Waiting != "" {
			t.Errorf("%s: it still waits once the step has worked", name)
		}
	}
}

func TestTheFarthestDeadlineIsNotTakenForTheNearest(t *testing.T) {
	n := newNight(t)
	j, tables := n.run("FROM t, u")
	n.began, j.Deadline = time.Now().Add(-time.Hour), time.Now().AddDate(300, 0, 0)
	if c := sure(n.driven(j).configure(j.PinID, tables, false)); c.Deadline < 50*365*24*time.Hour {
		t.Errorf("it is due after %v", c.Deadline)
	}
}

func TestOnlyLostRowsUseUpAJobsNewListings(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	j, _ := n.run("FROM t, u")
	for range 2 {
		for range 5 {
			j = sure(n.Ledger.Retry(ctx, j.Attempt, "a"))
		}
		losses := 0
		for ; !j.State.Ended() && losses < 10; losses++ {
			n.driven(j).relist("a split is lost")
			j = sure(n.Ledger.Job(ctx, j.ID))
		}
		if losses != 4 {
			t.Fatalf("the job is %s after %d losses", j.State, losses)
		}
	}
}
