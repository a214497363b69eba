package driver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
)

// A crowd is jobs that ask for turns, and keep them until they are told to go on.
type crowd struct {
	*term
	mu       sync.Mutex
	served   []int64
	releases []func()
}

func (c *crowd) join(ctx context.Context, j ledger.Job, turn func(*gate) func()) {
	c.work.Go(func() {
		release := turn(&gate{attempt: &attempt{term: c.term, ctx: ctx, record: j}, backlogged: true})
		c.mu.Lock()
		defer c.mu.Unlock()
		c.served, c.releases = append(c.served, j.Seq), append(c.releases, release)
	})
	synctest.Wait()
}

// given lists the ends of all turns so far.
func (c *crowd) given() []func() {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.releases)
}

// next lists those that have had a turn since it was last called.
func (c *crowd) next() (served []int64) {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	served, c.served = slices.Sorted(slices.Values(c.served)), nil
	return served
}

func TestABacklogIsPlannedAFewAtATimeInItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &crowd{term: new(term)}
		defer c.work.Wait()
		defer cancel()
		expect := func(when string, want ...int64) {
			t.Helper()
			if got := c.next(); !slices.Equal(got, want) {
				t.Fatalf("%s, jobs %v are planned; want %v", when, got, want)
			}
		}
		for seq := range int64(7000) {
			c.join(ctx, ledger.Job{Seq: seq}, (*gate).turnToPlan)
		}
		expect("at first", 0, 1, 2, 3)
		c.join(ctx, ledger.Job{Seq: 7000, Spec: ledger.Spec{Deadline: time.Now()}}, (*gate).turnToPlan)
		c.join(ctx, ledger.Job{Seq: 7001, Spec: ledger.Spec{User: "bob"}}, (*gate).turnToPlan)
		c.join(ctx, ledger.Job{Seq: 7002, Spec: ledger.Spec{Priority: 1}}, (*gate).turnToPlan)
		expect("beside them", 7001, 7002)
		c.given()[0]()
		c.given()[1]()
		c.given()[1]()
		expect("once two are done", 4, 7000)
		time.Sleep(longestTurn)
		expect("once four are stuck", 5, 6, 7, 8)
		c.term.mu.Lock()
		c.queued = map[tenant]int{{}: mostQueued}
		c.term.mu.Unlock()
		for _, release := range c.given() {
			release()
		}
		expect("while many are queued")
		time.Sleep(longestTurn)
		expect("though they stay queued", 9, 10, 11, 12)
	})
}

func TestJobsThatLookAgainGoBehindOneThatHasNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &crowd{term: new(term)}
		defer c.work.Wait()
		defer cancel()
		look := func(g *gate) func() { _, release := g.turnToLook(g.ctx); return release }
		for seq := range int64(looksAtOnce + 1) {
			c.join(ctx, ledger.Job{Seq: seq}, look)
		}
		first := c.next()
		c.watcher.rounds.Add(1)
		c.join(ctx, ledger.Job{Seq: 0}, look)
		c.given()[0]()
		if got := c.next(); len(first) != looksAtOnce || !slices.Equal(got, []int64{looksAtOnce}) {
			t.Errorf("jobs %v looked first, and then %v", first, got)
		}
	})
}

func TestABacklogIsPinnedNoFasterThanItIsPlanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		c := &crowd{term: &term{queued: map[tenant]int{{}: mostQueued}}}
		defer c.work.Wait()
		defer cancel()
		var pinned atomic.Int64
		var last atomic.Pointer[gate]
		for seq := range int64(1000) {
			c.join(ctx, ledger.Job{Seq: seq}, func(g *gate) func() {
				last.Store(g)
				_, release := g.turnToLook(g.ctx)
				pinned.Add(1)
				release()
				return g.turnToPlan()
			})
		}
		atOnce := pinned.Load()
		// Both steps' turns end at the same instant, in any order. These jobs keep the second step's queue full through that.
		for seq := range int64(2 * plansAtOnce) {
			c.join(ctx, ledger.Job{Seq: 1000 + seq}, (*gate).turnToPlan)
		}
		time.Sleep(2 * longestTurn)
		synctest.Wait()
		c.term.mu.Lock()
		defer c.term.mu.Unlock()
		if atOnce != mostQueued+plansAtOnce || pinned.Load() != atOnce+2*looksAtOnce || !last.Load().waiting.inTurn {
			t.Errorf("%d jobs were pinned at once, and %d after two turns; the last says %q", atOnce, pinned.Load(), last.Load().waiting.why)
		}
	})
}

func TestAParkedJobCostsDecisionsNothingAndComesBackUnlessItWasStopped(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		a := &attempt{record: ledger.Job{Attempt: "attempt"}}
		a.ctx, a.cancel = context.WithCancel(t.Context())
		a.term = &term{running: map[piece.Owner]*attempt{"attempt": a}}
		g := &gate{attempt: a}
		if g.park(wait{why: "a site is late"}); len(a.term.running) > 0 {
			t.Error("decisions still go through a job that waits")
		}
		if stopped {
			a.term.stop(&entry{attempt: a})
		}
		if g.turnToPlan()(); (len(a.term.running) == 0) != stopped {
			t.Errorf("with stopped=%t, the deciders have %d jobs", stopped, len(a.term.running))
		}
	}
}
