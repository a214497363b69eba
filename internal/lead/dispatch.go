package lead

import (
	"cmp"
	"slices"
	"time"
)

const (
	// patience is how long a task waits for a node that has its input. Fetching
	// a split costs more than a small job's whole map of it.
	patience = 300 * time.Millisecond
	// littleInput is fetched without waiting.
	littleInput = 1 << 20
)

// dispatch starts every send, fills free slots by turns, races stragglers on the slots that
// are left, takes back slots that are owed to others, and lets small jobs run beside them.
func (l *Lead) dispatch(elapsed time.Duration) {
	var free []*node
	slots := 0
	for _, n := range l.nodes {
		slots += n.slots
		if l.isFree(n) {
			free = append(free, n)
		}
	}
	l.shares.advance(l.attempts, slots, elapsed)
	l.tidyPreemption()
	l.shelter()
	for _, a := range l.attempts {
		l.startSends(a)
	}
	if len(free) > 0 {
		free = l.fill(free)
	}
	l.preempt(free)
	l.overtake()
}

func (l *Lead) isFree(n *node) bool { return n.idle() > 0 && !l.spared(n) }

// A chooser picks one of the free nodes for some work, or none.
type chooser func(work, []*node) *node

// fill hands out the free slots one by one, and returns the nodes that are still free.
func (l *Lead) fill(free []*node) []*node {
	give := func(t *turn, choose chooser) bool {
		var chosen *node
		started := l.offer(t, func(w work) *node {
			chosen = choose(w, free)
			return chosen
		})
		if started && !l.isFree(chosen) {
			free = slices.DeleteFunc(free, func(n *node) bool { return n == chosen })
		}
		return started
	}
	// A job resumes what it has begun before it begins more, and moves a paused task only if it has nothing else to do.
	forAll := []chooser{l.ownNode, l.localNode, l.anyNode, l.otherNode}
	forSteps := []chooser{l.ownNode, l.stepNode}
	for t := range l.turns() {
		passes := forAll
		if t.stepsOnly {
			passes = forSteps
		}
		onlyForPaused := t.pass == 0 || t.pass == len(forAll)-1
		if onlyForPaused && t.paused == 0 || !give(t, passes[t.pass]) {
			t.endPass(len(passes))
		}
		if len(free) == 0 {
			return nil
		}
	}
	for _, a := range l.attempts {
		for t := (&turn{attempt: a}); len(free) > 0 && give(t, l.rival); {
		}
	}
	return free
}

// offer goes on through the attempt's work until choose finds a node with a free slot for
// some of it, and runs that there. It reports whether it did.
func (l *Lead) offer(to *turn, choose func(work) *node) bool {
	a := to.attempt
	for to.next < len(a.wanted) && !to.quota.spent() {
		w := a.wanted[to.next]
		to.next++
		t, paused := w.tries, w.tries.pausedRun()
		if !w.key.op.Computes() {
			continue
		}
		if !t.offered {
			t.offered, t.since = true, l.now
		}
		if l.now < t.notBefore || !to.stepsOnly && l.reuse(a, w) {
			continue
		}
		n := choose(w)
		if n == nil {
			continue
		}
		r := paused
		if paused != nil && paused.node == n {
			l.resume(paused)
		} else {
			if paused != nil {
				l.abandon(paused)
				t.moved = true
			}
			r = l.startWork(a, w, n, l.task(a, w))
		}
		l.charge(r, to.quota)
		return true
	}
	return false
}

// localNode picks a free node that holds the task's largest input.
func (l *Lead) localNode(w work, _ []*node) *node {
	t := w.tries
	if len(t.runs) > 0 || len(w.inputs) == 0 || !w.readsBatches() {
		return nil
	}
	return l.idlest(l.catalog.holders(w.largest().Hash), t.failedOn)
}

// anyNode picks any free node, once the task has waited long enough for a local one.
func (l *Lead) anyNode(w work, free []*node) *node {
	t := w.tries
	if len(t.runs) > 0 {
		return nil
	}
	if w.readsBatches() && l.now-t.since < patience && w.bytes() > littleInput {
		return nil
	}
	return l.idlest(free, t.shunned(l.now))
}

// shunned is the node that the work last failed on. It goes back there only if no other comes free for a second.
func (t *tries) shunned(now time.Duration) *node {
	if now-t.notBefore > time.Second {
		return nil
	}
	return t.failedOn
}

// stepNode picks a node only for probes, and for the tasks of groups that are under way.
func (l *Lead) stepNode(w work, free []*node) *node {
	switch {
	case w.isProbe():
		return cmp.Or(l.localNode(w, free), l.anyNode(w, free))
	case w.isStep():
		return l.anyNode(w, free)
	}
	return nil
}

// idlest picks the node with the most free slots, and of those the one that has
// waited longest for a task.
func (l *Lead) idlest(nodes []*node, but *node) (best *node) {
	for _, n := range nodes {
		if n == but || !l.isFree(n) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(best.idle(), n.idle()), cmp.Compare(n.lastRun, best.lastRun)) < 0 {
			best = n
		}
	}
	return best
}

func (l *Lead) startSends(a *attempt) {
	for _, w := range a.sends {
		t, carrier := w.tries, l.links.carriers[w.key.to]
		if len(t.runs) == 0 && l.now >= t.notBefore && carrier != nil {
			l.startWork(a, w, carrier, l.task(a, w))
		}
	}
}
