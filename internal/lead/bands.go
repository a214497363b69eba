package lead

import (
	"cmp"
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file plans a share's pieces, working back from the bands that are wanted
// through the rounds of cuts (rounds.go) to the maps.

// A cut is one task: it writes a sheaf's slices of one span of the round before.
// In round 0 it is a batch's map.
type cut struct{ round, sheaf, parent int }

func (r *round) ask(c cut) *bool { return &r.asked[c.parent*len(r.sheaves)+c.sheaf] }

// planBands goes a round at a time, so that what is nearest to being a piece goes first.
func (p planner) planBands(needed []bool) {
	st := p.stage
	if st.rounds == nil {
		st.rounds = newRounds(st.batches, len(st.made), st.feed.Limited().Fan)
	}
	var lacking []cut
	for band := range st.made {
		if needed[band] || !st.made[band] && !st.resting {
			p.planBand(band, needed[band], &lacking)
		}
	}
	from := len(p.attempt.needs)
	p.planCuts(lacking)
	// Nothing of an open share can be combined before its last map ends, so the short tasks go last.
	if st.layout.Open.Contains(piece.Share(st.share)) {
		slices.SortStableFunc(p.attempt.needs[from:], func(a, b need) int { return cmp.Compare(a.key.op, b.key.op) })
	}
}

// planBand wants the band's pieces, and adds the tasks that they wait for to lacking.
func (p planner) planBand(band int, needed bool, lacking *[]cut) {
	st := p.stage
	if p.isMade(band, needed) {
		st.made[band] = true
		return
	}
	st.effort++
	// Rule 2 inside a site: every batch once. Rule 4: the run that the layout names.
	last := len(st.rounds) - 1
	files, whole := p.gather(last, band, 0, len(st.rounds[last].sheaves), lacking)
	if run, known := st.run(); whole && known && st.layout.Accepts(piece.Share(st.share), run) {
		p.planCombine(band, files)
	}
}

// isMade passes over groups that are reduced, unless a step is waiting.
func (p planner) isMade(band int, needed bool) bool {
	st := p.stage
	for g, hi := st.band(band); g < hi; g++ {
		_, stepping := st.steps[g]
		if (needed && stepping || st.standing[g] == order.Open) && !slices.ContainsFunc(p.held(Piece, g), covering(piece.Share(st.share))) {
			return false
		}
	}
	return true
}

func (p planner) planCombine(band int, inputs []*Product) {
	st := p.stage
	lo, hi := st.band(band)
	cover := piece.Share(st.share)
	p.wantMerged(workKey{op: Combine, of: st.layout.ID, index: band, own: cover, run: st.layout.Run(cover)}, inputs, func(t *Task) {
		t.Bounds = st.layout.Bounds[lo : hi-1]
		for g := lo; g < hi; g++ {
			t.Outputs = append(t.Outputs, p.output(Piece, g, cover))
		}
	})
}

func (p planner) planCuts(lacking []cut) {
	for i := 0; i < len(lacking); i++ {
		if c := lacking[i]; c.round == 0 {
			p.planMap(c.sheaf)
		} else {
			p.planCut(c, &lacking)
		}
	}
	for _, c := range lacking {
		*p.stage.rounds[c.round].ask(c) = false
	}
}

func (p planner) planCut(c cut, lacking *[]cut) {
	st, layout := p.stage, p.stage.layout
	st.effort++
	from, to := st.rounds[c.round-1], st.rounds[c.round]
	lo := c.sheaf * to.width / from.width
	hi := min(lo+to.width/from.width, len(from.sheaves))
	inputs, whole := p.gather(c.round-1, c.parent, lo, hi, lacking)
	if !whole {
		return
	}
	key := workKey{op: Cut, of: layout.ID, round: c.round, index: c.parent*len(to.sheaves) + c.sheaf, run: to.sheaves[c.sheaf].run}
	w := p.wantMerged(key, inputs, func(t *Task) {
		t.Keyed = to.span > 1
		for band := c.parent * from.span; band < min((c.parent+1)*from.span, len(st.made)); band += to.span {
			if len(t.Outputs) > 0 {
				g, _ := st.band(band)
				t.Bounds = append(t.Bounds, layout.Bounds[g-1])
			}
			label := p.place(c.round, c.sheaf, band/to.span)
			label.Run = key.run
			t.Outputs = append(t.Outputs, label)
		}
	})
	w.done = func() {
		for s := lo; s < hi && st.isUnder(layout.ID) && !layout.Again; s++ {
			p.discard(p.place(c.round-1, s, c.parent), nil)
		}
	}
}

// gather returns a round's files of one span, for the sheaves from lo and before
// hi. It adds the tasks that they wait for to lacking.
//
// There are too many slices to look up at each decision. So those that were found
// are remembered, and none is looked for whose task is wanted already.
func (p planner) gather(n, span, lo, hi int, lacking *[]cut) (files []*Product, whole bool) {
	r, parent := p.stage.rounds[n], 0
	if n > 0 {
		parent = span * r.span / p.stage.rounds[n-1].span
	}
	whole = true
	first := span * len(r.sheaves)
	for s := lo; s < hi; s++ {
		maker := cut{n, s, parent}
		if r.held[first+s] {
			continue
		}
		if *r.ask(maker) {
			whole = false
		} else if found := p.find(n, s, span); found != nil {
			r.files[first+s], r.held[first+s] = found, n > 0
		} else {
			whole, *r.ask(maker), *lacking = false, true, append(*lacking, maker)
		}
	}
	return r.files[first+lo : first+hi], whole
}

func (p planner) find(n, s, span int) *Product {
	if n == 0 {
		return p.mapped(s)
	}
	if sheaf := p.stage.rounds[n].sheaves[s]; sheaf.unmapped == 0 {
		for _, slice := range p.catalog.held(p.place(n, s, span)) {
			if slice.Label.Run == sheaf.run {
				return slice
			}
		}
	}
	return nil
}

// place labels a round's file, but for its run.
func (p planner) place(n, sheaf, span int) Label {
	if n == 0 {
		return p.mappedLabel(sheaf)
	}
	label := p.label(Slice, span)
	label.Round, label.Batch = n, sheaf
	return label
}

func (st *Stage) band(i int) (lo, hi int) { return st.layout.Span(st.share, i) }
