package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// This file makes the bases that a part is packed against, from the pieces and slices that both sites have.
//
// A patch names base rows by their places, so a base must be the same at both sites, whose slots may differ in memory.
// The order of ties and of float additions depends on where a sort spills, and DuckDB's order of rows on whether it does.
// So the sizes here are constants, and DuckDB gets so few rows at a time that it does not spill. See journal/slices-twin.md.
const (
	baseRunBytes, baseMergeBytes = 32 << 20, 64 << 20
	baseChunkBytes               = 8 << 20
	// maxBaseBytes is within what a lane can address. A larger base is cut short.
	maxBaseBytes = 3 << 30
)

var errEnough = errors.New("the rows are too many to hold")

// A baseMaker serves one Pack or Unpack.
type baseMaker struct {
	*engine
	task   *Task
	pieces []*lane.File
	inner  bool                // as in packLabel
	sorted map[int]*lane.Block // by side, with keys
	spools []*lane.Spool
}

// newBaseMaker's caller must close it, after the last use of any base.
func (e *engine) newBaseMaker(t *Task, inner bool) (*baseMaker, error) {
	pieces, err := openAll(t.Inputs[1:])
	return &baseMaker{engine: e, task: t, pieces: pieces, inner: inner, sorted: map[int]*lane.Block{}}, err
}

func (m *baseMaker) close() {
	for _, s := range m.spools {
		_ = s.Close() // the task's folder goes in the end
	}
}

// hold gathers what a function gives into one block. If that is too much, it gives the first rows, and whole is false.
func (m *baseMaker) hold(kinds []lane.Kind, give rowGiver) (_ *lane.Block, whole bool, _ error) {
	s := lane.NewSpool(kinds, filepath.Join(m.task.Dir, fmt.Sprint(len(m.spools), ".spool")), runBytes(m.memory)/2)
	m.spools = append(m.spools, s)
	err := give(func(b *lane.Block) error {
		if s.Size+b.Size() > maxBaseBytes {
			return errEnough
		}
		return s.Add(b)
	})
	if whole = err == nil; !whole && !errors.Is(err, errEnough) {
		return nil, false, err
	}
	rows, err := s.Block()
	return rows, whole, err
}

// base gives a side's rows, combined, or what the stage's Reduce makes of all sides.
func (m *baseMaker) base(side int) (lane.Table, error) {
	stage := m.task.Stage
	if side == reduced {
		views := make([]string, len(stage.Sides))
		for i := range views {
			views[i] = fmt.Sprint("side", i)
		}
		return m.query(stage.Reduce, stage.Wholes, stage.Columns, 0, views...)
	}
	f, err := m.formOf(&stage.Sides[side])
	if err != nil {
		return nil, err
	}
	if s := stage.Sides[side]; !f.merges && s.Combine != "" {
		return m.query(s.Combine, nil, s.Columns, side, "input")
	}
	rows, err := m.side(side)
	if err != nil {
		return nil, err
	}
	return rows.Columns(widthsOf(f.types)), nil
}

// side gives a side's rows with their keys, in the order and as folded as they would be in one piece.
func (m *baseMaker) side(i int) (*lane.Block, error) {
	if rows := m.sorted[i]; rows != nil {
		return rows, nil
	}
	f, err := m.formOf(&m.task.Stage.Sides[i])
	if err != nil {
		return nil, err
	}
	folder, folded := f.keyedFolder(), f.newKeyedBlock()
	m.sorted[i], _, err = m.hold(folded.Kinds(), func(add func(*lane.Block) error) error {
		return m.sortSide(i, f, func(rows lane.Sorted) error {
			folded.Reset()
			folder.Take(folded, rows, len(rows.Order))
			f.levelFloats(folded)
			return add(folded)
		})
	})
	return m.sorted[i], err
}

func (m *baseMaker) sortSide(i int, f form, each func(lane.Sorted) error) error {
	sorted := m.newSorter(m.task, f)
	defer sorted.close()
	if m.inner { // Combine has seen that there is such a range, and that it does not matter where the sort spills
		sorted.keys, _ = f.innerRange(m.task.Keys)
		sorted.slot = m.memory
	} else {
		sorted.runBytes, sorted.memory, sorted.keys = baseRunBytes, baseMergeBytes, m.task.Keys
	}
	if err := errors.Join(m.addPieces(i, sorted), m.addSlices(i, sorted)); err != nil {
		return err
	}
	return sorted.byWholeKeys(sorted.finish, each)
}

func (m *baseMaker) addPieces(i int, to *sorter) error {
	if to.merges {
		to.spilled = runsOf(m.pieces, i)
		return nil
	}
	s, side := &scope{engine: m.engine}, &m.task.Stage.Sides[i]
	if err := s.defineRows("input", side.Columns, blocksOf(m.pieces, i)); err != nil {
		return err
	}
	return s.streamKeyed(side, to.form, "FROM input", to.add)
}

// addSlices adds those of the slices' rows that are in the group.
func (m *baseMaker) addSlices(i int, to *sorter) error {
	if m.task.SlicesIn != "" {
		return m.addSlicedRun(i, to)
	}
	if i >= len(m.task.Slices) || len(m.task.Slices[i]) == 0 {
		return nil
	}
	paths := m.task.Slices[i]
	runs := []piece.StoredRun{{Parts: len(paths)}}
	if i < len(m.task.Runs) {
		runs = m.task.Runs[i]
	}
	for _, run := range runs {
		if run.Parts < 0 || run.Parts > len(paths) {
			return errorf(Input, "a task lacks some of %d parts of slices", run.Parts)
		}
		s, query, err := m.slicedRows(i, paths[:run.Parts], run, to.form)
		if err != nil {
			return err
		}
		if err := s.streamKeyed(&m.task.Stage.Sides[i], to.form, query, to.addWithin()); err != nil {
			return err
		}
		paths = paths[run.Parts:]
	}
	return nil
}

// slicedRows is a query for what a side makes of some parts. It maps them if they hold the table's rows.
func (m *baseMaker) slicedRows(i int, paths []string, run piece.StoredRun, f form) (s *scope, query string, err error) {
	side := &m.task.Stage.Sides[i]
	if paths, err = m.admit(paths); err != nil {
		return nil, "", err
	}
	if run.Stored == nil {
		query, err = m.sliceRows(paths, side, f, m.task.Keys)
		return &scope{engine: m.engine}, query, err
	}
	within := "true"
	if column := m.task.Stage.LeadingColumn(i); column != "" {
		if within, err = m.leadingWithin(sqltext.Name(column), side, f, m.task.Keys); err != nil {
			return nil, "", err
		}
	}
	rows, err := m.readCopy(paths, run.Stored, run.Masks, side.Scan)
	if err != nil {
		return nil, "", err
	}
	s = &scope{engine: m.engine}
	s.define("input", "FROM ("+rows+") WHERE "+within)
	return s, shaped(side.Columns, side.Map), s.defineWholes(side.Wholes, m.task.Wholes)
}

// addSlicedRun adds the slices' rows from the piece that they were combined into.
func (m *baseMaker) addSlicedRun(i int, to *sorter) error {
	files, err := openAll([]string{m.task.SlicesIn})
	if err == nil && isSliced(files[0]) {
		to.spilled = append(to.spilled, runsOf(files[:1], i)...)
	}
	return err
}

// addWithin is add for only the rows that have the sorter's keys.
func (s *sorter) addWithin() func(*lane.Block) error {
	keys, kept := s.keys, s.newKeyedBlock()
	var within []int32
	return func(b *lane.Block) error {
		within = within[:0]
		for row := range b.Rows {
			if key := keysOf(b).At(row); bytes.Compare(key, keys.From) >= 0 && (len(keys.Before) == 0 || bytes.Compare(key, keys.Before) < 0) {
				within = append(within, int32(row))
			}
		}
		if len(within) == b.Rows {
			return s.add(b)
		}
		kept.Reset()
		kept.Gather(b, within)
		return s.add(kept)
	}
}

// query runs SQL that treats each key by itself, on a range of keys at a time. The views are of the sides from the first on.
func (m *baseMaker) query(sql string, wholes []piece.ID, columns []piece.Column, first int, views ...string) (lane.Table, error) {
	types, err := typesOf(m.db, columns)
	if err != nil {
		return nil, err
	}
	runs := make([]*run, len(views))
	for i := range runs {
		rows, err := m.side(first + i)
		if err != nil {
			return nil, err
		}
		runs[i] = &run{block: rows}
	}
	rows, _, err := m.hold(duck.Kinds(types...), func(add func(*lane.Block) error) error {
		for counts := nextChunk(runs); counts != nil; counts = nextChunk(runs) {
			s := &scope{engine: m.engine}
			if err := s.defineWholes(wholes, m.task.Wholes); err != nil {
				return err
			}
			for i, r := range runs {
				if err := s.defineHeld(views[i], m.task.Stage.Sides[first+i].Columns, r.block, r.row, r.row+counts[i]); err != nil {
					return err
				}
				r.row += counts[i]
			}
			if err := s.rows(shaped(columns, sql), types)(add); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows.Columns(widthsOf(types)), nil
}

// nextChunk counts each run's rows in the next range of keys. It gives nil at the end.
func nextChunk(runs []*run) (counts []int) {
	var last []byte
	for _, r := range runs {
		if most := baseChunkBytes * r.block.Rows / (r.block.Size() + 1); most < r.left() && (last == nil || bytes.Compare(r.key(most), last) < 0) {
			last = r.key(most)
		}
	}
	total := 0
	for _, r := range runs {
		n := sort.Search(r.left(), func(i int) bool { return last != nil && bytes.Compare(r.key(i), last) > 0 })
		counts, total = append(counts, n), total+n
	}
	if total == 0 {
		return nil
	}
	return counts
}

// defineHeld makes a view of a block's rows from lo up to hi.
func (s *scope) defineHeld(name string, columns []piece.Column, rows *lane.Block, lo, hi int) error {
	if err := s.defineRows(name, columns, nil); err != nil {
		return err
	}
	source := s.sources[len(s.sources)-1]
	source.Rows = int64(hi - lo)
	source.Open = func([]bool) func() (*lane.Block, error) {
		chunk, at := lane.NewBlock(duck.Kinds(source.Types...)), lo
		return func() (*lane.Block, error) {
			if chunk.Reset(); at == hi {
				return nil, nil
			}
			chunk.Append(rows, at, min(at+duck.ChunkRows, hi))
			at += chunk.Rows
			return chunk, nil
		}
	}
	return nil
}
