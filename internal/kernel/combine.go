package kernel

import (
	"fmt"
	"sort"

	"braid/internal/kernel/lane"
)

func (e *engine) combine(t *Task) (Result, error) {
	inputs, err := openAll(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	files := newFiles(t)
	for i := range t.Stage.Sides {
		if blocks := blocksOf(inputs, i); len(blocks) > 0 {
			out := &pieceWriter{side: i, files: files, finder: newFinder(t.Bounds)}
			if err := e.combineSide(t, blocks, out); err != nil {
				return Result{}, err
			}
		}
	}
	return closeAll(files)
}

func (e *engine) combineSide(t *Task, blocks []lane.Extent, out *pieceWriter) error {
	side := &t.Stage.Sides[out.side]
	k, err := e.newKeyed(side)
	if err != nil {
		return err
	}
	s, rows := &scope{engine: e}, "input"
	if err := s.defineRows("input", side.Columns, blocks); err != nil {
		return err
	}
	if program := t.Stage.Program; program != nil && program.Combiner != "" {
		if s, err = s.throughCombiner(t, blocks); err != nil {
			return err
		}
	}
	if side.Combine != "" {
		rows = "(" + shaped(side.Columns, side.Combine) + ")"
	}
	out.pending = withoutKeys(k.block)
	sorted := &sorter{rows: k.block, expected: int(s.sources[0].Rows), runBytes: runBytes(e.memory), path: out.files[0].Path + ".runs"}
	if err := s.stream(fmt.Sprintf("SELECT *, %s FROM %s", k.key, rows), k.types, k.block, sorted.spillIfFull); err != nil {
		return err
	}
	if err := sorted.finish(out.add); err != nil {
		return err
	}
	return out.flush()
}

// A pieceWriter takes one side's rows in key order, and writes each to its group's piece.
type pieceWriter struct {
	side    int
	files   []*lane.Writer
	finder  *finder
	group   int
	pending *lane.Block
}

func (w *pieceWriter) add(b *lane.Block) error {
	keys := keysOf(b)
	for lo, hi := 0, 0; lo < b.Rows; lo = hi {
		g := w.finder.group(keys.At(lo))
		hi = lo + sort.Search(b.Rows-lo, func(i int) bool { return w.finder.group(keys.At(lo+i)) > g })
		if g != w.group || isFull(w.pending) {
			if err := w.flush(); err != nil {
				return err
			}
		}
		w.group = g
		w.pending.Append(b, lo, hi)
	}
	return nil
}

func (w *pieceWriter) flush() error {
	defer w.pending.Reset()
	return w.files[w.group].Write(w.side, w.pending, lane.Tight)
}
