package schedule

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/decide/lead"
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
// urgent jobs arrive: its job then gets the starving jobs'
// quota (turns.go); a task is not paused during its time slice while it is on that quota;
// and the slice doubles each time that it proves too short.

// slice is how long the work may keep a slot that it got by taking turns.
func (w *work) slice() time.Duration { return timeSlice << w.evictions }

// pausedTask returns the work's paused task, if it has one. Only the first of its tasks can be.
func (w *work) pausedTask() *task {
	if runs := w.Runs(); runs.Len() > 0 && runs.At(0).IsPaused() && !runs.At(0).IsCancelled() {
		return taskOf(runs.At(0))
	}
	return nil
}

func (r *task) job() *job { return r.work.job }

func (r *task) hadTurn(now time.Duration) bool { return now-r.Since() >= r.work.slice() }

// ranBefore is how long the task had run when it was last paused.
func (r *task) ranBefore() time.Duration { return r.Ran(r.Since()) }

// preempt gives waiting tasks the slots of tasks that must yield to them. It follows
// fill, so if a node is still free, new work has chosen to wait for a better one.
func (d *dispatcher) preempt(free []*lead.Node) {
	holders := slices.DeleteFunc(slices.Clone(d.jobs), func(a *job) bool {
		return !a.Slotted().Any(func(r *lead.TaskRun) bool { return a.Rank().IsBackground() || r.Ran(d.now) >= timeSlice })
	})
	if len(holders) == 0 {
		return
	}
	for t := range d.turns() {
		c := claim{dispatcher: d, turn: t}
		first := c.firstToYield(holders)
		if t.done = first == nil; t.done {
			continue
		}
		// As in fill, the first pass resumes what the job has begun, the second begins more, and the third races.
		served := d.offer(t, func(w *work) *lead.Node {
			var victim *task
			switch paused := w.pausedTask(); {
			case t.pass == 0 && paused != nil:
				victim = c.victimOn(paused.Node())
			case t.pass == 1 && (!w.isUnderWay() || t.held == 0 && w.wantsStandIn(d.now)) && len(d.untried(w, free)) == 0:
				victim = c.victimFor(w, first)
			case t.pass == 2 && t.quota == nil && first.job().lendsToRacesOf(t.job) && w.straggles(d.now):
				victim = c.victimAwayFrom(w, first.job())
			}
			if victim == nil || !w.hasWaitedFor(victim, d.now) || !d.pause(victim) {
				return nil
			}
			return victim.Node()
		})
		if served == nil {
			t.endPass(3)
		}
	}
}

// hasWaitedFor reports whether the work has waited long enough to pause a task. At a large site
// some slot is free within a moment, and a paused task may be what its own job then waits for.
// But there is no use in waiting for a task that has already shown that it will not end soon.
func (w *work) hasWaitedFor(victim *task, now time.Duration) bool {
	return now-w.WantedAt() >= pauseAfter || victim.ranBefore() > 0 || victim.job().isStalled() || victim.yieldsAtOnceTo(w.job)
}

// yieldsAtOnceTo reports whether the task has no time slice against a job. A job's tasks come in
// bursts, and a background task that slipped into each gap would hold it up for two seconds every time.
func (r *task) yieldsAtOnceTo(a *job) bool {
	return r.job().Rank().IsBackground() && !a.Rank().IsBackground()
}

// A claim is one job's search for a task to take a slot from.
type claim struct {
	*dispatcher
	turn *turn
}

// mayTakeFrom reports whether the claim is good against some of the job's tasks. A starving
// job needs none against a job that finishes tasks, as it is offered the next free slot.
func (c claim) mayTakeFrom(b *job, hadTurn bool) bool {
	if c.turn.quota == &c.shares.forStarving || c.turn.quota == &c.shares.forNeglected {
		return c.turn.held == 0 && b.isStalled() && hadTurn
	}
	return c.turn.outranks(b, hadTurn)
}

// yields reports whether a task that holds a slot must give it to the claim.
func (c claim) yields(r *task) bool {
	if r.IsCancelled() || c.IsSpared(r.Node()) || r.quota == &c.shares.forNeglected { // which it leaves after one slice
		return false
	}
	// Even a task with no time slice keeps a slot that it got in this very decision, as its node has yet to hear of that.
	if r.Ran(c.now) < timeSlice && (!r.yieldsAtOnceTo(c.turn.job) || r.Since() == c.now) {
		return false
	}
	if q := &c.shares.forStarving; r.quota == q && (!r.hadTurn(c.now) || float64(q.running) <= q.slots) {
		return false
	}
	// Off that quota a long slice holds only against a job that needs long slices itself.
	// Otherwise a task that never ends would make another user wait longer at every turn.
	return c.mayTakeFrom(r.job(), c.now-r.Since() >= min(r.work.slice(), max(c.turn.longestSlice, timeSlice)))
}

// firstToYield finds the least entitled job's latest task, which has the least to lose.
func (c claim) firstToYield(holders []*job) (first *task) {
	for _, b := range holders {
		if c.mayTakeFrom(b, true) && (first == nil || compareEntitlement(b, first.job()) >= 0) {
			first = cmp.Or(b.latest(c.yields), first)
		}
	}
	return first
}

// latest finds the last of the job's tasks to have got a slot, among those that match.
func (a *job) latest(match func(*task) bool) *task {
	for _, r := range a.Slotted().Backward() {
		if match(taskOf(r)) {
			return taskOf(r)
		}
	}
	return nil
}

// victimOn picks the task to take a slot from on one node, if any must yield there.
func (c claim) victimOn(n *lead.Node) (victim *task) {
	for run := range n.Slotted().All() {
		if r := taskOf(run); c.yields(r) && (victim == nil || compareEntitlement(r.job(), victim.job()) >= 0) {
			victim = r
		}
	}
	return victim
}

// victimFor picks first, or another task of its job that runs where the work's input lies.
func (c claim) victimFor(w *work, first *task) (victim *task) {
	if len(w.crashedOn) > 0 || w.job.disk.cleared != "" {
		return c.victimAwayFromCrashes(w)
	}
	shunned := w.shunned(c.now)
	if first.Node() == shunned {
		return nil
	}
	for _, n := range c.nearest(w, c.Holders(w.largest().Hash)) {
		for run := range n.Slotted().All() {
			if r := taskOf(run); r.job() == first.job() && n != shunned && c.yields(r) && w.hasWaitedFor(r, c.now) {
				victim = r
			}
		}
	}
	return cmp.Or(victim, first)
}

// victimAwayFromCrashes picks the least entitled task among the nodes where the work may be tried again.
func (c claim) victimAwayFromCrashes(w *work) (victim *task) {
	for _, n := range c.untried(w, slices.Collect(c.Nodes().All())) {
		if r := c.victimOn(n); r != nil && n != w.shunned(c.now) && (victim == nil || compareEntitlement(r.job(), victim.job()) > 0) {
			victim = r
		}
	}
	return victim
}

// lendsToRacesOf reports whether b may race a straggler on one of the job's slots. A race is otherwise
// run only on idle slots, but beside a hog there are none, and a slow node would hold up every job.
func (a *job) lendsToRacesOf(b *job) bool { return a.isStalled() || a.pool.priority < b.pool.priority }

// victimAwayFrom picks a task of the job, on a node where the work is not running.
func (c claim) victimAwayFrom(w *work, a *job) *task {
	return a.latest(func(r *task) bool {
		return !w.runsOn(r.Node()) && !slices.Contains(w.crashedOn, r.Node()) && c.yields(r)
	})
}

// pause takes a task's slot. One that only races an earlier task is not worth its memory, and is ended.
func (d *dispatcher) pause(r *task) bool {
	if !d.propose.Pause(r.TaskRun) {
		return false
	}
	r.job().count(-1)
	if r.leaveQuota(); r.TaskRun != r.work.Runs().At(0) {
		d.propose.Stop(r.TaskRun)
	}
	return true
}

// ownNode picks the node of a paused task, if that is free.
func (d *dispatcher) ownNode(w *work, _ []*lead.Node) *lead.Node {
	if r := w.pausedTask(); r != nil && d.isFree(r.Node()) {
		return r.Node()
	}
	return nil
}

// otherNode picks any free node for a paused task that may move, or that wants a stand-in while its job has no slot.
func (d *dispatcher) otherNode(w *work, free []*lead.Node) *lead.Node {
	if w.mayMove(d.now) || w.job.held == 0 && w.wantsStandIn(d.now) {
		return d.idlest(d.untried(w, free), nil)
	}
	return nil
}

// mayMove reports whether the work's paused task has waited for its node longer than it would take
// to catch up. Work moves only once, so that moving cannot keep it from finishing.
func (w *work) mayMove(now time.Duration) bool {
	r := w.pausedTask()
	return r != nil && !w.moved && w.Runs().Len() == 1 && now-r.Since() >= r.ranBefore()
}

// wantsStandIn reports whether the work should be begun again on another node, while its paused task keeps what it has
// done. The node of that task may be held by a more urgent job for any time, though its job is owed a slot elsewhere.
func (w *work) wantsStandIn(now time.Duration) bool {
	r := w.pausedTask()
	return r != nil && w.Runs().Len() == 1 && now-r.Since() >= standInAfter
}

// shelter spends the starving jobs' quota on a task that has been evicted before and is
// running again, if its job is next in line. Between urgent jobs that come and go, such
// a task always finds a free slot, and so would never be started on the quota.
func (d *dispatcher) shelter() {
	q, starving := &d.shares.forStarving, starvingAmong(waitingAmong(protectedAmong(d.jobs)))
	if len(starving) == 0 || starving[0].longestSlice == 0 {
		return
	}
	for run := range starving[0].Slotted().All() {
		if r := taskOf(run); !q.spent() && r.quota != q && r.work.evictions > 0 && !r.hadTurn(d.now) {
			r.leaveQuota()
			d.charge(r, q)
		}
	}
}

// tidyPreemption ends what would otherwise last as long as a task that never ends.
func (d *dispatcher) tidyPreemption() {
	for _, a := range d.jobs {
		// A stalled job's task leaves its quota after one turn, so that others can have it.
		for i := 0; a.isStalled() && i < a.Slotted().Len(); i++ {
			if r := taskOf(a.Slotted().At(i)); r.hadTurn(d.now) {
				r.leaveQuota()
			}
		}
		// So does any task leave the neglected jobs' quota, or one long task would shut that for sixteen times as long.
		for i := 0; d.shares.forNeglected.running > 0 && i < a.Slotted().Len(); i++ {
			if r := taskOf(a.Slotted().At(i)); r.quota == &d.shares.forNeglected && d.now-r.Since() >= timeSlice {
				r.leaveQuota()
			}
		}
		// A drain must not wait for a task that may never end. This counts as no failure, and the work is begun again elsewhere.
		for run := range a.Slotted().All() {
			if run.Node().IsDraining() && !run.IsCancelled() && run.Ran(d.now) >= drainingFor {
				d.propose.Stop(run)
			}
		}
		// A full or draining node resumes nothing, and a paused task may be what fills it.
		for i := 0; a.Paused() > 0 && i < a.Wanted().Len(); i++ {
			if r := workOf(a.Wanted().At(i)).pausedTask(); r != nil && d.IsSpared(r.Node()) {
				d.propose.Stop(r.TaskRun)
			}
		}
	}
}
