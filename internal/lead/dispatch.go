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

// dispatch starts every send, fills free slots by turns, races stragglers on the
// slots that are left, and lets small jobs run beside them.
func (l *Lead) dispatch(elapsed time.Duration) {
	var free []*node
	slots := 0
	for _, n := range l.nodes {
		slots += n.slots
		if l.isFree(n) {
			free = append(free, n)
		}
	}
	l.forLinks.accrue(slots, elapsed)
	l.forOldest.accrue(slots, elapsed)
	for _, a := range l.attempts {
		l.startSends(a)
	}
	l.holdBack()
	if len(free) > 0 {
		l.fill(free)
	}
	l.overtake()
}

func (l *Lead) isFree(n *node) bool { return n.busy < n.slots && !l.spared(n) }

func (l *Lead) fill(free []*node) {
	for _, t := range l.turns() {
		if t.stepsOnly {
			free = l.offer(t, free, l.stepNode)
			continue
		}
		free = l.offer(t, free, l.localNode)
		free = l.offer(t, free, l.anyNode)
	}
	for _, a := range l.attempts {
		free = l.offer(turn{attempt: a}, free, l.rival)
	}
}

// offer starts each of the attempt's tasks for which choose finds a node, and
// returns the nodes that are still free.
func (l *Lead) offer(to turn, free []*node, choose func(work, []*node) *node) []*node {
	a := to.attempt
	for _, w := range a.wanted {
		if len(free) == 0 || to.quota.spent() {
			break
		}
		if !w.key.op.Computes() || a.heldBack && w.key.op == Map {
			continue
		}
		t := w.tries
		if !t.offered {
			t.offered, t.since = true, l.now
		}
		if l.now < t.notBefore || !to.stepsOnly && l.reuse(a, w) {
			continue
		}
		if n := choose(w, free); n != nil {
			if r := l.startWork(a, w, n, l.task(a, w)); to.quota != nil {
				r.quota = to.quota
				r.quota.running++
			}
			if n.busy >= n.slots {
				free = slices.DeleteFunc(free, func(m *node) bool { return m == n })
			}
		}
	}
	return free
}

// localNode picks a free node that holds the task's largest input. Eager work takes any other.
func (l *Lead) localNode(w work, free []*node) *node {
	t := w.tries
	if len(t.runs) > 0 || len(w.inputs) == 0 || !w.readsBatches() && !w.eager {
		return nil
	}
	if n := l.idlest(l.catalog.holders(w.largest().Hash), t.failedOn); n != nil || !w.eager {
		return n
	}
	return l.idlest(free, t.failedOn)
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
	// A task that failed on a node goes back there only if no other comes free.
	if l.now-t.notBefore > time.Second {
		return l.idlest(free, nil)
	}
	return l.idlest(free, t.failedOn)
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
		if best == nil || cmp.Or(cmp.Compare(n.busy-n.slots, best.busy-best.slots), cmp.Compare(n.lastRun, best.lastRun)) < 0 {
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
