package mesh

import (
	"hash/crc32"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
)

const (
	// maxPaths bounds what one dial can cost the links.
	maxPaths = 5
	// shunFor is how long a first hop that lost a race is tried last.
	shunFor = 30 * time.Second
)

// A path is the relays that a connection passes, and then its target.
type path []piece.Node

func (p path) target() piece.Node    { return p[len(p)-1] }
func (p path) equal(other path) bool { return slices.Equal(p, other) }

// leaves reports whether a path from a site passes a third one.
func (p path) leaves(from piece.Site) bool {
	return slices.ContainsFunc(p, func(n piece.Node) bool { return n.Site() != from && n.Site() != p.target().Site() })
}

func (v *view) linked(from, to piece.Site) bool { return !slices.Contains(v.notices[from].Down, to) }

// detour returns the fewest sites to pass on the way to another.
func (v *view) detour(to piece.Site) (via []piece.Site, found bool) {
	if v.linked(v.site, to) {
		return nil, true
	}
	routes := map[piece.Site][]piece.Site{v.site: nil}
	sites := v.rules().Sites(permit.Data{}, v.sites(), permit.Transit)
	for queue := []piece.Site{v.site}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if v.linked(from, to) {
			return routes[from], true
		}
		for _, next := range sites {
			// A site that has sent no notice has said nothing of its links.
			_, heard := v.notices[next]
			if _, seen := routes[next]; heard && !seen && v.linked(from, next) {
				routes[next] = append(slices.Clone(routes[from]), next)
				queue = append(queue, next)
			}
		}
	}
	return nil, false
}

// contacts lists the nodes of a site that other sites can dial, likeliest to be alive first.
func (v *view) contacts(site piece.Site) []contact {
	n := v.notices[site]
	// Each node starts at a different gateway, which spreads the tunnels.
	first := int(crc32.ChecksumIEEE([]byte(v.self.Node))>>1) % max(1, len(n.Gateways))
	var contacts []contact
	for _, c := range slices.Concat(n.Gateways[first:], n.Gateways[:first], []contact{n.Lead}, v.seeds[site]) {
		if c.Addr != "" && !v.removed(c.Node) && !slices.ContainsFunc(contacts, func(other contact) bool { return other.Node == c.Node }) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

func (v *view) contactAddress(node piece.Node) string {
	for _, c := range v.contacts(node.Site()) {
		if c.Node == node {
			return c.Addr
		}
	}
	return ""
}

// paths lists the ways to a node, best first.
func (v *view) paths(target piece.Node, detours bool) []path {
	v.mu.Lock()
	defer v.mu.Unlock()
	if target.Site() == v.site {
		return v.shunnedLast(v.pathsInside(target, detours))
	}
	var via []piece.Site
	if detours {
		via, _ = v.detour(target.Site())
	}
	if v.self.WideAddr == "" {
		via = slices.Insert(via, 0, v.site)
	}
	var paths []path
	add := func(p path) {
		if p = v.leadOut(p); p != nil && !slices.ContainsFunc(paths, p.equal) {
			paths = append(paths, p)
		}
	}
	// Relays dial only addresses that they know, and learned ones are this node's alone.
	if v.contactAddress(target) != "" || len(via) == 0 && v.learned[target] != "" {
		add(v.pathThrough(via, 0, target))
	}
	for choice := range maxPaths - 1 {
		add(v.pathThrough(append(slices.Clone(via), target.Site()), choice, target))
	}
	return v.shunnedLast(paths)
}

// pathsInside adds ways through the lead and one other neighbour, if a live node of this site has not taken this one's connection.
// One wrong route or firewall rule would otherwise keep its files from this node for ever. A slow handshake opens no
// other way, since a site that is starved must not be given more of them.
func (v *view) pathsInside(target piece.Node, detours bool) []path {
	paths := []path{{target}}
	if !detours || !v.unreached[target] || !v.roster[target].Alive {
		return paths
	}
	others := slices.DeleteFunc(v.members(), func(m Member) bool {
		return !m.Alive || m.Node == target || m.Node == v.self.Node || m.Node == v.lead
	})
	if v.lead != "" && v.lead != target && v.lead != v.self.Node {
		paths = append(paths, path{v.lead, target})
	}
	if len(others) > 0 {
		paths = append(paths, path{others[int(crc32.ChecksumIEEE([]byte(v.self.Node))>>1)%len(others)].Node, target})
	}
	return paths
}

// noteReached says whether the latest connection to a node's port has been taken yet.
func (v *view) noteReached(node piece.Node, reached bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if reached {
		delete(v.unreached, node)
		delete(v.missed, node)
	} else if node.Site() == v.site {
		v.unreached[node] = true
	} else {
		v.missed[node] = time.Now()
	}
}

func (v *view) shunnedLast(paths []path) []path {
	now := time.Now()
	slices.SortStableFunc(paths, func(a, b path) int {
		return falseFirst(now.Before(v.shunned[a[0]]), now.Before(v.shunned[b[0]]))
	})
	return paths
}

// relays lists a site's contacts. Its gateways and its lead are more than one dial tries, and perhaps only
// one of them can be reached from here. So among those, the one that was missed last comes last.
func (v *view) relays(site piece.Site) []contact {
	relays, n := v.contacts(site), v.notices[site]
	seeds := slices.IndexFunc(relays, func(c contact) bool { return c != n.Lead && !slices.Contains(n.Gateways, c) })
	if seeds < 0 {
		seeds = len(relays)
	}
	slices.SortStableFunc(relays[:seeds], func(a, b contact) int { return v.missed[a.Node].Compare(v.missed[b.Node]) })
	return relays
}

// pathThrough takes one relay at each site, or returns nil if a site has none.
func (v *view) pathThrough(sites []piece.Site, choice int, target piece.Node) path {
	var p path
	for _, site := range sites {
		relays := v.relays(site)
		if len(relays) == 0 {
			return nil
		}
		p = append(p, relays[choice%len(relays)].Node)
	}
	return slices.Compact(append(p, target))
}

// prefer remembers that a path overtook those that were started before it.
func (v *view) prefer(winner path, tried []path) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, loser := range tried[:slices.IndexFunc(tried, winner.equal)] {
		if loser[0].Site() == winner[0].Site() {
			v.shunned[loser[0]] = time.Now().Add(shunFor)
		}
	}
	delete(v.shunned, winner[0])
}

// sound reports whether a path's links are up and its relays still in office.
func (v *view) sound(p path) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(p) > 1 && v.leadOut(p[1:]).equal(p) {
		p = p[1:]
	}
	from := v.site
	for _, hop := range p {
		n := v.notices[hop.Site()]
		relays := hop == n.Lead.Node || slices.Contains(nodesOf(n.Gateways), hop)
		if !v.linked(from, hop.Site()) || hop != p.target() && !relays {
			return false
		}
		from = hop.Site()
	}
	return true
}

// address is where this node dials another, or empty.
func (v *view) address(node piece.Node) string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if node.Site() == v.site {
		return v.roster[node].Addr
	}
	if addr := v.contactAddress(node); addr != "" {
		return addr
	}
	return v.learned[node]
}

// wideAddress is where other sites dial a node of this one, or empty.
func (v *view) wideAddress(node piece.Node) string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.roster[node].WideAddr
}

func (v *view) learnAddress(node piece.Node, addr string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if addr == "" {
		delete(v.learned, node)
	} else {
		v.learned[node] = addr
	}
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}
