package mesh

// A node looks here for the faults of its own network that its heartbeats do not show. Each check compares
// it with its neighbours, so a site that is merely busy takes nobody out. Nor does a fault that all of them share, unless
// a neighbour vouches for itself by way of another site; see journal/bugs/M627.md.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
)

const (
	// portEvery is how often a node that seems well has a neighbour knock at its port. Each time costs a handshake.
	portEvery = 10 * time.Second
	// recheckEvery is the pace of the checks that cost nothing while nothing has failed, and of all once one has.
	recheckEvery = time.Second
	// strikes is how many checks in a row must fail, since one can meet a lost packet or a link that has just healed.
	strikes = 3
	// uncalledLimit is how many checks in a row a node that cannot dial stands aside without a call from a neighbour. A lead calls
	// its absent nodes all the time, so after that the node may be the last one, and could not learn that its fault is over.
	uncalledLimit = 15
	// paddingBytes fills a packet on any network, also on one with jumbo frames.
	paddingBytes = 16 << 10

	closedPort Trouble = "port"
	narrow     Trouble = "packets"
	mute       Trouble = "mute"
	outcast    Trouble = "outcast"
	unreached  Trouble = "self"
)

// checkPort has the node stand aside while its neighbours cannot connect to it. It would
// still reach its lead and be given tasks, whose files no other node could fetch.
func (m *Mesh) checkPort() {
	for failed, pause := 0, portEvery; ctxtime.Sleep(m.ctx, pause); {
		neighbours, q := m.neighbours(), healthQuestion{KnockBack: true}
		if failed == 0 {
			neighbours = neighbours[:min(1, len(neighbours))]
		}
		// Where a site's nodes all fail to reach each other, the last one that is left stays.
		answers := slices.DeleteFunc(m.consult(m.ctx, neighbours, q), func(h health) bool { return h.Aside != "" })
		vouched := slices.ContainsFunc(answers, func(h health) bool { return h.Knocked })
		if failed > 0 && (vouched || len(m.exits(m.ctx)) > 0) {
			unable := slices.DeleteFunc(neighbours, func(n Member) bool {
				return !slices.ContainsFunc(answers, func(h health) bool { return h.Claim.From == n.Node && !h.Knocked })
			})
			m.consult(m.ctx, unable, healthQuestion{Doubt: &doubt{Vouched: vouched}})
		}
		// An overloaded node's port turns some connections away, knocks among them, while it takes others.
		served := m.servedNeighbour.Swap(false) && failed > 0 // the first check may be long after the port closed
		if len(answers) == 0 || vouched || served {
			failed, pause = 0, portEvery
			m.StandAside(closedPort, "")
		} else if failed, pause = failed+1, recheckEvery; failed >= strikes {
			m.StandAside(closedPort, fmt.Sprintf("its neighbours cannot connect to %s; open that port in its firewall", m.config.Self.Addr))
		}
	}
}

// checkOwnPort has a lead stand aside while it cannot connect to itself, and so to none of its own services.
// It could run nothing, and yet its claim could outbid that of a sound neighbour, which would then stand aside for it.
// A node behind NAT may never reach its own address, and goes through a neighbour, so to reach any neighbour is enough.
func (m *Mesh) checkOwnPort() {
	for failed, pause := 0, portEvery; ctxtime.Sleep(m.ctx, pause); {
		if failed == 0 && (m.currentLeadership() == nil || len(m.Roster()) == 1) {
			continue
		}
		members := []Member{m.config.Self}
		if failed > 0 {
			members = m.Roster()
		}
		if m.knockAny(members) {
			failed, pause = 0, portEvery
			m.StandAside(unreached, "")
		} else if failed, pause = failed+1, recheckEvery; failed >= strikes {
			m.StandAside(unreached, fmt.Sprintf("it can connect neither to its own address, %s, nor to a neighbour; check its routes and its firewall", m.config.Self.Addr))
		}
	}
}

// knockAny reports whether this node can connect to one of these members of its site.
func (m *Mesh) knockAny(members []Member) bool {
	ctx, found := context.WithCancel(m.ctx)
	defer found()
	var knocking sync.WaitGroup
	for _, member := range members {
		knocking.Go(func() {
			if m.knock(ctx, member.Addr) {
				found()
			}
		})
	}
	knocking.Wait()
	return ctx.Err() != nil
}

// checkPacketSize has a lead stand aside while only small packets pass between it and its neighbours, as with a wrong MTU at its
// switch port. Heartbeats and handshakes are small, so it would keep its office, while its nodes' reports stall for good.
func (m *Mesh) checkPacketSize() {
	for failed, pause := 0, portEvery; ctxtime.Sleep(m.ctx, pause); {
		if failed == 0 && m.currentLeadership() == nil || !m.losesFullPackets() {
			failed, pause = 0, portEvery
			m.StandAside(narrow, "")
		} else if failed, pause = failed+1, recheckEvery; failed >= strikes {
			m.StandAside(narrow, "only small packets pass between it and its neighbours; check the MTU of its interface and of its switch port")
		}
	}
}

// losesFullPackets reports whether padding fails with each neighbour that is asked, though one of them then answers a small question in
// half the time, and can exchange padding with a third node. A node that is merely busy is as slow with the one question as with the other.
func (m *Mesh) losesFullPackets() bool {
	neighbours := m.neighbours()
	neighbours = neighbours[:min(consulted, len(neighbours))]
	if m.padsWithAny(m.ctx, nodesOfMembers(neighbours)) {
		return false
	}
	ctx, cancel := context.WithTimeout(m.ctx, healthLimit/2)
	defer cancel()
	return slices.ContainsFunc(m.consult(ctx, neighbours, healthQuestion{Vouch: true}), func(h health) bool { return h.Vouched && h.Aside == "" })
}

// padsWithAnother tries this node's other neighbours and, at a small site, the gateways of other sites.
func (m *Mesh) padsWithAnother(ctx context.Context, caller piece.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, knockLimit)
	defer cancel()
	nodes := slices.DeleteFunc(nodesOfMembers(m.neighbours()), func(n piece.Node) bool { return n == caller })
	for _, site := range m.Sites() {
		if gateways := m.Gateways(site); site != m.Self().Site() && m.LinkUp(site) && len(gateways) > 0 {
			nodes = append(nodes, gateways[0])
		}
	}
	return m.padsWithAny(ctx, nodes[:min(consulted, len(nodes))])
}

// padsWithAny reports whether full packets pass both ways between this node and one of some others.
func (m *Mesh) padsWithAny(ctx context.Context, nodes []piece.Node) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var passed atomic.Bool
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			if _, err := m.askHealth(ctx, path{node}, healthQuestion{Padding: make([]byte, paddingBytes)}); err == nil {
				passed.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return passed.Load()
}

func nodesOfMembers(members []Member) (nodes []piece.Node) {
	for _, member := range members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// A doubt comes from a neighbour that this node could not connect to, and that has a sign of its own health.
type doubt struct {
	from piece.Node
	// Vouched says that a third node has connected to it. Otherwise the sign is that it reaches another site.
	Vouched bool
}

// checkDialling has the node stand aside while it can be dialled and can dial no neighbour. It could fetch no file, and
// at a site of two it would have the sound node take the blame. While it can dial one, it reaches the rest through that.
func (m *Mesh) checkDialling() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case d := <-m.doubts:
			for uncalled := 0; uncalled < uncalledLimit && m.isMute(d); uncalled++ {
				m.StandAside(mute, "it cannot connect to any of its neighbours; check its routes, its firewall and its free ports")
				if ctxtime.Sleep(m.ctx, recheckEvery); m.called.Swap(false) {
					uncalled = 0
				}
			}
			m.StandAside(mute, "")
		}
	}
}

func (m *Mesh) isMute(d doubt) bool {
	lead, _ := m.Lead(m.Self().Site())
	nodes, neighbours := []piece.Node{d.from, lead}, m.neighbours()
	for _, n := range neighbours[:min(consulted, len(neighbours))] {
		nodes = append(nodes, n.Node)
	}
	var reached atomic.Bool
	var knocking sync.WaitGroup
	for _, node := range nodes {
		knocking.Go(func() {
			if node != m.Self() && m.knock(m.ctx, m.view.address(node)) {
				reached.Store(true)
			}
		})
	}
	leaves := !d.Vouched && len(m.exits(m.ctx)) > 0
	knocking.Wait()
	return !reached.Load() && !leaves && m.ctx.Err() == nil
}

// checkRival has a lead stand aside while its site has a stronger one that it can reach only by way of another site.
// The two would otherwise outbid each other's notices for ever, and the other sites could work with neither.
func (m *Mesh) checkRival() {
	var rival notice
	for aside := false; ctxtime.Sleep(m.ctx, recheckEvery); {
		if !aside {
			if rival = m.view.takeRival(); rival.Lead.Node == "" || m.currentLeadership() == nil {
				continue
			}
		}
		why := ""
		if _, err := m.askHealth(m.ctx, path{rival.Lead.Node}, healthQuestion{}); err != nil {
			if c := m.askAround(rival); c.leads() && c.Lead.Addr != m.view.address(c.From) && c.From == rival.Lead.Node {
				m.view.meet(c.Lead) // it has moved, and perhaps this node has too, so that neither could tell the other
			} else if c.leads() && c.ousts(m.claim(), aside) {
				why = fmt.Sprintf("it cannot reach %s, which leads its site; check its routes and its firewall", c.From)
			}
		}
		m.StandAside(outcast, why)
		aside = why != ""
	}
}

// takeRival gives the last notice, since it was last called, in which another node claimed to lead this site.
func (v *view) takeRival() (rival notice) {
	v.mu.Lock()
	defer v.mu.Unlock()
	rival, v.rival = v.rival, notice{}
	return rival
}

// askAround asks a lead of this site for its claim through other sites. It gives the zero claim if none can reach it.
func (m *Mesh) askAround(rival notice) claim {
	inside := path{rival.Lead.Node}
	if rival.Lead.Addr == "" && len(rival.Gateways) > 0 {
		inside = path{rival.Gateways[0].Node, rival.Lead.Node}
	}
	var relays []piece.Node
	m.view.mu.Lock()
	for _, site := range m.view.sites() {
		if contacts := m.view.contacts(site); site != m.view.site && m.view.linked(m.view.site, site) {
			relays = append(relays, nodesOf(contacts[:min(2, len(contacts))])...)
		}
	}
	m.view.mu.Unlock()
	for _, relay := range relays[:min(maxPaths, len(relays))] {
		if h, err := m.askHealth(m.ctx, slices.Concat(path{relay}, inside), healthQuestion{}); err == nil {
			return h.Claim
		}
	}
	return claim{}
}
