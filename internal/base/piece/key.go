package piece

import (
	"bytes"
	"slices"
)

// A Key is a row's key in a form that sorts as plain bytes. Keys that DuckDB
// holds equal have equal bytes. No key is empty.
type Key []byte

// Bounds cut the key space into len(Bounds)+1 groups. They rise strictly, and
// each is the first key of its group.
type Bounds []Key

// Group finds the group that holds the key.
func (b Bounds) Group(k Key) int {
	i, exact := slices.BinarySearchFunc(b, k, func(x, y Key) int { return bytes.Compare(x, y) })
	if exact {
		return i + 1
	}
	return i
}

// Range is the stretch of keys in group g.
func (b Bounds) Range(g int) (r Range) {
	if g > 0 {
		r.From = b[g-1]
	}
	if g < len(b) {
		r.Before = b[g]
	}
	return r
}

// A Range is a stretch of keys. An empty end is open.
type Range struct {
	From   Key `cbor:"From"`
	Before Key `cbor:"Before"`
}

// A file has at most MostHeavy marks that are Heavy, each of at least LeastHeavy rows.
const MostHeavy, LeastHeavy = 16, 8

// A Mark is one key of a sample.
//
// Every node draws the same lot for a key, so samples agree on which keys they
// keep. That is what lets them show how much sites have in common.
type Mark struct {
	Key  Key
	Side int
	Lot  uint32 // a uniform hash of the key
	Rows int64  // how many rows of the sampled file have this key
	// Heavy says that the key's lot left it out of the sample, and that it is marked only because it is among the file's
	// MostHeavy commonest. Else a key with a thousandth of the rows, which may be gigabytes, would mostly go unseen.
	Heavy bool `cbor:",omitempty"`
}
