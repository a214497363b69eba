package lane

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// FuzzPatch replaces one block of a sound patch, and one of its pairs. Whatever
// joins must be a sound block.
func FuzzPatch(f *testing.F) {
	widths := []int{1, 2, 1}
	draw := func(seed uint64, rows int) *Block {
		return makeBlock(rand.New(rand.NewPCG(seed, 2)), rows, columns[0], columns[5], columns[12], columns[1])
	}
	base, rows := draw(1, 40), draw(1, 20)
	rows.Append(draw(2, 10), 0, 10)
	diff := NewSample(rows, widths).Learn(base.Columns(widths), []int{2})
	sound := diff.Split(rows, widths)
	if back, err := (&Diff{Base: diff.Base, Pairs: diff.Pairs}).Join(sound, widths); err != nil || sound[unmatchedRows].Rows > 10 || !bytes.Equal(whole(back), whole(rows)) {
		f.Fatalf("the sound patch leaves %d rows unmatched, and does not join: %v", sound[unmatchedRows].Rows, err)
	}
	for tag, b := range sound {
		f.Add(Encode(nil, b, Quick), uint8(tag), uint8(b.Rows), int8(diff.Pairs[0]))
	}
	f.Fuzz(func(t *testing.T, data []byte, tag, count uint8, pair int8) {
		patch, b, at := slices.Clone(sound), new(Block), int(tag)%len(sound)
		if decode(data, int(count), Quick, nil, b) != nil || !slices.Equal(b.Kinds(), patch[at].Kinds()) {
			return
		}
		patch[at] = b
		reader := &Diff{Base: diff.Base, Pairs: append([]int{int(pair)}, diff.Pairs[1:]...)}
		if joined, err := reader.Join(patch, widths); err == nil && joined.Rows > 0 {
			roundTrip(t, joined, Quick)
		}
	})
}
