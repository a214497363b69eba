// Package job decides how one attempt at a job goes, from its plan to its
// manifest.
//
// A Driver feeds each stage once the stages before it are final, cuts it into
// groups once it knows how the keys lie, commits groups to routes a few seconds
// ahead of the links, and asks for the manifest to be published once two sites
// have confirmed every part. It believes only what sites report, and works out
// the rest again whenever that changes; so a loss needs no recovery path of its
// own, and another driver can take over from the pieces that exist.
//
// It is pure: no clock, socket or goroutine, and the same calls give the same
// decisions. Tell it and its Atlas what happened, then call Decide, and call
// Decide at least every Tick besides.
package job

import (
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
)

// Tick is the longest that a caller should leave between decisions.
const Tick = 100 * time.Millisecond

// Config describes one attempt, whose input is pinned.
type Config struct {
	Attempt piece.Owner
	Epoch   int64
	Self    piece.Site
	Atlas   *Atlas
	// Holders lists, by table, the sites that have pinned splits of it.
	Holders  map[string][]piece.Site
	Versions map[string]int64 // of those tables
	Rank     piece.Rank
	// Deadline, if it is not 0, is when waiting becomes failing.
	Deadline time.Duration
	Rule     place.Rule
	Without  place.Parts
	// Frozen keeps each stage's first placement, to measure what rematching is worth.
	Frozen bool
	// Unpacked sends second copies as they are, likewise.
	Unpacked bool
	// Patient sends nothing until every site has mapped, likewise.
	Patient bool
	// Lot is a random number. It tells this driver from any other, even of the same epoch.
	Lot uint64
	// Forgo is for the planner, likewise.
	Forgo  []piece.Saving
	Limits order.Limits
	// Recall says that another driver may have begun this attempt.
	Recall bool
}

// Decisions are for the caller to carry out.
type Decisions struct {
	Orders []Orders
	// Plan, if it is not nil, asks for a plan made with these observations.
	// Answer with Planned.
	Plan map[piece.ID]piece.Observed
	// Publish asks for the one write that finishes the job. If that write may
	// not have happened, answer with Unpublished.
	Publish *piece.Manifest
	// Fail, if it is not empty, is why the job cannot finish.
	Fail string
}

// Orders go to the lead of a site.
type Orders struct {
	To piece.Site
	order.Orders
}

// A Driver runs one attempt.
type Driver struct {
	Config
	now, began time.Duration
	sites      []*site // by name; a site's number is its place here
	stages     []*stage
	observed   map[piece.ID]piece.Observed
	planning   bool // a plan is awaited, and no stage may begin or be cut
	replan     bool
	recall     *recall
	owed       matrix // committed bytes that have yet to cross each link
	committed  int64  // groups so far
	opened     int    // layouts so far that left a run open
	rank       piece.Rank
	reviewAt   time.Duration
	publishing publishing
	out        Decisions
}

// A site is one end of the driver's conversation.
type site struct {
	name piece.Site
	live bool
	// told is the connection on which the site has all orders so far, or 0.
	told   int
	orders order.Orders // not yet sent
	rank   piece.Rank   // as last sent
}

// New returns a driver that has ordered nothing yet.
func New(c Config, now time.Duration) *Driver {
	d := &Driver{Config: c, now: now, began: now, observed: map[piece.ID]piece.Observed{}, replan: true}
	names := append(c.Atlas.staying(), c.Self)
	for _, holders := range c.Holders {
		names = append(names, holders...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		d.sites = append(d.sites, &site{name: name})
	}
	d.owed = newMatrix(len(d.sites))
	if c.Recall {
		d.recall = &recall{answered: map[piece.Site]bool{}}
	}
	return d
}

// Planned gives the plan that was asked for: its stages in an order in which
// they can run, the output last. Stages that the last plan had go on as they are.
func (d *Driver) Planned(specs []piece.Stage) {
	d.planning = false
	old := d.stages
	d.stages = nil
	for i := range specs {
		at := slices.IndexFunc(old, func(st *stage) bool { return st.spec.ID == specs[i].ID && st.last == (i == len(specs)-1) })
		if at < 0 {
			d.stages = append(d.stages, &stage{spec: &specs[i], last: i == len(specs)-1})
			continue
		}
		d.stages = append(d.stages, old[at])
		old = slices.Delete(old, at, at+1)
	}
	for _, st := range old {
		d.reset(st)
	}
	d.adopt()
	d.reviewAt = d.now
}

// Reported takes a site's report.
func (d *Driver) Reported(from piece.Site, r order.Report) {
	s := d.number(from)
	if s < 0 || r.Epoch != d.Epoch {
		return
	}
	if r.Failure != "" {
		d.out.Fail = r.Failure
	}
	if r.Recalled != nil && d.recall != nil {
		d.recall.hear(from, r.Recalled)
	}
	for _, st := range d.stages {
		st.hear(from, s, r, d.now)
	}
	if r.Confirmed != nil {
		d.confirmed(s, r.Confirmed)
	}
}

// Decide returns what to do now. Time is counted as for the Atlas.
func (d *Driver) Decide(now time.Duration) Decisions {
	if now-d.now > asleepAfter && d.publishing.manifest != nil {
		d.Unpublished()
	}
	d.now = now
	review := d.watchSites() || now >= d.reviewAt
	if review {
		d.reviewAt = now + 500*time.Millisecond
	}
	d.finishRecall()
	if len(d.stages) > 0 {
		d.advance(review)
		d.publish()
		if review {
			d.giveUp()
		}
	}
	if d.replan && !d.planning && (d.recall == nil || d.recall.over) {
		d.replan, d.planning, d.out.Plan = false, true, maps.Clone(d.observed)
	}
	d.send()
	out := d.out
	d.out = Decisions{}
	return out
}

// watchSites reports whether any site has gone dark or come back.
func (d *Driver) watchSites() (changed bool) {
	for _, s := range d.sites {
		if live := d.Atlas.live(s.name, d.now); live != s.live {
			s.live, changed = live, true
		}
	}
	if changed {
		for _, st := range d.stages {
			st.touchAll()
		}
	}
	return changed
}

// send gives each site that can be reached its new orders, or all of them if it
// may have missed some.
func (d *Driver) send() {
	for i, s := range d.sites {
		o := s.orders
		s.orders = order.Orders{}
		connection := d.Atlas.connection(s.name)
		switch {
		case connection == 0:
			s.told = 0
			continue
		case len(d.stages) == 0 && d.recall == nil:
			continue
		case connection != s.told:
			o, s.told = d.allOrders(i), connection
		case len(o.Feeds)+len(o.Layouts)+len(o.Observed)+len(o.Steps)+len(o.Rest) == 0 && o.Confirm == nil && s.rank == d.rank:
			continue
		}
		o.Attempt, o.Epoch, o.Rank, s.rank = d.Attempt, d.Epoch, d.rank, d.rank
		d.out.Orders = append(d.out.Orders, Orders{s.name, o})
	}
}

func (d *Driver) allOrders(s int) order.Orders {
	o := order.Orders{Fresh: true, Recall: len(d.stages) == 0, Confirm: d.publishing.asked[s]}
	for _, id := range slices.SortedFunc(maps.Keys(d.observed), func(a, b piece.ID) int { return slices.Compare(a[:], b[:]) }) {
		o.Observed = append(o.Observed, order.Observation{Stage: id, Observed: d.observed[id]})
	}
	for _, st := range d.stages {
		if st.feed != nil {
			o.Feeds = append(o.Feeds, st.feed)
		}
		if st.layout != nil {
			o.Layouts = append(o.Layouts, st.layout)
		}
		if st.rested {
			o.Rest = append(o.Rest, st.spec.ID)
		}
		for _, g := range st.groups {
			if g.ordered != nil && (!g.ordered[s].Idle() || g.ordered[s].Standing != order.Open) {
				o.Steps = append(o.Steps, g.ordered[s])
			}
		}
	}
	return o
}

// tellAll adds to every site's orders.
func (d *Driver) tellAll(add func(*order.Orders)) {
	for _, s := range d.sites {
		add(&s.orders)
	}
}

// startOver has every site told everything again, which is how orders are taken back.
func (d *Driver) startOver() {
	for _, s := range d.sites {
		s.told = 0
	}
}

func (d *Driver) number(name piece.Site) int {
	return slices.IndexFunc(d.sites, func(s *site) bool { return s.name == name })
}

func (d *Driver) stage(id piece.ID) *stage {
	for _, st := range d.stages {
		if st.spec.ID == id {
			return st
		}
	}
	return nil
}
