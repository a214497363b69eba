package lead

import (
	"slices"

	"braid/internal/base/piece"
)

// Drain names the nodes that are leaving. They get no more tasks, and their
// synced files are copied until the others have enough. If no other node is
// connected they work on as before.
func (l *Lead) Drain(nodes []piece.Node) {
	l.draining = nodes
	l.Replicas.SetDraining(nodes)
	l.markDraining()
}

func (l *Lead) markDraining() {
	staying := slices.ContainsFunc(l.nodes, func(n *Node) bool { return !slices.Contains(l.draining, n.name) })
	for _, n := range l.nodes {
		if draining := staying && slices.Contains(l.draining, n.name); draining != n.draining {
			n.draining = draining
			for key := range n.holds {
				// A copy is synced, and so cannot be evicted. Scratch is made again instead, if it is still needed.
				if slices.Contains(l.catalog.keepers(key), n) {
					l.suspect(key)
				}
			}
			l.touchAll()
		}
	}
}

// staying counts the nodes whose copies count.
func staying(nodes []*Node) (count int) {
	for _, n := range nodes {
		if !n.draining {
			count++
		}
	}
	return count
}
