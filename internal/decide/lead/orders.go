package lead

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A Job is what one attempt at a job wants of this site.
type Job struct {
	Note     any
	owner    piece.Owner
	driver   piece.Site
	epoch    int64
	rank     piece.Rank
	stages   []*Stage
	observed []order.Observation
	confirm  *confirmation
	report   order.Report // not yet sent
	shortage order.Shortage
	sent     sentCount
	// cpu is the processor time of its tasks here, and cpuTold what the driver has of that.
	cpu, cpuTold time.Duration
	// filler is the bytes that probes have sent from here for its sake, and fillerTold what the driver has of that.
	filler, fillerTold int64
	// These are what the driver last heard.
	usageTold    order.Usage
	shortageTold order.ShortageState
	purges       int // as its orders say

	agenda
	slotted []*TaskRun // that hold a slot, the latest to get one last
	paused  int        // tasks
	meter   meter
	saving  saving
}

// A Stage is one feed and, later, its layout.
type Stage struct {
	feed  *order.Feed
	share int // -1 if none of the input lies here
	mapping
	reading
	exchange
	// resting says that nothing need be combined unless a step asks for it.
	resting  bool
	progress progress
	took     [Rebuild + 1]times

	// These are of the present plan.
	wholeFiles map[piece.ID][]piece.File
	effort     int // the share's tasks that it looked at
}

// An exchange is all that a stage has under one layout.
type exchange struct {
	layout *order.Layout
	// unnamed is the layout as it was ordered, while the site works on the runs that it expects. readBack has the parts that it has confirmed unasked.
	unnamed  *order.Layout
	readBack []piece.File

	// These are by group.
	steps    map[int]order.Steps // unless they are idle
	plans    map[int]groupPlan
	standing []order.Standing
	plain    map[int]bool // packing, unpacking or asking has failed
	reported map[int]order.Holding
	// unreported has the groups whose holdings may have changed.
	unreported    map[int]bool
	unreportedAll bool

	// made has the bands that were whole once. They are made again only if a
	// step needs them, so that a lost node costs only what is still wanted.
	made []bool
}

// Ordered takes orders from the driver at a site.
func (l *Lead) Ordered(from piece.Site, o order.Orders) {
	a := l.byOwner[o.Attempt]
	if a == nil && o.Fresh {
		a = &Job{owner: o.Attempt, agenda: agenda{work: map[workKey]*Work{}}, saving: saving{saveAt: l.now + saveEvery}}
		a.sent, a.cpu, a.filler = newSentCount(o.Sent), o.CPU.Duration(), o.Filler
		l.byOwner[o.Attempt], l.attempts = a, append(l.attempts, a)
		l.lookups.pin(a.owner, a.owner) // it may have made parts under another lead
	}
	if a == nil || o.Epoch < a.epoch {
		return
	}
	if o.Fresh {
		a.restart(from, o)
	}
	if from != a.driver || o.Epoch != a.epoch {
		return
	}
	purged := o.Purges > a.purges
	if purged {
		// The driver may place its next try by this. Files that are being deleted would count neither as held nor as free.
		space, _ := l.View().Space()
		a.report.Shortage, a.shortageTold = &order.Shortage{Room: space.Room}, order.Enough
		l.discardScratch(a.owner)
	}
	a.rank, a.dirty, a.purges = o.Rank, true, o.Purges // a new driver counts from 0
	l.Scheduler.Hear(OrdersHeard{a, purged})
	a.meter.ordered(o)
	if o.Fresh || len(o.Feeds)+len(o.Layouts) > 0 {
		a.standsUntil = 0
	}
	if o.Fresh || len(o.Feeds)+len(o.Layouts)+len(o.Observed) > 0 {
		a.saving.savers = nil
	}
	a.observed = append(a.observed, o.Observed...)
	for _, feed := range o.Feeds {
		l.feed(a, feed)
	}
	for _, layout := range o.Layouts {
		if st := a.stage(layout.Stage); st != nil && layout.Cuts(st.feed) {
			st.lay(layout)
		}
	}
	for _, steps := range o.Steps {
		if st := a.stage(steps.Stage); st != nil {
			st.step(steps)
		}
	}
	for _, id := range o.Rest {
		if st := a.stage(id); st != nil {
			st.resting = true
		}
	}
	if o.Confirm != nil {
		l.startConfirming(a, o.Confirm)
	}
}

// restart begins a new conversation with a driver.
func (a *Job) restart(from piece.Site, o order.Orders) {
	a.driver, a.epoch, a.confirm, a.usageTold = from, o.Epoch, nil, order.Usage{}
	a.shortageTold, a.sent.told, a.cpuTold, a.fillerTold = order.Enough, nil, 0, 0
	a.report = order.Report{Fresh: true, Failure: a.report.Failure}
	if o.Recall {
		a.report.Recalled = a.memo()
	} else {
		a.observed = nil
		a.stages = slices.DeleteFunc(a.stages, func(st *Stage) bool {
			return !slices.ContainsFunc(o.Feeds, func(f *order.Feed) bool { return f.ID == st.feed.ID })
		})
	}
	for _, st := range a.stages {
		clear(st.steps)
		st.resting = o.Recall
		// A task's failure recurs if its report is lost, but splits are looked up only once.
		a.report.Failure = cmp.Or(a.report.Failure, st.refusal)
	}
}

func (a *Job) memo() *order.Memo {
	memo := &order.Memo{Observed: a.observed, Turn: a.rank.Turn}
	for _, st := range a.stages {
		memo.Feeds = append(memo.Feeds, st.feed)
		if st.layout != nil {
			memo.Layouts = append(memo.Layouts, cmp.Or(st.unnamed, st.layout))
		}
	}
	return memo
}

func (a *Job) stage(id piece.ID) *Stage {
	for _, st := range a.stages {
		if st.feed.Stage.ID == id {
			return st
		}
	}
	return nil
}

func (l *Lead) feed(a *Job, feed *order.Feed) {
	if st := a.stage(feed.Stage.ID); st != nil && st.feed.ID == feed.ID {
		// The driver knows nothing of this stage yet, not even its layout.
		st.progress, st.exchange, st.resting = progress{}, exchange{}, false
		return
	}
	a.stages = slices.DeleteFunc(a.stages, func(st *Stage) bool { return st.feed.Stage.ID == feed.Stage.ID })
	st := &Stage{feed: feed, share: slices.Index(feed.Sites, l.Site), wholeFiles: map[piece.ID][]piece.File{}}
	a.stages = append(a.stages, st)
	scans := slices.ContainsFunc(feed.Stage.Sides, func(s piece.Side) bool { return s.Scan != nil })
	if st.share >= 0 && scans || feed.Publish && len(feed.Slices) > 0 { // a site with no share may still unpack against slices
		l.out.Resolve = append(l.out.Resolve, Resolve{Attempt: a.owner, Feed: feed})
	} else if st.share >= 0 {
		a.divide(st, nil)
	}
}

// Resolved answers a Resolve with the splits of each side, or with an error that
// no second try would mend. Every lead must be given the same splits.
func (l *Lead) Resolved(r Resolve, splits [][]piece.Split, err error) {
	a := l.byOwner[r.Attempt]
	if a == nil {
		return
	}
	a.dirty = true
	switch st := a.stage(r.Feed.Stage.ID); {
	case st == nil || st.feed.ID != r.Feed.ID || st.resolved:
	case err != nil:
		st.refusal, a.report.Failure = err.Error(), err.Error()
	case len(r.Unread) > 0:
		st.lacks = &order.Lacks{Records: r.Unread}
		clear(st.plans) // an unpack may be waiting for them
	default:
		if err := st.takeSlices(r.Parts, r.Masks); err != nil {
			st.refusal = a.failForBug(st, "the slices", err)
			return
		}
		if l.lookups.locateBases(a, st); st.share < 0 {
			return
		}
		divide := func() {
			if a.dirty = true; !st.resolved {
				st.noteTerms(splits)
				a.divide(st, splits)
			}
		}
		// Maps are listed once their splits have been found, so that they begin in their proper order.
		var found bool
		if st.listing, found = l.lookups.pinSplits(a.owner, append(slices.Clip(splits), st.ownSplits())); found {
			divide()
		} else {
			l.lookups.await(lookup{question: st.listing, then: divide})
		}
	}
}

// Unlisted says that a Resolve cannot be answered yet, because no live node has one of the files that list
// the splits. Say so again at each try: the report lapses, since the rest of the search may take long.
func (l *Lead) Unlisted(r Resolve, list order.Missing) {
	if a := l.byOwner[r.Attempt]; a != nil {
		if st := a.stage(r.Feed.Stage.ID); st != nil && st.feed.ID == r.Feed.ID {
			st.unlisted, st.unlistedUntil, a.dirty = list, l.now+unlistedFor, true
		}
	}
}

func (st *Stage) lay(layout *order.Layout) {
	var unnamed *order.Layout
	if layout.Ahead > 0 && layout.Open == layout.Whole() {
		unnamed = layout
	}
	if st.isUnder(layout.ID) {
		// It names more runs. Pieces of those may have come already, from a site that heard sooner.
		st.layout, st.unnamed, st.unreportedAll = layout, unnamed, true
		return
	}
	st.resting = false
	st.exchange = exchange{
		layout: layout, steps: map[int]order.Steps{}, plans: map[int]groupPlan{}, standing: make([]order.Standing, layout.Groups()),
		plain: map[int]bool{}, reported: map[int]order.Holding{}, unreported: map[int]bool{}, unreportedAll: true, unnamed: unnamed,
	}
	if st.share >= 0 {
		st.made = make([]bool, len(layout.Bands[st.share])+1)
	}
}

// isUnder reports whether the layout is the stage's present one.
func (st *Stage) isUnder(layout piece.ID) bool { return st.layout != nil && st.layout.ID == layout }

func (st *Stage) step(steps order.Steps) {
	g := steps.Group
	if st.layout == nil || g < 0 || g >= st.layout.Groups() {
		return
	}
	delete(st.plans, g)
	st.steps[g], st.standing[g] = steps, steps.Standing
	if steps.Idle() {
		delete(st.steps, g)
	}
	if st.spent(g) {
		st.unreported[g] = true
	}
}

// touch notes that a product came or went.
func (l *Lead) touch(label Label, gone bool) {
	a := l.byOwner[label.Attempt]
	if a == nil {
		return
	}
	if a.dirty = true; gone && label.Kind == Part {
		a.standsUntil = 0 // the plan's tasks may read it whole
	}
	for _, st := range a.stages {
		switch {
		case label.Kind == Mapped && label.Of == st.feed.ID && label.Batch >= 0 && label.Batch < len(st.batches):
			st.batches[label.Batch].stale, st.batches[label.Batch].unheard = true, false
		case !st.isUnder(label.Of):
		case label.Kind >= Piece && label.Group >= 0 && label.Group < st.layout.Groups():
			st.unreported[label.Group] = true
		}
	}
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
