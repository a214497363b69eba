package slicing

import (
	"cmp"
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// Choose picks, from slices of one recipe, some that have only eligible units and none in common. Eligible has each unit's bytes.
// Where slices overlap, the one that stands for more bytes wins. The choice does not depend on the order of the slices.
func Choose(all []piece.Slice, eligible map[piece.Unit]int64) (chosen []piece.Slice) {
	covered := map[piece.Owner]int64{}
	for _, s := range all {
		covered[s.Attempt] = Covered([]piece.Slice{s}, eligible)
	}
	largestFirst := func(a, b piece.Slice) int {
		return cmp.Or(cmp.Compare(covered[b.Attempt], covered[a.Attempt]), cmp.Compare(a.Attempt, b.Attempt))
	}
	taken := map[piece.Unit]bool{}
	for _, s := range slices.SortedFunc(slices.Values(all), largestFirst) {
		free := map[piece.Unit]bool{}
		for _, u := range s.Units {
			if _, ok := eligible[u]; ok && !taken[u] {
				free[u] = true
			}
		}
		if len(free) > 0 && len(free) == len(s.Units) {
			chosen = append(chosen, s)
			maps.Copy(taken, free)
		}
	}
	return chosen
}

// Covered adds up the bytes of the units that some slices stand for.
func Covered(chosen []piece.Slice, bytes map[piece.Unit]int64) (sum int64) {
	for _, s := range chosen {
		for _, u := range s.Units {
			sum += bytes[u]
		}
	}
	return sum
}
