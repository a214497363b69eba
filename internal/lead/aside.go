package lead

import (
	"cmp"
	"slices"

	"braid/internal/piece"
)

// No task is ever interrupted, and a large job's are long. So at a small site a
// small job would wait for a slot at each of its steps, longer than it works.
// Instead a node that runs a large job's task takes one small task beside its slots.

// smallWork is the most Rank.Work of a job that is over in a moment.
const smallWork = 24

// overtake starts small jobs' waiting tasks beside the slots.
func (l *Lead) overtake() {
	open := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return n.long == 0 || n.aside || l.spared(n) })
	for _, a := range l.attempts {
		for i := 0; i < len(a.wanted) && len(open) > 0 && a.rank.Work <= smallWork; i++ {
			w := a.wanted[i]
			// There is little memory there, so a task gets one try, and a program none.
			if !w.key.op.Computes() || w.tries.started > 0 || w.stage.feed.Stage.Program != nil || l.recall(a, w, w.tries) {
				continue
			}
			if at := l.beside(w, open); at >= 0 {
				task := l.task(a, w)
				task.Aside = true
				l.startWork(a, w, w.tries, open[at], task)
				open = slices.Delete(open, at, at+1)
			}
		}
	}
}

// beside picks one of the nodes, which must have the task's largest input unless that is little.
func (l *Lead) beside(w work, nodes []*node) int {
	if len(w.inputs) == 0 {
		return 0
	}
	largest := slices.MaxFunc(w.inputs, func(a, b piece.File) int { return cmp.Compare(a.Size, b.Size) })
	holders := l.catalog.holders(largest.Hash)
	at := slices.IndexFunc(nodes, func(n *node) bool { return slices.Contains(holders, n) })
	if largest.Size <= littleInput {
		return max(at, 0)
	}
	return at
}
