package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/replica"
)

// A Node is one that is connected.
type Node struct {
	name      piece.Node
	directive Directive // not yet sent

	diskSize int64 // in bytes
	slots    int
	slotted  []*TaskRun // the tasks that hold one
	queued   []*TaskRun // those that wait for one, the oldest first
	aside    *TaskRun   // one more, beside the slots
	lastRun  uint64     // the latest to take a slot

	holds     map[holdKey]bool
	labelled  map[piece.Owner]bool // whose labels or memo it remembers
	fullUntil time.Duration
	disk      *Disk                 // as it last said
	scratch   int64                 // bytes of its unsynced holds
	synced    map[piece.Owner]int64 // and of the others that are in the catalog
	// Of the bytes that are neither free nor held, foreign were so before its tasks began, and unfinished are the rest.
	foreign, unfinished int64

	answered uint64 // the last lookup
	draining bool
}

// Members gives every node that the site has had, those of them that other
// sites can reach, and the names of all sites.
func (l *Lead) Members(roster, gateways []piece.Node, sites []piece.Site) {
	l.roster, l.links.gateways, l.links.sites = roster, gateways, sites
	l.Replicas.SetRoster(roster)
}

// Heard takes a node's news.
func (l *Lead) Heard(name piece.Node, news News) {
	if news.Slots > 0 {
		l.join(name, news)
	}
	n := l.node(name)
	if n == nil {
		return
	}
	l.hearOfFiles(n, news)
	for _, owner := range news.Refused {
		if a := l.byOwner[owner]; a != nil {
			l.Scheduler.Hear(ParcelRefused{a})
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
		l.Scheduler.Hear(RecipeKnown{n, recipe})
	}
	was := n.hasUnreadable()
	if n.disk = cmp.Or(news.Disk, n.disk); n.hasUnreadable() != was {
		l.touchAll()
	}
	if news.Disk != nil {
		n.accountForDisk()
	}
	if news.Full {
		l.spare(n)
	}
	if a := l.byOwner[l.links.probedFor]; a != nil {
		a.filler += news.Filler
	}
	for _, to := range slices.Sorted(maps.Keys(news.Links)) {
		if was := l.links.measured[to]; l.links.hear(n, to, news.Links[to]) {
			l.Scheduler.Hear(LinkMeasured{to, was, l.links.measured[to]})
		}
	}
}

// accountForDisk tells the files of running tasks from those of other programs, which a node cannot do itself.
// What goes while tasks run is put down to them, until the node is idle and it has not come back.
func (n *Node) accountForDisk() {
	taken := max(0, n.disk.Size-n.disk.Free-n.disk.Synced-n.scratch)
	if idle := len(n.slotted) == 0 && n.aside == nil; idle || taken < n.foreign {
		n.foreign = taken
	}
	n.unfinished = taken - n.foreign
}

// hearOfFiles takes the changes first, since the answers were given after them.
func (l *Lead) hearOfFiles(n *Node, news News) {
	for _, h := range news.Dropped {
		if l.drop(n, holdKey{h.Owner, h.File.Hash}); h.Durable {
			l.Replicas.Changed(n.name, h.Owner, h.File.Hash, false)
		}
	}
	for _, h := range news.Gained {
		if l.gain(n, h); h.Durable {
			l.Replicas.Changed(n.name, h.Owner, h.File.Hash, true)
		}
	}
	for _, a := range news.Answers {
		if a.Purpose == replica.Lookup {
			l.lookups.hear(n, a)
		} else {
			l.Replicas.Answered(n.name, a)
		}
	}
}

func (l *Lead) join(name piece.Node, first News) {
	l.Left(name)
	at, _ := l.find(name)
	l.nodes = slices.Insert(l.nodes, at, &Node{
		name: name, slots: first.Slots, diskSize: first.DiskSize,
		holds: map[holdKey]bool{}, synced: map[piece.Owner]int64{}, labelled: map[piece.Owner]bool{},
	})
	l.hearOfRestart(l.nodes[at], first)
	l.lookups.joined(l.nodes[at])
	l.Replicas.Joined(name, first.Session)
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
	l.Replicas.Left(name)
	l.links.leave(n)
	for key := range n.holds {
		l.drop(n, key)
	}
	for _, r := range l.sortedRuns(func(r *TaskRun) bool { return r.node == n }) {
		r.cancelled = true // not the task's fault, so no waiting before it reruns
		l.finish(r, Outcome{Fault: Lost})
	}
	l.markDraining()
	l.touchAll()
}

func (l *Lead) find(name piece.Node) (int, bool) {
	return slices.BinarySearchFunc(l.nodes, name, func(n *Node, name piece.Node) int {
		return cmp.Compare(n.name, name)
	})
}

// node is nil unless the node is connected.
func (l *Lead) node(name piece.Node) *Node {
	if at, ok := l.find(name); ok {
		return l.nodes[at]
	}
	return nil
}

// spare notes that a node's disk is full.
func (l *Lead) spare(n *Node) {
	if !l.View().IsFull(n) {
		l.touchAll()
	}
	n.fullUntil, l.shelf = l.now+FullFor, nil
}

func (n *Node) hasUnreadable() bool { return n.disk != nil && n.disk.Unreadable }
