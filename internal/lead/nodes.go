package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/piece"
)

// fullFor is how long a node with a full disk is spared tasks.
const fullFor = 5 * time.Second

// A node is one that is connected.
type node struct {
	name      piece.Node
	directive Directive // not yet sent

	diskSize int64 // in bytes
	slots    int
	slotted  []*run // the tasks that hold one
	long     int    // those of them whose job is not small
	aside    *run   // one more, beside the slots
	copying  int    // repairs
	lastRun  uint64 // the latest to take a slot

	holds     map[holdKey]bool
	labelled  map[piece.Owner]bool // whose labels it remembers
	fullUntil time.Duration
	disk      *Disk                 // as it last said
	scratch   int64                 // bytes of its unsynced holds
	synced    map[piece.Owner]int64 // and of the others
	stored    int64                 // their sum, with each file counted once
	draining  bool
}

func (n *node) idle() int { return n.slots - len(n.slotted) }

// Members gives every node that the site has had, those of them that other
// sites can reach, and the names of all sites.
func (l *Lead) Members(roster, gateways []piece.Node, sites []piece.Site) {
	l.roster, l.links.gateways, l.links.sites = roster, gateways, sites
}

// Heard takes a node's news.
func (l *Lead) Heard(name piece.Node, news News) {
	if news.Slots > 0 {
		l.join(name, news.Slots)
		l.node(name).diskSize = news.DiskSize
	}
	n := l.node(name)
	if n == nil {
		return
	}
	for _, h := range news.Dropped {
		l.drop(n, holdKey{h.Owner, h.File.Hash})
	}
	for _, h := range news.Gained {
		l.gain(n, h)
	}
	for _, owner := range news.Refused {
		if a := l.byOwner[owner]; a != nil {
			a.disk.refuse(l.now, nil)
			a.disk.parcel = true
		}
	}
	for _, p := range news.Products {
		n.labelled[p.Label.Attempt] = true
		l.label(p)
	}
	for _, o := range news.Outcomes {
		if r := l.runs[o.Task]; r != nil && r.node == n {
			l.finish(r, o)
		}
	}
	for _, recipe := range news.Recipes {
		l.hints.add(recipe, name)
	}
	n.disk = cmp.Or(news.Disk, n.disk)
	if news.Full {
		l.spare(n)
	}
	l.links.hear(n, news.Links)
}

func (l *Lead) join(name piece.Node, slots int) {
	l.Left(name)
	at, _ := l.find(name)
	l.nodes = slices.Insert(l.nodes, at, &node{name: name, slots: slots, holds: map[holdKey]bool{}, synced: map[piece.Owner]int64{}, labelled: map[piece.Owner]bool{}})
	l.markDraining()
	l.touchAll()
}

// Left says that a node's connection broke. Its tasks and files are taken as
// lost until it says otherwise.
func (l *Lead) Left(name piece.Node) {
	at, ok := l.find(name)
	if !ok {
		return
	}
	n := l.nodes[at]
	l.nodes = slices.Delete(l.nodes, at, at+1)
	maps.DeleteFunc(l.links.carriers, func(_ piece.Site, carrier *node) bool { return carrier == n })
	for key := range n.holds {
		l.drop(n, key)
	}
	for _, r := range l.sortedRuns(func(r *run) bool { return r.node == n }) {
		r.cancelled = true // not the task's fault, so no waiting before it reruns
		l.finish(r, Outcome{Fault: Lost})
	}
	l.markDraining()
	l.touchAll()
}

func (l *Lead) find(name piece.Node) (int, bool) {
	return slices.BinarySearchFunc(l.nodes, name, func(n *node, name piece.Node) int {
		return cmp.Compare(n.name, name)
	})
}

// node is nil unless the node is connected.
func (l *Lead) node(name piece.Node) *node {
	if at, ok := l.find(name); ok {
		return l.nodes[at]
	}
	return nil
}

// spared reports whether a node should be given nothing new.
func (l *Lead) spared(n *node) bool { return n.draining || l.isFull(n) }

func (l *Lead) isFull(n *node) bool { return l.now < n.fullUntil }

// spare notes that a node's disk is full.
func (l *Lead) spare(n *node) {
	if !l.isFull(n) {
		l.touchAll()
	}
	n.fullUntil, l.shelf = l.now+fullFor, nil
}

func (l *Lead) slots() (slots int) {
	for _, n := range l.nodes {
		if !l.spared(n) {
			slots += n.slots
		}
	}
	return slots
}

// Absent lists the nodes that the site has had and that are not connected.
func (l *Lead) Absent() []piece.Node {
	return slices.DeleteFunc(slices.Clone(l.roster), func(name piece.Node) bool { return l.node(name) != nil })
}

// A NodeView is one connected node, for people.
type NodeView struct {
	Node        piece.Node
	Slots, Busy int
	Full        bool
	Draining    bool
	// Stranded counts a draining node's files that have yet to be copied.
	Stranded int
}

// Nodes lists the connected nodes.
func (l *Lead) Nodes() []NodeView {
	views := make([]NodeView, len(l.nodes))
	for i, n := range l.nodes {
		views[i] = NodeView{n.name, n.slots, len(n.slotted), l.isFull(n), n.draining, l.stranded(n)}
	}
	return views
}
