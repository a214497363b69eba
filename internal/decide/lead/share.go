package lead

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

// This file divides the site's share of a stage into batches, and maps them.

// A batch is the input of one map task. Every lead divides a share alike.
type batch struct {
	rows   int64 // by weight
	side   int
	splits []piece.File
	hidden []string // as each of the splits has it
	masks  piece.Masks
	groups []int // of the stage before
	probe  bool
	// slices has the owner of each of the splits, if they are parts of slices. forsaken says that those cannot be mapped.
	slices   []piece.Owner
	forsaken bool
	stored   piece.Stored // if those parts hold the table's rows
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

// A mapping is the site's share of a stage, and how far its map has come.
type mapping struct {
	resolved   bool   // the share has been divided
	refusal    string // why it never will be
	listing    uint64 // the lookup after which the catalog has all holders of its splits
	batches    []*batch
	meets      []map[piece.Hash]uint64 // by side and split, as Split.Meets
	converted  map[piece.Hash]bool     // the splits that were made from attached files
	stored     int64                   // the bytes of the splits
	widest     int64                   // the largest output, as a piece
	mode       Mode
	coding     Coding // of its files that may cross a link
	mapsListed int    // in the last list of work
	all        totals // of every batch
	// unlisted is the file for want of which it cannot be divided, as far as is known until then.
	unlisted      order.Missing
	unlistedUntil time.Duration
}

// totals sum up batches.
type totals struct {
	unmapped int
	run      piece.Fingerprint // of the others
	bytes    int64             // of their outputs as pieces
	written  int64             // and as files
}

// replace notes that a batch has its first output, or another.
func (s *totals) replace(was, now *Product) {
	if was == nil {
		s.unmapped--
	} else {
		s.run, s.bytes, s.written = s.run-was.Sum, s.bytes-was.Tight, s.written-was.File.Size
	}
	s.run, s.bytes, s.written = s.run+now.Sum, s.bytes+now.Tight, s.written+now.File.Size
}

// weight counts a wide row as several.
func weight(split piece.Split) int64 {
	return max(split.Rows, split.Size/wideRow)
}

// divide makes the share's batches, given the splits of each side that scans.
func (a *Job) divide(st *Stage, splits [][]piece.Split) {
	for s, side := range st.feed.Stage.Sides {
		if side.Scan != nil {
			st.batchSplits(s, splits[s])
		} else {
			st.batchParts(s, st.feed.Source(side.From))
		}
	}
	st.batchSlices()
	if err := st.verifyBatches(splits); err != nil {
		st.batches, st.refusal = nil, a.failForBug(st, "the batches", err)
		return
	}
	st.pickProbes()
	st.resolved, st.all = true, totals{unmapped: len(st.batches)}
}

// batchSplits puts together splits that have one home, so that a node has all the input of a task. Every
// lead divides the share alike, however the copies have moved since, because a split's home is in its load's list.
func (st *Stage) batchSplits(side int, splits []piece.Split) {
	var rows int64
	byHome := map[uint32]int64{}
	for _, split := range splits {
		rows, byHome[split.Home] = rows+weight(split), byHome[split.Home]+weight(split)
	}
	if st.converted == nil {
		st.converted = map[piece.Hash]bool{}
	}
	enough, most := st.batchSize(side, rows)
	anchors := make([]bool, len(splits))
	if enough <= anchoredRows && isWorthAnchoring(byHome) {
		anchors, enough = findAnchors(splits), 2*anchoredRows // a bound, which few reach before the next anchor
	}
	batchers := map[uint32]func(rows int64) *batch{}
	for i, split := range splits {
		if i > 0 && (!slices.Equal(split.Hidden, splits[i-1].Hidden) || split.Mask.Compare(splits[i-1].Mask) != 0) {
			clear(batchers) // begins new batches
		}
		home := split.Home
		if byHome[home] < homeRows {
			home = 0
		}
		if batchers[home] == nil || anchors[i] {
			batchers[home] = st.batcherOf(side, enough, most)
		}
		if split.InPlace() {
			b := batchers[home](weight(split) + inPlaceRows)
			b.inPlace = append(b.inPlace, piece.Split{File: split.File, Origin: split.Origin})
		} else {
			b := batchers[home](weight(split))
			b.masks = b.masks.With(len(b.splits), split.Mask)
			b.splits, b.hidden, st.stored = append(b.splits, split.File), split.Hidden, st.stored+split.Size
			if split.Origin != nil {
				st.converted[split.Hash] = true
			}
		}
	}
}

func (st *Stage) batchParts(side int, source *order.Source) {
	batchFor := st.batcher(side, source.Rows/int64(len(st.feed.Sites)))
	for g, home := range source.Homes {
		if home == st.share {
			b := batchFor(source.Rows / int64(len(source.Homes)))
			b.groups = append(b.groups, g)
		}
	}
}

// batcher returns a function that finds the batch for a side's next so many rows.
func (st *Stage) batcher(side int, total int64) func(rows int64) *batch {
	enough, most := st.batchSize(side, total)
	return st.batcherOf(side, enough, most)
}

// batchSize gives the rows that fill a batch, and the most that one should have. Batches grow with the side's total, so that their number hardly does.
func (st *Stage) batchSize(side int, total int64) (enough, most int64) {
	each := total / int64(st.feed.Limited().Batches)
	most = max(mostBatchRows, each/mostBatchesFactor)
	return min(max(batchRows, each, rowsPerCopiedRow*copiedRows(st.feed, side)), most), most
}

func (st *Stage) batcherOf(side int, enough, most int64) func(rows int64) *batch {
	var open *batch
	filled := enough
	return func(rows int64) *batch {
		// Two of the largest splits would make a task twice as long as any should be.
		if filled >= enough || filled+rows > most*3/2 {
			open, filled = &batch{side: side}, 0
			st.batches = append(st.batches, open)
		}
		filled += rows
		open.rows = filled
		return open
	}
}

// copiedRows counts the rows of the wholes that each map of a side must read, and hash for its joins. A Bloom filter is only probed.
func copiedRows(feed *order.Feed, side int) (rows int64) {
	spec := feed.Stage.Sides[side]
	for _, id := range spec.Wholes {
		if !spec.IsFilteredBy(id) {
			rows += min(feed.Source(id).Rows, mostBatchRows)
		}
	}
	return rows
}

// strays reports whether the site goes by another run than the layout names.
func (st *Stage) strays() bool {
	l := st.layout
	run, known := st.run()
	return known && !l.Open.Contains(piece.Share(st.share)) && !l.Accepts(piece.Share(st.share), run)
}

// run fingerprints the whole share, if every batch has been mapped.
func (st *Stage) run() (sum piece.Fingerprint, known bool) {
	if !st.resolved || st.all.unmapped > 0 {
		return 0, false
	}
	return st.all.run, true
}

// planShare wants whatever brings the share's pieces nearer. Needed has the
// bands that steps are waiting for.
func (p planner) planShare(needed []bool) {
	p.adoptOutputs()
	switch st := p.stage; {
	case st.mode != Keep:
		p.measure()
	case st.layout == nil || st.strays():
		p.mapAll() // the driver is waiting for a sample of one whole run
	default:
		p.planBands(needed)
	}
}

// measure wants the maps whose size is not known, and deletes the files of the others. Their labels stay, with the sizes.
func (p planner) measure() {
	for i, b := range p.stage.batches {
		if p.mapped(i) != nil {
			p.discard(p.mappedLabel(i), nil)
		} else if b.output == nil && p.stage.mode != Halt {
			p.planMap(i)
		}
	}
}

// adoptOutputs gives an output to each batch that has been mapped. The file may
// be gone, for it has served, but its label still says what the pieces add up to.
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
	for _, first := range []bool{true, false} {
		for i, b := range p.stage.batches {
			if first == b.probe && p.mapped(i) == nil {
				p.planMap(i)
			}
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

func (st *Stage) adopt(i int, output *Product) {
	b := st.batches[i]
	if b.output == output {
		return
	}
	output.Sample = sample.Thin(output.Sample, max(leastMarks, shareMarks/len(st.batches)))
	st.all.replace(b.output, output)
	b.output, st.widest = output, max(st.widest, output.Tight)
}

func (p planner) mappedLabel(i int) Label {
	return Label{Attempt: p.attempt.owner, Kind: Mapped, Of: p.stage.feed.ID, Batch: i}
}

func (p planner) planMap(i int) {
	st, b := p.stage, p.stage.batches[i]
	side := st.feed.Stage.Sides[b.side]
	if b.forsaken {
		return
	}
	if st.mapsListed >= mostMapsListed {
		p.attempt.unlistedLoad += need{key: workKey{op: Map}, stage: st}.load()
		return
	}
	st.effort++
	if b.present != p.catalog.era {
		if at := slices.IndexFunc(b.splits, func(f piece.File) bool { return p.catalog.files[f.Hash] == nil }); at >= 0 {
			switch {
			case st.listing > p.catalog.answered: // a node has yet to say whether it has it
			case len(b.slices) > 0:
				p.noteLostParts()
			default:
				st.progress.missing = &order.Missing{Table: side.Scan.Table, Split: b.splits[at].Hash, Attached: st.converted[b.splits[at].Hash]}
			}
			return
		}
		b.present = p.catalog.era
	}
	var parts []*Product
	for _, g := range b.groups {
		part := p.sourcePart(st.feed.Source(side.From), g)
		if part == nil {
			return
		}
		parts = append(parts, part)
	}
	if !p.hasWholes(side.Wholes) {
		return
	}
	if b.unread != "" && st.progress.missing == nil {
		st.progress.missing = &order.Missing{Table: side.Scan.Table, Unread: b.unread}
	}
	st.mapsListed++
	p.want(workKey{op: Map, of: st.feed.ID, index: i}, append(b.splits, filesOf(parts)...), func(t *Task) {
		t.Stage, t.InPlace, t.Hidden, t.Masks, t.Rows = st.mapper(b), b.inPlace, b.hidden, b.masks, b.rows
		t.Side, t.Share, t.Wholes, t.Stored = b.side, st.share, p.wholes(side.Wholes), b.stored
		t.Outputs = []Label{p.mappedLabel(i)}
	}).reads = parts
}
