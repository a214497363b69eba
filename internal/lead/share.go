package lead

import (
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file turns the site's share of a stage into one piece for each group:
//
//	batch -map-> Mapped -cut-> one Slice a band -combine-> one Piece a group
//
// A share with one band needs no cut.

// batchRows is the least work worth a task of its own.
const batchRows = 300_000

// inPlaceRows is the cost of a request to a store, so that many small files make several tasks.
const inPlaceRows = batchRows / 64

// A batch is the input of one map task. Every lead divides a share alike.
type batch struct {
	side   int
	splits []piece.File
	groups []int // of the stage before
	// inPlace are splits that no node holds, and unread is why the last task could not fetch them.
	inPlace []piece.Split
	unread  string
	// output is the run of this batch that the site goes by. It is given up only
	// if it is needed, and lost, and a rerun differs.
	output *Product
}

func (st *stage) divide(splits [][]piece.Split) {
	st.resolved = true
	for s, side := range st.feed.Stage.Sides {
		rows := int64(batchRows)
		next := func(n int64) *batch {
			if rows >= batchRows {
				st.batches, rows = append(st.batches, &batch{side: s}), 0
			}
			rows += n
			return st.batches[len(st.batches)-1]
		}
		if side.Scan != nil {
			for _, split := range splits[s] {
				b := next(split.Rows)
				if split.InPlace() {
					b.inPlace = append(b.inPlace, piece.Split{File: split.File, Origin: split.Origin})
					rows += inPlaceRows
				} else {
					b.splits = append(b.splits, split.File)
				}
			}
			continue
		}
		source := st.feed.Source(side.From)
		for g, home := range source.Homes {
			if home == st.share {
				b := next(source.Rows / int64(len(source.Homes)))
				b.groups = append(b.groups, g)
			}
		}
	}
}

// run fingerprints the whole share, if every batch has been mapped.
func (st *stage) run() (sum piece.Fingerprint, known bool) {
	for _, b := range st.batches {
		if b.output == nil {
			return 0, false
		}
		sum += b.output.Sum
	}
	return sum, st.resolved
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

// planShare wants whatever brings the share's pieces nearer. Needed has the
// bands that steps are waiting for.
func (p planner) planShare(needed []bool) {
	st := p.stage
	for i, b := range st.batches {
		if b.output == nil {
			p.mapped(i)
		}
	}
	run, known := st.run()
	if st.layout == nil || known && run != st.layout.Runs[st.share] {
		p.mapAll() // the driver is waiting for a sample of one whole run
		return
	}
	var uncut []int
	for _, band := range st.bands {
		if (needed[band] || !st.made[band] && !st.resting) && !p.bandIsMade(band) {
			if inputs, whole := p.bandInputs(band, &uncut); whole {
				p.planBand(band, inputs)
			}
		}
	}
	slices.Sort(uncut)
	for _, i := range slices.Compact(uncut) {
		p.planCut(i)
	}
}

func (p planner) mapAll() {
	for i := range p.stage.batches {
		if p.mapped(i) == nil {
			p.planMap(i)
		}
	}
}

// mapped returns the batch's output if a node holds one, and goes by that run.
func (p planner) mapped(i int) *Product {
	b := p.stage.batches[i]
	held := p.catalog.held(p.mappedLabel(i))
	if len(held) == 0 {
		return nil
	}
	same := slices.IndexFunc(held, func(q *Product) bool { return b.output != nil && q.Sum == b.output.Sum })
	if b.output != nil && same < 0 {
		p.attempt.dirty = true // what was planned so far went by the other run
	}
	b.output = held[max(same, 0)]
	return b.output
}

func (p planner) mappedLabel(i int) Label {
	return Label{Attempt: p.attempt.owner, Kind: Mapped, Of: p.stage.feed.ID, Batch: i}
}

func (p planner) sliceLabel(i, band int) Label {
	label := p.label(Slice, band)
	label.Batch, label.Run = i, p.stage.batches[i].output.Sum
	return label
}

func (p planner) bandIsMade(band int) bool {
	own := piece.Share(p.stage.share)
	for g, hi := p.stage.band(band); g < hi; g++ {
		if !slices.ContainsFunc(p.catalog.held(p.label(Piece, g)), func(q *Product) bool { return q.Label.Cover == own }) {
			return false
		}
	}
	p.stage.made[band] = true
	return true
}

// bandInputs returns one file of each batch, or adds those that it waits for to uncut.
//
// There is a slice for every batch and band, too many to look up at each decision. So a
// whole list is remembered, and a band is not searched while a known cut would not do.
func (p planner) bandInputs(band int, uncut *[]int) (inputs []piece.File, whole bool) {
	st := p.stage
	if inputs, ok := st.sliced[band]; ok {
		return inputs, true
	}
	if len(*uncut) > 0 && p.bandInput((*uncut)[0], band) == nil {
		return nil, false
	}
	var run piece.Fingerprint
	for i, b := range st.batches {
		if input := p.bandInput(i, band); input != nil {
			inputs, run = append(inputs, input.File), run+b.output.Sum
		} else {
			*uncut = append(*uncut, i)
		}
	}
	// Rule 2 inside a site: every batch once. Rule 4: the run that the layout names.
	whole = len(inputs) == len(st.batches) && run == st.layout.Runs[st.share]
	if whole && len(st.made) > 1 {
		st.sliced[band] = inputs
	}
	return inputs, whole
}

func (p planner) bandInput(i, band int) *Product {
	if len(p.stage.made) == 1 {
		return p.mapped(i)
	}
	if p.stage.batches[i].output == nil {
		return nil
	}
	return first(p.catalog.held(p.sliceLabel(i, band)))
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

func (p planner) planCut(i int) {
	st := p.stage
	output := p.mapped(i)
	if output == nil {
		p.planMap(i)
		return
	}
	p.want(workKey{op: Cut, of: st.layout.ID, index: i, file: output.File.Hash}, []piece.File{output.File}, func(t *Task) {
		for _, g := range st.layout.Bands[st.share] {
			t.Bounds = append(t.Bounds, st.layout.Bounds[g-1])
		}
		for band := range st.made {
			label := p.label(Slice, band)
			label.Batch, label.Run = i, output.Sum
			t.Outputs = append(t.Outputs, label)
		}
	})
}

func (p planner) planMap(i int) {
	st, b := p.stage, p.stage.batches[i]
	side := st.feed.Stage.Sides[b.side]
	inputs := b.splits
	for _, split := range b.splits {
		if p.catalog.files[split.Hash] == nil {
			st.progress.missing = &order.Missing{Table: side.Scan.Table, Split: split.Hash}
			return
		}
	}
	for _, g := range b.groups {
		part := p.sourcePart(st.feed.Source(side.From), g)
		if part == nil {
			return
		}
		inputs = append(inputs, part.File)
	}
	if !p.hasWholes(side.Wholes) {
		return
	}
	if b.unread != "" && st.progress.missing == nil {
		st.progress.missing = &order.Missing{Table: side.Scan.Table, Unread: b.unread}
	}
	p.want(workKey{op: Map, of: st.feed.ID, index: i}, inputs, func(t *Task) {
		t.InPlace = b.inPlace
		t.Side, t.Share, t.Wholes = b.side, st.share, p.wholes(side.Wholes)
		t.Outputs = []Label{p.mappedLabel(i)}
	})
}

// sourcePart finds a part of an earlier stage, of the very run that the feed names.
func (p planner) sourcePart(source *order.Source, group int) *Product {
	for _, part := range p.catalog.held(Label{Attempt: p.attempt.owner, Kind: Part, Of: source.Layout, Group: group}) {
		if part.Sum == source.Sums[group] {
			return part
		}
	}
	return nil
}

func (p planner) hasWholes(stages []piece.ID) bool {
	for _, id := range stages {
		source := p.stage.feed.Source(id)
		for g := range source.Sums {
			if p.sourcePart(source, g) == nil {
				return false
			}
		}
	}
	return true
}

func (p planner) wholes(stages []piece.ID) (wholes []Whole) {
	for _, id := range stages {
		source := p.stage.feed.Source(id)
		var files []piece.File
		for g := range source.Sums {
			files = append(files, p.sourcePart(source, g).File)
		}
		wholes = append(wholes, Whole{id, p.catalog.inputs(files)})
	}
	return wholes
}

func first(products []*Product) *Product {
	if len(products) == 0 {
		return nil
	}
	return products[0]
}
