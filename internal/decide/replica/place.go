package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
)

// Receiver chooses a node for another copy of a running job's file, which is never throttled. If no node
// seems to have room it names one all the same, whose refusal then shows the lead that it is full.
// Files with the same lot go to the same node, unless that has them already or is a poor choice.
func (m *Manager) Receiver(size int64, lot piece.Hash, holders []piece.Node) (to piece.Node, found bool) {
	var held []*node
	for _, name := range holders {
		if n := m.node(name); n != nil {
			held = append(held, n)
		}
	}
	candidates := m.candidates(piece.File{Hash: lot, Size: size}, held, 0)
	if len(candidates) == 0 {
		return "", false
	}
	return slices.MinFunc(candidates, compareCandidates).name, true
}

// receiver chooses among the best nodes those that are free. If all of those are
// busy the file waits, since a copy stays where it is put.
func (m *Manager) receiver(f *file, isFree func(*node) bool) *node {
	// A node that refuses a file gets no task for a while, so one that seems to lack room is tried only while no job runs.
	candidates := slices.DeleteFunc(m.candidates(f.File(), f.holders, f.failures), func(c candidate) bool {
		return c.free < f.size && m.site.Busy() || c.overdue > 0 || slices.Contains(f.doomed, c.node)
	})
	if len(candidates) == 0 {
		return nil
	}
	least := slices.MinFunc(candidates, compareCandidates).drawbacks
	if candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.drawbacks > least || !isFree(c.node) }); len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, compareCandidates).node
}

type candidate struct {
	*node
	free      int64
	drawbacks int
	lot       float64
}

// These are what may speak against a node, the least first.
const (
	fullerThanMost = 1 << iota // it has under half of the others' mean free space
	sharesRack                 // with one holder; twice this for two
	lacksRoom      = sharesRack << 8
)

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.drawbacks, b.drawbacks), cmp.Compare(a.lot, b.lot))
}

// candidates lists the nodes that could take a copy. Their lots are those of weighted rendezvous
// hashing: each node wins a share of the files that is in proportion to its free space.
func (m *Manager) candidates(f piece.File, holders []*node, draw uint8) []candidate {
	var total float64
	candidates, seed := make([]candidate, 0, len(m.nodes)), xxh3.HashSeed(f.Hash[:], uint64(draw))
	for _, n := range m.nodes {
		if free, open := m.site.Room(n.name); open && !slices.Contains(holders, n) {
			uniform := (float64(xxh3.HashStringSeed(string(n.name), seed)>>11) + 0.5) / (1 << 53)
			candidates = append(candidates, candidate{n, free, sharesRack * m.rackMates(n, holders), -math.Log(uniform) / float64(max(free, 1))})
			total += float64(free)
		}
	}
	for i := range candidates {
		if c := &candidates[i]; c.free < f.Size {
			c.drawbacks += lacksRoom
		} else if 2*float64(c.free) < total/float64(len(candidates)) {
			c.drawbacks += fullerThanMost
		}
	}
	return candidates
}

// rackMates counts the holders in a node's rack whose copies count.
func (m *Manager) rackMates(n *node, holders []*node) (count int) {
	if rack := m.racks[n.name]; rack != "" {
		for _, h := range holders {
			if !h.draining && m.racks[h.name] == rack {
				count++
			}
		}
	}
	return count
}

// survivors divides the holders of a file that has too many. The copies that stay are in as many racks as
// can be, and then on the disks with the most room. Draining nodes keep theirs, and are in neither list.
func (m *Manager) survivors(f *file) (survivors, victims []*node) {
	victims = slices.DeleteFunc(slices.Clone(f.holders), func(n *node) bool { return n.draining })
	for len(survivors) < f.copies && len(victims) > 0 {
		best := slices.MinFunc(victims, func(a, b *node) int {
			freeA, _ := m.site.Room(a.name)
			freeB, _ := m.site.Room(b.name)
			return cmp.Or(cmp.Compare(m.rackMates(a, survivors), m.rackMates(b, survivors)), cmp.Compare(freeB, freeA))
		})
		survivors, victims = append(survivors, best), slices.DeleteFunc(victims, func(n *node) bool { return n == best })
	}
	return survivors, victims
}
