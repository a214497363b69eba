package kernel

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

// A combiner runs a Combine.
type combiner struct {
	*engine
	task *Task
}

func (c combiner) combine() (Result, error) {
	t := c.task
	inputs, err := openAll(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	slices.SortStableFunc(inputs, func(a, b *lane.File) int { return bytes.Compare(a.Label, b.Label) })
	if t.SlicesFrom != nil {
		return c.combineApart(inputs)
	}
	files := newFiles(t, nil)
	if err := c.combineSides(inputs, files, nil); err != nil {
		return Result{}, err
	}
	return closeAll(files)
}

// combineSides adds the inputs' rows to each group's file. If they come from slices, it is given a slicedRun for each.
func (c combiner) combineSides(inputs []*lane.File, files []*lane.Writer, sliced []slicedRun) error {
	t := c.task
	for side := range t.Stage.Sides {
		if runs := runsOf(inputs, side); len(runs) > 0 {
			out := &pieceWriter{side: side, files: files, coding: t.linkCoding(), bounds: t.Bounds, sliced: sliced}
			if err := c.combineSide(runs, out); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c combiner) combineSide(runs [][]lane.Extent, out *pieceWriter) error {
	t := c.task
	side := out.side
	f, err := c.formOf(&t.Stage.Sides[side])
	if err != nil {
		return err
	}
	out.pending, out.folder = f.newBlock(), lane.Folder{Folds: f.folds}
	sorted := c.newSorter(t, f)
	defer sorted.close()
	sorted.keys, sorted.order.BreakTies = t.Keys, f.folds == nil
	merge := func(each func(lane.Sorted) error) error { return sorted.merge(runs, each) }
	if f.merges && out.sliced != nil {
		err = sorted.byWholeKeys(merge, out.add)
	} else if f.merges {
		err = merge(out.add)
	} else if err = c.combineBySQL(&t.Stage.Sides[side], f, slices.Concat(runs...), sorted.add); err == nil {
		err = sorted.finish(out.add)
	}
	if err != nil {
		return err
	}
	return out.flush()
}

// combineBySQL is for the sides that cannot be merged. It gives keyed rows, in any order.
func (c combiner) combineBySQL(side *piece.Side, f form, blocks []lane.Extent, each func(*lane.Block) error) error {
	t := c.task
	within, err := c.withinSQL(side, t.Keys)
	if err != nil {
		return err
	}
	defineInput := func(s *scope, name string) error {
		err := s.defineRows("all_"+name, side.Columns, blocks)
		s.define(name, "FROM all_"+name+" WHERE "+within)
		return err
	}
	s, rows := &scope{engine: c.engine}, "FROM input"
	if err := defineInput(s, "input"); err != nil {
		return err
	}
	if program := t.Stage.Program; program != nil && program.Combiner != "" {
		if s, err = s.throughCombiner(t, defineInput); err != nil {
			return err
		}
	}
	if side.Combine != "" {
		rows = shaped(side.Columns, side.Combine)
	}
	return s.streamKeyed(side, f, rows, each)
}

// withinSQL is the condition that a row's key lies in a range.
func (e *engine) withinSQL(side *piece.Side, keys piece.Range) (string, error) {
	if len(keys.From)+len(keys.Before) == 0 {
		return "true", nil
	}
	key, err := e.keySQL(side)
	within := fmt.Sprintf("%s >= from_hex('%x')", key, keys.From)
	if len(keys.Before) > 0 {
		within += fmt.Sprintf(" AND %s < from_hex('%x')", key, keys.Before)
	}
	return within, err
}

// A pieceWriter takes one side's rows in key order, folds them, and writes each to its group's piece.
type pieceWriter struct {
	side    int
	files   []*lane.Writer
	coding  lane.Coding
	bounds  piece.Bounds
	folder  lane.Folder
	group   int
	pending *lane.Block
	// finish, if it is set, may change each block before it is written.
	finish func(*lane.Block)
	// sliced is set, by group, if the rows come from slices.
	sliced []slicedRun
}

func (w *pieceWriter) add(rows lane.Sorted) error {
	few := min(windowRows, 1+blockBytes/4*rows.Block.Rows/(rows.Block.Size()+1))
	for len(rows.Order) > 0 {
		if g := w.bounds.Group(rows.Key(0)); g != w.group || isFull(w.pending) {
			if err := w.flush(); err != nil {
				return err
			}
			w.group = g
		}
		n := len(rows.Order)
		if w.group < len(w.bounds) {
			n = sort.Search(n, func(i int) bool { return bytes.Compare(rows.Key(i), w.bounds[w.group]) >= 0 })
		}
		rest := w.folder.Take(w.pending, rows, min(n, few))
		if taken, _ := rows.Split(len(rows.Order) - len(rest.Order)); w.sliced != nil {
			w.sliced[w.group].see(w.side, taken)
		}
		rows = rest
	}
	return nil
}

func (w *pieceWriter) flush() error {
	defer w.pending.Reset()
	if w.finish != nil {
		w.finish(w.pending)
	}
	if w.sliced != nil {
		return w.sliced[w.group].write(w.files[w.group], w.side, w.pending, w.coding)
	}
	return w.files[w.group].Write(w.side, w.pending, w.coding)
}
