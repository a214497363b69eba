// Package rules holds what a job's driver knows to be true, and is the only code that may
// change it. It enforces the driver's half of rules 2, 4 and 5 (docs/architecture.md).
//
// Everything that could make a job faster or slower lies outside: how keys are cut, where a
// group is reduced, which links its bytes take. That code sees a View, and makes proposals,
// which a Job checks (propose.go). Whatever is proposed, a Job publishes a right answer or none.
//
// # What it relies on
//
//   - The input is pinned in the ledger before a Job is made (rule 1), and the plan is right.
//   - Files never change (rule 3), and a lead labels a file only with what it contains. In
//     particular, it calls a file a part only if it was reduced from pieces whose covers are
//     disjoint and add up to every share (rule 2; package lead and piece.Merge).
//   - The ledger takes a manifest only from the job's present attempt and driver, and only once.
//
// It does not rely on any order being carried out, on any report being recent, or on there
// being only one driver.
//
// # Why the four promises hold
//
// Every key appears exactly once, with the value of a single-site run. A layout's bounds rise
// strictly, so its groups tile the keys (checkCuts), and a manifest has one part for each group.
// Each part sums up every share once. A map or a reduce that is run again may write other rows,
// so the parts must also descend from the same run of everything before them. Within a stage, a
// file counts only if it carries the runs that the layout names (Stage.hear). Between stages, a
// feed names the fingerprint of each part that it reads, and when the job takes another part,
// every stage that follows is begun again (choosePart, checkLineage). Slices stand only for
// pinned rows, and for each at most once (slices.go).
//
// No job finishes without some site's input. A feed's shares are worked out here, from the
// pinned tables and from the parts of the stage before (Job.Feed). A proposal cannot leave one
// out, and whether a site is live has no bearing on them. A layout may leave a share's run
// open, but then it accepts no part. A site keeps its share even if slices have all its rows.
//
// Output is on two sites before success is reported. A manifest lists only sites that have
// reported the very same file as synced, and is handed over only when each of them has read its
// files back from disk (publish.go).
//
// Nothing partial or duplicate is ever visible. A manifest is the only result of a Job that
// anyone can read. It is whole when it is drawn up, and never changed afterwards.
//
// # How to call it
//
// Plan and Hear may be called at any time. Tick then brings all that follows from them up to
// date, and must come before the proposals and the publishing of each decision.
package rules

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// Config describes an attempt's pinned input, and the sites that it may use.
type Config struct {
	// Sites includes every holder. A site's number is its place here.
	Sites []piece.Site
	// Pin names the write that pinned the input (ledger.Job.PinID).
	Pin string
	// Holders lists, by table, the sites that have pinned splits of it.
	Holders  map[string][]piece.Site
	Versions map[string]int64 // of those tables
	Cuts     map[string]order.Cut
	Limits   order.Limits
	// MakesSlice is as in order.Feed.
	MakesSlice bool
}

// A Job is one driver's state of one attempt.
type Job struct {
	View
	config Config
	// unsettled says that there is news since the last Tick.
	unsettled bool
	changed   []*Group // since Changed was last called
	outbox
	publishing publishing
	failure    string
}

// A View is what may be read of a Job. Its methods, and those of Stage and Group, are in
// view.go. None of them changes anything.
type View struct {
	now          time.Duration
	sites        []piece.Site
	live, barred SiteSet
	stages       []*Stage // in an order in which they can run, the output last
	confirming   bool
}

// A Stage is first unfed, then fed with its input, and then cut into groups. It can be taken
// back to either of the earlier states at any time, which costs only the work.
type Stage struct {
	view    *View
	spec    *piece.Stage
	output  bool
	sources []*Stage // that it reads
	// needed says that its parts are wanted: by the job, or by a needed stage that is not final.
	needed bool
	// noPieces and noParts are the sites outside its Region and its PartRegion.
	noPieces, noParts SiteSet

	offers []Offer // by side
	feed   *order.Feed
	fedAt  time.Duration
	shares []Share

	exchange
}

// An exchange is all that a stage has under one layout, and loses with it.
type exchange struct {
	layout *order.Layout
	groups []*Group
	dirty  []*Group // whose facts are to be worked out again
	final  int      // groups whose part a live site holds
	done   int      // groups whose part is as safe as it must be
	rested bool     // all groups were final once
}

// A Share is one site's input to a stage, as the site last reported it.
type Share struct {
	Site int
	// Progress keeps the last sample and glimpse, though a site sends each only once.
	order.Progress
	MissingSince time.Duration      // Missing has been as it is
	firstRun     *piece.Fingerprint // of a program, whose reruns may not differ
}

// A Group is one range of a stage's keys.
type Group struct {
	stage  *Stage
	number int
	held   []order.Holding // by site
	seen   piece.Cover     // the shares that have ever been in one of those

	// part is the run of the group's output that the job goes by. It is kept even while no
	// site has it, since later stages may have read it.
	part    *order.HeldPart
	holders SiteSet // the live sites that have it
	done    bool
	reduced bool // it has had holders
	dirty   bool

	route   Route         // as last accepted
	ordered []order.Steps // by site, as last told
}

// A SiteSet has a bit for each site's number.
type SiteSet uint64

// MaxSites is the most sites that one job can use.
const MaxSites = piece.MaxShares

// Has reports whether the site is in the set.
func (s SiteSet) Has(site int) bool { return s&(1<<site) != 0 }

// Len counts the sites.
func (s SiteSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the sites in rising order.
func (s SiteSet) All() iter.Seq[int] { return piece.Cover(s).Shares() }

// New returns a job that has no plan yet.
func New(c Config, now time.Duration) *Job {
	assert(len(c.Sites) <= MaxSites, "a job has %d sites, and a set of them has room for %d", len(c.Sites), MaxSites)
	return &Job{View: View{now: now, sites: slices.Clone(c.Sites)}, config: c, outbox: outbox{unsent: make([]order.Orders, len(c.Sites))}}
}

// Plan takes a plan: its stages in an order in which they can run, the output last.
//
// A stage that the last plan had too goes on as it is. That is safe because its ID is derived
// from its SQL and from the IDs of the stages that it reads: it is the same computation.
func (j *Job) Plan(specs []piece.Stage) {
	old := j.stages
	j.stages, j.unsettled = nil, true
	for i := range specs {
		st := &Stage{view: &j.View, spec: &specs[i], output: i == len(specs)-1}
		if at := slices.IndexFunc(old, func(was *Stage) bool { return was.spec.ID == st.spec.ID && was.output == st.output }); at >= 0 {
			st, old = old[at], slices.Concat(old[:at], old[at+1:])
		}
		st.noPieces, st.noParts = j.outside(st.spec.Region), j.outside(st.spec.PartRegion)
		st.sources = slices.DeleteFunc(slices.Clone(j.stages), func(earlier *Stage) bool { return !st.Follows(earlier) })
		j.stages = append(j.stages, st)
	}
	for _, st := range old {
		j.reset(st)
	}
}

// Hear takes a report from the site with this number.
func (j *Job) Hear(site int, r order.Report) {
	j.unsettled = true
	for _, st := range j.stages {
		if i := st.shareAt(site); i >= 0 {
			st.shares[i].hear(st.feed, r, j.now)
		}
		if st.layout != nil {
			st.hear(site, r)
		}
	}
	if r.Confirmed != nil {
		j.confirmed(site, *r.Confirmed)
	}
}

// hear passes over the progress of any other feed, which has other input.
func (sh *Share) hear(feed *order.Feed, r order.Report, now time.Duration) {
	if r.Fresh {
		sh.Missing = nil
	}
	for _, p := range r.Progress {
		if p.Feed != feed.ID {
			continue
		}
		if p.Missing != nil && (sh.Missing == nil || len(sh.Missing.Absent) != len(p.Missing.Absent)) {
			sh.MissingSince = now
		}
		if len(p.Glimpse) != len(feed.Stage.Sides) {
			p.Glimpse = sh.Glimpse
		}
		if len(p.Sample) != len(feed.Stage.Sides) {
			p.Sample = sh.Sample
		}
		sh.Progress = p
	}
}

// hear is rule 4 within a stage. A report may have been on its way while the layout, or a run
// in it, was replaced. Its parts would then look like any others, and the output would have
// some groups of one run and some of another. So a holding counts only if it names this layout,
// and the runs that the layout names now. Replacing a run empties all groups (checkRuns), so
// none keeps a holding that was accepted before.
func (st *Stage) hear(site int, r order.Report) {
	if r.Fresh {
		for _, g := range st.groups {
			g.held[site] = order.Holding{}
		}
		st.touchAll()
	}
	for _, h := range r.Holdings {
		if st.accepts(h) {
			g := st.groups[h.Group]
			g.held[site], g.seen = h, g.seen|h.Cover(st.Whole())
			st.touch(g)
		}
	}
}

func (st *Stage) accepts(h order.Holding) bool {
	return h.Layout == st.layout.ID && h.Group >= 0 && h.Group < len(st.groups) && st.layout.Accepts(h.Cover(st.layout.Whole()), h.Run)
}

// Tick begins a decision. It takes the time, the sites that are live, and those that may be sent
// none of the job's data. A wrong idea of who is live only delays the job or repeats work: files
// at a site that is taken for dark are not counted on, and all others are confirmed before the end.
func (j *Job) Tick(now time.Duration, live, barred SiteSet) {
	if now-j.now > asleepAfter && j.confirming {
		j.Unpublished()
	}
	if live != j.live {
		for _, st := range j.stages {
			st.touchAll()
		}
	}
	j.now, j.live, j.barred = now, live, barred
	j.settle()
	j.awaitConfirmations()
}

// Changed returns the groups of which something has changed since it was last called: what sites
// hold, which sites are live, or what later stages want. Some may be listed twice, or be no more.
func (j *Job) Changed() (groups []*Group) {
	groups, j.changed = j.changed, nil
	return groups
}

// settle works out all that follows from the reports. It goes from the output back, since a stage
// is needed only while a later one is not final, and begins again if it has undone any work.
func (j *Job) settle() {
	for undone := -1; undone != j.retractions; {
		undone = j.retractions
		for i, st := range slices.Backward(j.stages) {
			needed := st.output || slices.ContainsFunc(j.stages[i+1:], func(later *Stage) bool { return later.UnderWay() && later.Follows(st) })
			if needed != st.needed {
				st.needed = needed
				st.touchAll()
			}
			j.settleGroups(st)
			j.checkRuns(st)
		}
	}
	j.unsettled = false
}

func (j *Job) settleGroups(st *Stage) {
	slices.SortFunc(st.dirty, byNumber)
	for _, g := range st.dirty {
		st.count(g, -1)
		j.choosePart(st, g)
		g.done = g.holders != 0 && (!st.output || g.keepers().Len() >= j.Copies())
		g.reduced, g.dirty = g.reduced || g.holders != 0, false
		st.count(g, +1)
	}
	j.changed, j.reorder, st.dirty = append(j.changed, st.dirty...), append(j.reorder, st.dirty...), st.dirty[:0]
	assert(0 <= st.done && st.done <= st.final && st.final <= len(st.groups), "%d of %d groups are final, and %d done", st.final, len(st.groups), st.done)

	if st.IsFinal() && !st.rested {
		st.rested = true
		if !st.output { // the job's end rests that one, and saves a message
			j.tellAll(func(o *order.Orders) { o.Rest = append(o.Rest, st.spec.ID) })
			st.touchSources()
		}
	}
}

func (st *Stage) count(g *Group, sign int) {
	if g.holders != 0 {
		st.final += sign
	}
	if g.done {
		st.done += sign
	}
}

// choosePart finds who holds the group's part, and is rule 4 between stages.
//
// A group may be reduced twice, after a loss or in a race, and the two parts may differ: a query
// may toss coins, or leave ties open. The job keeps to the first that it saw. It takes another
// only if no live site has the first and the stage is needed. Whatever has read the first is then
// begun again, for or else two later stages, or two groups of one, could each build on another.
func (j *Job) choosePart(st *Stage, g *Group) {
	if g.findHolders(); g.holders != 0 || !st.needed {
		return
	}
	for site, h := range g.held {
		if !j.live.Has(site) || len(h.Parts) == 0 {
			continue
		}
		if g.part != nil {
			j.resetAfter(st)
			// A combiner merges other shares on another route. The reducer then gets other lines, and may round its sums otherwise.
			if program := st.spec.Program; program != nil && program.Combiner == "" && g.part.Sum != h.Parts[0].Sum {
				j.failure = notDeterministic("reducer", j.sites[site])
			}
		}
		g.part = new(h.Parts[0])
		g.findHolders()
		return
	}
}

func (g *Group) findHolders() {
	g.holders = 0
	for site := range g.held {
		if p := g.copyAt(site); p != nil && g.stage.view.live.Has(site) {
			summary := cmp.Or(p.Summary, g.part.Summary) // a site that was sent the part has none
			g.holders, g.part = g.holders|1<<site, new(*p)
			g.part.Summary = summary
		}
	}
}

// copyAt finds the group's chosen part at a site. Copies of the job's output must be the very
// same file, since a manifest has one hash for all of them. A later stage only needs the same rows.
func (g *Group) copyAt(site int) *order.HeldPart {
	for i, p := range g.held[site].Parts {
		if g.part != nil && p.Sum == g.part.Sum && (!g.stage.output || p.File == g.part.File) {
			return &g.held[site].Parts[i]
		}
	}
	return nil
}

// checkRuns follows a site that has mapped its share again, with another result. The site can
// no longer make pieces of the run that the layout names, so a stage that still needs pieces must
// name the new one. Pieces and parts of the old run then count no more, and all that was made from
// them is begun again. Pieces of the other shares still count, and sites will report them anew.
//
// SQL may have several right answers. A program that has is failed, for its author should know.
func (j *Job) checkRuns(st *Stage) {
	if !st.UnderWay() {
		return
	}
	for i := range st.shares {
		if sh := &st.shares[i]; st.spec.Program != nil && sh.IsMapped() {
			if sh.firstRun == nil {
				sh.firstRun = new(sh.Run)
			} else if *sh.firstRun != sh.Run {
				j.failure = notDeterministic("mapper or combiner", j.sites[sh.Site])
			}
		}
	}
	if st.layout == nil {
		return
	}
	if renamed := st.named(*st.layout, st.Whole()&^st.layout.Open); !slices.Equal(renamed.Runs, st.layout.Runs) {
		renamed.Again = true
		j.uncut(st)
		j.setLayout(st, &renamed)
	}
}

// named returns the layout with the present run of those of the shares that are mapped.
func (st *Stage) named(layout order.Layout, shares piece.Cover) order.Layout {
	layout.Runs = slices.Clone(layout.Runs)
	for i := range shares.Shares() {
		if st.shares[i].IsMapped() {
			layout.Runs[i] = st.shares[i].Run
		}
	}
	return layout
}

func notDeterministic(step string, site piece.Site) string {
	return fmt.Sprintf("the %s answered differently on a rerun at %s; it must not depend on chance or the clock", step, site)
}

func (j *Job) setFeed(st *Stage, feed *order.Feed) {
	assert(st.feed == nil, "stage %v is fed twice", st.spec.ID)
	st.feed, st.fedAt = feed, j.now
	for _, name := range feed.Sites {
		st.shares = append(st.shares, Share{Site: j.Number(name)})
	}
	st.touchSources()
	j.tellAll(func(o *order.Orders) { o.Feeds = append(o.Feeds, feed) })
}

func (j *Job) setLayout(st *Stage, layout *order.Layout) {
	assert(st.layout == nil && layout.Cuts(st.feed), "layout %v is not the first of feed %v", layout.ID, st.feed.ID)
	st.layout = layout
	for i := range layout.Groups() {
		st.groups = append(st.groups, &Group{stage: st, number: i, held: make([]order.Holding, len(j.sites)), route: Route{Reducer: -1}})
	}
	st.touchAll()
	j.tellAll(func(o *order.Orders) { o.Layouts = append(o.Layouts, layout) })
}

// reset takes a stage back to unfed, with all that descends from it.
func (j *Job) reset(st *Stage) {
	if st.feed != nil {
		j.uncut(st)
		st.feed, st.shares = nil, nil
	}
}

// uncut takes a stage back to fed, and all that descends from it to unfed.
func (j *Job) uncut(st *Stage) {
	st.exchange = exchange{}
	j.resetAfter(st)
	j.retractions++
}

func (j *Job) resetAfter(st *Stage) {
	for _, later := range j.stages {
		if later.Follows(st) {
			j.reset(later)
		}
	}
}

// touch has a group's facts worked out again.
func (st *Stage) touch(g *Group) {
	if !g.dirty {
		g.dirty, st.dirty = true, append(st.dirty, g)
	}
}

func (st *Stage) touchAll() {
	for _, g := range st.groups {
		st.touch(g)
	}
}

func (st *Stage) touchSources() {
	for _, earlier := range st.sources {
		earlier.touchAll()
	}
}

func byNumber(a, b *Group) int { return a.number - b.number }

// assert stops the driver if this package is wrong. No report, memo or proposal may cause that.
func assert(holds bool, format string, args ...any) {
	if !holds {
		panic(fmt.Sprintf("job/rules: "+format, args...))
	}
}
