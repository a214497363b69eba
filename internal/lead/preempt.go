package lead

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// This file takes slots back from tasks whose jobs are not entitled to them (shares.go).
//
// Such a task is paused, so that it keeps its work, and goes on at the same node when its
// job's turn comes again. Its time in between counts for nothing: not towards being a
// straggler, and not towards any limit. A pause lasts no longer than the node's stream to
// this lead, since a node ends all its tasks when that breaks.
//
// A paused task still holds memory, so its node ends it if that runs short, and says that
// it was Evicted. Then it runs again from its start. It finishes all the same, however many
// urgent jobs arrive: its job in time becomes the oldest, and so gets the starving jobs'
// quota (turns.go); a task is not paused during its time slice while it is on that quota;
// and the slice doubles each time that it proves too short.

const (
	// timeSlice is how long a task runs before it may be paused. Most tasks that hold up an
	// urgent job end within it by themselves, and it leaves most of the promised five seconds
	// for orders to arrive and the urgent task to start.
	timeSlice = 2 * time.Second
	// pauseAfter is how long work waits for a free slot before it pauses a task. It spares
	// nine pauses in ten, each of which might have become an eviction, and twice as long spares few more.
	pauseAfter = time.Second
)

// slice is how long the work may keep a slot that it got by taking turns.
func (t *tries) slice() time.Duration { return timeSlice << t.evictions }

// pausedRun returns the work's paused task, if it has one. Only the first of its runs can be.
func (t *tries) pausedRun() *run {
	if len(t.runs) > 0 && t.runs[0].paused && !t.runs[0].cancelled {
		return t.runs[0]
	}
	return nil
}

// ran is how long the task has been running, without its pauses.
func (r *run) ran(now time.Duration) time.Duration {
	if r.paused {
		return r.ranBefore
	}
	return r.ranBefore + now - r.since
}

// isCatchingUp reports whether the task is doing again what was lost for another job's sake, which its own job is not charged for.
func (r *run) isCatchingUp(now time.Duration) bool { return r.ran(now) < r.tries.lost }

func (r *run) hadTurn(now time.Duration) bool { return now-r.since >= r.tries.slice() }

// preempt gives waiting tasks the slots of tasks that must yield to them. It follows
// fill, so if a node is still free, new work has chosen to wait for a better one.
func (l *Lead) preempt(free []*node) {
	holders := slices.DeleteFunc(slices.Clone(l.attempts), func(a *attempt) bool {
		return !slices.ContainsFunc(a.slotted, func(r *run) bool { return r.ran(l.now) >= timeSlice })
	})
	if len(holders) == 0 {
		return
	}
	for t := range l.turns() {
		c := claim{Lead: l, turn: t}
		first := c.firstToYield(holders)
		if t.done = first == nil; t.done {
			continue
		}
		// As in fill, the first pass resumes what the job has begun, the second begins more, and the third races.
		served := l.offer(t, func(w work) *node {
			var victim *run
			switch paused := w.tries.pausedRun(); {
			case t.pass == 0 && paused != nil:
				victim = c.victimOn(paused.node)
			case t.pass == 1 && len(w.tries.runs) == 0 && len(free) == 0 && (!t.stepsOnly || w.isStep() || w.isProbe()):
				victim = c.victimFor(w, first)
			case t.pass == 2 && t.quota == nil && first.attempt.isStalled() && w.straggles(l.now):
				victim = c.victimAwayFrom(w, first.attempt)
			}
			if victim == nil || !w.tries.hasWaitedFor(victim, l.now) {
				return nil
			}
			l.pause(victim)
			return victim.node
		})
		if !served {
			t.endPass(3)
		}
	}
}

// hasWaitedFor reports whether the work has waited long enough to pause a task. At a large site
// some slot is free within a moment, and a paused task may be what its own job then waits for.
// But there is no use in waiting for a task that has already shown that it will not end soon.
func (t *tries) hasWaitedFor(victim *run, now time.Duration) bool {
	return now-t.wantedAt >= pauseAfter || victim.ranBefore > 0 || victim.attempt.isStalled()
}

// A claim is one job's search for a task to take a slot from.
type claim struct {
	*Lead
	turn *turn
}

// mayTakeFrom reports whether the claim is good against some of the job's tasks. A starving
// job needs none against a job that finishes tasks, as it is offered the next free slot.
func (c claim) mayTakeFrom(b *attempt, hadTurn bool) bool {
	if c.turn.quota == &c.shares.forStarving {
		return c.turn.held == 0 && b.isStalled() && hadTurn
	}
	return c.turn.outranks(b, hadTurn)
}

// yields reports whether a task that holds a slot must give it to the claim.
func (c claim) yields(r *run) bool {
	if r.cancelled || r.ran(c.now) < timeSlice || c.spared(r.node) {
		return false
	}
	if q := &c.shares.forStarving; r.quota == q && (!r.hadTurn(c.now) || float64(q.running) <= q.slots) {
		return false
	}
	// Off that quota a long slice holds only against a job that needs long slices itself.
	// Otherwise a task that never ends would make another user wait longer at every turn.
	return c.mayTakeFrom(r.attempt, c.now-r.since >= min(r.tries.slice(), max(c.turn.longestSlice, timeSlice)))
}

// firstToYield finds the least entitled job's latest task, which has the least to lose.
func (c claim) firstToYield(holders []*attempt) (first *run) {
	for _, b := range holders {
		if !c.mayTakeFrom(b, true) || first != nil && compareEntitlement(b, first.attempt) < 0 {
			continue
		}
		for _, r := range slices.Backward(b.slotted) {
			if c.yields(r) {
				first = r
				break
			}
		}
	}
	return first
}

// victimOn picks the task to take a slot from on one node, if any must yield there.
func (c claim) victimOn(n *node) (victim *run) {
	for _, r := range n.slotted {
		if c.yields(r) && (victim == nil || compareEntitlement(r.attempt, victim.attempt) >= 0) {
			victim = r
		}
	}
	return victim
}

// victimFor picks first, or another task of its job that runs where the work's input lies.
func (c claim) victimFor(w work, first *run) (victim *run) {
	t := w.tries
	if first.node == t.shunned(c.now) {
		return nil
	}
	if len(w.inputs) > 0 {
		for _, n := range c.catalog.holders(w.largest().Hash) {
			for _, r := range n.slotted {
				if r.attempt == first.attempt && n != t.shunned(c.now) && c.yields(r) && t.hasWaitedFor(r, c.now) {
					victim = r
				}
			}
		}
	}
	return cmp.Or(victim, first)
}

// victimAwayFrom picks a task of a stalled job, on a node where the work is not running. A race is
// otherwise run only on idle slots, but beside a hog there are none, and a slow node would hold up every job.
func (c claim) victimAwayFrom(w work, stalled *attempt) *run {
	for _, r := range slices.Backward(stalled.slotted) {
		if !w.tries.runsOn(r.node) && c.yields(r) {
			return r
		}
	}
	return nil
}

// pause frees a task's slot at once: a node obeys pauses before it starts anything. A
// task that only races an earlier one is not worth its memory, and is ended.
func (l *Lead) pause(r *run) {
	if r.paused || !r.takesSlot() {
		panic(fmt.Sprintf("task %d (%v) is to be paused, but holds no slot", r.id, r.op))
	}
	r.vacate()
	r.ranBefore, r.since, r.paused = r.ran(l.now), l.now, true
	r.attempt.paused++
	d := &r.node.directive
	d.Pause, d.Resume = append(d.Pause, r.id), slices.DeleteFunc(d.Resume, func(id uint64) bool { return id == r.id })
	if r != r.tries.runs[0] {
		l.cancel(r)
	}
}

func (l *Lead) resume(r *run) {
	r.since, r.paused = l.now, false
	r.attempt.paused--
	r.occupy()
	r.node.directive.Resume = append(r.node.directive.Resume, r.id)
}

// ownNode picks the node of a paused task, if that is free.
func (l *Lead) ownNode(w work, _ []*node) *node {
	if r := w.tries.pausedRun(); r != nil && l.isFree(r.node) {
		return r.node
	}
	return nil
}

// otherNode picks any free node for a paused task that has waited for its own longer than
// it would take to catch up. Work moves only once, so that moving cannot keep it from finishing.
func (l *Lead) otherNode(w work, free []*node) *node {
	t := w.tries
	if r := t.pausedRun(); r == nil || t.moved || len(t.runs) > 1 || l.now-r.since < r.ranBefore {
		return nil
	}
	return l.idlest(free, nil)
}

// abandon ends a paused task, whose work is to start elsewhere.
func (l *Lead) abandon(r *run) {
	l.cancel(r)
	r.tries.runs, r.tries.lost = r.tries.runs[1:], max(r.tries.lost, r.ranBefore)
}

// shelter spends the starving jobs' quota on a task that has been evicted before and is
// running again, if its job is next in line. Between urgent jobs that come and go, such
// a task always finds a free slot, and so would never be started on the quota.
func (l *Lead) shelter() {
	q, starving := &l.shares.forStarving, starvingAmong(waitingAmong(l.attempts))
	if len(starving) == 0 || starving[0].longestSlice == 0 {
		return
	}
	for _, r := range starving[0].slotted {
		if !q.spent() && r.quota != q && r.tries.evictions > 0 && !r.hadTurn(l.now) {
			r.leaveQuota()
			l.charge(r, q)
		}
	}
}

// tidyPreemption ends what would otherwise last as long as a task that never ends.
func (l *Lead) tidyPreemption() {
	for _, a := range l.attempts {
		// A stalled job's task leaves its quota after one turn, so that others can have it.
		for i := 0; a.isStalled() && i < len(a.slotted); i++ {
			if r := a.slotted[i]; r.hadTurn(l.now) {
				r.leaveQuota()
			}
		}
		// A full or draining node resumes nothing, and a paused task may be what fills it.
		for i := 0; a.paused > 0 && i < len(a.wanted); i++ {
			if r := a.wanted[i].tries.pausedRun(); r != nil && l.spared(r.node) {
				l.abandon(r)
			}
		}
	}
}
