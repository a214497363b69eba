// Package lead decides what one site's nodes do.
//
// A Lead compares what drivers have ordered (orders.go) with what its nodes hold
// (catalog.go), and hands out the tasks that close the gap. It remembers nothing
// that nodes and drivers cannot tell it again, so any node can take its place.
// Each decision goes this way:
//
//	admission.go say which jobs the disks have room for, and evict others if they run short
//	plan.go      list afresh the work that each job wants: the steps for groups
//	             under way (steps.go), then combines, cuts (bands.go) and maps (share.go)
//	limits.go    count each job's running time, and fail one that is over a limit
//	report.go    tell each driver what has changed
//	turns.go     say in what order jobs are offered the free slots, by their shares (shares.go)
//	dispatch.go  give each piece of work to a node, and race the stragglers
//	preempt.go   pause the tasks whose slots are owed to other jobs
//	repair.go    copy the synced files that are on too few nodes
//	links.go     have a node carry each outgoing link, and keep it measured
//
// It is pure: no clock, socket or goroutine, and the same calls give the same
// decisions. Tell it what happened, then call Decide, and call Decide at least
// every Tick besides.
package lead

import (
	"maps"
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
	now time.Duration
	out Decisions

	nodes    []*node // connected, by name
	roster   []piece.Node
	draining []piece.Node
	links    links

	catalog catalog
	repairs repairs
	shelf   shelf
	hints   hints

	nextEviction time.Duration // no job is evicted from the disks before this

	attempts []*attempt // by rank, as of the last decision
	byOwner  map[piece.Owner]*attempt
	runs     map[uint64]*run
	lastRun  uint64
	shares   shares
}

// New returns a lead that knows of no node and no job.
func New(c Config) *Lead {
	return &Lead{
		Config:  c,
		byOwner: map[piece.Owner]*attempt{},
		catalog: newCatalog(),
		runs:    map[uint64]*run{},
		repairs: repairs{due: map[holdKey]time.Duration{}, running: map[holdKey]bool{}},
		links:   links{carriers: map[piece.Site]*node{}, measured: map[piece.Site]order.Link{}},
	}
}

// Decide returns what to do now. Time is counted from any fixed moment.
func (l *Lead) Decide(now time.Duration) Decisions {
	elapsed := now - l.now
	l.now = now
	l.chooseCarriers()
	l.enforceLimits(elapsed)
	slices.SortStableFunc(l.attempts, func(a, b *attempt) int { return a.rank.Compare(b.rank) })
	l.admit()
	for _, a := range l.attempts {
		if (a.dirty || now >= a.wake) && now >= a.standsUntil {
			l.plan(a)
			l.report(a)
		}
	}
	l.dispatch(elapsed)
	l.repair()
	l.probe()

	for _, n := range l.nodes {
		if d := n.directive; !d.empty() {
			d.Node, n.directive = n.name, Directive{}
			l.out.Directives = append(l.out.Directives, d)
		}
	}
	out := l.out
	l.out = Decisions{}
	return out
}

// Bulletin describes the site to drivers.
func (l *Lead) Bulletin() order.Bulletin {
	b := order.Bulletin{Links: maps.Clone(l.links.measured), Slots: l.slots()}
	for _, a := range l.attempts {
		b.Queue += a.load
	}
	b.Queue = (b.Queue / time.Duration(max(b.Slots, 1))).Truncate(time.Second)
	b.Full = b.Slots == 0 && len(l.nodes) > 0
	b.DiskSize, b.Nodes = l.diskSize(), max(len(l.roster), len(l.nodes))
	return b
}
