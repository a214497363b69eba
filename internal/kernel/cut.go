package kernel

import (
	"math/bits"

	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

// cut needs no DuckDB, since Map wrote each row's key beside it.
func cut(t *Task) (Result, error) {
	inputs, err := openAll(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	files, finder := newFiles(t), newFinder(t.Bounds)
	var reader lane.Reader
	for _, input := range inputs {
		for _, extent := range input.Blocks {
			b, err := reader.Read(extent)
			if err != nil {
				return Result{}, err
			}
			if len(b.Lanes) < 2 || keysOf(b).Kind != lane.Bytes {
				return Result{}, errorf(Input, "cut %v: Map did not write it", t.Inputs)
			}
			some := withoutKeys(b)
			for g, rows := range finder.deal(keysOf(b)) {
				some.Reset()
				some.Gather(b, rows)
				if err := files[g].Write(extent.Tag, some, lane.Quick); err != nil {
					return Result{}, err
				}
			}
		}
	}
	return closeAll(files)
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
