package lane

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnyRowsOfANarrowBlockComeBack(t *testing.T) {
	var arena Arena
	defer FreeSpare()
	defer arena.Release()
	r := rand.New(rand.NewPCG(3, 4))
	var blocks []*Block
	var kept []*Narrow
	for _, rows := range []int{1, 2, 700, 3, 5000} {
		b := makeBlock(r, rows, columns...)
		n, err := arena.Keep(b)
		if err != nil {
			t.Fatal(err)
		}
		blocks, kept = append(blocks, b), append(kept, n)
	}
	got, want := NewBlock(blocks[0].Kinds()), NewBlock(blocks[0].Kinds())
	for range 40 {
		i := r.IntN(len(blocks))
		hi := r.IntN(blocks[i].Rows + 1)
		lo := r.IntN(hi + 1)
		kept[i].AppendTo(got, lo, hi)
		want.Append(blocks[i], lo, hi)
	}
	if !slices.Equal(whole(got), whole(want)) {
		t.Error("the rows differ")
	}
}
