package mesh

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/permit"
)

// A contact is a node of any site, with the address that other sites dial, if it has one.
type contact struct {
	_    struct{} `cbor:",toarray"`
	Node piece.Node
	Addr string
}

// A notice is all that a site's lead tells the other sites. Notices are passed
// on by everyone, and the highest version wins.
type notice struct {
	_        struct{} `cbor:",toarray"`
	Version  version
	Lead     contact
	Gateways []contact
	Down     []piece.Site // sites that it cannot reach directly
	Nodes    int          // on its roster, alive or not
}

func (n notice) site() piece.Site { return n.Lead.Node.Site() }

// A version needs no clock and no disk: a lead that meets a higher one for its
// own site counts on from there.
type version struct {
	_     struct{} `cbor:",toarray"`
	Count uint64
	Draw  uint32 // orders two leads' notices of the same count
}

func (v version) after(other version) bool {
	return cmp.Or(cmp.Compare(v.Count, other.Count), cmp.Compare(v.Draw, other.Draw)) > 0
}

func (v version) next() version { return version{Count: v.Count + 1, Draw: rand.Uint32()} }

// A view is what a node believes about the cluster.
type view struct {
	self Member
	site piece.Site
	// restrictions are Config.Rules.
	restrictions permit.Rules

	mu      sync.Mutex
	changed chan struct{}
	moved   chan struct{} // has a value once a node of this site has changed its address
	lead    piece.Node
	term    uint64 // counts the site's leads
	roster  map[piece.Node]rosterEntry
	edits   uint64 // counts changes to the roster
	notices map[piece.Site]notice
	seeds   map[piece.Site][]contact // of other sites, from before this start
	learned map[piece.Node]string    // wide addresses that gateways gave
	shunned map[piece.Node]time.Time // first hops that lost a race, and until when
	// unreached has the nodes of this site whose port has not taken the latest connection from here.
	unreached map[piece.Node]bool
	// missed has the nodes of other sites whose port did not take the latest connection from here, and when that was.
	missed map[piece.Node]time.Time
	way    wayOut

	// rival is the last notice that this node has outbid as its site's lead, if another node issued it.
	rival notice

	statusChanges     map[string]StatusChange
	statusChangeEdits uint64
	welcomes          map[piece.Node]welcome
}

type rosterEntry struct {
	Member
	edit uint64
	// awaySince is when this node first knew it not to be Alive, if it is not.
	awaySince time.Time
	// seenAlive says that it has been Alive at some time since this node started.
	seenAlive bool
}

// newView starts from lists of peers. Where they differ, the later list is right.
func newView(self Member, peers ...[]Member) *view {
	v := &view{
		self: self, site: self.Node.Site(), changed: make(chan struct{}), moved: make(chan struct{}, 1),
		roster:        map[piece.Node]rosterEntry{},
		notices:       map[piece.Site]notice{},
		seeds:         map[piece.Site][]contact{},
		learned:       map[piece.Node]string{},
		shunned:       map[piece.Node]time.Time{},
		unreached:     map[piece.Node]bool{},
		missed:        map[piece.Node]time.Time{},
		statusChanges: map[string]StatusChange{},
		welcomes:      map[piece.Node]welcome{},
	}
	for _, peer := range slices.Concat(peers...) {
		if site := peer.Node.Site(); site == v.site {
			v.putMember(peer)
		} else if peer.WideAddr != "" {
			others := slices.DeleteFunc(v.seeds[site], func(c contact) bool { return c.Node == peer.Node })
			v.seeds[site] = append(others, contact{Node: peer.Node, Addr: peer.WideAddr})
		}
	}
	v.self.Alive = true
	v.putMember(v.self)
	return v
}

// The view's methods that do not take its lock need it held.

func (v *view) signal() {
	close(v.changed)
	v.changed = make(chan struct{})
}

func (v *view) putMember(member Member) {
	if member.Node == v.self.Node {
		member = v.self
	}
	member.Draining = v.statusChanges[string(member.Node)].Standing == Draining
	if member.Node.Site() == v.site && !v.removed(member.Node) && v.roster[member.Node].Member != member {
		v.edits++
		entry := rosterEntry{Member: member, edit: v.edits, seenAlive: member.Alive || v.roster[member.Node].seenAlive}
		if !member.Alive {
			entry.awaySince = cmp.Or(v.roster[member.Node].awaySince, time.Now())
		}
		if old, known := v.roster[member.Node]; known && old.Addr != member.Addr {
			select {
			case v.moved <- struct{}{}:
			default:
			}
		}
		v.roster[member.Node] = entry
		v.signal()
	}
}

func (v *view) putNotice(n notice) {
	old := v.notices[n.site()]
	// Other sites keep a removed lead's last notice, so a successor that never knew it must still count on from there.
	outbids, removed := n.site() == v.site && v.lead == v.self.Node, v.removed(n.Lead.Node)
	if !n.Version.after(old.Version) || removed && !outbids || pki.CheckName(n.Lead.Node) != nil {
		return
	}
	if outbids {
		if n.Lead.Node != v.self.Node && !removed {
			v.rival = n
		}
		old.Version = n.Version.next()
		n = old
	}
	v.notices[n.site()] = n
	v.signal()
}

func (v *view) members() []Member {
	members := make([]Member, 0, len(v.roster))
	for _, node := range slices.Sorted(maps.Keys(v.roster)) {
		members = append(members, v.roster[node].Member)
	}
	return members
}

func (v *view) sites() []piece.Site {
	sites := slices.AppendSeq(slices.AppendSeq([]piece.Site{v.site}, maps.Keys(v.seeds)), maps.Keys(v.notices))
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Changed is closed at the next change of Sites, Lead, Gateways, Roster, LinkUp,
// Reachable or Standing, and sometimes without one. Take it before reading those.
func (m *Mesh) Changed() <-chan struct{} {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.changed
}

// Sites lists every site known, this one included, in order of name.
func (m *Mesh) Sites() []piece.Site {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.sites()
}

// AddSites makes sites known, even if none of their nodes has been heard from. A site stays known until it is removed itself.
func AddSites(m *Mesh, sites ...piece.Site) {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	m.view.putSites(sites)
}

// AddSitesOf is AddSites for the sites of some nodes.
func (m *Mesh) AddSitesOf(nodes []piece.Node) {
	for _, node := range nodes {
		AddSites(m, node.Site())
	}
}

func (v *view) putSites(sites []piece.Site) {
	for _, site := range sites {
		if pki.CheckName(piece.Node(site+"/0")) == nil && !v.removed(piece.Node(site)) && !slices.Contains(v.sites(), site) {
			v.seeds[site] = nil
			v.signal()
		}
	}
}

// Lead is the last lead heard of at a site. It stays while the site is dark.
func (m *Mesh) Lead(site piece.Site) (piece.Node, bool) {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	lead := m.view.notices[site].Lead.Node
	if site == m.view.site {
		lead = m.view.lead
	}
	return lead, lead != ""
}

// Gateways are a few live nodes of a site that other sites can dial. A node
// stays one while it lives; the lead is one only at a small site.
func (m *Mesh) Gateways(site piece.Site) []piece.Node {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return nodesOf(m.view.notices[site].Gateways)
}

// NodesAt counts the nodes that a site had when it was last heard from, up or not. It is 0 if it never was.
func NodesAt(m *Mesh, site piece.Site) int {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.notices[site].Nodes
}

// Roster lists every node that this site has known and not removed, in order of name.
func (m *Mesh) Roster() []Member {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.members()
}

// LinkUp reports whether the direct link to a site works in both directions.
func (m *Mesh) LinkUp(site piece.Site) bool {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	return m.view.linked(m.view.site, site)
}

// Reachable reports whether any chain of links leads to a site.
func (m *Mesh) Reachable(site piece.Site) bool {
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	_, found := m.view.detour(site)
	return found
}

func nodesOf(contacts []contact) []piece.Node {
	nodes := make([]piece.Node, len(contacts))
	for i, c := range contacts {
		nodes[i] = c.Node
	}
	return nodes
}
