package lead

import (
	"cmp"
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file turns a share's mapped batches into one piece for each group:
//
//	batch -map-> Mapped -cut-> one Slice a band -combine-> one Piece a group
//
// A small share with one band needs no cut. In a large one, a slice for every
// batch and band would be billions of files. So a cut reads a sheaf of batches,
// and writes at most Fan slices, each for a span of bands. If that is not fine
// enough, another round of cuts reads more batches and fewer bands. Every task
// handles about one band's bytes, and two rounds make 2·K·√K files for K bands.

// A pile is batches that are cut together: the whole share, or else its head and
// its rest, which a band may combine apart.
type pile struct {
	cover       piece.Cover
	first, size int // in batches
	rounds      []*round
}

func (st *stage) newPiles() (piles []pile) {
	add := func(share, first, end int) {
		piles = append(piles, pile{piece.Share(share), first, end - first, newRounds(st.batches[first:end], len(st.made), st.feed.Limited().Fan)})
	}
	rest := 0
	if head, has := st.layout.Head(st.share); has {
		rest = st.headBatches()
		add(head, 0, rest)
	}
	add(st.share, rest, len(st.batches))
	return piles
}

func (pl pile) replace(batch int, was, now *Product) {
	if batch -= pl.first; batch >= 0 && batch < pl.size {
		for _, r := range pl.rounds {
			r.replace(batch, was, now)
		}
	}
}

// A round is the files that one pass over a pile writes: one for each sheaf
// and span. The map is round 0, with a sheaf for each batch and one span.
type round struct {
	width, span int // batches in a sheaf, and bands in a span
	sheaves     []sheaf
	// These are by span, then sheaf, so that one task's inputs lie together.
	files []piece.File
	held  []bool // the file was found, and nothing has happened to it since
	// asked marks the round's tasks that the present plan has looked at.
	asked []bool
}

// newRounds depends only on what every lead of the site is told alike.
func newRounds(batches []*batch, bands, fan int) (rounds []*round) {
	add := func(width, span, parents int) {
		r := &round{width: width, span: span, sheaves: make([]sheaf, ceil(len(batches), width))}
		r.files = make([]piece.File, len(r.sheaves)*ceil(bands, span))
		r.held, r.asked = make([]bool, len(r.files)), make([]bool, len(r.sheaves)*parents)
		for i, b := range batches {
			if r.sheaves[i/width].unmapped++; b.output != nil {
				r.replace(i, nil, b.output)
			}
		}
		rounds = append(rounds, r)
	}
	cuts, ways := 1, 1
	for power(fan, cuts) < bands {
		cuts++
	}
	for power(ways, cuts) < bands {
		ways++
	}
	add(1, power(ways, cuts), 1)
	width := max(1, len(batches)/max(bands, fan/2))
	for n := 1; n <= cuts && (bands > 1 || width > 1); n++ {
		add(width*power(ways, n-1), power(ways, cuts-n), ceil(bands, rounds[n-1].span))
	}
	return rounds
}

func ceil(n, by int) int { return (n + by - 1) / by }

func power(base, n int) int {
	if n == 0 {
		return 1
	}
	return base * power(base, n-1)
}

func (r *round) replace(batch int, was, now *Product) {
	r.sheaves[batch/r.width].replace(was, now)
	if was != nil && was.Sum != now.Sum {
		clear(r.held)
	}
}

// doubt has a slice looked up again.
func (st *stage) doubt(slice Label) {
	for _, pl := range st.piles {
		if s := slice.Batch - pl.first; slice.Round > 0 && slice.Round < len(pl.rounds) && s >= 0 && s < pl.size {
			r := pl.rounds[slice.Round]
			if at := slice.Group*len(r.sheaves) + s; at >= 0 && at < len(r.held) {
				r.held[at] = false
			}
		}
	}
}

func (st *stage) band(i int) (lo, hi int) { return st.layout.Span(st.share, i) }

// A cut is one task: it writes a sheaf's slices of one span of the round before.
// In round 0 it is a batch's map.
type cut struct{ round, sheaf, parent int }

// planBands works back from the bands that are wanted, a round at a time, so that
// what is nearest to being a piece goes first.
func (p planner) planBands(needed []bool) {
	st := p.stage
	if st.piles == nil {
		st.piles = st.newPiles()
	}
	lacking := make([][]cut, len(st.piles))
	for _, band := range st.bands {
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
		// The run of the rest is known only with the head's, which a new lead may have to map again.
		for i := 0; len(st.piles) > 1 && st.head.unmapped > 0 && i < st.piles[0].size; i++ {
			if st.batches[i].output == nil {
				p.gather(st.piles[0], 0, 0, i, i+1, &lacking[0])
			}
		}
	}
	st.made[band] = st.made[band] || made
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

func (r *round) ask(c cut) *bool { return &r.asked[c.parent*len(r.sheaves)+c.sheaf] }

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
