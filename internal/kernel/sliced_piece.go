package kernel

// A site that reads slices makes a piece that is mostly their rows, and that nearly always stays there to be reduced.
// So Combine writes those rows as a run of their own, ahead of the others. That run is coded quickly, and Pack takes it
// for its base in place of reading and mapping the slices again. See journal/sliced-pieces.md.

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

const (
	slicedLabel = "sliced"
	// leastQuickRows are worth a second Combine, should their piece have to cross a link after all.
	leastQuickRows = 4096
	// A base orders up to mostTiedRows of one key by their values, unless they take mostTiedBytes.
	mostTiedRows, mostTiedBytes = 1 << 16, 32 << 20
)

func isSliced(file *lane.File) bool { return string(file.Label) == slicedLabel }

// combineApart takes inputs that are in the order of their labels.
func (c combiner) combineApart(inputs []*lane.File) (Result, error) {
	t := c.task
	from := sort.Search(len(inputs), func(i int) bool { return bytes.Compare(inputs[i].Label, t.SlicesFrom) >= 0 })
	forms := make([]form, len(t.Stage.Sides))
	for i := range forms {
		var err error
		if forms[i], err = c.formOf(&t.Stage.Sides[i]); err != nil {
			return Result{}, err
		}
	}
	files, runs := newFiles(t, []byte(slicedLabel)), make([]slicedRun, len(t.Bounds)+1)
	for g := range runs {
		keys := t.Bounds.Range(g)
		if g == 0 {
			keys.From = t.Keys.From
		}
		if g == len(t.Bounds) {
			keys.Before = t.Keys.Before
		}
		runs[g] = newSlicedRun(forms, keys)
	}
	if err := c.combineSides(inputs[from:], files, runs); err != nil {
		return Result{}, err
	}
	for g, file := range files {
		file.Join(runs[g].label())
	}
	if err := c.combineSides(inputs[:from], files, nil); err != nil {
		return Result{}, err
	}
	result, err := closeAll(files)
	for g := range result.Outputs {
		result.Outputs[g].IsBase = runs[g].isBase()
		if r := &runs[g]; r.quick > 0 {
			result.Outputs[g].Tight = max(1, files[g].Size-r.quick+r.tight)
		}
	}
	return result, err
}

// A slicedRun is what Combine learns of one group's rows from slices, as it writes them.
type slicedRun struct {
	sides []slicedSide
	// unlike says that the second site could make another base of the same slices.
	unlike bool
	// Of its rows, below and above lie outside the inner range.
	rows, below, above int
	// quick is the bytes of the blocks that are coded quickly, and tight about what they would take otherwise.
	quick, tight int64
}

type slicedSide struct {
	form
	inner    piece.Range
	last     []byte // key
	tied     int    // rows with it so far
	rowBytes float64
}

func newSlicedRun(forms []form, keys piece.Range) (r slicedRun) {
	for _, f := range forms {
		inner, ok := f.innerRange(keys)
		r.sides, r.unlike = append(r.sides, slicedSide{form: f, inner: inner}), r.unlike || !ok || !f.combinesOneWay()
	}
	return r
}

// isBase also requires that the base would lack few of the rows.
func (r *slicedRun) isBase() bool { return !r.unlike && r.below+r.above <= max(r.rows/16, 64) }

// A stretch is some rows that follow each other.
type stretch struct{ From, Rows int }

// label is that of the file which follows the run, and has the piece's other rows.
func (r *slicedRun) label() []byte {
	if r.rows == 0 || !r.isBase() {
		return nil
	}
	text, _ := json.Marshal(stretch{r.below, max(r.rows-r.below-r.above, 0)}) // numbers cannot fail
	return text
}

// innerStretch says where the inner range lies in a piece's sliced run, if that has one side and no folds. It gives nil if there is no such run.
func innerStretch(path string) (s *stretch, err error) {
	files, err := openAll([]string{path})
	if err != nil || len(files) != 2 || len(files[1].Label) == 0 {
		return nil, err
	} else if json.Unmarshal(files[1].Label, &s) != nil {
		return nil, errorf(Input, "read %s: %v", path, lane.ErrCorrupt)
	}
	return s, nil
}

// see is shown all of the rows, in order.
func (r *slicedRun) see(side int, rows lane.Sorted) {
	s, n := &r.sides[side], len(rows.Order)
	if r.unlike || n == 0 {
		return
	}
	place := func(key piece.Key) int {
		return sort.Search(n, func(i int) bool { return bytes.Compare(rows.Key(i), key) >= 0 })
	}
	if r.rows, r.below = r.rows+n, r.below+place(s.inner.From); len(s.inner.Before) > 0 {
		r.above += n - place(s.inner.Before)
	}
	if s.folds != nil {
		return
	}
	// The margin is for the rows that a base gets from pieces, and for rows of uneven width.
	most := min(mostTiedRows, mostTiedBytes*rows.Block.Rows/(rows.Block.Size()+1)) / 4
	for i, tied := range rows.Tied {
		if i == 0 && !bytes.Equal(rows.Key(0), s.last) || i > 0 && !tied {
			s.tied = 0
		}
		s.tied++
		r.unlike = r.unlike || s.tied > most
	}
	s.last = append(s.last[:0], rows.Key(n-1)...)
}

func (r *slicedRun) write(file *lane.Writer, side int, b *lane.Block, coding lane.Coding) error {
	s := &r.sides[side]
	if coding != lane.Quick && s.rowBytes == 0 && b.Rows >= leastQuickRows {
		sample := s.newBlock()
		sample.Append(b, 0, leastQuickRows/4)
		s.rowBytes = float64(len(lane.Encode(nil, sample, lane.Tight))) / float64(sample.Rows)
	}
	if s.rowBytes == 0 {
		return file.Write(side, b, coding)
	}
	before := file.Size
	err := file.Write(side, b, lane.Quick)
	r.quick, r.tight = r.quick+file.Size-before, r.tight+int64(s.rowBytes*float64(b.Rows))
	return err
}

// combinesOneWay reports whether the side's combined rows have the same values however they were divided among
// tasks, but for what levelFloats removes. A sum of floats has not, nor has a value that is picked from among ties.
func (f form) combinesOneWay() bool {
	return f.merges && !slices.ContainsFunc(f.folds, func(fold lane.Fold) bool {
		return fold.Op == lane.Any || fold.By != fold.Field || fold.Op == lane.Sum && fold.Form == lane.Double
	})
}

// levelFloats writes zero and NaN in one way each, since a fold keeps whichever it met first. That makes rows alike and not right, which is all that a base needs.
func (f form) levelFloats(b *lane.Block) {
	for _, fold := range f.folds {
		if fold.Form != lane.Double {
			continue
		}
		floats := b.Lanes[fold.Lane+1].Ints
		for i, bits := range floats {
			if value := math.Float64frombits(uint64(bits)); value == 0 {
				floats[i] = 0
			} else if math.IsNaN(value) {
				floats[i] = int64(math.Float64bits(math.NaN()))
			}
		}
	}
}

// innerRange leaves out of a group the keys that begin with the same term as one of its bounds. A copy's parts are
// divided by a key that shares only that term with the stage's, so those rows may lie in parts that do not overlap the group.
func (f form) innerRange(keys piece.Range) (inner piece.Range, ok bool) {
	from, before := f.key.FirstTerm(keys.From), f.key.FirstTerm(keys.Before)
	if from != nil {
		inner.From = append(slices.Clip(from), math.MaxUint8) // no term begins with that
	}
	inner.Before = before
	return inner, (from == nil) == (len(keys.From) == 0) && (before == nil) == (len(keys.Before) == 0)
}

// wholeKeys passes on sorted rows so that those of one key come together, wherever a merge's windows have ended.
type wholeKeys struct {
	held  *lane.Block // the rows of the last key so far
	order lane.Sorter
	each  func(lane.Sorted) error
}

// byWholeKeys runs a merge so that its order depends on the rows alone, as long as no key has too many.
func (m *merger) byWholeKeys(merge func(each func(lane.Sorted) error) error, each func(lane.Sorted) error) error {
	m.order.BreakTies, m.order.Totally = m.folds == nil, m.folds == nil
	w := &wholeKeys{m.newKeyedBlock(), lane.Sorter{BreakTies: m.order.BreakTies, Totally: m.order.Totally}, each}
	if err := merge(w.add); err != nil {
		return err
	}
	return w.flush()
}

func (w *wholeKeys) add(rows lane.Sorted) error {
	place := func(key []byte, least int) int {
		return sort.Search(len(rows.Order), func(i int) bool { return bytes.Compare(rows.Key(i), key) >= least })
	}
	if w.held.Rows > 0 {
		var more lane.Sorted
		more, rows = rows.Split(place(keysOf(w.held).At(0), 1))
		w.held.Gather(more.Block, more.Order)
	}
	if len(rows.Order) == 0 && w.held.Rows <= mostTiedRows && w.held.Size() <= mostTiedBytes {
		return nil
	} else if err := w.flush(); err != nil || len(rows.Order) == 0 {
		return err
	}
	rows, last := rows.Split(place(rows.Key(len(rows.Order)-1), 0))
	w.held.Gather(last.Block, last.Order)
	return w.each(rows)
}

func (w *wholeKeys) flush() error {
	defer w.held.Reset()
	return w.each(w.order.Sort(w.held))
}
