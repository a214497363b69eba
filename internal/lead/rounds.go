package lead

import (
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

// A round is the files that one pass over the share writes: one for each sheaf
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
	if slice.Round > 0 && slice.Round < len(st.rounds) {
		r := st.rounds[slice.Round]
		if at := slice.Group*len(r.sheaves) + slice.Batch; at >= 0 && at < len(r.held) {
			r.held[at] = false
		}
	}
}

// band returns the groups that one combine task makes: from lo, before hi.
func (st *stage) band(i int) (lo, hi int) {
	edges := st.layout.Bands[st.share]
	hi = st.layout.Groups()
	if i > 0 {
		lo = edges[i-1]
	}
	if i < len(edges) {
		hi = edges[i]
	}
	return lo, hi
}

func (st *stage) bandOf(group int) int {
	i, _ := slices.BinarySearch(st.layout.Bands[st.share], group+1)
	return i
}

// A cut is one task: it writes a sheaf's slices of one span of the round before.
// In round 0 it is a batch's map.
type cut struct{ round, sheaf, parent int }

// planBands works back from the bands that are wanted, a round at a time, so that
// what is nearest to being a piece goes first.
func (p planner) planBands(needed []bool) {
	st := p.stage
	if st.rounds == nil {
		st.rounds = newRounds(st.batches, len(st.made), st.limits().Fan)
	}
	last := len(st.rounds) - 1
	var lacking []cut
	for _, band := range st.bands {
		if (needed[band] || !st.made[band] && !st.resting) && !p.bandIsMade(band, needed[band]) {
			st.effort++
			// Rule 2 inside a site: every batch once. Rule 4: the run that the layout names.
			inputs, whole := p.gather(last, band, 0, len(st.rounds[last].sheaves), &lacking)
			if whole && st.all.run == st.layout.Runs[st.share] {
				p.planBand(band, inputs)
			}
		}
	}
	for i := 0; i < len(lacking); i++ {
		if c := lacking[i]; c.round == 0 {
			p.planMap(c.sheaf)
		} else {
			p.planCut(c, &lacking)
		}
	}
	for _, c := range lacking {
		*st.rounds[c.round].ask(c) = false
	}
	st.effort += len(lacking)
}

func (r *round) ask(c cut) *bool { return &r.asked[c.parent*len(r.sheaves)+c.sheaf] }

// gather returns a round's files of one span, for the sheaves from lo and before
// hi. It adds the tasks that they wait for to lacking.
//
// There are too many slices to look up at each decision. So those that were found
// are remembered, and none is looked for whose task is wanted already.
func (p planner) gather(n, span, lo, hi int, lacking *[]cut) (files []piece.File, whole bool) {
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
		} else if *r.ask(maker) {
			whole = false
		} else if found := p.find(n, s, span); found != nil {
			r.files[first+s], r.held[first+s] = found.File, n > 0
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

// bandIsMade passes over groups that are reduced, unless a step is waiting.
func (p planner) bandIsMade(band int, needed bool) bool {
	st := p.stage
	isOwn := func(q *Product) bool { return q.Label.Cover == piece.Share(st.share) }
	for g, hi := st.band(band); g < hi; g++ {
		_, stepping := st.steps[g]
		if (needed && stepping || st.standing[g] == order.Open) && !slices.ContainsFunc(p.catalog.held(p.label(Piece, g)), isOwn) {
			return false
		}
	}
	st.made[band] = true
	return true
}

func (p planner) planBand(band int, inputs []piece.File) {
	st := p.stage
	lo, hi := st.band(band)
	p.want(workKey{op: Combine, of: st.layout.ID, index: band}, inputs, func(t *Task) {
		t.Bounds = st.layout.Bounds[lo : hi-1]
		for g := lo; g < hi; g++ {
			label := p.label(Piece, g)
			label.Cover = piece.Share(st.share)
			t.Outputs = append(t.Outputs, label)
		}
	})
}

func (p planner) planCut(c cut, lacking *[]cut) {
	st, layout := p.stage, p.stage.layout
	from, to := st.rounds[c.round-1], st.rounds[c.round]
	lo := c.sheaf * to.width / from.width
	hi := min(lo+to.width/from.width, len(from.sheaves))
	inputs, whole := p.gather(c.round-1, c.parent, lo, hi, lacking)
	if !whole {
		return
	}
	key := workKey{op: Cut, of: layout.ID, round: c.round, index: c.parent*len(to.sheaves) + c.sheaf, run: to.sheaves[c.sheaf].run}
	p.want(key, inputs, func(t *Task) {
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
	}).done = func() {
		for s := lo; s < hi && st.layout == layout && !layout.Again; s++ {
			p.discard(p.place(c.round-1, s, c.parent), nil)
		}
	}
}
