package mesh

import (
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/piece"
)

// mismatchMemory outlasts the pauses between tries at a peer that cannot be reached. One
// that has not been heard from for so long is simply down.
const mismatchMemory = time.Minute

// mismatches remembers the peers that speak another wire version. To the rest of the mesh
// they look dead, but an operator has to do something else about them.
type mismatches struct {
	mu   sync.Mutex
	last map[piece.Node]time.Time
}

// note records the protocol that a handshake with a peer ended in.
func (m *mismatches) note(peer piece.Node, protocol string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.last, peer); protocol != noVersion {
		return
	}
	if m.last == nil {
		m.last = map[piece.Node]time.Time{}
	}
	m.last[peer] = time.Now()
}

// Mismatched lists the peers whose latest handshake with this node, if it was recent,
// showed another wire version.
func (m *Mesh) Mismatched() []piece.Node {
	m.mismatches.mu.Lock()
	defer m.mismatches.mu.Unlock()
	maps.DeleteFunc(m.mismatches.last, func(_ piece.Node, at time.Time) bool { return time.Since(at) > mismatchMemory })
	return slices.Sorted(maps.Keys(m.mismatches.last))
}
