package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	// A site has a gateway for each other site, since a fast link each way is as much as a small machine can
	// carry beside its tasks (journal/busy-gateways.md). The least leaves spares, and the most keeps notices short.
	leastGateways, mostGateways = 4, 12
	// A large site has more, among which to share its fastest links.
	nodesPerGateway = 3
	// rivalsAsked is how many absent nodes a lead asks, each beat, whether they follow another.
	rivalsAsked = 4
	// stallLimit is the gap in its own beats after which a lead doubts that it is still followed.
	stallLimit = 3 * siteBeat
)

// A leadership is one node's time as its site's lead.
type leadership struct {
	mesh *Mesh
	ctx  context.Context
	end  context.CancelFunc
	// duty is the parent of ctx and of every connection. Those may break first, which must not count against the followers.
	duty context.Context

	// The view's lock guards these.
	attached    map[piece.Node]*Stream[news, news]
	down        []piece.Site
	lastBeat    time.Time
	doubtsUntil time.Time
}

func (m *Mesh) currentLeadership() *leadership {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.leadership
}

func (m *Mesh) setLeadership(r *leadership) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leadership = r
}

// lead serves as the site's lead until a stronger one is found.
func (m *Mesh) lead(duty context.Context, former piece.Node) {
	r := &leadership{mesh: m, duty: duty, attached: map[piece.Node]*Stream[news, news]{}, lastBeat: time.Now()}
	r.ctx, r.end = context.WithCancel(duty)
	m.log.Debug("taking the lead", "after", former)
	m.setLeadership(r)
	r.edit(func(v *view) {
		v.lead, r.down = m.Self(), slices.Clone(v.notices[v.site].Down)
		v.term++
		v.markDead(former)
		v.signal()
	})
	var tasks sync.WaitGroup
	tasks.Go(r.keepTime)
	tasks.Go(r.lookForRivals)
	r.watchLinks(&tasks)
	tasks.Wait()

	m.setLeadership(nil)
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	m.view.lead = ""
	m.view.signal()
}

// edit changes the view while the leadership lasts, and issues a new notice if one is due.
func (r *leadership) edit(change func(*view)) {
	v := r.mesh.view
	v.mu.Lock()
	defer v.mu.Unlock()
	if r.duty.Err() != nil || r.ctx.Err() != nil {
		return
	}
	change(v)
	old := v.notices[v.site]
	fresh := notice{Lead: contactOf(v.self), Gateways: v.chooseGateways(old.Gateways), Down: slices.Clone(r.down), Nodes: len(v.roster)}
	if fresh.Lead != old.Lead || fresh.Nodes != old.Nodes || !slices.Equal(fresh.Gateways, old.Gateways) || !slices.Equal(fresh.Down, old.Down) {
		fresh.Version = old.Version.next()
		v.notices[v.site] = fresh
		v.signal()
	}
}

func contactOf(member Member) contact { return contact{Node: member.Node, Addr: member.WideAddr} }

// chooseGateways keeps those that live, and spares the lead if it can.
func (v *view) chooseGateways(old []contact) []contact {
	var chosen []contact
	wanted := min(max(len(v.sites())-1, leastGateways, len(v.roster)/nodesPerGateway), mostGateways)
	consider := func(member Member) {
		c := contactOf(member)
		if member.Alive && !member.Draining && c.Addr != "" && c.Node != v.self.Node && len(chosen) < wanted && !slices.Contains(chosen, c) {
			chosen = append(chosen, c)
		}
	}
	for _, c := range old {
		consider(v.roster[c.Node].Member)
	}
	if len(chosen) < wanted {
		for _, member := range slices.Backward(v.members()) {
			consider(member)
		}
	}
	if len(chosen) < leastGateways-1 && v.self.WideAddr != "" {
		chosen = append(chosen, contactOf(v.self))
	}
	return chosen
}

func (v *view) markDead(node piece.Node) {
	member := v.roster[node].Member
	member.Alive = false
	v.putMember(member)
}

func (r *leadership) attach(member Member, s *Stream[news, news]) {
	r.edit(func(v *view) {
		if old := r.attached[member.Node]; old != nil {
			old.Close()
		}
		r.attached[member.Node], member.Alive = s, true
		v.putMember(member)
	})
}

// update takes a follower's new entry, as when it turns private.
func (r *leadership) update(member Member, s *Stream[news, news]) {
	r.edit(func(v *view) {
		if r.attached[member.Node] == s {
			member.Alive = true
			v.putMember(member)
		}
	})
}

func (r *leadership) detach(s *Stream[news, news]) {
	r.edit(func(v *view) {
		if r.attached[s.Peer()] == s {
			r.mesh.log.Info("lost a node", "peer", s.Peer(), "err", context.Cause(s.ended))
			delete(r.attached, s.Peer())
			v.markDead(s.Peer())
		}
	})
}

// followers counts none just after a pause, when the streams may be long dead.
func (r *leadership) followers() int {
	r.mesh.view.mu.Lock()
	defer r.mesh.view.mu.Unlock()
	if time.Since(r.lastBeat) > stallLimit || time.Now().Before(r.doubtsUntil) {
		return 0
	}
	return len(r.attached)
}

// keepTime notices this node's own pauses, and gives up on the last lead's
// followers that have not come over.
func (r *leadership) keepTime() {
	for beats := 1; ctxtime.Sleep(r.ctx, siteBeat); beats++ {
		r.edit(func(v *view) {
			if time.Since(r.lastBeat) > stallLimit {
				r.doubtsUntil = time.Now().Add(stallLimit)
			}
			r.lastBeat = time.Now()
			if r.hasHeir(v) {
				r.end()
			}
			if beats != missLimit {
				return
			}
			for node := range v.roster {
				if r.attached[node] == nil {
					v.markDead(node)
				}
			}
		})
	}
}

// hasHeir reports whether this node is being drained and a follower should lead instead.
func (r *leadership) hasHeir(v *view) bool {
	self := v.roster[v.self.Node].Member
	return self.Draining && slices.ContainsFunc(v.members(), func(m Member) bool {
		return r.attached[m.Node] != nil && !m.Draining && byFitness(m, self) < 0
	})
}

// lookForRivals asks the absent nodes in turn. A doubled lead, or one of its
// followers, is always among them.
func (r *leadership) lookForRivals() {
	m := r.mesh
	for turn := 0; ctxtime.Sleep(r.ctx, siteBeat/2); turn += rivalsAsked {
		absent := r.absent()
		if len(absent) == 0 {
			continue
		}
		first := turn % len(absent)
		absent = slices.Concat(absent[first:], absent[:first])
		rival, _, content := m.canvass(r.ctx, absent[:min(rivalsAsked, len(absent))], "")
		if own := m.claim(); rival.leads() && rival.beats(own) || content && own.Followers == 0 {
			m.log.Info("giving way to another lead", "lead", rival.From)
			r.end()
		}
	}
}

func (r *leadership) absent() []Member {
	v := r.mesh.view
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(r.attached) == len(v.roster)-1 {
		return nil
	}
	return slices.DeleteFunc(v.members(), func(m Member) bool { return m.Node == v.self.Node || r.attached[m.Node] != nil })
}
