package mesh

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// WhileAlive ends a context when the mesh gives a node up, which is sooner than
// a transfer's own patience would.
func (m *Mesh) WhileAlive(ctx context.Context, node piece.Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	alive := func() bool {
		if node.Site() == m.Self().Site() {
			return slices.Contains(m.Live(), node)
		}
		return m.Reachable(node.Site())
	}
	go func() {
		defer cancel()
		for changed := m.Changed(); ; {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			if changed = m.Changed(); !alive() {
				return
			}
		}
	}()
	return ctx, cancel
}

// Live lists this site's nodes that are alive, which this one always is.
func (m *Mesh) Live() (live []piece.Node) {
	for _, member := range m.Roster() {
		if member.Alive || member.Node == m.Self() {
			live = append(live, member.Node)
		}
	}
	return live
}

// Away says for how long this node has known each of its site's nodes that is not Alive to be so.
func (m *Mesh) Away() map[piece.Node]time.Duration {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	away := map[piece.Node]time.Duration{}
	for node, entry := range m.view.roster {
		if !entry.Alive {
			away[node] = time.Since(entry.awaySince)
		}
	}
	return away
}

// WentDown reports whether this node has known another of its site to be Alive, and now knows that it is not.
// That is more than being Away, which all the others are to a node that has just started.
func (m *Mesh) WentDown(node piece.Node) bool {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	entry := m.view.roster[node]
	return entry.seenAlive && !entry.Alive && node != m.view.self.Node
}
