package schedule

import (
	"slices"

	"braid/internal/decide/lead"
)

// A task is not paused for its own user's equally urgent jobs, nor in its first seconds, and
// a large job's tasks are long. So at a small site a small job would wait for a slot at each of
// its steps, longer than it works. Instead a node that runs a large job's task takes one small
// task beside its slots.

// overtake starts small jobs' waiting tasks beside the slots.
func (d *dispatcher) overtake() {
	var open []*lead.Node
	for n := range d.Nodes().All() {
		switch r := n.Aside(); {
		case r == nil && !d.IsSpared(n) && n.Slotted().Any(func(r *lead.TaskRun) bool { return taskOf(r).long }):
			open = append(open, n)
		case r != nil && !r.IsCancelled() && r.Ran(d.now) > demoteAfter:
			d.propose.Stop(r) // it is not small after all, and must take turns for a slot
		}
	}
	if len(open) == 0 {
		return
	}
	for t := range d.turns() {
		if t.done = true; t.quota == nil && t.isSmall() && !t.isStalled() {
			open = d.startAside(t.job, open)
		}
		if len(open) == 0 {
			return
		}
	}
}

// startAside returns the nodes that still have room beside their slots.
func (d *dispatcher) startAside(a *job, open []*lead.Node) []*lead.Node {
	for i := 0; i < a.Wanted().Len() && len(open) > 0; i++ {
		w := workOf(a.Wanted().At(i))
		// There is little memory there, so a task gets one try, and a program none.
		if w.Started() > 0 || w.RunsProgram() || d.reuse(w) {
			continue
		}
		if at := d.beside(w, open); at >= 0 {
			d.start(w, open[at], lead.Aside)
			open = slices.Delete(open, at, at+1)
		}
	}
	return open
}

// beside picks one of the nodes, which must have the task's input unless that is little.
func (d *dispatcher) beside(w *work, nodes []*lead.Node) int {
	near := d.nearest(w, d.Holders(w.largest().Hash))
	at := slices.IndexFunc(nodes, func(n *lead.Node) bool { return slices.Contains(near, n) })
	if w.Bytes() <= littleInput || w.Op() != lead.Map && w.largest().Size <= littleInput {
		return max(at, 0)
	}
	return at
}
