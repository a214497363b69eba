package kernel

import (
	"bytes"
	"os"
	"slices"
	"sort"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

const (
	// A merge holds a stretch of each run.
	stretchRows, stretchBytes = 4096, 256 << 10
)

// A sorter orders keyed rows, in runs on disk if they are many.
type sorter struct {
	rows     *lane.Block // the caller appends here
	expected int         // rows, at most
	runBytes int         // are sorted at once
	order    lane.Sorter
	path     string
	file     *lane.Writer
	runs     int
}

// spillIfFull is called after each append.
func (s *sorter) spillIfFull() error {
	const perRow = 36 // in lane.Sorter
	size := s.rows.Size() + perRow*s.rows.Rows
	if s.expected > 0 && s.rows.Rows >= duck.ChunkRows { // a result of less than a chunk is whole
		s.rows.Expect(min(s.expected, s.runBytes/(size/s.rows.Rows)+duck.ChunkRows))
		s.expected = 0
	}
	if size < s.runBytes {
		return nil
	}
	return s.spill()
}

func (s *sorter) spill() error {
	if s.file == nil {
		s.file = lane.NewWriter(s.path, nil)
	}
	s.runs++
	return s.drain(func(b *lane.Block) error { return s.file.Write(s.runs-1, b, lane.Quick) })
}

func (s *sorter) drain(each func(*lane.Block) error) error {
	defer s.rows.Reset()
	stretch := lane.NewBlock(s.rows.Kinds())
	rows := min(stretchRows, stretchBytes*s.rows.Rows/(s.rows.Size()+1)+1)
	for some := range slices.Chunk(s.order.Sort(s.rows), rows) {
		stretch.Reset()
		stretch.Gather(s.rows, some)
		if err := each(stretch); err != nil {
			return err
		}
	}
	return nil
}

// finish gives all rows in order, a stretch at a time.
func (s *sorter) finish(each func(*lane.Block) error) error {
	if s.file == nil {
		return s.drain(each)
	}
	defer os.Remove(s.path)
	if err := s.spill(); err != nil {
		return err
	}
	if err := s.file.Close(); err != nil {
		return err
	}
	files, err := openAll([]string{s.path})
	if err != nil {
		return err
	}
	runs := make([]*run, s.runs)
	for i := range runs {
		runs[i] = &run{rest: blocksOf(files, i), block: new(lane.Block)}
	}
	return s.merge(runs, each)
}

// merge goes in rounds. No row still on disk comes before the least of the
// runs' last keys in memory, so all rows up to that key can be sorted and given.
func (s *sorter) merge(runs []*run, each func(*lane.Block) error) error {
	for {
		var limit []byte
		for _, r := range runs {
			if err := r.refill(); err != nil {
				return err
			}
			if r.row < r.block.Rows && (limit == nil || bytes.Compare(r.key(r.block.Rows-1), limit) < 0) {
				limit = r.key(r.block.Rows - 1)
			}
		}
		if limit == nil {
			return nil
		}
		for _, r := range runs {
			if n := sort.Search(r.block.Rows-r.row, func(i int) bool { return bytes.Compare(r.key(r.row+i), limit) > 0 }); n > 0 {
				s.rows.Append(r.block, r.row, r.row+n)
				r.row += n
			}
		}
		if err := s.drain(each); err != nil {
			return err
		}
	}
}

// A run is sorted rows, and a place in them.
type run struct {
	reader lane.Reader
	rest   []lane.Extent
	block  *lane.Block
	row    int
}

func (r *run) key(row int) []byte { return keysOf(r.block).At(row) }

func (r *run) refill() (err error) {
	if r.row == r.block.Rows && len(r.rest) > 0 {
		r.block, err = r.reader.Read(r.rest[0])
		r.rest, r.row = r.rest[1:], 0
	}
	return err
}
