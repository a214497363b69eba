package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// An agenda is the work that an attempt wants, as it was last planned.
type agenda struct {
	wanted []work        // the most pressing first
	sends  []work        // those of them that take no slot
	load   time.Duration // of the others, as far as their like have been timed
	tries  map[workKey]*tries
	plans  int // made so far

	dirty       bool          // something has changed since
	wake        time.Duration // when to plan again, though nothing has
	standsUntil time.Duration // no change calls for a new plan before this
}

// Work is a task that is wanted, and whose inputs all exist. Most of it waits for
// a slot through many plans, so the task is only filled in when it starts.
type work struct {
	key    workKey
	stage  *stage
	inputs []piece.File
	fill   func(*Task)
	done   func() // if it is set, follows a task that succeeds
	tries  *tries
}

// A workKey is the same for the same work in every plan.
type workKey struct {
	op    Op
	of    piece.ID // the feed of a map, or else the layout
	index int      // of the batch, cut, band or group
	round int      // of a cut
	run   piece.Fingerprint
	cover piece.Cover // of the piece that a step makes or sends
	own   piece.Cover // of the pieces that a band makes
	file  piece.Hash
	to    piece.Site
}

func (w work) bytes() (size int64) {
	for _, f := range w.inputs {
		size += f.Size
	}
	return size
}

// largest is the input that is most worth not fetching. There must be one.
func (w work) largest() piece.File {
	return slices.MaxFunc(w.inputs, func(a, b piece.File) int { return cmp.Compare(a.Size, b.Size) })
}

// isBand reports whether it combines a band of the site's own share.
func (w work) isBand() bool { return w.key.op == Combine && w.key.own != 0 }

// readsBatches reports whether it is a map or a cut, whose input lies on few nodes.
func (w work) readsBatches() bool { return w.key.op == Map || w.key.op == Cut }

// isStep reports whether a group that is under way waits for it.
func (w work) isStep() bool { return !w.readsBatches() && !w.isBand() }

// load is the slot time that the work stands for. A batch is mapped, cut and combined, each
// wanted only when the step before has ended, and each is taken to be as long as the map.
func (w work) load() time.Duration {
	switch w.key.op {
	case Map:
		return 3 * w.stage.took[Map].median
	case Cut:
		return 2 * w.stage.took[Map].median
	}
	return w.stage.took[w.key.op].median
}

// plan lists an attempt's work afresh, and stops the tasks that are not on the list.
func (l *Lead) plan(a *attempt) {
	for a.dirty = true; a.dirty; { // planning may find that a batch has another run
		a.dirty, a.wanted = false, a.wanted[:0]
		for _, st := range a.stages {
			planner{&l.catalog, a, st}.plan()
		}
	}
	a.trimForDisk()
	stands := a.stands()
	a.standsUntil, a.wake = l.now+stands, l.now+time.Second+50*stands
	for _, r := range a.carryOver(l.now) {
		l.cancel(r)
	}
}

// carryOver gives the new plan's work its history, and returns the runs of work
// that is wanted no more.
func (a *agenda) carryOver(now time.Duration) (unwanted []*run) {
	a.sends, a.load, a.plans = a.sends[:0], 0, a.plans+1
	for i := range a.wanted {
		w := &a.wanted[i]
		if w.tries = a.tries[w.key]; w.tries == nil {
			w.tries = &tries{wantedAt: now}
			a.tries[w.key] = w.tries
		}
		w.tries.plan = a.plans
		if w.key.op == Send {
			a.sends = append(a.sends, *w)
		} else {
			a.load += w.load()
		}
	}
	for key, t := range a.tries {
		if t.plan != a.plans {
			unwanted = append(unwanted, t.runs...)
			delete(a.tries, key)
		}
	}
	slices.SortFunc(unwanted, compareRuns)
	return unwanted
}

// stands says how long a large plan is kept, whatever is made meanwhile: some forty
// times what making it took. Its tasks are long, and most are waiting for a slot.
func (a *attempt) stands() (d time.Duration) {
	for _, st := range a.stages {
		if most := st.feed.Limited().Effort; st.effort > most {
			d += 10 * time.Millisecond * time.Duration(st.effort) / time.Duration(most)
		}
	}
	return min(d, time.Second)
}

// A planner works out what one stage needs done now.
type planner struct {
	catalog *catalog
	attempt *attempt
	stage   *stage
}

// plan puts steps before the share, so that groups under way are finished
// before more are begun.
func (p planner) plan() {
	st := p.stage
	st.progress.missing, st.effort = nil, 0
	clear(st.wholeIsHere)
	needed := make([]bool, len(st.made))
	bySeq := func(a, b order.Steps) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Group, b.Group)) }
	if st.layout != nil {
		for _, steps := range slices.SortedFunc(maps.Values(st.steps), bySeq) {
			if lacksOwn := p.planGroup(steps); lacksOwn {
				needed[st.layout.Band(st.share, steps.Group)] = true
			}
		}
	}
	if st.resolved {
		p.planShare(needed)
	}
}

func (p planner) want(key workKey, inputs []piece.File, fill func(*Task)) *work {
	a := p.attempt
	a.wanted = append(a.wanted, work{key: key, stage: p.stage, inputs: inputs, fill: fill})
	return &a.wanted[len(a.wanted)-1]
}

func (p planner) label(kind Kind, group int) Label {
	return Label{Attempt: p.attempt.owner, Kind: kind, Of: p.stage.layout.ID, Group: group}
}

// output labels a piece, or else a part or a packed part, of the runs that the layout names.
func (p planner) output(kind Kind, group int, cover piece.Cover) Label {
	label := p.label(kind, group)
	label.Cover = cover
	label.Run = p.stage.layout.Run(p.sumsUp(label))
	return label
}

// sumsUp is the shares whose rows are in a piece, a part or a packed part.
func (p planner) sumsUp(label Label) piece.Cover {
	if label.Kind == Piece {
		return label.Cover
	}
	return p.stage.layout.Whole()
}

// held lists the site's files of one kind for a group. It is the only way to them, and it
// passes over those of any run that the layout does not name (rule 4).
func (p planner) held(kind Kind, group int) []*Product {
	all := p.catalog.held(p.label(kind, group))
	stray := func(q *Product) bool { return !p.stage.layout.Accepts(p.sumsUp(q.Label), q.Label.Run) }
	if !slices.ContainsFunc(all, stray) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), stray)
}
