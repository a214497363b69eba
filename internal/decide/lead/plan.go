package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// An agenda is the work that an attempt wants, as it was last listed.
type agenda struct {
	needs  []need        // as the planners found them, the most pressing first
	wanted []*Work       // those of them that take a slot
	sends  []*Work       // and the others
	load   time.Duration // of the wanted work, as far as its like has been timed
	work   map[workKey]*Work
	lists  int // made so far
	// unlistedLoad is that of the maps which wait behind mostMapsListed others.
	unlistedLoad time.Duration

	ration   Ration
	rationed bool // the last list lost needs for that

	dirty       bool          // something has changed since
	wake        time.Duration // when to list again, though nothing has
	standsUntil time.Duration // no change calls for a new list before this
}

func (a *agenda) isDue(now time.Duration) bool {
	return (a.dirty || now >= a.wake) && now >= a.standsUntil
}

// A need is a task that is wanted, and whose inputs all exist. Most wait for a slot
// through many lists, so the task is only filled in when it starts.
type need struct {
	key    workKey
	stage  *Stage
	inputs []piece.File
	bytes  int64      // that it reads of them
	reads  []*Product // the inputs whose rows it maps or merges, with their labels; not splits
	// near are the inputs that lie together, in a stage that reads slices, if the task does best on a node that has them.
	near []piece.File
	fill func(*Task)
}

// A workKey is the same for the same work in every list.
type workKey struct {
	op    Op
	of    piece.ID // the feed of a map, or else the layout
	index int      // of the batch, band or group
	run   piece.Fingerprint
	cover piece.Cover // of the piece that a step makes or sends
	own   piece.Cover // of the pieces that a band makes
	file  piece.Hash
	to    piece.Site
}

// load is the slot time that the work stands for. A batch is combined too, which is
// wanted only when the maps have ended, and is taken to be as long as the map.
func (w need) load() time.Duration {
	if w.key.op == Map {
		return 2 * w.stage.took[Map].median
	}
	return w.stage.took[w.key.op].median
}

// plan lists an attempt's work afresh, and stops the tasks that are not on the list.
func (l *Lead) plan(a *Job) {
	for a.dirty = true; a.dirty; { // planning may find that a batch has another run
		a.dirty, a.needs, a.unlistedLoad = false, a.needs[:0], 0
		for _, st := range a.stages {
			planner{&l.catalog, a, st}.plan()
		}
	}
	all := len(a.needs)
	a.needs = slices.DeleteFunc(a.needs, a.exceedsRation)
	a.rationed = len(a.needs) < all
	stands := a.stands()
	a.standsUntil, a.wake = l.now+stands, l.now+listEvery+restfulLists*stands
	for _, r := range a.carryOver(l.now) {
		r.cancel()
	}
}

func (a *agenda) exceedsRation(n need) bool {
	if a.ration == Unlimited || a.ration == Nothing {
		return a.ration == Nothing
	}
	if w := a.work[n.key]; n.key.op != Map || w != nil && len(w.runs) > 0 {
		return false
	}
	b := n.stage.batches[n.key.index]
	return a.ration != ProbesOnly || !b.probe || b.output != nil
}

// carryOver gives each need its history, and returns the runs of work that is wanted no more.
func (a *Job) carryOver(now time.Duration) (unwanted []*TaskRun) {
	a.wanted, a.sends, a.load, a.lists = a.wanted[:0], a.sends[:0], a.unlistedLoad, a.lists+1
	for _, n := range a.needs {
		w := a.work[n.key]
		if w == nil {
			w = &Work{job: a, wantedAt: now}
			a.work[n.key] = w
		}
		if w.need, w.list = n, a.lists; n.key.op == Send {
			a.sends = append(a.sends, w)
		} else {
			a.wanted, a.load = append(a.wanted, w), a.load+n.load()
		}
	}
	for key, w := range a.work {
		if !w.IsWanted() {
			unwanted = append(unwanted, w.runs...)
			delete(a.work, key)
		}
	}
	slices.SortFunc(unwanted, compareRuns)
	return unwanted
}

// stands says how long a long list is kept, whatever is made meanwhile. Its tasks
// are long, and most are waiting for a slot.
func (a *Job) stands() (d time.Duration) {
	for _, st := range a.stages {
		if most := st.feed.Limited().Effort; st.effort > most {
			d += standsPerEffort * time.Duration(st.effort) / time.Duration(most)
		}
	}
	return min(d, listEvery)
}

// A planner works out what one stage needs done now.
type planner struct {
	catalog *catalog
	attempt *Job
	stage   *Stage
}

// plan puts steps before the share, so that groups under way are finished
// before more are begun.
func (p planner) plan() {
	st := p.stage
	st.progress.missing, st.effort, st.mapsListed = nil, 0, 0
	clear(st.wholeFiles)
	p.expectRuns()
	needed := make([]bool, len(st.made))
	bySeq := func(a, b order.Steps) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Group, b.Group)) }
	for _, steps := range slices.SortedFunc(maps.Values(st.steps), bySeq) {
		if lacksOwn := p.planGroup(steps); lacksOwn {
			needed[st.layout.Band(st.share, steps.Group)] = true
		}
	}
	if st.resolved {
		p.planShare(needed)
	}
}

func (p planner) want(key workKey, inputs []piece.File, fill func(*Task)) *need {
	a := p.attempt
	var bytes int64
	for _, f := range inputs {
		bytes += f.Size
	}
	a.needs = append(a.needs, need{key: key, stage: p.stage, inputs: inputs, bytes: bytes, fill: fill})
	return &a.needs[len(a.needs)-1]
}

// wantMerged wants a combine of pieces, or a reduce.
func (p planner) wantMerged(key workKey, reads []*Product, fill func(*Task)) {
	n := p.want(key, filesOf(reads), fill)
	n.reads = reads
	if own := slices.IndexFunc(reads, func(q *Product) bool { return p.stage.ownBatches > 0 && q.Label.Cover == piece.Share(p.stage.share) }); own >= 0 {
		n.near = n.inputs[own : own+1] // the others are only the last load's
	}
}

func (p planner) label(kind Kind, group int) Label {
	return Label{Attempt: p.attempt.owner, Kind: kind, Of: p.stage.layout.ID, Group: group}
}

// output labels a piece, or else a part or a packed part, of the runs that the layout names.
func (p planner) output(kind Kind, group int, cover piece.Cover) Label {
	label := p.label(kind, group)
	label.Cover = cover
	label.Run = p.stage.layout.Run(p.stage.sharesOf(label))
	return label
}

// held lists the site's files of one kind for a group. It is the only way to them, and it
// passes over those of any run that the layout does not name (rule 4).
func (p planner) held(kind Kind, group int) []*Product {
	return without(p.catalog.held(p.label(kind, group)), func(q *Product) bool { return !p.stage.accepts(q.Label) })
}
