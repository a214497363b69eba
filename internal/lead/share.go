package lead

import (
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

// This file divides the site's share of a stage into batches, and maps them.

const (
	// batchRows is the least work worth a task of its own, and mostBatchRows the
	// most that should keep a slot from other jobs.
	batchRows, mostBatchRows = 300_000, 16_000_000
	// inPlaceRows is the cost of a request to a store, so that many small files make several tasks.
	inPlaceRows = batchRows / 64
	// shareMarks bounds the sampled keys that a lead keeps for a share, and
	// leastMarks is what each batch keeps all the same.
	shareMarks, leastMarks = 1 << 19, 32
)

// A batch is the input of one map task. Every lead divides a share alike.
type batch struct {
	side   int
	splits []piece.File
	groups []int // of the stage before
	// inPlace are splits that no node holds, and unread is why the last task could not fetch them.
	inPlace []piece.Split
	unread  string
	present int // the catalog's era in which all its splits were last found
	// output is the run of this batch that the site goes by. It is given up only
	// if it is needed, and lost, and a rerun differs.
	output *Product
	stale  bool // its file may be gone
	// unheard says that no output was found, and none has been announced since.
	unheard bool
}

// A sheaf sums up some batches that follow each other.
type sheaf struct {
	unmapped int
	run      piece.Fingerprint // of the others
	bytes    int64
}

// replace notes that a batch has its first output, or another.
func (s *sheaf) replace(was, now *Product) {
	if was == nil {
		s.unmapped--
	} else {
		s.run, s.bytes = s.run-was.Sum, s.bytes-was.Tight
	}
	s.run, s.bytes = s.run+now.Sum, s.bytes+now.Tight
}

// weight counts a wide row as several.
func weight(split piece.Split) int64 {
	const wide = 100 // bytes, as stored
	return max(split.Rows, split.Size/wide)
}

// divide lets batches grow with the share, so that their number hardly does.
func (st *stage) divide(splits [][]piece.Split) {
	for s, side := range st.feed.Stage.Sides {
		var enough, rows int64
		expect := func(total int64) {
			enough = min(max(batchRows, total/int64(st.feed.Limited().Batches)), mostBatchRows)
			rows = enough
		}
		next := func(n int64) *batch {
			if rows >= enough {
				st.batches, rows = append(st.batches, &batch{side: s}), 0
			}
			rows += n
			return st.batches[len(st.batches)-1]
		}
		if side.Scan != nil {
			for _, split := range splits[s] {
				rows += weight(split)
			}
			expect(rows)
			for _, split := range splits[s] {
				b := next(weight(split))
				if split.InPlace() {
					b.inPlace = append(b.inPlace, piece.Split{File: split.File, Origin: split.Origin})
					rows += inPlaceRows
				} else {
					b.splits, st.stored = append(b.splits, split.File), st.stored+split.Size
				}
			}
			continue
		}
		source := st.feed.Source(side.From)
		expect(source.Rows / int64(len(st.feed.Sites)))
		for g, home := range source.Homes {
			if home == st.share {
				b := next(source.Rows / int64(len(source.Homes)))
				b.groups = append(b.groups, g)
			}
		}
	}
	st.batches = spreadHead(st.batches, st.headBatches())
	st.resolved, st.all, st.head = true, sheaf{unmapped: len(st.batches)}, sheaf{unmapped: st.headBatches()}
}

func (st *stage) headBatches() int { return st.feed.Head(st.share, len(st.batches)) }

// spreadHead brings batches from all over the share to the front, since logs lie in order of time.
func spreadHead(batches []*batch, n int) []*batch {
	var head, rest []*batch
	for i, b := range batches {
		if len(head) < n && i == (2*len(head)+1)*len(batches)/(2*n) {
			head = append(head, b)
		} else {
			rest = append(rest, b)
		}
	}
	return append(head, rest...)
}

// strays reports whether the site goes by another run than the layout names.
func (st *stage) strays() bool {
	l := st.layout
	if head, has := l.Head(st.share); has && st.head.unmapped == 0 && !l.Names(head, st.head.run) {
		return true
	}
	run, known := st.run()
	return known && !l.Open.Contains(piece.Share(st.share)) && !l.Names(st.share, run)
}

// run fingerprints the whole share, if every batch has been mapped.
func (st *stage) run() (sum piece.Fingerprint, known bool) {
	if !st.resolved || st.all.unmapped > 0 {
		return 0, false
	}
	return st.all.run, true
}

// planShare wants whatever brings the share's pieces nearer. Needed has the
// bands that steps are waiting for.
func (p planner) planShare(needed []bool) {
	st := p.stage
	p.adoptOutputs()
	if st.layout == nil || st.strays() {
		p.mapAll() // the driver is waiting for a sample of one whole run
		return
	}
	p.planBands(needed)
}

// adoptOutputs gives an output to each batch that has been mapped. The file may
// be gone, for it was cut, but its label still says what the slices add up to.
func (p planner) adoptOutputs() {
	st := p.stage
	for i := 0; i < len(st.batches) && st.all.unmapped > 0; i++ {
		if b := st.batches[i]; b.output == nil && !b.unheard && p.mapped(i) == nil {
			past := p.catalog.labelled(p.mappedLabel(i))
			if b.unheard = len(past) == 0; !b.unheard {
				st.adopt(i, past[len(past)-1])
			}
		}
	}
}

func (p planner) mapAll() {
	for i := range p.stage.batches {
		if p.mapped(i) == nil {
			p.stage.effort++
			p.planMap(i)
		}
	}
}

// mapped returns the batch's output if a node holds one, and goes by that run.
func (p planner) mapped(i int) *Product {
	b := p.stage.batches[i]
	if b.unheard || b.output != nil && !b.stale {
		return b.output
	}
	held := p.catalog.held(p.mappedLabel(i))
	if b.stale = len(held) == 0; b.stale {
		return nil
	}
	same := slices.IndexFunc(held, func(q *Product) bool { return b.output != nil && q.Sum == b.output.Sum })
	if b.output != nil && same < 0 {
		p.attempt.dirty = true // what was planned so far went by the other run
	}
	p.stage.adopt(i, held[max(same, 0)])
	return b.output
}

func (st *stage) adopt(i int, output *Product) {
	b := st.batches[i]
	if b.output == output {
		return
	}
	output.Sample = sample.Thin(output.Sample, max(leastMarks, shareMarks/len(st.batches)))
	st.all.replace(b.output, output)
	if i < st.headBatches() {
		st.head.replace(b.output, output)
	}
	for _, pl := range st.piles {
		pl.replace(i, b.output, output)
	}
	b.output, st.widest = output, max(st.widest, output.Tight)
}

func (p planner) mappedLabel(i int) Label {
	return Label{Attempt: p.attempt.owner, Kind: Mapped, Of: p.stage.feed.ID, Batch: i}
}

func (p planner) planMap(i int) {
	st, b := p.stage, p.stage.batches[i]
	side := st.feed.Stage.Sides[b.side]
	inputs := b.splits
	if b.present != p.catalog.era {
		if at := slices.IndexFunc(b.splits, func(f piece.File) bool { return p.catalog.files[f.Hash] == nil }); at >= 0 {
			st.progress.missing = &order.Missing{Table: side.Scan.Table, Split: b.splits[at].Hash}
			return
		}
		b.present = p.catalog.era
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
	}).eager = i < st.headBatches()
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

// hasWholes is asked for every batch, so it looks at a whole's parts once in a plan.
func (p planner) hasWholes(stages []piece.ID) bool {
	for _, id := range stages {
		here, known := p.stage.wholeIsHere[id]
		if !known {
			source := p.stage.feed.Source(id)
			here = true
			for g := 0; g < len(source.Sums) && here; g++ {
				here = p.sourcePart(source, g) != nil
			}
			p.stage.wholeIsHere[id] = here
		}
		if !here {
			return false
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
