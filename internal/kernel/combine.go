package kernel

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

func (e *engine) combine(t *Task) (Result, error) {
	inputs, err := openAll(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	slices.SortStableFunc(inputs, func(a, b *lane.File) int { return bytes.Compare(a.Label, b.Label) })
	if t.SlicesFrom != nil {
		return e.combineApart(t, inputs)
	}
	files := newFiles(t, nil)
	if err := e.combineSides(t, inputs, files, nil); err != nil {
		return Result{}, err
	}
	return closeAll(files)
}

// combineSides adds the inputs' rows to each group's file. If they come from slices, it is given a slicedRun for each.
func (e *engine) combineSides(t *Task, inputs []*lane.File, files []*lane.Writer, sliced []slicedRun) error {
	for side := range t.Stage.Sides {
		if runs := runsOf(inputs, side); len(runs) > 0 {
			out := &pieceWriter{side: side, files: files, coding: t.linkCoding(), bounds: t.Bounds, sliced: sliced}
			if err := e.combineSide(t, runs, out); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *engine) combineSide(t *Task, runs [][]lane.Extent, out *pieceWriter) error {
	side := out.side
	f, err := e.formOf(&t.Stage.Sides[side])
	if err != nil {
		return err
	}
	out.pending, out.folder = f.newBlock(), lane.Folder{Folds: f.folds}
	sorted := e.newSorter(t, f)
	defer sorted.close()
	sorted.keys, sorted.order.BreakTies = t.Keys, f.folds == nil
	if f.merges {
		err = sorted.merge(runs, out.add)
	} else if err = e.combineBySQL(t, &t.Stage.Sides[side], f, slices.Concat(runs...), sorted.add); err == nil {
		err = sorted.finish(out.add)
	}
	if err != nil {
		return err
	}
	return out.flush()
}

// combineBySQL is for the sides that cannot be merged. It gives keyed rows, in any order.
func (e *engine) combineBySQL(t *Task, side *piece.Side, f form, blocks []lane.Extent, each func(*lane.Block) error) error {
	within, err := e.withinSQL(side, t.Keys)
	if err != nil {
		return err
	}
	defineInput := func(s *scope, name string) error {
		err := s.defineRows("all_"+name, side.Columns, blocks)
		s.define(name, "FROM all_"+name+" WHERE "+within)
		return err
	}
	s, rows := &scope{engine: e}, "FROM input"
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
