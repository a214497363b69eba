package lead

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/slicing"
)

// This file is the part of a share that comes from slices. Their parts are mapped as splits are: by slicing.ReadSide, or by
// the side's own Map if they hold the table's rows.
// The site never waits for one. It says which slices it lacks, and the driver feeds the stage again.

// A slicePart is a part of one of a feed's slices.
type slicePart struct {
	piece.Part
	owner  piece.Owner
	reader int // a share
	stored piece.Stored
	mask   *piece.Mask
}

// compareReading is 0 for parts that one task can read.
func (p slicePart) compareReading(q slicePart) int {
	return cmp.Or(slices.Compare(p.stored, q.stored), p.mask.Compare(q.mask))
}

// reading is what a stage knows of its feed's slices.
type reading struct {
	// sliced has, by side, all their parts in the feed's order, wherever they are read. It is nil until they have been looked up.
	sliced   [][]slicePart
	own      [][]slicePart // by side, those that this site reads
	ownBytes int64         // of those, once they are in batches
	// ownBatches counts those batches, which are the share's last.
	ownBatches int
	// middles has, for each of them, the key at which its middle part begins.
	middles []piece.Key
	// located says that the catalog has all of them that the site holds. Only the last stage needs that.
	located bool
	// reader is the feed's stage with sides that map those.
	reader *piece.Stage
	// lacks only grows, and is replaced when it does.
	lacks *order.Lacks
}

// takeSlices takes the parts of each of the feed's slices.
func (st *Stage) takeSlices(bySlice [][]piece.Part, masks [][]*piece.Mask) error {
	if len(bySlice) != len(st.feed.Slices) {
		return fmt.Errorf("%d of %d slices were looked up", len(bySlice), len(st.feed.Slices))
	}
	if len(bySlice) == 0 {
		return nil
	}
	spec := st.feed.Stage
	sliced, own, reader := make([][]slicePart, len(spec.Sides)), make([][]slicePart, len(spec.Sides)), *spec
	for i, read := range st.feed.Slices {
		if len(read.Readers) != len(bySlice[i]) {
			return fmt.Errorf("slice %s has %d parts, and not %d", read.Attempt, len(bySlice[i]), len(read.Readers))
		}
		for p, part := range bySlice[i] {
			one := slicePart{part, read.Attempt, int(read.Readers[p]), read.Stored, nil}
			if i < len(masks) && p < len(masks[i]) {
				one.mask = masks[i][p]
			}
			if sliced[read.Side] = append(sliced[read.Side], one); one.reader == st.share {
				own[read.Side] = append(own[read.Side], one)
			}
		}
	}
	reader.Sides = slices.Clone(spec.Sides)
	for s, parts := range own {
		if len(parts) == 0 {
			continue
		}
		// A batch then has few keys, so each combine finds its band in few files.
		slices.SortStableFunc(parts, func(a, b slicePart) int {
			return cmp.Or(a.compareReading(b), bytes.Compare(a.Range.From, b.Range.From))
		})
		reader.Sides[s] = slicing.ReadSide(spec, s)
	}
	st.sliced, st.own, st.reader = sliced, own, &reader
	return nil
}

func (p slicePart) split() piece.Split {
	return piece.Split{File: p.File, Rows: p.Rows, Owner: p.owner}
}

// ownSplits lists the parts that this site reads, of all sides.
func (st *Stage) ownSplits() (splits []piece.Split) {
	for _, part := range slices.Concat(st.own...) {
		splits = append(splits, part.split())
	}
	return splits
}

func (st *Stage) batchSlices() {
	before := len(st.batches)
	for side, parts := range st.own {
		var rows int64
		for _, part := range parts {
			rows += weight(part.split())
		}
		var batchFor func(rows int64) *batch
		for i, part := range parts {
			if i == 0 || part.compareReading(parts[i-1]) != 0 {
				batchFor = st.batcher(side, rows)
			}
			b := batchFor(weight(part.split()))
			b.masks = b.masks.With(len(b.splits), part.mask)
			b.splits, b.slices, b.stored = append(b.splits, part.File), append(b.slices, part.owner), part.stored
			st.middles = append(st.middles[:len(st.batches)-before-1], parts[i-len(b.splits)/2].Range.From)
			st.stored, st.ownBytes = st.stored+part.Size, st.ownBytes+part.Size
		}
	}
	st.ownBatches = len(st.batches) - before
}

// mapper is the stage by which a batch is mapped.
func (st *Stage) mapper(b *batch) *piece.Stage {
	if len(b.slices) > 0 && b.stored == nil {
		return st.reader
	}
	return st.feed.Stage
}

// noteLostParts names every slice of which no connected node has a part that is read here, so that one new feed does for all.
func (p planner) noteLostParts() {
	var lost []piece.Owner
	for _, part := range slices.Concat(p.stage.own...) {
		if p.catalog.files[part.Hash] == nil {
			lost = append(lost, part.owner)
		}
	}
	p.stage.lack(lost)
}

func (st *Stage) lack(owners []piece.Owner) {
	var known []piece.Owner
	if st.lacks != nil {
		known = st.lacks.Parts
	}
	if all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, owners)))); len(all) > len(known) {
		st.lacks = &order.Lacks{Parts: all}
	}
}
