package lead

import (
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// An attempt is what one job wants of this site.
type attempt struct {
	owner    piece.Owner
	driver   piece.Site
	epoch    int64
	rank     piece.Rank
	stages   []*stage
	observed []order.Observation
	confirm  *confirmation

	dirty  bool
	wake   time.Duration // when to look again, though nothing has changed
	wanted []work        // the most pressing first
	sends  []work        // those of them that take no slot
	load   time.Duration // of the others, as far as their like have been timed
	tries  map[workKey]*tries
	plans  int          // made so far
	report order.Report // not yet sent

	standsUntil time.Duration // the last plan does, whatever is made meanwhile

	wantedAt time.Duration // when it last had anything to do here
	heldBack bool          // from mapping, for want of disk
}

// A stage is one feed and, later, its layout.
type stage struct {
	feed   *order.Feed
	share  int // -1 if none of the input lies here
	layout *order.Layout
	steps  map[int]order.Steps
	plans  map[int]groupPlan
	// standing has, by group, how far the driver says that it has come.
	standing []order.Standing

	meets []map[piece.Hash]uint64 // by side and split, as Split.Meets

	wholeIsHere map[piece.ID]bool // as the present plan has found

	resolved bool
	batches  []*batch
	stored   int64 // the bytes of their splits
	widest   int64 // the largest of their outputs, as a piece
	all      sheaf // of every batch
	head     sheaf // of the first few
	piles    []pile
	effort   int   // the share's tasks that the last plan looked at
	bands    []int // in the order to make them
	// made has the bands that were whole once. They are made again only if a
	// step needs them, so that a lost node costs only what is still wanted.
	made    []bool
	resting bool
	plain   map[int]bool // groups whose part could not be packed or unpacked
	took    [Unpack + 1]times

	progress      progress
	unreported    map[int]bool // groups whose holdings may have changed
	unreportedAll bool
	reported      map[int]order.Holding
}

// Ordered takes orders from the driver at a site.
func (l *Lead) Ordered(from piece.Site, o order.Orders) {
	a := l.byOwner[o.Attempt]
	if a == nil && o.Fresh {
		a = &attempt{owner: o.Attempt, tries: map[workKey]*tries{}}
		l.byOwner[o.Attempt], l.attempts = a, append(l.attempts, a)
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
	a.rank, a.dirty = o.Rank, true
	if o.Fresh || len(o.Feeds)+len(o.Layouts) > 0 {
		a.standsUntil = 0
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
func (a *attempt) restart(from piece.Site, o order.Orders) {
	a.driver, a.epoch, a.confirm = from, o.Epoch, nil
	a.report = order.Report{Fresh: true, Failure: a.report.Failure}
	if o.Recall {
		a.report.Recalled = a.memo()
	} else {
		a.observed = nil
		a.stages = slices.DeleteFunc(a.stages, func(st *stage) bool {
			return !slices.ContainsFunc(o.Feeds, func(f *order.Feed) bool { return f.ID == st.feed.ID })
		})
	}
	for _, st := range a.stages {
		clear(st.steps)
		st.resting = o.Recall
	}
}

func (a *attempt) memo() *order.Memo {
	memo := &order.Memo{Observed: a.observed}
	for _, st := range a.stages {
		memo.Feeds = append(memo.Feeds, st.feed)
		if st.layout != nil {
			memo.Layouts = append(memo.Layouts, st.layout)
		}
	}
	return memo
}

func (a *attempt) stage(id piece.ID) *stage {
	for _, st := range a.stages {
		if st.feed.Stage.ID == id {
			return st
		}
	}
	return nil
}

func (l *Lead) feed(a *attempt, feed *order.Feed) {
	if st := a.stage(feed.Stage.ID); st != nil && st.feed.ID == feed.ID {
		// The driver knows nothing of this stage yet, not even its layout.
		st.progress, st.layout, st.resting = progress{}, nil, false
		return
	}
	a.stages = slices.DeleteFunc(a.stages, func(st *stage) bool { return st.feed.Stage.ID == feed.Stage.ID })
	st := &stage{feed: feed, share: slices.Index(feed.Sites, l.Site), steps: map[int]order.Steps{}, wholeIsHere: map[piece.ID]bool{}}
	a.stages = append(a.stages, st)
	scans := slices.ContainsFunc(feed.Stage.Sides, func(s piece.Side) bool { return s.Scan != nil })
	if st.share >= 0 && scans {
		l.out.Resolve = append(l.out.Resolve, Resolve{a.owner, feed})
	} else if st.share >= 0 {
		st.divide(nil)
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
	if err != nil {
		a.report.Failure = err.Error()
	} else if st := a.stage(r.Feed.Stage.ID); st != nil && st.feed.ID == r.Feed.ID && !st.resolved {
		st.noteTerms(splits)
		st.divide(splits)
	}
}

func (st *stage) lay(layout *order.Layout) {
	if st.layout != nil && st.layout.ID == layout.ID {
		st.layout = layout // with more runs named
		return
	}
	st.layout, st.resting = layout, false
	st.reported, st.unreported, st.unreportedAll = map[int]order.Holding{}, map[int]bool{}, true
	st.plain, st.piles, st.standing = map[int]bool{}, nil, make([]order.Standing, layout.Groups())
	st.plans = map[int]groupPlan{}
	clear(st.steps)
	if st.share >= 0 {
		st.made, st.bands = make([]bool, len(layout.Bands[st.share])+1), layout.Order(st.share)
	}
}

func (st *stage) step(steps order.Steps) {
	g := steps.Group
	if st.layout == nil || g < 0 || g >= st.layout.Groups() {
		return
	}
	delete(st.plans, g)
	if st.steps[g] = steps; steps.Idle() {
		delete(st.steps, g)
	}
	if st.standing[g] = steps.Standing; st.spent(g) {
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
		case st.layout == nil || st.layout.ID != label.Of:
		case label.Kind == Slice:
			st.doubt(label)
		case label.Kind >= Piece && label.Group >= 0 && label.Group < st.layout.Groups():
			st.unreported[label.Group] = true
		}
	}
}
