package driver

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"braid/internal/base/fair"
	"braid/internal/ledger"
)

// This file follows which jobs are this office's to drive. A job is its own if the
// ledger names its site; but if another lead may have driven it in the present
// epoch, it is claimed first, which fences that driver.

// An entry is a job that has not ended.
type entry struct {
	record ledger.Job
	// inherited says that it names this site, but another lead may have driven it.
	inherited bool
	// claimed is the epoch that this office took it at.
	claimed  int64
	claiming bool
	// claimAgain keeps two leads of one site from taking a job from each other without pause.
	claimAgain time.Duration
	attempt    *attempt
	// notes are those of its attempt that was stopped last, for the next to go on with.
	notes *notes
	// onEnd wakes the jobs that wait for it.
	onEnd []func()
}

// recorded takes the ledger's latest word on a job.
func (t *term) recorded(j ledger.Job, before bool) {
	t.with(func() {
		e := t.cases[j.ID]
		if e == nil {
			e = &entry{record: j, inherited: before}
			t.cases[j.ID] = e
		}
		t.touched, t.chains.stale = append(t.touched, j.ID), true
		if j.Epoch < e.record.Epoch {
			return
		}
		if j.Attempt != e.record.Attempt || j.State.Ended() {
			t.Ended(e.record.Attempt)
		}
		if j.Epoch != e.record.Epoch || j.State.Ended() {
			t.settle(e, j)
			e.inherited = j.Attempt == e.record.Attempt && j.Epoch != e.claimed
		}
		if e.record = j; j.State.Ended() {
			delete(t.cases, j.ID)
			for _, wake := range e.onEnd {
				wake()
			}
		}
		t.adopt(e)
	})
}

// takeUp starts this site's jobs, and claims those whose driver is gone.
func (t *term) takeUp(ticked bool) {
	inTouch := t.atlas.InTouch(t.now())
	for e := range t.toConsider() {
		switch mine := e.record.Driver == t.self; {
		case e.attempt != nil, e.claiming:
		case mine && !e.inherited:
			e.attempt = t.begin(e.record, e.claimed == e.record.Epoch && e.claimed != 0, nil, e.notes)
		case t.now() < e.claimAgain:
		case mine, ticked && t.atlas.MayTakeOver(string(e.record.ID), e.record.Data(), e.record.Driver, t.self, inTouch, t.now()):
			t.claim(e)
		}
	}
	t.chains.update(t)
	t.admit()
}

// considerEach is the time between two rounds of all open jobs, for each of them: half a second for 10,000.
const considerEach = 50 * time.Microsecond

// toConsider gives all open jobs if a round of them is due, and otherwise those whose records have just changed.
func (t *term) toConsider() iter.Seq[*entry] {
	var changed []*entry
	for _, id := range t.touched {
		if e := t.cases[id]; e != nil {
			changed = append(changed, e)
		}
	}
	if t.touched = nil; t.now()-t.considered < time.Duration(len(t.cases))*considerEach {
		return slices.Values(changed)
	}
	t.considered = t.now()
	return maps.Values(t.cases)
}

// claim fences the job's present driver, and makes this site the next.
func (t *term) claim(e *entry) {
	from := e.record
	e.claiming, e.claimAgain = true, t.now()+2*time.Second
	t.work.Go(func() {
		ctx, cancel := context.WithTimeout(fair.For(t.ctx, from.User, from.Priority), 5*time.Second)
		defer cancel()
		j, err := t.Ledger.Claim(ctx, from.ID, from.Epoch, t.self)
		if err != nil {
			t.with(func() { e.claiming = false })
			return
		}
		slog.Info("took over a job", "job", j.ID, "from", from.Driver, "epoch", j.Epoch)
		t.with(func() {
			e.claiming, e.claimed, t.touched = false, j.Epoch, append(t.touched, j.ID)
			if j.Epoch >= e.record.Epoch {
				e.record, e.inherited = j, false
			}
		})
	})
}

func (t *term) stop(e *entry) {
	if a := e.attempt; a != nil {
		a.cancel()
		delete(t.running, a.record.Attempt)
		e.attempt, e.notes = nil, a.notes.paused(t.now())
	}
}

// startOver drives every job afresh, from the pieces that exist. A driver knows
// only the sites that there were when it began, and may find none of them fit
// for a second copy. So it is replaced whenever a site leaves, or comes into service.
func (t *term) startOver() {
	for _, a := range t.unrecorded {
		t.stop(&entry{attempt: a})
	}
	for _, e := range t.cases {
		if e.attempt != nil {
			t.stop(e)
			e.inherited = true
		}
	}
}
