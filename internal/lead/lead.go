// Package lead decides what one site's nodes do.
//
// A Lead compares what drivers have ordered with what its nodes hold, and hands
// out the tasks that close the gap. It also keeps every synced file on enough
// nodes, and picks a carrier for each outgoing link. It remembers nothing that
// nodes and drivers cannot tell it again, so any node can take its place.
//
// It is pure: no clock, socket or goroutine, and the same calls give the same
// decisions. Tell it what happened with the methods in this file, then call
// Decide, and call Decide at least every Tick besides.
package lead

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// Tick is the longest that a caller should leave between decisions.
const Tick = 50 * time.Millisecond

// Config says who leads.
type Config struct {
	Site piece.Site
	// Copies says on how many nodes an owner's synced files belong.
	Copies func(piece.Owner) int
}

// Decisions are for the caller to carry out.
type Decisions struct {
	Directives []Directive
	Reports    []Report
	// Resolve lists feeds whose splits the caller must look up, for Resolved.
	Resolve []Resolve
}

// A Report goes to the driver at a site.
type Report struct {
	To piece.Site
	order.Report
}

// Resolve asks for this site's splits of each scan of a feed.
type Resolve struct {
	Attempt piece.Owner
	Feed    *order.Feed
}

// A Lead is one site's scheduler.
type Lead struct {
	Config
	now       time.Duration
	nodes     []*node // connected, by name
	roster    []piece.Node
	draining  []piece.Node
	attempts  []*attempt
	byOwner   map[piece.Owner]*attempt
	catalog   catalog
	runs      map[uint64]*run
	lastRun   uint64
	forLinks  quota
	forOldest quota
	hints     hints
	repairs   repairs
	links     links
	shelf     shelf
	out       Decisions
}

type node struct {
	name         piece.Node
	slots        int
	busy         int  // tasks that take a slot
	long         int  // those of them whose job is not small
	aside        bool // it runs one more beside them
	copying      int
	lastRun      uint64
	fullUntil    time.Duration
	crowdedUntil time.Duration
	draining     bool
	holds        map[holdKey]bool
	labelled     map[piece.Owner]bool // whose labels it remembers
	directive    Directive
}

// New returns a lead that knows of no node and no job.
func New(c Config) *Lead {
	return &Lead{
		Config:    c,
		forLinks:  quota{share: linksShare},
		forOldest: quota{share: oldestShare},
		byOwner:   map[piece.Owner]*attempt{},
		catalog:   newCatalog(),
		runs:      map[uint64]*run{},
		repairs:   repairs{due: map[holdKey]time.Duration{}, running: map[holdKey]bool{}},
		links:     links{carriers: map[piece.Site]*node{}, measured: map[piece.Site]order.Link{}},
	}
}

// Members gives every node that the site has had, those of them that other
// sites can reach, and the names of all sites.
func (l *Lead) Members(roster, gateways []piece.Node, sites []piece.Site) {
	l.roster, l.links.gateways, l.links.sites = roster, gateways, sites
}

// Heard takes a node's news.
func (l *Lead) Heard(name piece.Node, news News) {
	if news.Slots > 0 {
		l.Left(name)
		at, _ := l.find(name)
		l.nodes = slices.Insert(l.nodes, at, &node{name: name, slots: news.Slots, holds: map[holdKey]bool{}, labelled: map[piece.Owner]bool{}})
		l.markDraining()
		l.touchAll()
	}
	at, ok := l.find(name)
	if !ok {
		return
	}
	n := l.nodes[at]
	for _, h := range news.Dropped {
		l.drop(n, holdKey{h.Owner, h.File.Hash})
	}
	for _, h := range news.Gained {
		l.gain(n, h)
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
	if news.Crowded {
		n.crowdedUntil = l.now + crowdedFor
	}
	if news.Full {
		l.spare(n)
	}
	l.links.hear(n, news.Links)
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

// Ended forgets an owner that the ledger says will make nothing more.
func (l *Lead) Ended(owner piece.Owner) {
	defer l.catalog.unlabel(owner)
	a := l.byOwner[owner]
	if a == nil {
		return
	}
	l.shelve(a)
	delete(l.byOwner, owner)
	l.attempts = slices.DeleteFunc(l.attempts, func(b *attempt) bool { return b == a })
	for _, r := range l.sortedRuns(func(r *run) bool { return r.attempt == a }) {
		l.cancel(r)
	}
}

// Decide returns what to do now. Time is counted from any fixed moment.
func (l *Lead) Decide(now time.Duration) Decisions {
	elapsed := now - l.now
	l.now = now
	l.chooseCarriers()
	slices.SortStableFunc(l.attempts, func(a, b *attempt) int { return a.rank.Compare(b.rank) })
	for _, a := range l.attempts {
		if (a.dirty || now >= a.wake) && now >= a.standsUntil {
			l.reconcile(a)
		}
	}
	l.dispatch(elapsed)
	l.repair()
	l.probe()

	for _, n := range l.nodes {
		if d := n.directive; len(d.Start)+len(d.Cancel)+len(d.Release)+len(d.Discard)+len(d.Carry) > 0 || d.Probe > 0 {
			d.Node, n.directive = n.name, Directive{}
			l.out.Directives = append(l.out.Directives, d)
		}
	}
	out := l.out
	l.out = Decisions{}
	return out
}

func (l *Lead) find(name piece.Node) (int, bool) {
	return slices.BinarySearchFunc(l.nodes, name, func(n *node, name piece.Node) int {
		return cmp.Compare(n.name, name)
	})
}

// touchAll is for changes that may matter to any group of any job.
func (l *Lead) touchAll() {
	for _, a := range l.attempts {
		a.dirty = true
		for _, st := range a.stages {
			st.unreportedAll = true
		}
	}
	l.repairs.recount = true
}

// Absent lists the nodes that the site has had and that are not connected.
func (l *Lead) Absent() []piece.Node {
	return slices.DeleteFunc(slices.Clone(l.roster), func(name piece.Node) bool {
		_, ok := l.find(name)
		return ok
	})
}
