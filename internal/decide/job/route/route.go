// Package route decides how a job's bytes should move: how finely each stage's keys are cut,
// where each group is reduced, and over which links its pieces and its part go.
//
// All of it is a hint (rule 7). A Router reads a rules.View, keeps only estimates and intentions
// of its own, and returns proposals that package rules checks. A mistake here can make a job slow,
// or keep it from ending, but cannot make its answer wrong.
//
//	cut.go      propose groups, once samples show how the keys lie (grain.go says how many)
//	short.go    give a small stage one group and its route at once, without samples or a matching
//	match.go    offer each group a reducer and a route, again every second
//	draft.go    let the caller find those routes between decisions
//	homes.go    keep groups at the sites that have their slices
//	room.go     choose the reducers by disk space instead, for a job that has not fitted otherwise
//	commit.go   bind to their offers enough groups to fill the links for a few seconds
//	outline.go  choose the groups whose sites ask before they send a minimum or a maximum
//	price.go    say whether that, and packing a part, are worth their processor time
//	early.go    send what can be sent while a site is dark or far behind
//	review.go   take back the groups that a link or a site would make late
//	spread.go   send each group's part to the sites that need it
//	relay.go    take a packed part round a slow link to its twin
//	rank.go     the job among other jobs
//	market.go   what it tells other jobs of its load, and what it pays for theirs
//	report.go   what other packages may ask of a Router
//	tuning.go   every constant, with its unit and its source
package route

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/homes"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

// Config is what a Router goes by, beside its view of the job.
type Config struct {
	Attempt piece.Owner
	Self    piece.Site
	Atlas   *atlas.Atlas
	Rank    piece.Rank // until the first Rerank
	// The rest are as in job.Options.
	Rule                               place.Rule
	Without                            place.Parts
	Frozen, Unpacked, Unasked, Patient bool
	Cheapest                           bool
	// Deadline and Frugal are as in job.Config.
	Frugal   bool
	Deadline time.Duration
	// SolvesApart says that the caller will solve the router's Drafts. Otherwise each is solved within a decision.
	SolvesApart bool
	// Short lets the stages that look small go the short way.
	Short bool
	// Family is set for a job that makes a slice.
	Family *homes.Family
}

// A Router routes one attempt.
type Router struct {
	cluster
	Homing    Homing
	Prices    piece.Prices // which may be changed at any time
	began     time.Duration
	stages    []*stage
	owed      matrix // committed bytes that have yet to cross each link
	committed int64  // groups so far
}

// A stage is the router's notes on one of the view's.
type stage struct {
	*rules.Stage
	// proposed has the guesses for the layout that has just been proposed, by group and share.
	proposed [][]int64
	short    shortWay
	exchange
}

// An exchange is the notes that hold for one set of groups.
type exchange struct {
	layout  piece.ID
	groups  []*group
	dirty   []*group // to be followed up at this decision
	changed []*group // since routes were last proposed

	sizes    sizes
	early    early
	matching matching
	price    order.CorePrice // as of the last matching; until then every saving is bought
	commitAt time.Duration
}

// New returns a router that has proposed nothing yet.
func New(c Config, view *rules.View) *Router {
	sites := view.Sites()
	r := &Router{cluster: cluster{config: c, view: view, sites: sites, rank: c.Rank, rooms: make([]int64, len(sites))}, began: view.Now(), owed: newMatrix(len(sites))}
	r.Homing = newHoming(&r.cluster)
	return r
}

// Home proposes the site where the next stage maps a final group.
func (r *Router) Home(final *rules.Group) int {
	st := r.notes(final.Stage())
	g := st.groups[final.Number()]
	if r.byRoom {
		if site := st.roomFor(g, r.rooms, r.eligible()); site >= 0 {
			return site
		}
	}
	others := slices.Collect(r.eligible().All())
	if !r.shunned.Has(g.home()) || len(others) == 0 {
		return g.home()
	}
	return others[g.Number()%len(others)]
}

// Route ends a decision. It takes the groups whose facts have changed, and returns a proposal for
// each group whose steps may have. If review is set, it also looks again at all that is under way.
func (r *Router) Route(changed []*rules.Group, review bool) (routes []rules.Route) {
	r.sync()
	for _, st := range r.stages {
		for _, g := range changed {
			if g.Stage() == st.Stage && g.IsCurrent() {
				st.learn(st.groups[g.Number()], len(r.sites))
			}
		}
	}
	for _, st := range r.stages {
		if !st.IsCut() {
			continue
		}
		r.turnTo(st.Stage)
		st.short.commit(r, st)
		if review {
			r.review(st)
		}
		r.follow(st)
		r.match(st)
		r.commit(st)
		r.follow(st)
		slices.SortFunc(st.changed, byNumber)
		for _, g := range slices.Compact(st.changed) {
			routes = append(routes, g.proposal())
		}
		st.changed = st.changed[:0]
	}
	r.turnTo(nil)
	r.net = nil
	return routes
}

// sync brings the router's stages and groups into line with the view's, which may have been replaced since it last looked.
func (r *Router) sync() {
	old := r.stages
	r.stages = nil
	for _, s := range r.view.Stages() {
		at := slices.IndexFunc(old, func(st *stage) bool { return st.Stage == s })
		if at < 0 {
			at, old = len(old), append(old, &stage{Stage: s})
		}
		r.stages = append(r.stages, old[at])
	}
	for _, st := range old {
		var was exchange
		if len(st.groups) > 0 && !st.groups[0].IsCurrent() {
			was, st.exchange = st.exchange, exchange{}
			for _, g := range was.groups {
				r.owe(g, nil)
			}
		}
		if st.IsCut() && len(st.groups) == 0 {
			st.begin(was)
			r.Homing.begin(st)
		}
	}
}

// notes finds the router's own of a stage.
func (r *Router) notes(s *rules.Stage) *stage {
	find := func() int { return slices.IndexFunc(r.stages, func(st *stage) bool { return st.Stage == s }) }
	if at := find(); at < 0 || len(r.stages[at].groups) == 0 || !r.stages[at].groups[0].IsCurrent() {
		r.sync()
	}
	return r.stages[find()]
}

// begin makes notes on a stage's new groups, with the best guesses at their sizes that there are.
func (st *stage) begin(was exchange) {
	st.layout, st.sizes = st.LayoutID(), newSizes(st.Overlaps(), st.Spec())
	_, groups := st.Progress()
	guesses := st.proposed
	switch st.proposed = nil; {
	case len(guesses) == groups:
	case was.layout == st.layout: // a run was replaced
		for _, g := range was.groups {
			guesses = append(guesses, g.guess)
		}
	default: // it was taken over from another driver, and sites are about to say what they hold
		guesses, st.matching.due = slices.Repeat([][]int64{st.evenly(groups)}, groups), st.FedAt()+matchEvery
	}
	st.sizes.away = shareAway(guesses)
	for g := range st.Groups() {
		st.groups = append(st.groups, newGroup(g, guesses[g.Number()]))
	}
}

// evenly guesses what each share holds of one of so many groups, without the sample.
func (st *stage) evenly(groups int) []int64 {
	guess := make([]int64, st.Whole().Len())
	for _, o := range st.sizes.overlaps {
		for share := range o.Cover.Shares() {
			guess[share] += o.Bytes / int64(groups)
		}
	}
	return guess
}

// Shun takes back every route, and from now on leaves a site only its own input to map.
func (r *Router) Shun(site int, why string) {
	r.sync()
	r.shunned |= 1 << site
	for _, st := range r.stages {
		for _, g := range st.groups {
			if g.route != nil {
				r.uncommit(st, g, why)
			}
		}
		st.matching.clear()
	}
}

// ShunNone lets every site reduce again.
func (r *Router) ShunNone() { r.shunned = 0 }

// Refine has stages cut into smaller groups and bands from now on, unless that has been tried enough.
func (c *cluster) Refine() (will bool) {
	if will = c.refinements < mostRefinements; will {
		c.refinements++
	}
	return will
}

// IsRollup reports whether a stage has one side, whose rows shrink as they are combined.
func IsRollup(spec *piece.Stage) bool { return len(spec.Sides) == 1 && spec.Sides[0].Combine != "" }

// IsBroadcast reports whether any of the stages reads this one whole.
func IsBroadcast(st *rules.Stage, stages []*rules.Stage) bool {
	return slices.ContainsFunc(stages, func(later *rules.Stage) bool { _, whole := rules.Reads(later.Spec(), st.Spec().ID); return whole })
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
