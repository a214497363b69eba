package lead

import (
	"bytes"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file plans a share's pieces:
//
//	batch -map-> one Mapped file, sorted by key -combine-> one Piece a group
//
// A map need not know the layout. Each combine makes the pieces of one band of groups, from that band's range
// of keys in every batch's file. So the lead knows of one file for each batch, and of none for a batch and a band.
// The files stay until the stage has no more use for them (discard.go), so a node's death costs only
// the maps and the combines whose files it held. journal/shuffle.md has the alternatives.

// planBands wants the pieces that are lacking, or else the maps that they wait for.
func (p planner) planBands(needed []bool) {
	st := p.stage
	var lacking []int
	for band := range st.made {
		if !needed[band] && (st.made[band] || st.resting) {
			continue
		}
		if p.isMade(band, needed[band]) {
			st.made[band] = true
		} else {
			lacking = append(lacking, band)
		}
	}
	if lacking == nil {
		return
	}
	mapped, held := make([]*Product, len(st.batches)), true
	for i, b := range st.batches {
		if p.mapped(i) == nil {
			p.planMap(i)
			held = false
		}
		mapped[i] = b.output
	}
	// Rule 2 inside a site: every batch once. Rule 4: the run that the layout names.
	if run, known := st.run(); !known || !st.layout.Accepts(piece.Share(st.share), run) {
		return
	}
	files := filesOf(mapped) // for all the bands, or a list would take batches times bands
	for _, band := range lacking {
		// A combine fetches its rows first, so one that is under way has most likely got those of a file that is lost.
		if w := p.attempt.work[st.combineKey(band)]; held || w != nil && len(w.runs) > 0 {
			p.planCombine(band, mapped, files)
		}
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

func (st *Stage) combineKey(band int) workKey {
	own := piece.Share(st.share)
	return workKey{op: Combine, of: st.layout.ID, index: band, own: own, run: st.layout.Run(own)}
}

func (p planner) planCombine(band int, mapped []*Product, files []piece.File) {
	st := p.stage
	st.effort++
	lo, hi := st.band(band)
	// Bands are cut to hold about as much of this share each. One of very many groups is of other sites' keys.
	bytes := st.all.written / int64(len(st.made))
	n := p.want(st.combineKey(band), nil, func(t *Task) {
		t.Excerpt, t.Bounds = &Excerpt{Keys: st.keysOf(lo, hi), Bytes: bytes, Slices: st.ownBatches}, st.layout.Bounds[lo:hi-1]
		for g := lo; g < hi; g++ {
			t.Outputs = append(t.Outputs, p.output(Piece, g, piece.Share(st.share)))
		}
	})
	n.inputs, n.reads, n.bytes, n.near = files, mapped, bytes, st.mappedWithin(st.keysOf(lo, hi))
}

// mappedWithin lists the outputs of the batches of slices whose middle part begins in a range. Nearly all their rows lie there.
func (st *Stage) mappedWithin(keys piece.Range) (files []piece.File) {
	for i, b := range st.batches[len(st.batches)-st.ownBatches:] {
		if middle := st.middles[i]; b.output != nil && bytes.Compare(middle, keys.From) >= 0 && !endsBy(keys, middle) {
			files = append(files, b.output.File)
		}
	}
	return files
}

func (st *Stage) band(i int) (lo, hi int) { return st.layout.Span(st.share, i) }

// keysOf is the range of some groups: from lo, and before hi.
func (st *Stage) keysOf(lo, hi int) piece.Range {
	return piece.Range{From: st.layout.Bounds.Range(lo).From, Before: st.layout.Bounds.Range(hi - 1).Before}
}
