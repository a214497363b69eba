package kernel

import (
	"os"

	"braid/internal/kernel/lane"
)

// A sorter orders keyed rows. It sorts and folds a window's worth at a time, while those are in the processor's cache,
// and merges these short runs in the end. If the rows are too many for memory, it makes longer runs on disk.
type sorter struct {
	merger
	unsorted, folded *lane.Block
	folder           lane.Folder
	arena            lane.Arena
	runs             []*lane.Narrow // in the arena
	// size is the bytes of those runs, and runBytes the most.
	size, runBytes int
	// slot, if it is set, is the task's memory. runBytes then grows into what is unused of that, so where the sorter spills may differ from run to run.
	slot    int64
	spilled [][]lane.Extent
	// beganWithFewKeys says that folding has left under half of the first window.
	beganWithFewKeys bool
}

// newSorter's caller must call close.
func (e *engine) newSorter(t *Task, f form) *sorter {
	return &sorter{
		merger: e.newMerger(t, f), unsorted: f.newKeyedBlock(), folded: f.newKeyedBlock(), folder: f.keyedFolder(),
		runBytes: runBytes(e.memory),
	}
}

func (s *sorter) close() {
	s.arena.Release()
	s.removeSpills()
}

func (s *sorter) add(b *lane.Block) error {
	if s.unsorted.Append(b, 0, b.Rows); s.unsorted.Rows < windowRows && s.unsorted.Size() < windowBytes {
		return nil
	}
	if err := s.endRun(); err != nil || s.size < s.runBytes {
		return err
	}
	if s.runBytes += moreRunBytes(s.slot, s.runBytes); s.size < s.runBytes {
		return nil
	}
	return s.spillRuns()
}

func (s *sorter) endRun() error {
	defer s.unsorted.Reset()
	s.folded.Reset()
	s.folder.Take(s.folded, s.order.Sort(s.unsorted), s.unsorted.Rows)
	if s.runs == nil && s.spilled == nil {
		s.beganWithFewKeys = 2*s.folded.Rows < s.unsorted.Rows
	}
	run, err := s.arena.Keep(s.folded)
	if err != nil {
		return errorf(Memory, "take memory for sorting: %v", err)
	}
	// A merge's window has a share of all the rows at their full width, so that must be bounded too.
	s.runs, s.size = append(s.runs, run), s.size+max(run.Size, s.folded.Size()/3)
	return nil
}

// drain merges some runs on disk with those that are in memory.
func (s *sorter) drain(spilled [][]lane.Extent, each func(lane.Sorted) error) error {
	defer s.arena.Release()
	runs := make([]*run, len(s.runs))
	for i, b := range s.runs {
		runs[i] = &run{kept: b}
	}
	s.runs, s.size = nil, 0
	return s.merge(spilled, each, runs...)
}

func (s *sorter) spillRuns() error {
	run, err := s.spill(func(each func(lane.Sorted) error) error { return s.drain(nil, each) })
	s.spilled = append(s.spilled, run)
	return err
}

// finish gives all rows in order, some at a time.
func (s *sorter) finish(each func(lane.Sorted) error) error {
	if s.runs == nil && s.spilled == nil {
		return each(s.order.Sort(s.unsorted))
	}
	if err := s.endRun(); err != nil {
		return err
	}
	return s.drain(s.spilled, each)
}

// A sortedWriter takes rows in key order, and writes them in small blocks. A combine reads
// whole blocks, and a merge holds one of each run, so these sizes bound what the one wastes and the other needs.
type sortedWriter struct {
	file    *lane.Writer
	tag     int
	pending *lane.Block
	// withKeys stores each row's key beside it.
	withKeys bool
	// folder, if it has Folds, makes one row of those that share a key.
	folder lane.Folder
	// see, if it is set, is shown each block, with its keys.
	see func(*lane.Block)
	// excerpted says that combines will fetch ranges of the file.
	excerpted bool
}

const sortedRows, sortedBytes = 1024, 128 << 10

// A combine fetches about one block too many of each map's file, and a large site's combines want only a few tens of
// kilobytes of each. So blocks of wide rows end sooner, at about excerptedBytes as they are coded. See journal/parts-in-line.md.
const excerptedBytes = 24 << 10

// blockRows goes by the blocks so far.
func (w *sortedWriter) blockRows() int {
	if !w.excerpted || w.file.Rows == 0 {
		return sortedRows
	}
	return int(min(max(excerptedBytes*w.file.Rows/w.file.Size, sortedRows/8), sortedRows))
}

func (f form) newSortedWriter(path string) *sortedWriter {
	return &sortedWriter{file: lane.NewWriter(path, nil), pending: f.newKeyedBlock(), folder: f.keyedFolder()}
}

func (w *sortedWriter) add(rows lane.Sorted) error {
	// Rows may be of any width, so the bytes are counted after every few.
	few := min(sortedRows, 1+sortedBytes/2*rows.Block.Rows/(rows.Block.Size()+1))
	for len(rows.Order) > 0 {
		most := w.blockRows()
		rows = w.folder.Take(w.pending, rows, min(few, max(most-w.pending.Rows, most/8)))
		if w.pending.Rows >= most || w.pending.Size() >= sortedBytes {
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
	w := m.newSortedWriter(path)
	w.withKeys = m.key == nil
	if err := give(w.add); err != nil {
		return nil, err
	}
	if err := w.close(); err != nil {
		return nil, err
	}
	return readBack(w.file)
}

func (m *merger) removeSpills() {
	for _, path := range m.spills {
		_ = os.Remove(path) // the task's folder goes in the end
	}
}
