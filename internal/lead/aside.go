package lead

import (
	"slices"
)

// A task is not paused for its own user's equally urgent jobs, nor in its first seconds, and
// a large job's tasks are long. So at a small site a small job would wait for a slot at each of
// its steps, longer than it works. Instead a node that runs a large job's task takes one small
// task beside its slots.

// overtake starts small jobs' waiting tasks beside the slots.
func (l *Lead) overtake() {
	var open []*node
	for _, n := range l.nodes {
		switch r := n.aside; {
		case r == nil && n.long > 0 && !l.spared(n):
			open = append(open, n)
		case r != nil && !r.cancelled && r.ran(l.now) > demoteAfter:
			l.cancel(r) // it is not small after all, and must take turns for a slot
		}
	}
	if len(open) == 0 {
		return
	}
	for t := range l.turns() {
		if t.done = true; t.quota == nil && t.isSmall() && !t.isStalled() {
			open = l.startAside(t.attempt, open)
		}
		if len(open) == 0 {
			return
		}
	}
}

// startAside returns the nodes that still have room beside their slots.
func (l *Lead) startAside(a *attempt, open []*node) []*node {
	for i := 0; i < len(a.wanted) && len(open) > 0; i++ {
		w := a.wanted[i]
		// There is little memory there, so a task gets one try, and a program none.
		if !w.key.op.Computes() || w.tries.started > 0 || w.stage.feed.Stage.Program != nil || l.reuse(a, w) {
			continue
		}
		if at := l.beside(w, open); at >= 0 {
			task := l.task(a, w)
			task.Aside = true
			l.startWork(a, w, open[at], task)
			open = slices.Delete(open, at, at+1)
		}
	}
	return open
}

// beside picks one of the nodes, which must have the task's largest input unless that is little.
func (l *Lead) beside(w work, nodes []*node) int {
	if len(w.inputs) == 0 {
		return 0
	}
	largest := w.largest()
	holders := l.catalog.holders(largest.Hash)
	at := slices.IndexFunc(nodes, func(n *node) bool { return slices.Contains(holders, n) })
	if largest.Size <= littleInput {
		return max(at, 0)
	}
	return at
}
