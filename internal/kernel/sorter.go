package kernel

import (
	"os"

	"braid/internal/kernel/lane"
)

// A sorter orders keyed rows, in runs on disk if they are many.
type sorter struct {
	merger
	rows     *lane.Block
	runBytes int // are sorted at once
	spilled  [][]lane.Extent
}

func (e *engine) newSorter(t *Task, f form) *sorter {
	return &sorter{merger: e.newMerger(t, f), rows: f.newKeyedBlock(), runBytes: runBytes(e.memory)}
}

func (s *sorter) add(b *lane.Block) error {
	const perRow = 37 // in lane.Sorter
	if s.rows.Append(b, 0, b.Rows); s.rows.Size()+perRow*s.rows.Rows < s.runBytes {
		return nil
	}
	return s.spillRows()
}

func (s *sorter) spillRows() error {
	defer s.rows.Reset()
	run, err := s.spill(func(each func(lane.Sorted) error) error { return each(s.order.Sort(s.rows)) })
	s.spilled = append(s.spilled, run)
	return err
}

// finish gives all rows in order, some at a time.
func (s *sorter) finish(each func(lane.Sorted) error) error {
	if s.spilled == nil {
		return each(s.order.Sort(s.rows))
	}
	if err := s.spillRows(); err != nil {
		return err
	}
	s.rows = nil
	return s.merge(s.spilled, each)
}

// A sortedWriter takes rows in key order, and writes them in small blocks. A combine reads
// whole blocks, and a merge holds one of each run, so these sizes bound what the one wastes and the other needs.
type sortedWriter struct {
	file    *lane.Writer
	tag     int
	pending *lane.Block
	// withKeys stores each row's key beside it.
	withKeys bool
	// see, if it is set, is shown each block, with its keys.
	see func(*lane.Block)
}

const sortedRows, sortedBytes = 1024, 128 << 10

func (w *sortedWriter) add(rows lane.Sorted) error {
	// Rows may be of any width, so the bytes are counted after every few.
	few := min(sortedRows, 1+sortedBytes/2*rows.Block.Rows/(rows.Block.Size()+1))
	for len(rows.Order) > 0 {
		var some lane.Sorted
		some, rows = rows.Split(min(len(rows.Order), few, sortedRows-w.pending.Rows))
		if w.pending.Gather(some.Block, some.Order); w.pending.Rows == sortedRows || w.pending.Size() >= sortedBytes {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *sortedWriter) flush() error {
	b, keys := w.pending, keysOf(w.pending)
	if b.Rows == 0 {
		return nil
	}
	defer b.Reset()
	if w.see != nil {
		w.see(b)
	}
	if !w.withKeys {
		b = withoutKeys(b)
	}
	return w.file.WriteSorted(w.tag, b, keys.At(0), keys.At(b.Rows-1))
}

func (w *sortedWriter) close() error {
	if err := w.flush(); err != nil {
		return err
	}
	return w.file.Close()
}

// spill writes what a function gives as a run, which lasts until removeSpills.
func (m *merger) spill(give func(each func(lane.Sorted) error) error) ([]lane.Extent, error) {
	path := m.spillPath()
	m.spills = append(m.spills, path)
	w := &sortedWriter{file: lane.NewWriter(path, nil), pending: m.newKeyedBlock(), withKeys: m.key == nil}
	if err := give(w.add); err != nil {
		return nil, err
	}
	if err := w.close(); err != nil {
		return nil, err
	}
	files, err := openAll([]string{path})
	return blocksOf(files, 0), err
}

func (m *merger) removeSpills() {
	for _, path := range m.spills {
		_ = os.Remove(path) // the task's folder goes in the end
	}
}
