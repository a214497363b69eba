package lane

import (
	"cmp"
	"hash/maphash"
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
	found, counts := make(placeTable, 4*min(rows, listTrial)), []int{}
	places = make([]int64, rows)
	for row := range places {
		value := at(row)
		if row > 0 && value == entries[places[row-1]] {
			places[row] = places[row-1]
		} else if slot := slotOf(found, entries, value); *slot != 0 {
			places[row] = int64(*slot - 1)
		} else if places[row] = int64(len(entries)); 3*len(entries) > 2*rows || row >= listTrial && 50*len(entries) > 49*row {
			return nil, nil
		} else {
			entries, counts = append(entries, value), append(counts, 0)
			if *slot = int32(len(entries)); 2*len(entries) > len(found) {
				found = make(placeTable, 4*len(found))
				for i, entry := range entries {
					*slotOf(found, entries, entry) = int32(i + 1)
				}
			}
		}
		counts[places[row]]++
	}
	if slices.IsSorted(places) { // runs, which are best left in their order
		return entries, places
	}
	return reorder(entries, counts, places), places
}

// A placeTable has one more than each entry's place, by its hash. A map takes three times as long.
type placeTable []int32

var listSeed = maphash.MakeSeed()

// slotOf finds a value's slot, or the empty one where it belongs.
func slotOf[T comparable](table placeTable, entries []T, value T) *int32 {
	at, _ := bits.Mul64(maphash.Comparable(listSeed, value), uint64(len(table)))
	for table[at] != 0 && entries[table[at]-1] != value {
		if at++; at == uint64(len(table)) {
			at = 0
		}
	}
	return &table[at]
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
