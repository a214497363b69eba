package site

// This file keeps a bug in package lead from ending the site's nodes one after another, as each takes the lead and meets it.
//
// The decider is pure, so after a panic it can be thrown away. The term ends and its streams break, as if the node
// had died, and the next begins from what nodes and drivers report. A job whose own work keeps panicking is failed.
//
// A panic in the work that all jobs share, such as scheduling, names no job. If those keep coming, each term ignores
// the orders of one job more, the newest first. When a term then lasts, the job that was left out last is held to have caused one.

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// PanicMessage is in the log for each panic that a lead has survived.
const PanicMessage = "the site's lead panicked"

const (
	// panicLimit is how often one attempt may make a lead panic. Fewer might be chance.
	panicLimit = 3
	// panicPause comes before the next term, so that a bug which no job can be blamed for does not fill the log.
	panicPause = time.Second
	failLimit  = 5 * time.Second
	// A term that lasts for stalledWithin gets work done, so no job is left out for its panic.
	stalledWithin = time.Minute
	// A term without some jobs must last trialTimes as long as those that panicked, and leastTrial, to show that they were the cause.
	trialTimes, leastTrial = 3, 5 * time.Second
)

// A leadPanic is a panic that has ended a term.
type leadPanic struct {
	cause   any
	attempt piece.Owner // whose work it was in, if that is known
	epoch   int64
	// lasted is how long the term did, and jobs are those whose orders it had taken.
	lasted time.Duration
	jobs   []suspect
}

// A suspect is a job that a lead had when it panicked.
type suspect struct {
	attempt    piece.Owner
	epoch, seq int64
}

// A panicSearch looks for the job that causes panics which name none.
type panicSearch struct {
	inARow   int
	leftOut  []suspect
	cause    any
	trialFor time.Duration
	// closedFor is how long a term must last before it answers any driver. A lead that panics at once without any job can do no
	// work, and its site should count as dark: jobs then do without it, or say that they wait for it and end at their deadlines.
	closedFor time.Duration
}

func (q panicSearch) leavesOut(attempt piece.Owner) bool {
	return slices.ContainsFunc(q.leftOut, func(s suspect) bool { return s.attempt == attempt })
}

// panicked takes a panic that named no job.
func (q *panicSearch) panicked(m *leadPanic) {
	if m.lasted >= stalledWithin || len(m.jobs) == 0 {
		if *q = (panicSearch{}); m.lasted < leastTrial {
			q.closedFor = 2 * leastTrial
		}
		return
	}
	q.cause, q.trialFor = m.cause, max(q.trialFor, trialTimes*m.lasted, leastTrial)
	if q.inARow++; q.inARow >= panicLimit {
		q.leftOut = append(q.leftOut, slices.MaxFunc(m.jobs, func(a, b suspect) int { return cmp.Compare(a.seq, b.seq) }))
	}
}

// verdict ends a trial that had no panic. All jobs are then let in again, so only one that is found out repeatedly fails.
func (q *panicSearch) verdict() *leadPanic {
	last := q.leftOut[len(q.leftOut)-1]
	q.leftOut = nil
	return &leadPanic{cause: q.cause, attempt: last.attempt, epoch: last.epoch}
}

// Lead runs the site until the context ends.
func (o *LeadService) Lead(ctx context.Context) { leadUntilCancelled(ctx, o.serveTerm, o.failFor) }

func leadUntilCancelled(ctx context.Context, serve func(context.Context, panicSearch) *leadPanic, fail func(context.Context, *leadPanic)) {
	panics := map[piece.Owner]int{}
	var q panicSearch
	for m := serve(ctx, q); ctx.Err() == nil; m = serve(ctx, q) {
		if m == nil {
			m = q.verdict()
		}
		if m.attempt == "" {
			q.panicked(m)
		} else if panics[m.attempt]++; panics[m.attempt] >= panicLimit {
			fail(ctx, m)
			q = panicSearch{}
		}
		ctxtime.Sleep(ctx, panicPause)
	}
}

// failFor tries once. If the ledger does not hear, the job will cause another panic.
func (o *LeadService) failFor(ctx context.Context, m *leadPanic) {
	ctx, cancel := context.WithTimeout(ctx, failLimit)
	defer cancel()
	reason := fmt.Sprintf("it keeps crashing the lead of its site, last with panic: %.200v, at %s. This is a bug in braid: please report it, with that node's log", m.cause, o.mesh.Self())
	if _, err := o.ledger.Fail(ctx, m.attempt, m.epoch, reason); err != nil {
		slog.Warn("fail a job that crashes the lead", "attempt", m.attempt, "err", err)
	}
}

// use is the only way to call the decider, and does nothing once that has panicked. The caller holds mu.
// The orders, if there are any, are those that the work obeys.
func (t *leadership) use(orders *order.Orders, work func()) {
	if t.leadPanic != nil {
		return
	}
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		m := &leadPanic{cause: cause, lasted: time.Since(t.began), jobs: slices.Collect(maps.Values(t.jobs))}
		if m.attempt, m.epoch = lead.BusyWith(t.decider); m.attempt == "" && orders != nil {
			m.attempt, m.epoch = orders.Attempt, orders.Epoch
		}
		t.leadPanic = m
		t.end()
		slog.Error(PanicMessage, "attempt", m.attempt, "panic", cause, "stack", string(debug.Stack()))
	}()
	work()
}

// awaitOpen reports whether the term has lived to serve drivers.
func (t *leadership) awaitOpen() bool {
	ctxtime.Sleep(t.ctx, time.Until(t.began.Add(t.panicSearch.closedFor)))
	return t.ctx.Err() == nil
}

// admits notes the job that some orders are for, and reports whether this term is to obey them. The caller holds mu.
func (t *leadership) admits(o order.Orders) bool {
	if t.panicSearch.leavesOut(o.Attempt) {
		return false
	}
	if o.Fresh && time.Since(t.began) < stalledWithin {
		t.jobs[o.Attempt] = suspect{o.Attempt, o.Epoch, o.Rank.Seq}
	}
	return true
}
