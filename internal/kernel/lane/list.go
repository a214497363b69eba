package lane

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// A list up to shortList keeps its entries in order, so that sorted rows have
	// sorted places. A longer one puts common entries first, as only small
	// numbers get a bin each.
	shortList = 128
	// listTrial is the row by which repeats must have shown.
	listTrial = 2048
)

// makeList gives the distinct values, and each row's place among them. It gives
// nil unless a third of the rows are repeats.
func makeList[T cmp.Ordered](rows int, at func(row int) T) (entries []T, places []int64) {
	found, counts := map[T]int64{}, []int{}
	places = make([]int64, rows)
	for row := range places {
		value := at(row)
		if row > 0 && value == entries[places[row-1]] {
			places[row] = places[row-1]
		} else if place, ok := found[value]; ok {
			places[row] = place
		} else if places[row] = int64(len(entries)); 3*len(entries) > 2*rows || row >= listTrial && 50*len(entries) > 49*row {
			return nil, nil
		} else {
			found[value], entries, counts = places[row], append(entries, value), append(counts, 0)
		}
		counts[places[row]]++
	}
	if slices.IsSorted(places) { // runs, which are best left in their order
		return entries, places
	}
	return reorder(entries, counts, places), places
}

func reorder[T cmp.Ordered](entries []T, counts []int, places []int64) []T {
	order := make([]int, len(entries))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		// Counts within a power of two are as good as equal, and the runs are longer.
		if a, b := bits.Len(uint(counts[i])), bits.Len(uint(counts[j])); a != b && len(entries) > shortList {
			return b - a
		}
		return cmp.Compare(entries[i], entries[j])
	})
	sorted, moved := make([]T, len(entries)), make([]int64, len(entries))
	for to, from := range order {
		sorted[to], moved[from] = entries[from], int64(to)
	}
	for row, place := range places {
		places[row] = moved[place]
	}
	return sorted
}
