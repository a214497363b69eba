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
	if st.piles == nil {
		st.piles = st.newPiles()
	}
	lacking := make([][]cut, len(st.piles))
	for band := range st.made {
		if needed[band] || !st.made[band] && !st.resting {
			p.planBand(band, needed[band], lacking)
		}
	}
	for i, pl := range st.piles {
		from := len(p.attempt.wanted)
		p.planCuts(pl, lacking[i])
		// Nothing of an open share can be combined before its last map ends, so the short tasks go last.
		if st.layout.Open.Contains(pl.cover) {
			slices.SortStableFunc(p.attempt.wanted[from:], func(a, b work) int { return cmp.Compare(a.key.op, b.key.op) })
		}
	}
}

// planBand wants the band's pieces, and adds the tasks that they wait for to lacking, by pile.
func (p planner) planBand(band int, needed bool, lacking [][]cut) {
	st, made := p.stage, true
	lo, _ := st.band(band)
	for _, cover := range st.layout.Pieces(st.share, lo) {
		if p.isMade(band, cover, needed) {
			continue
		}
		made = false
		st.effort++
		// Rule 2 inside a site: every batch once. Rule 4: the runs that the layout names.
		var inputs []piece.File
		whole := st.isNamed(cover)
		for i, pl := range st.piles {
			if last := len(pl.rounds) - 1; cover.Contains(pl.cover) {
				files, all := p.gather(pl, last, band, 0, len(pl.rounds[last].sheaves), &lacking[i])
				if whole = whole && all; whole {
					inputs = append(inputs, files...)
				}
			}
		}
		if whole {
			p.planCombine(band, cover, inputs)
		}
		if len(st.piles) > 1 && st.head.unmapped > 0 {
			p.gatherHead(&lacking[0])
		}
	}
	st.made[band] = st.made[band] || made
}

// gatherHead adds the maps of the head's batches that have no output, even if only the
// rest is wanted: its run is known only with the head's, which a new lead may lack.
func (p planner) gatherHead(lacking *[]cut) {
	head := p.stage.piles[0]
	for i, b := range p.stage.batches[:head.size] {
		if b.output == nil {
			p.gather(head, 0, 0, i, i+1, lacking)
		}
	}
}

// isMade passes over groups that are reduced, unless a step is waiting.
func (p planner) isMade(band int, cover piece.Cover, needed bool) bool {
	st := p.stage
	for g, hi := st.band(band); g < hi; g++ {
		_, stepping := st.steps[g]
		if (needed && stepping || st.standing[g] == order.Open) && !slices.ContainsFunc(p.held(Piece, g), covering(cover)) {
			return false
		}
	}
	return true
}

// isNamed reports whether the layout names the site's run of its share, its head, or both.
// A share's run includes its head's, so the rest is the run meant only if both are.
func (st *stage) isNamed(cover piece.Cover) bool {
	if head, has := st.layout.Head(st.share); has && (st.head.unmapped > 0 || !st.layout.Names(head, st.head.run)) {
		return false
	}
	run, known := st.run()
	return !cover.Contains(piece.Share(st.share)) || known && st.layout.Names(st.share, run)
}

func (p planner) planCombine(band int, cover piece.Cover, inputs []piece.File) {
	st := p.stage
	lo, hi := st.band(band)
	p.want(workKey{op: Combine, of: st.layout.ID, index: band, own: cover}, inputs, func(t *Task) {
		t.Bounds = st.layout.Bounds[lo : hi-1]
		for g := lo; g < hi; g++ {
			label := p.label(Piece, g)
			label.Cover = cover
			t.Outputs = append(t.Outputs, label)
		}
	}).eager = st.awaited(cover)
}

// awaited reports whether links are idle for want of a head's pieces.
func (st *stage) awaited(cover piece.Cover) bool {
	return st.layout.Open.Contains(piece.Share(st.share)) && !cover.Contains(piece.Share(st.share))
}

func (p planner) planCuts(pl pile, lacking []cut) {
	for i := 0; i < len(lacking); i++ {
		if c := lacking[i]; c.round == 0 {
			p.planMap(pl.first + c.sheaf)
		} else {
			p.planCut(pl, c, &lacking)
		}
	}
	for _, c := range lacking {
		*pl.rounds[c.round].ask(c) = false
	}
	p.stage.effort += len(lacking)
}

func (p planner) planCut(pl pile, c cut, lacking *[]cut) {
	st, layout := p.stage, p.stage.layout
	from, to := pl.rounds[c.round-1], pl.rounds[c.round]
	lo := c.sheaf * to.width / from.width
	hi := min(lo+to.width/from.width, len(from.sheaves))
	inputs, whole := p.gather(pl, c.round-1, c.parent, lo, hi, lacking)
	if !whole {
		return
	}
	key := workKey{op: Cut, of: layout.ID, round: c.round, index: c.parent*len(to.sheaves) + c.sheaf, own: pl.cover, run: to.sheaves[c.sheaf].run}
	w := p.want(key, inputs, func(t *Task) {
		t.Keyed = to.span > 1
		for band := c.parent * from.span; band < min((c.parent+1)*from.span, len(st.made)); band += to.span {
			if len(t.Outputs) > 0 {
				g, _ := st.band(band)
				t.Bounds = append(t.Bounds, layout.Bounds[g-1])
			}
			label := p.place(pl, c.round, c.sheaf, band/to.span)
			label.Run = key.run
			t.Outputs = append(t.Outputs, label)
		}
	})
	w.eager = st.awaited(pl.cover)
	w.done = func() {
		for s := lo; s < hi && st.isUnder(layout.ID) && !layout.Again; s++ {
			p.discard(p.place(pl, c.round-1, s, c.parent), nil)
		}
	}
}

// gather returns a round's files of one span, for the sheaves from lo and before
// hi. It adds the tasks that they wait for to lacking.
//
// There are too many slices to look up at each decision. So those that were found
// are remembered, and none is looked for whose task is wanted already.
func (p planner) gather(pl pile, n, span, lo, hi int, lacking *[]cut) (files []piece.File, whole bool) {
	r, parent := pl.rounds[n], 0
	if n > 0 {
		parent = span * r.span / pl.rounds[n-1].span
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
		} else if found := p.find(pl, n, s, span); found != nil {
			r.files[first+s], r.held[first+s] = found.File, n > 0
		} else {
			whole, *r.ask(maker), *lacking = false, true, append(*lacking, maker)
		}
	}
	return r.files[first+lo : first+hi], whole
}

func (p planner) find(pl pile, n, s, span int) *Product {
	if n == 0 {
		return p.mapped(pl.first + s)
	}
	if sheaf := pl.rounds[n].sheaves[s]; sheaf.unmapped == 0 {
		for _, slice := range p.catalog.held(p.place(pl, n, s, span)) {
			if slice.Label.Run == sheaf.run {
				return slice
			}
		}
	}
	return nil
}

// place labels a round's file, but for its run.
func (p planner) place(pl pile, n, sheaf, span int) Label {
	if n == 0 {
		return p.mappedLabel(pl.first + sheaf)
	}
	label := p.label(Slice, span)
	label.Round, label.Batch = n, pl.first+sheaf
	return label
}

func (st *stage) band(i int) (lo, hi int) { return st.layout.Span(st.share, i) }
