package driver

// This file holds a deferred job until its turn, and then has its SQL bound. See ledger/deferred.go.

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"slices"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// bindInTurn ends this driving of the job. The office then begins it afresh, from the bound record.
func (g *gate) bindInTurn() {
	pprof.SetGoroutineLabels(g.ctx)
	bound, ok := persist(g.attempt, "bind its SQL", func(ctx context.Context) (ledger.Job, error) {
		for races := 0; ; races++ {
			if err := g.awaitEarlierJobs(ctx, races > 0); err != nil {
				return ledger.Job{}, err
			}
			if j, err := g.term.Bind(ctx, g.record); !errors.Is(err, core.ErrChanged) || races == mostRaces {
				return j, err
			}
		}
	})
	if t := g.term; ok {
		t.with(func() {
			if e := t.cases[bound.ID]; e != nil && e.attempt == g.attempt && bound.Epoch == e.record.Epoch && !bound.State.Ended() {
				t.stop(e)
				e.record, t.touched = bound, append(t.touched, bound.ID)
			}
		})
	}
}

// awaitEarlierJobs returns once no job that this one comes after is open. It refuses the job if one that it needs has not finished.
// This site may not have heard of a retry, but the write that binds the job then fails, and the next wait is in doubt.
func (g *gate) awaitEarlierJobs(ctx context.Context, inDoubt bool) error {
	for ctx.Err() == nil {
		earlier, open := g.term.lastBefore(g.record)
		if !open && !inDoubt && g.needsHaveFinished(ctx) {
			return nil
		} else if !open {
			var err error
			if earlier, open, err = g.lastBeforeByLeader(ctx); !open || err != nil {
				return err
			}
		}
		w := waitForJob(earlier, fmt.Sprintf("job %s, which it comes after, has not finished", earlier))
		if err := g.giveUp(w, g.term.Ledger.Now()); err != nil {
			return err
		}
		g.park(w)
		g.term.watcher.sleep(ctx, g.term, &sight{unfinished: earlier, until: g.record.Deadline})
	}
	return ctx.Err()
}

// lastBefore gives the newest open job that another comes after. That is likely to end last, so the other is seldom woken.
func (t *term) lastBefore(j ledger.Job) (_ tabledb.JobID, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, needs := new(entry), j.Deferral.Needs()
	for _, e := range t.cases {
		if e.record.Seq > last.record.Seq && (slices.Contains(needs, e.record.ID) || j.ConflictsWith(e.record)) {
			last = e
		}
	}
	return last.record.ID, last.record.ID != ""
}

// needsHaveFinished goes by the nearest voter, since a job that has finished stays so.
func (g *gate) needsHaveFinished(ctx context.Context) bool {
	return !slices.ContainsFunc(g.record.Deferral.Needs(), func(id tabledb.JobID) bool {
		j, err := g.term.Ledger.Local().Job(ctx, id)
		return err != nil || j.State != ledger.Finished
	})
}

func (g *gate) lastBeforeByLeader(ctx context.Context) (_ tabledb.JobID, found bool, err error) {
	book, err := ledger.CaughtUp(ctx, g.term.Ledger)
	if err != nil {
		return "", false, err
	}
	for _, id := range g.record.Deferral.Needs() {
		switch j, err := book.Job(ctx, id); {
		case errors.Is(err, core.ErrNotFound):
			return "", false, refusal{fmt.Errorf("it comes after job %s, which is not in the history; run its SQL with `braid sql`", id)}
		case err != nil || !j.State.Ended():
			return id, true, err
		case j.State != ledger.Finished:
			return "", false, refusal{fmt.Errorf("it comes after job %s, which is %s; retry that job, then this one", id, j.State)}
		}
	}
	open, err := book.OpenJobs(ctx)
	if i := slices.IndexFunc(open, g.record.ConflictsWith); i >= 0 {
		return open[i].ID, true, err
	}
	return "", false, err
}
