package kernel

import (
	"maps"
	"math/bits"
	"slices"

	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

// gatherBytes is the memory in which a cut gathers rows for all its files. Blocks
// dealt twice over would otherwise have a dozen rows each.
const gatherBytes = 16 << 20

// cut needs no DuckDB, since Map wrote each row's key beside it.
func cut(t *Task) (Result, error) {
	inputs, err := openAll(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	bySide := map[int][]lane.Extent{}
	for _, input := range inputs {
		for _, extent := range input.Blocks {
			bySide[extent.Tag] = append(bySide[extent.Tag], extent)
		}
	}
	files := newFiles(t)
	for _, side := range slices.Sorted(maps.Keys(bySide)) {
		if err := cutSide(t, side, bySide[side], files); err != nil {
			return Result{}, err
		}
	}
	return closeAll(files)
}

func cutSide(t *Task, side int, extents []lane.Extent, files []*lane.Writer) error {
	const enoughRows = 1024 // for a block's fixed costs not to show
	finder, pending := newFinder(t.Bounds), make([]*lane.Block, len(files))
	var reader lane.Reader
	for i, extent := range extents {
		b, err := reader.Read(extent)
		if err != nil {
			return err
		}
		if len(b.Lanes) < 2 || keysOf(b).Kind != lane.Bytes {
			return errorf(Input, "cut %v: Map did not write it", t.Inputs)
		}
		for g, rows := range finder.deal(keysOf(b)) {
			if pending[g] == nil && t.Keyed {
				pending[g] = lane.NewBlock(b.Kinds())
			} else if pending[g] == nil {
				pending[g] = withoutKeys(b)
			}
			some := pending[g]
			some.Gather(b, rows)
			if some.Rows < enoughRows && some.Size() < gatherBytes/len(files) && i < len(extents)-1 {
				continue
			}
			if err := files[g].Write(side, some, lane.Quick); err != nil {
				return err
			}
			if some.Size() > 2*gatherBytes/len(files) {
				pending[g] = nil // or sorted input would leave a whole block's memory at every file
			}
			some.Reset()
		}
	}
	return nil
}

// A finder finds keys' groups by their first bytes, where those decide.
type finder struct {
	bounds   piece.Bounds
	prefixes []uint64
	dealt    [][]int32
}

func newFinder(bounds piece.Bounds) *finder {
	f := &finder{bounds: bounds, dealt: make([][]int32, len(bounds)+1)}
	for _, bound := range bounds {
		f.prefixes = append(f.prefixes, lane.Prefix(bound))
	}
	return f
}

func (f *finder) group(key []byte) int {
	p, lo := lane.Prefix(key), 0
	for n := len(f.prefixes); n > 0; n /= 2 { // without branches, which would be mispredicted
		_, below := bits.Sub64(f.prefixes[lo+n/2], p, 0)
		lo += (n - n/2) & -int(below)
	}
	if lo < len(f.prefixes) && f.prefixes[lo] == p {
		return lo + f.bounds[lo:].Group(key)
	}
	return lo
}

// deal lists the rows of each group, until the next call.
func (f *finder) deal(keys *lane.Lane) [][]int32 {
	for g := range f.dealt {
		f.dealt[g] = f.dealt[g][:0]
	}
	for row := range keys.Ends {
		g := f.group(keys.At(row))
		f.dealt[g] = append(f.dealt[g], int32(row))
	}
	return f.dealt
}
