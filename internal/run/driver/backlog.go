package driver

// This file takes a backlog a few jobs at a time. One seal or one takeover may release thousands. If they were all judged and planned
// side by side, none would start until all could, and the jobs that run would wait behind them at the planner.
//
// A job that has just been submitted is no part of a backlog, and never waits here. See journal/many-jobs.md.

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
)

const (
	// A look ends with the write that pins, so many are needed to fill a long link. A few plans keep the planner busy.
	looksAtOnce, plansAtOnce = 16, 4
	// longestTurn keeps a job that is stuck, as on a site that does not answer, from holding up those behind it.
	longestTurn = time.Second
	// mostQueued is more than a night's jobs, all of which are pinned and planned at once so that the small ones can overtake. While
	// so many wait after a step, each job waits out its turn before it, which leaves the ledger and the planner to the jobs that run.
	mostQueued = 8 * places
)

// A step is one that a tenant's jobs take by turns. Tenants do not wait for each other.
type step struct {
	tenant
	name   string
	atOnce int
}

// A backlog has the jobs that wait for a turn. Its zero value is ready.
type backlog struct {
	mu    sync.Mutex
	steps map[step]*turns
}

// turns is a heap of the requests for one step.
type turns struct {
	taken    int
	requests []turnRequest
}

type turnRequest struct {
	// round goes before the rank, so that jobs which look again and again cannot keep another from ever looking.
	round int64
	rank  piece.Rank
	grant func(release func())
}

func (q *turns) Len() int      { return len(q.requests) }
func (q *turns) Swap(i, j int) { q.requests[i], q.requests[j] = q.requests[j], q.requests[i] }
func (q *turns) Push(r any)    { q.requests = append(q.requests, r.(turnRequest)) }

func (q *turns) Pop() (r any) {
	last := len(q.requests) - 1
	r, q.requests = q.requests[last], q.requests[:last]
	return r
}

func (q *turns) Less(i, j int) bool {
	a, b := q.requests[i], q.requests[j]
	return cmp.Or(cmp.Compare(a.round, b.round), a.rank.CompareDeadlines(b.rank), cmp.Compare(a.rank.Seq, b.rank.Seq)) < 0
}

// take waits for a turn, or for the end of the context. The turn lasts until release is called, the context ends, or longestTurn has passed.
func (b *backlog) take(ctx context.Context, s step, round int64, rank piece.Rank) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	granted := make(chan struct{})
	b.change(s, func(q *turns) {
		heap.Push(q, turnRequest{round, rank, func(release func()) {
			timer := time.AfterFunc(longestTurn, cancel)
			context.AfterFunc(ctx, func() {
				timer.Stop()
				release()
			})
			close(granted)
		}})
	})
	select {
	case <-granted:
	case <-ctx.Done():
	}
	return cancel
}

// change gives out the turns that are free afterwards.
func (b *backlog) change(s step, change func(*turns)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.steps == nil {
		b.steps = map[step]*turns{}
	}
	q := cmp.Or(b.steps[s], new(turns))
	b.steps[s] = q
	for change(q); q.taken < s.atOnce && q.Len() > 0; q.taken++ {
		heap.Pop(q).(turnRequest).grant(func() { b.change(s, func(q *turns) { q.taken-- }) })
	}
	if q.taken == 0 {
		delete(b.steps, s)
	}
}

func (b *backlog) waitingFor(s step) (jobs int) {
	b.change(s, func(q *turns) { jobs = q.Len() })
	return jobs
}

// turnToLook also gives a context in which the planner serves the look apart from the user's other work.
func (g *gate) turnToLook(ctx context.Context) (_ context.Context, release func()) {
	if !g.backlogged {
		return ctx, func() {}
	}
	t, j := g.term, g.record
	who := tenant{j.User, j.Priority}
	// What it waited for may have come long ago.
	inLine, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(2*longestTurn, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if inLine.Err() == nil {
			g.setWaiting(waitInQueue("it is queued behind other jobs to have its input checked again"))
		}
	}).Stop()
	release = t.backlog.take(ctx, step{who, "look", looksAtOnce}, t.watcher.rounds.Load(), rankOf(j))
	pauseWhile(ctx, func() bool { return t.backlog.waitingFor(planning(who)) >= mostQueued })
	return fair.Apart(ctx), release
}

func planning(who tenant) step { return step{who, "plan", plansAtOnce} }

// turnToPlan also brings a parked job back before the deciders.
func (g *gate) turnToPlan() (release func()) {
	if !g.backlogged {
		return func() {}
	}
	t, who := g.term, tenant{g.record.User, g.record.Priority}
	g.park(queued)
	release = t.backlog.take(g.ctx, planning(who), 0, rankOf(g.record))
	pauseWhile(g.ctx, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.queued[who] >= mostQueued
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if g.parked && g.ctx.Err() == nil { // an attempt is stopped under this lock
		g.parked, t.running[g.record.Attempt] = false, g.attempt
	}
	return release
}

// park notes why a job waits, and takes it out of those that every decision goes through.
func (g *gate) park(w wait) {
	g.term.mu.Lock()
	defer g.term.mu.Unlock()
	g.setWaiting(w)
	clear(g.setbacks) // the try has come this far, and may now last for hours
	if g.backlogged = true; g.term.running[g.record.Attempt] == g.attempt {
		delete(g.term.running, g.record.Attempt)
		g.parked = true
	}
}

// pauseWhile ends with the turn at the latest.
func pauseWhile(ctx context.Context, full func() bool) {
	for began := time.Now(); full() && time.Since(began) < longestTurn && ctxtime.Sleep(ctx, longestTurn/50); {
	}
}
