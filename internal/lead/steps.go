package lead

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// A planner works out what one stage needs done now.
type planner struct {
	catalog *catalog
	attempt *attempt
	stage   *stage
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

// reconcile lists an attempt's work afresh, stops tasks that are not on the
// list, and reports what changed.
func (l *Lead) reconcile(a *attempt) {
	for a.dirty = true; a.dirty; {
		a.dirty, a.wanted = false, a.wanted[:0]
		for _, st := range a.stages {
			planner{&l.catalog, a, st}.plan()
		}
	}
	a.feedLinks(ceil(l.slots(), 3))
	stands := a.stands()
	a.standsUntil, a.wake = l.now+stands, l.now+time.Second+50*stands
	a.sends, a.load, a.plans = a.sends[:0], 0, a.plans+1
	for i := range a.wanted {
		w := &a.wanted[i]
		if w.tries = a.tries[w.key]; w.tries == nil {
			w.tries = new(tries)
			a.tries[w.key] = w.tries
		}
		if w.tries.plan = a.plans; w.key.op == Send {
			a.sends = append(a.sends, *w)
		} else {
			a.load += w.stage.took[w.key.op].median
		}
	}
	var unwanted []*run
	for key, t := range a.tries {
		if t.plan != a.plans {
			unwanted = append(unwanted, t.runs...)
			delete(a.tries, key)
		}
	}
	slices.SortFunc(unwanted, compareRuns)
	for _, r := range unwanted {
		l.cancel(r)
	}
	l.report(a)
}

// feedLinks puts a few bands before all steps. A group can go nowhere until every
// site has combined it, so a site that is busy reducing would let all links run dry.
func (a *attempt) feedLinks(bands int) {
	front := 0
	for i := 0; i < len(a.wanted) && front < bands; i++ {
		if w := a.wanted[i]; w.key.op == Combine && w.key.own != 0 && len(w.stage.steps) > 0 {
			copy(a.wanted[front+1:], a.wanted[front:i])
			w.eager = true
			a.wanted[front], front = w, front+1
		}
	}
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

func (p planner) label(kind Kind, group int) Label {
	return Label{Attempt: p.attempt.owner, Kind: kind, Of: p.stage.layout.ID, Group: group}
}

// A groupPlan is what planSteps last gave for a group.
type groupPlan struct {
	work     []work
	lacksOwn bool
}

// planGroup is planSteps, but plans afresh only if the group has changed. Hundreds
// are under way at a large site, and each piece of news is about one.
func (p planner) planGroup(steps order.Steps) (lacksOwn bool) {
	st, a := p.stage, p.attempt
	last, known := st.plans[steps.Group]
	if known && !st.unreported[steps.Group] && !st.unreportedAll && len(st.feed.Stage.Wholes) == 0 {
		a.wanted = append(a.wanted, last.work...)
		return last.lacksOwn
	}
	from := len(a.wanted)
	lacksOwn = p.planSteps(steps)
	st.plans[steps.Group] = groupPlan{slices.Clone(a.wanted[from:]), lacksOwn}
	return lacksOwn
}

// planSteps reports whether a step is waiting for the site's own piece.
func (p planner) planSteps(steps order.Steps) (lacksOwn bool) {
	st := p.stage
	pieces := p.catalog.held(p.label(Piece, steps.Group))
	gather := func(cover piece.Cover) ([]*Product, bool) {
		tiles, ok := tile(pieces, cover)
		if !ok && st.share >= 0 {
			lacksOwn = lacksOwn || slices.ContainsFunc(st.layout.Pieces(st.share, steps.Group), func(own piece.Cover) bool {
				return cover.Contains(own) && !slices.ContainsFunc(pieces, covering(own))
			})
		}
		return tiles, ok
	}
	for _, send := range steps.Sends {
		if tiles, _ := gather(send.Cover); len(tiles) == 1 {
			p.planSend(tiles[0], send.To, steps.Seq)
		} else if len(tiles) > 1 {
			p.planMerge(tiles)
		}
	}
	parts := p.catalog.held(p.label(Part, steps.Group))
	if steps.Reduce && len(parts) == 0 {
		if tiles, ok := gather(st.layout.Whole()); ok && p.hasWholes(st.feed.Stage.Wholes) {
			p.planReduce(steps.Group, tiles)
		}
	}
	if at := slices.IndexFunc(parts, func(q *Product) bool { return steps.Part == nil || q.File.Hash == *steps.Part }); at >= 0 {
		p.planDelivery(steps, parts[at], pieces)
	}
	if steps.Unpack {
		p.planUnpack(steps.Group, parts)
	}
	return lacksOwn
}

func covering(cover piece.Cover) func(*Product) bool {
	return func(q *Product) bool { return q.Label.Cover == cover }
}

// tile picks as few pieces as it readily can that add up to exactly the cover.
// They come in the order of their shares, so that a rerun adds floats alike.
func tile(pieces []*Product, cover piece.Cover) ([]*Product, bool) {
	pieces = slices.Clone(pieces)
	slices.SortStableFunc(pieces, func(a, b *Product) int { return b.Label.Cover.Len() - a.Label.Cover.Len() })
	covers := make([]piece.Cover, len(pieces))
	for i, p := range pieces {
		covers[i] = p.Label.Cover
	}
	picked, ok := cover.Tile(covers)
	var tiles []*Product
	for _, i := range slices.Backward(picked) {
		tiles = append(tiles, pieces[i])
	}
	return tiles, ok
}

// sum applies rule 2 to pieces that are about to be merged.
func sum(tiles []*Product) (cover piece.Cover, files []piece.File) {
	if len(tiles) == 0 {
		return 0, nil
	}
	pieces := make([]piece.Piece, len(tiles))
	for i, t := range tiles {
		pieces[i] = piece.Piece{Layout: t.Label.Of, Group: t.Label.Group, Cover: t.Label.Cover}
		files = append(files, t.File)
	}
	merged, err := piece.Merge(pieces...)
	if err != nil {
		panic(fmt.Sprintf("tiling broke rule 2: %v", err))
	}
	return merged.Cover, files
}

func (p planner) planMerge(tiles []*Product) {
	label := tiles[0].Label
	cover, files := sum(tiles)
	label.Cover = cover
	p.want(workKey{op: Combine, of: label.Of, index: label.Group, cover: cover}, files, func(t *Task) {
		t.Outputs = []Label{label}
	})
}

func (p planner) planReduce(group int, tiles []*Product) {
	st := p.stage
	cover, files := sum(tiles)
	if cover != st.layout.Whole() {
		panic(fmt.Sprintf("group %d of %v would be final with shares %v of %v", group, st.layout.ID, cover, st.layout.Whole()))
	}
	p.want(workKey{op: Reduce, of: st.layout.ID, index: group}, files, func(t *Task) {
		t.Wholes, t.Durable = p.wholes(st.feed.Stage.Wholes), st.feed.Publish
		t.Outputs = []Label{p.label(Part, group)}
	})
}

func (p planner) planSend(product *Product, to piece.Site, seq int64) {
	label := product.Label
	key := workKey{op: Send, of: label.Of, index: label.Group, cover: label.Cover, file: product.File.Hash, to: to}
	p.want(key, []piece.File{product.File}, func(t *Task) {
		t.Product, t.To, t.Seq = product, to, seq
		t.Durable = label.Kind == Part && p.stage.feed.Publish
	})
}

func (p planner) want(key workKey, inputs []piece.File, fill func(*Task)) *work {
	a := p.attempt
	a.wanted = append(a.wanted, work{key: key, stage: p.stage, inputs: inputs, fill: fill})
	return &a.wanted[len(a.wanted)-1]
}
