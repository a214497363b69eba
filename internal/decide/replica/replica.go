// Package replica keeps each of a site's stored files on the right number of nodes.
//
// It is the part of a site's lead that looks after files at rest: the splits of loads, and
// the parts of finished jobs. A site gathers millions of those, so the lead does not hold a
// map of them, as HDFS's name node does. Only each node knows what it has (inventory.go).
// The Manager asks, a page at a time, and remembers just the files that are on too few
// nodes or too many:
//
//	audit.go   walk through all files after a node has come or gone, and look at single owners that changed
//	repair.go  copy the files that lack a copy, once it is clear that no absent node will bring it back
//	trim.go    delete surplus copies, which is the one exception to rule 6
//	place.go   choose the nodes that get a copy or keep one, by rack and free space
//
// It is pure, as package lead is. Tell it what happened, and then call Decide.
package replica

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

const (
	// DefaultGrace is how long an absent node is expected back. It is long enough for a reboot.
	DefaultGrace = 10 * time.Minute
	// settle is how long a change is left alone before its files are listed, and again before any
	// is copied or deleted. It lets a broken connection be made again, and a loader finish its own copies.
	settle = 2 * time.Second
	// A new lead has heard its nodes once all are there, or none has come for hearingGap. That
	// is twice what a node needs to notice that its last lead is silent. A node that keeps
	// coming and going can hold up repair for hearingLimit.
	hearingGap, hearingLimit = 5 * time.Second, 30 * time.Second
)

// A Site is what a Manager needs of its lead. No method may call the Manager back before it returns.
type Site interface {
	// Copies says on how many nodes an owner's files belong.
	Copies(piece.Owner) int
	// Running reports whether the owner is a job that runs here. The lead looks after its files.
	Running(piece.Owner) bool
	// Busy reports whether any job does.
	Busy() bool
	// Room is a node's free space in bytes, and whether it may be given a file.
	Room(piece.Node) (free int64, open bool)

	// Ask sends a node a question, whose answer goes to Answered.
	Ask(piece.Node, Question)
	// Start gives a node a task. It calls ended exactly once, when the node
	// has said how the task ended, or after Left.
	Start(n piece.Node, t Task, ended func(ok bool)) (cancel func())
	// Release has a node delete files that the ledger says their owner no longer needs.
	Release(piece.Node, piece.Owner, []piece.File)
}

// An Op is a sort of task.
type Op uint8

const (
	Copy    Op = iota + 1 // fetch the file and sync it
	Confirm               // read it from disk, check its hash and sync it
	Trim                  // delete it
)

// A Task is one thing for a node to do with one stored file.
type Task struct {
	Op    Op
	Owner piece.Owner
	File  piece.File
	// From lists the sources of a Copy, in the order in which to try them.
	From []piece.Node
	// Session fences a Trim: a node refuses one that names any but its present session.
	Session uint64
}

// A Manager lasts for one term of one lead.
type Manager struct {
	site  Site
	now   time.Duration
	grace time.Duration

	nodes    []*node              // that are connected, by name
	absent   map[piece.Node]*node // as each last was
	racks    map[piece.Node]string
	draining []piece.Node
	lastJoin time.Duration
	heard    bool // it has given its nodes time to connect

	audit   audit
	backlog backlog
	tasks   []*task // that have not been cancelled, and some that have ended
}

// A node is one session of a node with this lead. When that ends, the same value stands
// for the node's absence, until it has returned and said which files it still has.
type node struct {
	name     piece.Node
	session  uint64
	since    time.Duration // it joined, or left
	gone     bool
	excused  bool // it is gone, and its files may yet come back with it
	draining bool

	// walk is the first walk to begin after it joined or left, and drainWalk after it began to drain.
	walk, drainWalk int
	// unprobed says that it has yet to say which of the backlog's files it has.
	unprobed bool

	tasks     int           // that it takes part in
	bytes     int64         // of those tasks' files
	overdue   int           // its tasks that have been cancelled for that, and have not ended; it gets no other meanwhile
	restUntil time.Duration // when its tasks so far would end at the throttled rate
}

// New returns a Manager that knows of no node.
func New(site Site) *Manager {
	return &Manager{
		site: site, grace: DefaultGrace, absent: map[piece.Node]*node{},
		audit:   audit{doubts: map[piece.Owner]*doubt{}},
		backlog: backlog{room: mostBacklog, files: map[key]*file{}},
	}
}

// SetGrace says how long an absent node is expected back. It applies to those that are absent already.
func (m *Manager) SetGrace(grace time.Duration) { m.grace, m.backlog.unsorted = grace, true }

// SetRacks names the nodes' racks. A node without one shares a rack with no other.
func (m *Manager) SetRacks(racks map[piece.Node]string) { m.racks = racks }

// SetRoster names every node that the site has. An absent one that is not among them was removed, and its copies are lost.
func (m *Manager) SetRoster(roster []piece.Node) {
	listed := make(map[piece.Node]bool, len(roster))
	for _, name := range roster {
		if listed[name] = true; m.node(name) == nil && m.absent[name] == nil {
			m.absent[name] = &node{name: name, since: m.now, gone: true, excused: true, walk: m.wantWalk()}
		}
	}
	for name := range m.absent {
		if !listed[name] {
			m.endAbsence(name)
		}
	}
}

// WasAway tells a new lead for how long some nodes had been absent when its term began. Their grace
// does not begin again, or a site whose lead changed every few minutes would never replace their copies.
func (m *Manager) WasAway(away map[piece.Node]time.Duration) {
	for name, before := range away {
		if n := m.absent[name]; n != nil {
			n.since = min(n.since, -before)
		}
	}
}

// SetDraining names the nodes that are leaving. Their copies are sources, and count for nothing else.
func (m *Manager) SetDraining(names []piece.Node) {
	if slices.Equal(names, m.draining) {
		return
	}
	m.draining, m.backlog.unsorted = slices.Clone(names), true
	for _, n := range m.nodes {
		if draining := slices.Contains(names, n.name); draining != n.draining {
			n.draining, n.drainWalk = draining, m.wantWalk()
		}
	}
}

// Joined says that a node has begun a session, which it calls by a number that it never uses again.
func (m *Manager) Joined(name piece.Node, session uint64) {
	m.Left(name)
	walk := m.wantWalk()
	n := &node{name: name, session: session, since: m.now, draining: slices.Contains(m.draining, name), walk: walk, drainWalk: walk}
	at, _ := m.find(name)
	m.nodes, m.lastJoin = slices.Insert(m.nodes, at, n), m.now
	m.probe(n)
	if listing := m.audit.listing; listing != nil {
		m.site.Ask(name, listing.Question)
	}
}

// Left says that a node's session has ended.
func (m *Manager) Left(name piece.Node) {
	at, ok := m.find(name)
	if !ok {
		return
	}
	n := m.nodes[at]
	m.nodes = slices.Delete(m.nodes, at, at+1)
	n.gone, n.excused, n.since, n.walk = true, true, m.now, m.wantWalk()
	m.backlog.unsorted = true
	if earlier := m.absent[name]; earlier != nil {
		// It left again before it had said what it has, so the earlier absence goes on.
		earlier.walk, n.excused = n.walk, false
	} else {
		m.absent[name] = n
	}
}

func (m *Manager) endAbsence(name piece.Node) {
	if n := m.absent[name]; n != nil {
		n.excused, m.backlog.unsorted = false, true
		delete(m.absent, name)
	}
}

// isExpected reports whether an absent node's copies still count.
func (m *Manager) isExpected(n *node) bool {
	return n.excused && m.now < n.since+m.grace && !slices.Contains(m.draining, n.name)
}

// Answered takes a node's answer. Changes that the node told of together with it must come first.
func (m *Manager) Answered(name piece.Node, a Answer) {
	switch n, listing := m.node(name), m.audit.listing; {
	case n == nil:
	case a.Purpose == Probe:
		m.probed(n, a)
	case a.Purpose == Audit && listing != nil && a.Seq == listing.Seq:
		listing.answers[n] = a
	}
}

// Changed says that a node has gained a synced file, or has dropped one.
func (m *Manager) Changed(name piece.Node, owner piece.Owner, hash piece.Hash, held bool) {
	n := m.node(name)
	if n == nil {
		return
	}
	c := change{n, key{owner, hash}, held}
	if listing := m.audit.listing; listing != nil {
		if _, answered := listing.answers[n]; answered {
			listing.late = append(listing.late, c)
		}
	}
	if m.backlog.apply(c) || m.site.Running(owner) {
		return
	}
	// A look is enough for a draining node too. It may gain a copy with every load, and a walk for each would never end.
	m.doubtAfterChange(owner, held)
}

// Decide asks questions and starts tasks. It returns what has been found of owners since the last call.
func (m *Manager) Decide(now time.Duration) Findings {
	m.now = now
	m.heard = m.heard || len(m.absent) == 0 && len(m.nodes) > 0 || now >= min(m.lastJoin+hearingGap, hearingLimit)
	m.giveUpOverdue()
	found := m.advanceAudit()
	if m.heard {
		m.workOffBacklog()
	}
	return found
}

// Idle reports whether nothing is to be done until there is news, or the next routine walk is due.
func (m *Manager) Idle() bool {
	a := &m.audit
	return m.heard && a.listing == nil && a.surveyed >= a.wanted && len(a.doubts)+len(m.backlog.files) == 0
}

func (m *Manager) find(name piece.Node) (int, bool) {
	return slices.BinarySearchFunc(m.nodes, name, func(n *node, name piece.Node) int { return cmp.Compare(n.name, name) })
}

// node is nil unless the node is connected.
func (m *Manager) node(name piece.Node) *node {
	if at, ok := m.find(name); ok {
		return m.nodes[at]
	}
	return nil
}

// staying counts the nodes whose copies count.
func staying(nodes []*node) (count int) {
	for _, n := range nodes {
		if !n.gone && !n.draining {
			count++
		}
	}
	return count
}

// Health is how the site's stored files stand, for people.
type Health struct {
	// Short counts the files that are known to be on fewer nodes than they could be.
	Short int
	// Auditing says that there may be more: not all files have been listed since a node last came or went.
	Auditing bool
	// Stranded has, for each draining node, the number of its files that would be short without it.
	// A node whose files have not all been listed since it began to drain has no entry.
	Stranded map[piece.Node]int
	// Sessions has that of each connected node, while any node drains. One whose session is the same has not had its disk swapped.
	Sessions map[piece.Node]uint64 `cbor:",omitempty"`
}

// Health goes through the backlog. It does not count a copy that is being deleted, since nodes are removed on its word.
func (m *Manager) Health() Health {
	h := Health{Short: m.audit.overflow, Auditing: m.audit.surveyed < m.audit.wanted, Stranded: map[piece.Node]int{}}
	if len(m.draining) > 0 {
		h.Sessions = map[piece.Node]uint64{}
	}
	for _, n := range m.nodes {
		if h.Sessions != nil {
			h.Sessions[n.name] = n.session
		}
		if n.draining && n.drainWalk <= m.audit.surveyed {
			h.Stranded[n.name] = 0
		}
	}
	most := staying(m.nodes)
	for _, f := range m.backlog.files {
		if !slices.ContainsFunc(f.holders, isHere) || staying(f.lasting()) >= min(f.copies, most) {
			continue
		}
		h.Short++
		for _, n := range f.holders {
			if _, counted := h.Stranded[n.name]; counted && !n.gone {
				h.Stranded[n.name]++
			}
		}
	}
	return h
}

func isHere(n *node) bool { return !n.gone }
