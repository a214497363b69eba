// Package job decides how one attempt at a job goes, from its plan to its
// manifest.
//
// A Driver believes only what sites report, and works out the rest again whenever
// that changes. So a loss needs no recovery path of its own, and another driver can
// take over from the pieces that exist (recall.go). Each decision takes every stage
// as far along this way as it can go:
//
//	feed.go     give it its input, once the stages before it are final
//	layout.go   cut its keys into groups, once samples show how they lie
//	match.go    offer each group a reducer and a route, again every second
//	commit.go   bind to their offers enough groups to fill the links for a few seconds
//	review.go   take back those that a link or a site would make late
//	spread.go   send each group's part to the sites that need it
//	orders.go   tell each site what has changed for it
//	limits.go   fail the job if its output is over its limit
//	publish.go  ask for the manifest to be written, once two sites confirm every part
//
// It is pure: no clock, socket or goroutine, and the same calls give the same
// decisions. Tell it and its Atlas what happened, then call Decide, and call
// Decide at least every Tick besides.
package job

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// Tick is the longest that a caller should leave between decisions.
const Tick = 100 * time.Millisecond

// Config describes one attempt, whose input is pinned.
type Config struct {
	Attempt piece.Owner
	Epoch   int64
	Self    piece.Site
	// Recall says that another driver may have begun this attempt.
	Recall bool
	Atlas  *Atlas
	// Holders lists, by table, the sites that have pinned splits of it.
	Holders  map[string][]piece.Site
	Versions map[string]int64 // of those tables
	Rank     piece.Rank
	// Deadline, if it is not 0, is when waiting becomes failing.
	Deadline time.Duration
	// Allowance may be changed at any time, and applies from the next decision.
	Allowance piece.Allowance
	Options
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
	sites      []*site  // by name; a site's number is its place here
	net        *network // as the present decision sees it, once it has looked
	rank       piece.Rank

	stages   []*stage
	observed map[piece.ID]piece.Observed
	replan   bool // the plan has not seen all that is observed
	planning bool // a new one has been asked for
	recall   *recall
	// glimpsed has the stages whose glimpses have been looked at, and foreseen those of which that is all the planner knows.
	glimpsed, foreseen map[piece.ID]bool
	retractions        int // times that orders were taken back
	meter              meter

	owed       matrix // committed bytes that have yet to cross each link
	committed  int64  // groups so far
	reviewAt   time.Duration
	publishing publishing
	disks      diskWatch
	stalled    bool // as of the last review
	out        Decisions
}

// New returns a driver that has ordered nothing yet.
func New(c Config, now time.Duration) *Driver {
	d := &Driver{Config: c, now: now, began: now, rank: c.Rank, observed: map[piece.ID]piece.Observed{}, replan: true, glimpsed: map[piece.ID]bool{}, foreseen: map[piece.ID]bool{}}
	for _, name := range c.chooseSites() {
		d.sites = append(d.sites, &site{name: name})
	}
	d.owed = newMatrix(len(d.sites))
	d.meter.stalls = make([]order.Stall, len(d.sites))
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
		last := i == len(specs)-1
		at := slices.IndexFunc(old, func(st *stage) bool { return st.spec.ID == specs[i].ID && st.last == last })
		if at < 0 {
			d.stages = append(d.stages, &stage{spec: &specs[i], last: last})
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
	d.disks.hear(d.sites[s], r, d.now)
	d.meter.hear(s, r)
	if r.Recalled != nil && d.recall != nil {
		d.recall.hear(from, r.Recalled)
		if turn := r.Recalled.Turn; turn != 0 {
			d.Rank.Turn = min(d.Rank.Turn, turn)
		}
	}
	for _, st := range d.stages {
		st.hear(s, r, d.now)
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
	d.now, d.net = now, nil
	d.askRules()
	review := d.watchSites() || now >= d.reviewAt
	if review {
		d.reviewAt = now + reviewEvery
	}
	d.settle()
	d.finishRecall()
	if len(d.stages) > 0 {
		d.advance(review)
		d.rerank()
		d.publish()
		if review {
			d.giveUp()
			d.out.Fail = cmp.Or(d.out.Fail, d.forbidden())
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

// advance takes every stage as far as it can go, and then routes its groups.
func (d *Driver) advance(review bool) {
	for _, st := range d.stages {
		d.feed(st)
		d.observeParts(st)
		d.lay(st)
	}
	for _, st := range d.stages {
		for _, g := range st.news {
			st.learn(g)
		}
		st.news = nil
	}
	for _, st := range d.stages {
		if st.layout == nil {
			continue
		}
		if review {
			d.review(st)
		}
		d.reconcile(st)
		d.match(st)
		d.commit(st)
		d.reconcile(st)
		d.orderChanged(st)
	}
}

// planIsStale reports whether the plan may be about to change. No stage is fed or cut meanwhile.
func (d *Driver) planIsStale() bool { return d.replan || d.planning }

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

// output is the last stage, whose parts are the job's.
func (d *Driver) output() *stage { return d.stages[len(d.stages)-1] }

// copies says how many sites must keep each part of the output (rule 5).
func (d *Driver) copies() int { return min(2, len(d.sites)) }

func (d *Driver) liveSites() (sites siteSet) {
	for i, s := range d.sites {
		if s.live {
			sites |= 1 << i
		}
	}
	return sites
}
