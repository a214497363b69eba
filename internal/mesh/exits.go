package mesh

// A node that cannot connect to another site, though a neighbour can, goes through that neighbour. It judges by
// its own dials, since the state of a link is only its lead's word, and each node may have lost other routes.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

// A wayOut is what a node needs of its neighbours to reach the other sites.
type wayOut struct {
	// private says that one of them reaches every site that it does, and more. It then carries no link, and its
	// calls pass a gateway, but it keeps its files and its tasks. A node with the most exits always stays open.
	private bool
	// through has a neighbour for each site that the node cannot reach, and some neighbour can.
	through map[piece.Site]piece.Node
}

// checkExits looks for a way out after a dial to another site has failed, and then for as long as it needs one.
func (m *Mesh) checkExits() {
	var way wayOut
	for failed, round := 0, 0; m.config.Self.WideAddr != "" && ctxtime.Sleep(m.ctx, recheckEvery); round++ {
		if doubted := m.exitFailed.Swap(false); !doubted && failed == 0 {
			continue
		}
		if way = m.findWayOut(way, round); len(way.through) == 0 {
			failed = 0
		} else if failed++; failed < strikes {
			continue
		}
		m.setWayOut(way)
		ctxtime.Sleep(m.ctx, knockLimit) // a dark site raises the doubt all the time
	}
}

// noteFailedExit raises a doubt of this node's own way out. Of a link that is known to be down, only its lead has one.
func (m *Mesh) noteFailedExit(to piece.Site) {
	if to != m.Self().Site() && (m.LinkUp(to) || m.currentLeadership() != nil) {
		m.exitFailed.Store(true)
	}
}

// findWayOut keeps to the last way where that still serves, since connections break when it changes.
func (m *Mesh) findWayOut(last wayOut, round int) wayOut {
	own, way := m.exits(m.ctx), wayOut{through: map[piece.Site]piece.Node{}}
	lacked := slices.DeleteFunc(m.Sites(), func(site piece.Site) bool { return site == m.Self().Site() || slices.Contains(own, site) })
	if len(lacked) == 0 {
		return way
	}
	var answers []health
	for few := range slices.Chunk(m.whomToAsk(last, lacked, round), consulted) {
		answers = append(answers, m.consult(m.ctx, few, healthQuestion{Exits: true})...)
	}
	for _, h := range slices.DeleteFunc(answers, func(h health) bool { return h.Aside != "" }) {
		hasAll := !slices.ContainsFunc(own, func(site piece.Site) bool { return !slices.Contains(h.Exits, site) })
		for _, site := range h.Exits {
			if slices.Contains(lacked, site) && (hasAll || !way.private && (way.through[site] == "" || h.Claim.From == last.through[site])) {
				way.through[site], way.private = h.Claim.From, hasAll
			}
		}
	}
	return way
}

// whomToAsk lists the open neighbours that served last time, the lead if it has a link that this node lacks,
// and at least one more. Those are others in each round, since only a few of a large site's nodes may have a route.
func (m *Mesh) whomToAsk(last wayOut, lacked []piece.Site, round int) (asked []Member) {
	known := slices.Collect(maps.Values(last.through))
	if lead, _ := m.Lead(m.Self().Site()); slices.ContainsFunc(lacked, func(site piece.Site) bool { return m.LinkUp(site) && last.through[site] == "" }) {
		known = append(known, lead)
	}
	var others []Member
	for _, n := range m.neighbours() {
		switch {
		case n.WideAddr == "" || n.Draining:
		case slices.Contains(known, n.Node):
			asked = append(asked, n)
		default:
			others = append(others, n)
		}
	}
	more := min(max(1, consulted-len(asked)), len(others))
	for i := range more {
		asked = append(asked, others[(round*more+i)%len(others)])
	}
	return asked
}

// exits lists the other sites of which this node can reach some machine directly.
func (m *Mesh) exits(ctx context.Context) (reached []piece.Site) {
	var mu sync.Mutex
	var knocking sync.WaitGroup
	for _, site := range m.Sites() {
		if site == m.Self().Site() {
			continue
		}
		m.view.mu.Lock()
		contacts := m.view.contacts(site)
		m.view.mu.Unlock()
		ctx, found := context.WithCancel(ctx)
		defer found()
		for _, c := range contacts[:min(leastGateways, len(contacts))] {
			knocking.Go(func() {
				if m.knock(ctx, c.Addr) {
					found()
					mu.Lock()
					defer mu.Unlock()
					reached = append(reached, site)
				}
			})
		}
	}
	knocking.Wait()
	slices.Sort(reached)
	return slices.Compact(reached)
}

// ShutIn reports whether this node goes through its neighbours, as it has lost its way to another site.
func (m *Mesh) ShutIn() bool {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return len(m.view.way.through) > 0
}

func (m *Mesh) setWayOut(way wayOut) {
	was, v := m.ShutIn(), m.view
	v.mu.Lock()
	if v.self.WideAddr = m.config.Self.WideAddr; way.private {
		v.self.WideAddr = ""
	}
	v.putMember(v.self)
	if !maps.Equal(v.way.through, way.through) {
		v.signal()
	}
	v.way = way
	v.mu.Unlock()
	if shut := m.ShutIn(); shut && !was {
		m.log.Warn("this node cannot connect to a site that its neighbours can, and goes through them until it does; check its routes and its firewall")
	} else if was && !shut {
		m.log.Info("this node reaches the other sites again")
	}
}

// leadOut puts a neighbour in front of a path, if this node is open and cannot connect to the site where that begins.
func (v *view) leadOut(p path) path {
	if len(p) == 0 || v.way.private {
		return p
	}
	if neighbour := v.way.through[p[0].Site()]; v.roster[neighbour].Alive {
		return slices.Concat(path{neighbour}, p)
	}
	return p
}

// leadOutFor does that for a path that this node relays. It does not for an open neighbour, which has chosen it
// for an exit that it may since have lost: two such nodes could pass a tunnel back and forth.
func (v *view) leadOutFor(caller piece.Node, p path) path {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.roster[caller].WideAddr != "" {
		return p
	}
	return v.leadOut(p)
}
