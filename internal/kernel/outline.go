package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// This file and verdict.go send a piece without those minimums and maximums that another site beats.
//
//   - An outline is a piece in which each value of the stage's Extremes is replaced by a range that holds it. Outlines merge as pieces do.
//   - A verdict says, by position, which of an outline's values may still win.
//   - A delivery has just those values. With the outline and the verdict it makes the piece again, with NULL for each loser.
//
// Values are compared by their sort keys, turned so that the greater key always wins and NULL never does. A value is
// dropped only if its range lies wholly below that of another value of its key. So equal values are all kept, the
// winner is never dropped, and every fold, which passes over NULLs, ends as it would have. A bad choice of ranges only costs bytes.

const (
	// outlineRanges is how many ranges a column's values are divided into. Each doubling costs every value one
	// more bit, and halves the losers that must be delivered because they are too close to call.
	outlineRanges = 32
	// rowsPerRange keeps a short outline's list of ranges small beside its rows.
	rowsPerRange = 32
	// sampledBlocks and sampledPerRange bound the values from which ranges are chosen.
	sampledBlocks, sampledPerRange = 3, 16
)

// A file's label begins with what it is. A piece has no label.
const outlineMark, verdictMark, deliveryMark = 'b', 'a', 'd'

// A contest is how a stage's pieces are turned into outlines.
type contest struct {
	// piece and outline are the forms of their rows. An outline has the piece's columns, with the start of a range in place
	// of each extreme, and then one more for each range's end.
	piece, outline form
	fields         []lane.Field // of a piece's columns
	outlineFields  []lane.Field
	extremes       []int      // the columns
	orders         []lane.Key // by extreme
	label          []byte     // of an outline
}

func (e *engine) contestOf(stage *piece.Stage) (c *contest, err error) {
	if len(stage.Sides) != 1 || len(stage.Extremes) == 0 || len(stage.Extremes) > piece.MaxExtremes {
		return nil, errorf(Query, "the stage has nothing to ask about")
	}
	side := stage.Sides[0]
	c = &contest{label: []byte{outlineMark}}
	if c.piece, err = e.formOf(&side); err != nil {
		return nil, err
	}
	side.Columns, side.Folds = slices.Clone(side.Columns), slices.Clone(side.Folds)
	for i, x := range stage.Extremes {
		if x.Column < 0 || x.Column >= len(c.piece.folds) || slices.Contains(c.extremes, x.Column) || !side.Folds[x.Column].IsExtreme() {
			return nil, errorf(Query, "column %d of the stage cannot be compared without SQL", x.Column)
		}
		fold := c.piece.folds[x.Column]
		c.orders = append(c.orders, lane.Key{{Field: fold.By, Descending: fold.Op == lane.Least, NullsFirst: true}})
		c.extremes, c.label = append(c.extremes, x.Column), binary.AppendUvarint(c.label, uint64(x.Column))
		side.Columns[x.Column].Type, side.Folds[x.Column] = "BIGINT", piece.Max
		side.Columns, side.Folds = append(side.Columns, piece.Column{Name: fmt.Sprint("end of range ", i), Type: "BIGINT"}), append(side.Folds, piece.Max)
	}
	if c.outline, err = e.formOf(&side); err != nil {
		return nil, err
	}
	c.fields, c.outlineFields = duck.Fields(c.piece.types...), duck.Fields(c.outline.types...)
	return c, nil
}

// ranges gives the starts and ends of one extreme, in a block of an outline.
func (c *contest) ranges(b *lane.Block, extreme int) (starts, ends []int64) {
	return b.Lanes[c.outlineFields[c.extremes[extreme]].Lane+1].Ints, b.Lanes[c.outlineFields[len(c.fields)+extreme].Lane+1].Ints
}

func lanesOf(b *lane.Block, f lane.Field) []lane.Lane { return b.Lanes[f.Lane:][:f.Lanes] }

// A scale is sort keys in rising order, which divide all keys into ranges. Point i stands for the i'th key,
// counted from one. Point 0 is below every key, and the point after the last is above them all.
type scale [][]byte

// floor is the last point that is not above a key.
func (s scale) floor(key []byte) int64 {
	return int64(sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i], key) > 0 }))
}

// onto gives, for each point, the nearest ones of another scale that are not above it and not below it.
func (s scale) onto(other scale) (floors, ceilings []int64) {
	floors, ceilings = []int64{0}, []int64{0}
	for _, key := range s {
		at, _ := slices.BinarySearchFunc(other, key, bytes.Compare)
		floors, ceilings = append(floors, other.floor(key)), append(ceilings, int64(at)+1)
	}
	top := int64(len(other)) + 1
	return append(floors, top), append(ceilings, top)
}

// An entry is a piece or an outline that a task reads.
type entry struct {
	rows []lane.Extent
	// These are of an outline.
	scales  []scale // by extreme
	sum     []byte  // of the file
	verdict []lane.Extent
}

func (n *entry) isOutline() bool { return n.sum != nil }

func (n *entry) count() (rows int) {
	for _, block := range n.rows {
		rows += block.Rows
	}
	return rows
}

// sumOf ties a verdict to its outline, and a delivery to its verdict.
func sumOf(path string) ([]byte, error) {
	data, err := readsum.ReadFile(path)
	return binary.BigEndian.AppendUint64(nil, xxh3.Hash(data)), err
}

// open reads pieces and outlines. An outline may be followed by its verdict.
func (c *contest) open(paths []string) (entries []*entry, err error) {
	for _, path := range paths {
		files, err := openAll([]string{path})
		if err != nil {
			return nil, err
		}
		if isSliced(files[0]) { // it is a piece of two runs
			entries = append(entries, &entry{rows: blocksOf(files[:1], 0)}, &entry{rows: blocksOf(files[1:], 0)})
			continue
		} else if len(files) > 1 {
			return nil, errorf(Input, "read %s: %v", path, lane.ErrCorrupt)
		}
		file := files[0]
		n := &entry{rows: blocksOf(files, 0)}
		switch last := len(entries) - 1; {
		case len(file.Label) == 0:
		case bytes.Equal(file.Label, c.label):
			if n.scales, err = c.readScales(files); err == nil {
				n.sum, err = sumOf(path)
			}
		case last >= 0 && entries[last].isAnsweredBy(file):
			entries[last].verdict = n.rows
			continue
		default:
			err = errorf(Input, "%s is not a piece of this stage, an outline for its columns, or that outline's verdict", path)
		}
		if entries = append(entries, n); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (n *entry) isAnsweredBy(verdict *lane.File) bool {
	return n.isOutline() && bytes.Equal(verdict.Label, append([]byte{verdictMark}, n.sum...)) &&
		slices.EqualFunc(n.rows, verdict.Blocks, func(a, b lane.Extent) bool { return a.Rows == b.Rows && b.Tag == 0 })
}

// readAs reads a block, which must have these lanes.
func readAs(r *lane.Reader, e lane.Extent, kinds []lane.Kind) (*lane.Block, error) {
	b, err := r.Read(e)
	if err == nil && !slices.Equal(b.Kinds(), kinds) {
		err = fmt.Errorf("%w: they have other columns than their stage", lane.ErrCorrupt)
	}
	return b, err
}

func (c *contest) readScales(outline []*lane.File) ([]scale, error) {
	scales := make([]scale, len(c.extremes))
	for i := range scales {
		for _, extent := range blocksOf(outline, 1+i) {
			b, err := readAs(new(lane.Reader), extent, []lane.Kind{lane.Bytes})
			if err != nil {
				return nil, err
			}
			for row := range b.Rows {
				scales[i] = append(scales[i], b.Lanes[0].At(row))
			}
		}
	}
	return scales, nil
}

// scalesFor divides each extreme's values into ranges with about as many in each.
func (c *contest) scalesFor(n *entry) ([]scale, error) {
	if n.isOutline() {
		return n.scales, nil
	}
	ranges, samples := min(outlineRanges, n.count()/rowsPerRange), make([]scale, len(c.extremes))
	var reader lane.Reader
	for at, blocks := 0, min(sampledBlocks, len(n.rows)); at < blocks; at++ {
		b, err := readAs(&reader, n.rows[at*len(n.rows)/blocks], duck.Kinds(c.piece.types...))
		if err != nil {
			return nil, err
		}
		for i, order := range c.orders {
			var keys lane.Lane
			keys.SetKeys(b, order)
			for row := 0; row < b.Rows; row += max(1, b.Rows/(outlineRanges*sampledPerRange)) {
				samples[i] = append(samples[i], keys.At(row))
			}
		}
	}
	for i, sample := range samples {
		samples[i] = quantiles(sample, ranges)
	}
	return samples, nil
}

// quantiles cuts each point short, a byte after the first in which it differs from the one before.
func quantiles(sample scale, ranges int) (points scale) {
	slices.SortFunc(sample, bytes.Compare)
	for q := 1; q < ranges; q++ {
		before, key := sample[(q-1)*len(sample)/ranges], sample[q*len(sample)/ranges]
		same := 0
		for same < min(len(before), len(key)) && before[same] == key[same] {
			same++
		}
		if same < len(key) {
			points = append(points, key[:min(same+2, len(key))])
		}
	}
	return points
}

// A gauge reads entries as rows of an outline, with all their ranges on the same scales. Those have every
// point of every outline's, so it widens no range. Its blocks have each range's end, where a file has its width.
type gauge struct {
	*contest
	scales []scale
	reader lane.Reader
	rows   *lane.Block // from a piece
	keys   lane.Lane
}

func (c *contest) newGauge(entries []*entry, more []scale) *gauge {
	g := &gauge{contest: c, scales: make([]scale, len(c.extremes)), rows: c.outline.newBlock()}
	for i := range g.scales {
		var all scale
		for _, n := range append(slices.Clip(entries), &entry{scales: more}) {
			if n.scales != nil {
				all = append(all, n.scales[i]...)
			}
		}
		slices.SortFunc(all, bytes.Compare)
		g.scales[i] = slices.CompactFunc(all, bytes.Equal)
	}
	return g
}

// read gives a block that is good until the next call.
func (g *gauge) read(n *entry, e lane.Extent) (*lane.Block, error) {
	if !n.isOutline() {
		return g.readPiece(e)
	}
	b, err := readAs(&g.reader, e, g.rows.Kinds())
	if err != nil {
		return nil, err
	}
	for i, own := range n.scales {
		points, _ := own.onto(g.scales[i])
		starts, ends := g.ranges(b, i)
		for row, start := range starts {
			end := start + ends[row]
			if start < 0 || end <= start || end >= int64(len(points)) {
				return nil, fmt.Errorf("%w: an outline has a range that is not on its scale", lane.ErrCorrupt)
			}
			starts[row], ends[row] = points[start], points[end]
		}
	}
	return b, nil
}

func (g *gauge) readPiece(e lane.Extent) (*lane.Block, error) {
	b, err := readAs(&g.reader, e, duck.Kinds(g.piece.types...))
	if err != nil {
		return nil, err
	}
	g.rows.Reset()
	g.rows.Rows = b.Rows
	for column, field := range g.outlineFields {
		if column >= len(g.fields) || slices.Contains(g.extremes, column) {
			g.rows.Lanes[field.Lane+1].Extend(b.Rows)
		} else {
			copy(lanesOf(g.rows, field), lanesOf(b, g.fields[column]))
		}
	}
	for i, order := range g.orders {
		g.keys.SetKeys(b, order)
		starts, ends := g.ranges(g.rows, i)
		for row := range starts {
			starts[row] = g.scales[i].floor(g.keys.At(row))
			ends[row] = starts[row] + 1
		}
	}
	return g.rows, nil
}

// outline merges pieces and outlines into one outline, on the scales of the largest.
func (e *engine) outline(t *Task, c *contest) (Result, error) {
	entries, err := c.open(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	scales, err := c.scalesFor(slices.MaxFunc(entries, func(a, b *entry) int { return cmp.Compare(a.count(), b.count()) }))
	if err != nil {
		return Result{}, err
	}
	file, g := lane.NewWriter(t.output(0), c.label), c.newGauge(entries, scales)
	for i, points := range scales {
		b := &lane.Block{Rows: len(points), Lanes: []lane.Lane{{Kind: lane.Bytes}}}
		for _, key := range points {
			b.Lanes[0].Add(key)
		}
		if err := file.Write(1+i, b, lane.Tight); err != nil {
			return Result{}, err
		}
	}
	from, runs := map[lane.Extent]*entry{}, [][]lane.Extent{}
	for _, n := range entries {
		for _, extent := range n.rows {
			from[extent] = n
		}
		runs = append(runs, n.rows)
	}
	m := e.newMerger(t, c.outline)
	defer m.removeSpills()
	m.decode = func(extent lane.Extent) (*lane.Block, error) {
		if n := from[extent]; n != nil {
			return g.read(n, extent)
		}
		return m.reader.Read(extent) // it was spilled
	}
	out := &pieceWriter{files: []*lane.Writer{file}, pending: c.outline.newBlock(), folder: lane.Folder{Folds: c.outline.folds}, coding: t.linkCoding()}
	out.finish = func(b *lane.Block) { g.coarsen(b, scales) }
	if err := m.merge(runs, out.add); err != nil {
		return Result{}, err
	}
	if err := out.flush(); err != nil {
		return Result{}, err
	}
	return closeAll(out.files)
}

// coarsen widens each range to the nearest points of other scales, and gives it as a start and a width.
func (g *gauge) coarsen(b *lane.Block, scales []scale) {
	for i, fine := range g.scales {
		floors, ceilings := fine.onto(scales[i])
		starts, ends := g.ranges(b, i)
		for row, start := range starts {
			starts[row], ends[row] = floors[start], ceilings[ends[row]]-floors[start]
		}
	}
}
