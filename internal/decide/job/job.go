// Package job decides how one attempt at a job goes, from its plan to its manifest.
//
// A Driver believes only what sites report, and works out the rest again whenever that changes.
// So a loss needs no recovery path of its own, and another driver can take over from the pieces
// that exist. The work is divided so that a change to speed cannot be a change to safety:
//
//	rules     the job's state, and rules 2, 4 and 5; nothing else can change that state
//	route     reads a view of it, and proposes how keys are cut and where bytes go
//	watch     reads the view, and says what the job waits for and when to give up
//	explain   reads all three, for status and forecasts; it decides nothing
//	atlas     what is known of sites and links, for all jobs
//
// This package joins them. It passes proposals to the rules, asks for plans (plan.go), recalls
// an earlier driver's choices (recall.go), chooses slices (slices.go), and keeps each site's orders flowing (orders.go).
//
// It is pure: no clock, socket or goroutine, and the same calls give the same
// decisions. Tell it and its Atlas what happened, then call Decide, and call
// Decide at least every Tick besides.
package job

import (
	"cmp"
	"maps"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/homes"
	"braid/internal/decide/job/explain"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/job/watch"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

// These are all of the package's constants. Each was chosen by hand.
const (
	// Tick is the longest that a caller should leave between decisions.
	Tick = 100 * time.Millisecond
	// reviewEvery is the time between looks at all that is under way. It is half of that between matchings.
	reviewEvery = 500 * time.Millisecond
	// recallFor is the wait for more sites' memos, once one has brought a layout. Any one site's is usually whole.
	recallFor = 3 * time.Second
	// longestRecall is the wait for the first such memo. It is what the largest message needs at 5 Mbit/s.
	longestRecall = 2 * time.Minute
	// holdingsWithin is the wait for a live site to say what it has under the layouts that were recalled. A
	// lead waits for as long for its nodes, after a restart.
	holdingsWithin = 30 * time.Second
)

// Config describes one attempt, whose input is pinned.
type Config struct {
	Attempt piece.Owner
	Epoch   int64
	Self    piece.Site
	// Recall says that another driver may have begun this attempt.
	Recall bool
	Atlas  *Atlas
	// Pin names the write that pinned the input (ledger.Job.PinID).
	Pin string
	// Holders lists, by table, the sites that have pinned splits of it, or may have some in their logs.
	Holders  map[string][]piece.Site
	Versions map[string]int64 // of those tables
	Cuts     map[string]order.Cut
	Rank     piece.Rank
	// Regions is as in ledger.Job. It only chooses the job's sites, since each stage says where its own rows may go.
	Regions map[string]piece.Regions
	// MakesSlice says that the attempt is a slice's. Holders then has only the sites of that slice's units.
	MakesSlice bool
	// Small says that the job reads so little that its maps should end in a moment. Its stages may then go the short way.
	Small bool
	// Deadline, if it is not 0, is when waiting becomes failing.
	Deadline time.Duration
	// Frugal packs second copies even on links that would carry them sooner. It is for a compaction, which nobody waits for.
	Frugal bool
	// These two may be changed at any time, and apply from the next decision.
	Allowance piece.Allowance
	Prices    piece.Prices
	Options
	// SolvesApartAbove, unless it is 0, has a job of more sites than that leave its matchings to the caller, as Drafts.
	SolvesApartAbove int
	// Family is as in route.Config.
	Family *homes.Family
	// NewRouter, if it is set, makes the router to use in place of package route's.
	NewRouter func(*rules.View) Router
}

// A Router proposes; see route.Router for each method. Whatever it proposes, the job's answer is right.
type Router interface {
	Home(*rules.Group) int
	Cut(*rules.Stage) (cut rules.Cut, ok bool)
	Route(changed []*rules.Group, review bool) []rules.Route
}

// Decisions are for the caller to carry out.
type Decisions struct {
	Orders []Orders
	// Plan, if it is not nil, asks for a plan made with these observations.
	// Answer with Planned.
	Plan map[piece.ID]piece.Observed
	// Drafts ask for matchings. Solve each at leisure, and give it its Answer between decisions.
	Drafts []*route.Draft
	// Reduced has the output's columns and parts once they all exist, which may be long before they are safe. It is a hint.
	Reduced *piece.Manifest
	// Publish asks for the one write that finishes the job. If that write may
	// not have happened, answer with Unpublished.
	Publish *piece.Manifest
	// Homes, if it is not nil, should be stored as those of the slice's family. The job does not wait for that.
	Homes *piece.Homes
	// Fail, if it is not empty, is why the job cannot finish.
	Fail string
	// Relist says that it lacks only what a new listing of an attached table would make again.
	Relist bool
	// Refused says why the rules did not take some of the router's proposals. It is worth logging.
	Refused []error
}

// Orders go to the lead of a site.
type Orders struct {
	To piece.Site
	order.Orders
}

// A Driver runs one attempt.
type Driver struct {
	Config
	explain.Job
	rules *rules.Job
	// proposer is the router, unless the configuration has another. Ranks and explanations always come from the router.
	router   *route.Router
	proposer Router
	watch    *watch.Watch

	impossible      string // why it can never run, if that is plain from the start
	began, reviewAt time.Duration
	rank            piece.Rank
	planning        planning
	choosing        choosing
	recall          *recall
	sites           []*site // by number
	retractions     int     // of the rules, as of the last orders
	reduced         bool    // the caller has been told of the output's parts
	out             Decisions
}

// New returns a driver that has ordered nothing yet.
func New(c Config, now time.Duration) *Driver {
	names, impossible := c.chooseSites()
	d := &Driver{Config: c, began: now, rank: c.Rank, planning: newPlanning(c.Pin), impossible: impossible}
	d.rules = rules.New(rules.Config{Sites: names, Pin: c.Pin, Holders: c.Holders, Versions: c.Versions, Cuts: c.Cuts, Limits: c.Limits, MakesSlice: c.MakesSlice}, now)
	view := &d.rules.View
	d.router = route.New(route.Config{
		Frugal:  c.Frugal,
		Attempt: c.Attempt, Self: c.Self, Atlas: c.Atlas, Rank: c.Rank, Rule: c.Rule, Without: c.Without, Frozen: c.Frozen, Unpacked: c.Unpacked, Unasked: c.Unasked, Patient: c.Patient,
		SolvesApart: c.SolvesApartAbove > 0 && len(names) > c.SolvesApartAbove, Family: c.Family, Cheapest: c.Cheapest, Deadline: c.Deadline,
		Short: c.Small && !c.LongWay && !c.Recall && !c.MakesSlice && c.Rule == place.Priced && !c.Patient && !c.Cheapest,
	}, view)
	d.watch = watch.New(watch.Config{Atlas: c.Atlas, Deadline: c.Deadline, TakenOver: c.Recall, IsOutput: c.isOutput}, view, d.router)
	d.Job, d.proposer = explain.New(c.Self, view, d.router.Report(), d.watch), d.router
	if c.NewRouter != nil {
		d.proposer = c.NewRouter(view)
	}
	for _, name := range names {
		d.sites = append(d.sites, &site{name: name})
	}
	if c.Recall {
		d.recall = &recall{answered: map[piece.Site]bool{}}
	}
	return d
}

// Planned gives the plan that was asked for: its stages in an order in which
// they can run, the output last. Stages that the last plan had go on as they are.
func (d *Driver) Planned(specs []piece.Stage) {
	d.planning.asked, d.reviewAt = false, d.rules.Now()
	d.rules.Plan(specs)
	d.passOffers()
	if d.recall != nil {
		d.rules.Adopt(d.recall.Memo)
		d.expectHoldings()
		d.recall = nil
	}
}

// Reported takes a site's report.
func (d *Driver) Reported(from piece.Site, r order.Report) {
	site := d.rules.Number(from)
	if site < 0 || r.Epoch != d.Epoch {
		return
	}
	d.fail(r.Failure)
	if r.Recalled != nil && d.recall != nil {
		d.recall.hear(from, r.Recalled)
		d.Rank.Turn = min(d.Rank.Turn, cmp.Or(r.Recalled.Turn, d.Rank.Turn))
	}
	if r.Recalled == nil {
		d.sites[site].expectedBy = 0
	}
	d.watch.Hear(site, r)
	d.sites[site].keepEarly(d.rules.Stages(), r)
	d.rules.Hear(site, r)
}

// Traffic is what the attempt has put on each link, with its cost at the present Prices.
func (d *Driver) Traffic() piece.Traffic { return d.watch.Cost(d.Prices) }

// Observed is what the job's stages have shown so far.
func (d *Driver) Observed() map[piece.ID]piece.Observed { return maps.Clone(d.planning.observed) }

// Unpublished says that the manifest may not be in the ledger.
func (d *Driver) Unpublished() { d.rules.Unpublished() }

// Decide returns what to do now. Time is counted as for the Atlas.
func (d *Driver) Decide(now time.Duration) Decisions {
	if d.impossible != "" {
		return Decisions{Fail: d.impossible}
	}
	wasLive := d.rules.Live()
	d.tick(now)
	review := d.rules.Live() != wasLive || now >= d.reviewAt
	if review {
		d.reviewAt = now + reviewEvery
	}
	d.finishRecall()
	if d.rules.Output() != nil {
		d.advance(review)
		d.out.Drafts, d.out.Homes = d.router.Drafts(), d.router.Homing.NewHomes()
		d.publish()
		if review {
			d.review()
		}
	}
	if d.recall == nil || d.recall.over {
		d.out.Plan = d.planning.ask()
	}
	d.send()
	out := d.out
	d.out = Decisions{}
	return out
}

func (d *Driver) tick(now time.Duration) {
	var live rules.SiteSet
	for number, s := range d.sites {
		if d.Atlas.Live(s.name, now) && (s.name == d.Self || d.Atlas.Stranded(s.name, now) == 0) {
			live |= 1 << number
		}
	}
	barred, lastResort := d.askPermit()
	d.router.LastResort, d.router.Prices = lastResort, d.Prices
	d.rules.Tick(now, live, barred)
}

// advance takes every stage as far as it can go, and then routes its groups.
// No stage is fed or cut while the plan may be about to change.
func (d *Driver) advance(review bool) {
	stages := d.rules.Stages()
	for _, st := range stages {
		// A stage that is held up by a dark site is fed again, if its input has been remade elsewhere. So is one that lacks a slice.
		if st.IsNeeded() && !d.planning.isStale() && (!st.IsFed() || d.lacksSlices(st) || d.watch.DarkSite(st) != "") && st.InputIsFinal() {
			d.feed(st)
		}
		d.planning.look(st, stages)
		if st.IsFed() && st.UnderWay() && !d.planning.isStale() {
			if cut, ok := d.proposer.Cut(st); ok {
				if d.note(d.rules.Cut(st, cut)); st.IsCut() && st.Open() == 0 {
					d.tellEarly(st)
					d.planning.look(st, stages) // it may be final now, and the next stage must not be fed before the planner knows
				}
			}
		}
	}
	if !d.awaitsHoldings() {
		for _, r := range d.proposer.Route(d.rules.Changed(), review) {
			d.note(d.rules.Route(r))
		}
	}
	base := d.Rank
	base.Stalled = d.watch.Stalled()
	d.rank = d.router.Rerank(base)
}

func (d *Driver) publish() {
	if st := d.rules.Output(); st.IsFinal() && !d.reduced {
		d.reduced, d.out.Reduced = true, d.reducedOutput(st)
	}
	if d.rules.ReadyToConfirm() {
		if why := d.watch.OverLimit(d.Allowance); why != "" {
			d.fail(why)
		} else {
			d.rules.Confirm()
		}
	}
	manifest, failure := d.rules.Outcome()
	d.out.Publish = manifest
	d.fail(failure)
}

func (d *Driver) reducedOutput(st *rules.Stage) *piece.Manifest {
	m := &piece.Manifest{Columns: st.Spec().Columns}
	for g := range st.Groups() {
		held, _ := g.Part()
		part := piece.Part{File: held.File, Rows: held.Rows}
		for site := range g.Holders().All() {
			part.Sites = append(part.Sites, d.sites[site].name)
		}
		m.Parts = append(m.Parts, part)
	}
	return m
}

// review has work redone that has filled some site's disks, and fails a job that cannot finish.
func (d *Driver) review() {
	relief, tooLarge := d.watch.ReviewDisks()
	d.relieve(relief)
	if tooLarge != "" && d.forgoSlices("with slices, it did not fit on some site's disks") ||
		d.forbidden() != "" && d.forgoSlices("its data may no longer go to a site that it used") {
		return
	}
	reason, relist := d.watch.GiveUp(d.Allowance, tooLarge)
	d.out.Relist = relist && d.out.Fail == ""
	d.fail(reason)
	d.fail(d.forbidden())
}

func (d *Driver) relieve(relief watch.Relief) {
	for _, st := range relief.Redo {
		d.rules.Reset(st)
	}
	for number := range relief.Purge.All() {
		d.sites[number].purges++
		d.startOver()
	}
}

// fail keeps the first reason, if it is given one.
func (d *Driver) fail(why string) { d.out.Fail = cmp.Or(d.out.Fail, why) }

func (d *Driver) note(refusal error) {
	if refusal != nil {
		d.out.Refused = append(d.out.Refused, refusal)
	}
}

// Stalled reports whether the job waits for something that no other job's end will bring.
func (d *Driver) Stalled() bool { return d.watch.Stalled() }

// MissingPart names a part of another job's output that this one waits for, since the site which should read it has none.
func (d *Driver) MissingPart() *order.Missing { return d.watch.MissingPart() }

// isOutput goes by the version that ledger.OutputTable gives.
func (c Config) isOutput(table string) bool { return c.Versions[table] < 0 }

// Load returns the traffic that the attempt still plans, if it is enough for other drivers to reckon with.
func (d *Driver) Load() (order.Load, bool) { return d.router.Load() }
