package kernel

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

// This file merges sorted runs. It does not pick row after row from a heap, which takes a mispredicted
// branch for each doubling of the runs. It takes a window of keys from all the runs at once, few enough
// to stay in the processor's cache, and sorts those by radix.

const (
	// windowRows and windowBytes are about what one window takes, of all runs together.
	windowRows, windowBytes = 16 << 10, 4 << 20
	// leastStride is the rows of each run in a window, below which copying them costs more by the run than by the row.
	leastStride = 128
	// keptStrides is how many a sorter's run is cut into at most. It lies in no cache, so each visit costs a miss for every lane.
	keptStrides = 40
)

// A merger merges runs of one side's rows.
type merger struct {
	form
	// keys are those that it gives. It passes over the rest.
	keys   piece.Range
	memory int
	order  lane.Sorter
	dir    string
	spills []string
	// decode, if it is set, reads blocks in place of reader.
	decode func(lane.Extent) (*lane.Block, error)

	reader       lane.Reader
	keyed, spare *lane.Block
}

func (e *engine) newMerger(t *Task, f form) merger {
	return merger{form: f, memory: mergeBytes(e.memory), dir: t.Dir, keyed: f.newKeyedBlock(), spare: f.newKeyedBlock()}
}

func (m *merger) spillPath() string { return filepath.Join(m.dir, fmt.Sprint(len(m.spills), ".run")) }

// A run is sorted rows: those of a keyed block from a row on, and then those of more blocks.
type run struct {
	block *lane.Block
	kept  *lane.Narrow // in place of the block, if all the rows are in memory
	row   int
	rest  []lane.Extent
}

func (r *run) left() int {
	if r.kept != nil {
		return r.kept.Rows - r.row
	}
	return r.block.Rows - r.row
}

func (r *run) key(i int) []byte {
	if r.kept != nil {
		return r.kept.Key(r.row + i)
	}
	return keysOf(r.block).At(r.row + i)
}

// give moves the next n rows to a block.
func (r *run) give(to *lane.Block, n int) {
	if r.kept != nil {
		r.kept.AppendTo(to, r.row, r.row+n)
	} else {
		to.Append(r.block, r.row, r.row+n)
	}
	r.row += n
}

// upTo counts the rows in memory whose keys are below a limit, if there is one, or at it unless that is excluded.
// They are mostly within a stride, and a search further on would read memory that is in no cache.
func (r *run) upTo(limit []byte, excluded bool, stride int) int {
	least := 1
	if excluded {
		least = 0
	}
	beyond, n := func(i int) bool { return limit != nil && bytes.Compare(r.key(i), limit) >= least }, r.left()
	if beyond(0) {
		return 0
	} else if stride < n && beyond(stride) {
		n = stride
	}
	return sort.Search(n, beyond)
}

// merge gives all the runs' rows in order, a window at a time. If the runs are too many
// to hold a block of each, it first merges some of them into one on disk. Runs that are in memory come last among ties.
func (m *merger) merge(waiting [][]lane.Extent, each func(lane.Sorted) error, kept ...*run) error {
	for {
		var runs []*run
		for size := 0; len(waiting) > 0 && (size < m.memory || len(runs) < 2); waiting = waiting[1:] {
			r := &run{block: m.newKeyedBlock(), rest: waiting[0]}
			if err := m.refill(r, 1, 1); err != nil {
				return err
			}
			runs, size = append(runs, r), size+m.keyed.Size()
		}
		if len(waiting) == 0 {
			return m.sweep(append(runs, kept...), each)
		}
		merged, err := m.spill(func(each func(lane.Sorted) error) error { return m.sweep(runs, each) })
		if err != nil {
			return err
		}
		waiting = append(slices.Clip(waiting), merged)
	}
}

// sweep looks a stride ahead in each run. No row further on comes before the least of
// the keys there, so all rows up to that key can be sorted and given.
func (m *merger) sweep(runs []*run, each func(lane.Sorted) error) error {
	window := m.newKeyedBlock()
	var given []byte // the last key
	kept := 0
	for _, r := range runs {
		if r.kept != nil {
			kept += r.kept.Rows
		}
	}
	least := max(leastStride, kept/max(len(runs), 1)/keptStrides)
	for {
		stride := max(least, windowRows/max(len(runs), 1))
		for _, r := range runs {
			if err := m.refill(r, stride, windowBytes/len(runs)); err != nil {
				return err
			}
		}
		if runs = slices.DeleteFunc(runs, func(r *run) bool { return r.left() == 0 }); len(runs) == 0 {
			return nil
		}
		limit := limitOf(runs, stride)
		window.Reset()
		for _, r := range runs {
			// A sorter may hold a gigabyte with one key. Once the window is full, the later runs keep that key for the next.
			full := r.kept != nil && window.Rows > len(runs)*stride
			if n := r.upTo(limit, full, stride); n > 0 {
				r.give(window, n)
			}
		}
		rows := m.order.Sort(window)
		if window.Rows == 0 || bytes.Compare(rows.Key(0), given) < 0 {
			return fmt.Errorf("%w: they are not in the order of their keys", lane.ErrCorrupt)
		}
		given = append(given[:0], rows.Key(window.Rows-1)...)
		if err := each(rows); err != nil {
			return err
		}
	}
}

// limitOf is the last key of the next window, or nil if that can take all that is left.
func limitOf(runs []*run, stride int) (limit []byte) {
	for _, r := range runs {
		if len(r.rest) == 0 && r.left() <= stride {
			continue
		}
		if key := r.key(min(stride, r.left()) - 1); limit == nil || bytes.Compare(key, limit) < 0 {
			limit = key
		}
	}
	return limit
}

// refill reads on until the run has so many rows or bytes in memory, or has ended.
func (m *merger) refill(r *run, rows, size int) error {
	for len(r.rest) > 0 && (r.left() == 0 || r.left() < rows && r.block.Size()/r.block.Rows*r.left() < size) {
		b, err := m.read(r.rest[0])
		if err != nil {
			return err
		}
		if r.rest = r.rest[1:]; r.row > 0 {
			m.spare.Reset()
			m.spare.Append(r.block, r.row, r.block.Rows)
			r.block.Reset()
			r.block.Append(m.spare, 0, m.spare.Rows)
			r.row = 0
		}
		place := func(key piece.Key, open int) int {
			if len(key) == 0 {
				return open
			}
			return sort.Search(b.Rows, func(i int) bool { return bytes.Compare(keysOf(b).At(i), key) >= 0 })
		}
		lo := place(m.keys.From, 0)
		r.block.Append(b, lo, max(lo, place(m.keys.Before, b.Rows)))
	}
	return nil
}

// read gives a block with its keys, which is good until the next call.
func (m *merger) read(e lane.Extent) (*lane.Block, error) {
	decode := m.reader.Read
	if m.decode != nil {
		decode = m.decode
	}
	b, err := decode(e)
	if err != nil {
		return nil, err
	}
	stored := m.spare
	if m.key != nil {
		stored = withoutKeys(stored)
	}
	if !slices.EqualFunc(b.Lanes, stored.Lanes, func(x, y lane.Lane) bool { return x.Kind == y.Kind }) {
		return nil, fmt.Errorf("%w: they have other columns than their stage", lane.ErrCorrupt)
	}
	if m.key == nil {
		*m.keyed = *b
	} else {
		m.addKeys(m.keyed, b)
	}
	return m.keyed, nil
}
