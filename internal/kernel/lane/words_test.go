package lane

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// evenKeyed draws a block whose keys have one length, or nearly. They may differ in few bits or many, and lie in clusters.
func evenKeyed(r *rand.Rand) (*Block, Key) {
	b, key := &Block{Rows: leastWords + r.IntN(1<<r.IntN(14))}, Key{}
	for range 1 + r.IntN(3) {
		term := Term{Field{len(b.Lanes), 2, []Form{Signed, Unsigned, Double, Text}[r.IntN(4)], 8}, r.IntN(2) == 0, r.IntN(2) == 0}
		if term.Form != Double {
			term.Size = 1 << r.IntN(4)
		}
		values, spread, digits, cut := Lane{Kind: Int}, r.IntN(65), 1+r.IntN(20), 64-8*term.Size
		ragged := r.IntN(2) * r.IntN(5)
		centres := []uint64{r.Uint64(), r.Uint64(), 0}[:1+r.IntN(3)]
		for range b.Rows {
			switch value := centres[r.IntN(len(centres))] + r.Uint64()>>spread; term.Form {
			case Text:
				values.Kind = Bytes
				values.Add(fmt.Appendf(nil, "%020d", value)[20-digits+r.IntN(1+min(ragged, digits)):])
			case Signed:
				values.Ints = append(values.Ints, int64(value)<<cut>>cut)
			default:
				values.Ints = append(values.Ints, int64(value<<cut>>cut))
			}
		}
		b.Lanes, key = append(b.Lanes, Lane{Kind: Flag}, values), append(key, term)
	}
	other := Lane{Kind: Int}
	for range b.Rows {
		other.Ints = append(other.Ints, r.Int64N(5))
	}
	b.Lanes = append(b.Lanes, other, Lane{Kind: Bytes})
	return b, key
}

func TestKeysOfOneLengthAreMadeAndSortedAsAllOthersAre(t *testing.T) {
	defer func(was bool) { canSqueeze = was }(canSqueeze)
	var sorters [2]Sorter
	ways := [2]bool{false, canSqueeze}
	for seed := range uint64(200) {
		b, key := evenKeyed(rand.New(rand.NewPCG(seed, 0)))
		var sorted [2]Sorted
		var keys [2]Lane
		for i := 1; i >= 0; i-- {
			keys[i].SetKeys(b, key[:1], key[1:])
			b.Lanes[len(b.Lanes)-1], canSqueeze, sorters[i].BreakTies = keys[i], ways[i], seed%2 == 0
			sorted[i] = sorters[i].Sort(b)
			b.Lanes[0].Pad(b.Rows) // flags for NULL, though none is set, take the general way
		}
		if !bytes.Equal(keys[0].Data, keys[1].Data) || !slices.Equal(keys[0].Ends, keys[1].Ends) {
			t.Fatalf("seed %d: the keys of %+v differ", seed, key)
		}
		if !slices.Equal(sorted[0].Order, sorted[1].Order) || !slices.Equal(sorted[0].Tied, sorted[1].Tied) {
			t.Fatalf("seed %d: the orders by %+v differ", seed, key)
		}
	}
}
