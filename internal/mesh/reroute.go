package mesh

import (
	"context"
	"time"
)

// healedFor is how long a link must work before detours around it are ended.
const healedFor = 5 * time.Second

// A routedConn is what the mesh knows of a connection that it may have to break.
type routedConn struct {
	path path
	// sound is false while the view doubts a path that has just been seen to work.
	sound      bool
	needlessAt time.Time // when a detour's link was first seen healed
}

func (m *Mesh) watchPath(c *conn, p path) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.routed[c] = &routedConn{path: p, sound: m.view.sound(p)}
	context.AfterFunc(c.socket.closed, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.routed, c)
	})
}

// breakStuckConns ends connections whose path has failed. TCP would wait for
// minutes, and stay silent long after the path had healed.
func (m *Mesh) breakStuckConns() {
	for {
		changed := m.Changed()
		var again <-chan time.Time
		if m.sweep() {
			again = time.After(time.Second)
		}
		select {
		case <-changed:
		case <-again:
		case <-m.ctx.Done():
			return
		}
	}
}

// sweep reports whether any detour is still open.
func (m *Mesh) sweep() (detours bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c, r := range m.routed {
		sound, detour := m.view.sound(r.path), r.path.leaves(m.Self().Site())
		if !detour || !m.LinkUp(c.peer.Site()) {
			r.needlessAt = time.Time{}
		} else if r.needlessAt.IsZero() {
			r.needlessAt = time.Now()
		}
		if r.sound && !sound || !r.needlessAt.IsZero() && time.Since(r.needlessAt) > healedFor {
			c.socket.abort()
		}
		r.sound = sound
		detours = detours || detour
	}
	return detours
}
