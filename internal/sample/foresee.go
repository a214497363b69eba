package sample

import (
	"bytes"
	"slices"

	"braid/internal/piece"
)

// Alike reports whether each of the files spreads over the same keys as all of them
// do. Only then do they tell of files that are yet to be written: if the key is a
// time, each has a stretch to itself, and those between would be missed.
func Alike(files []File) bool {
	const enough = 16 // marks, for their median to mean something
	var all, medians []piece.Key
	compare := func(a, b piece.Key) int { return bytes.Compare(a, b) }
	for _, f := range files {
		from := len(all)
		for _, m := range f.Marks {
			all = append(all, m.Key)
		}
		if own := all[from:]; len(own) >= enough {
			slices.SortFunc(own, compare)
			medians = append(medians, own[len(own)/2])
		}
	}
	slices.SortFunc(all, compare)
	return !slices.ContainsFunc(medians, func(median piece.Key) bool {
		return compare(median, all[len(all)*3/10]) < 0 || compare(median, all[len(all)*7/10]) > 0
	})
}

// Times returns the sample of a share that is like this one, but so many times as large.
func (s Share) Times(factor float64) Share {
	times := func(n int64) int64 { return int64(float64(n) * factor) }
	s = slices.Clone(s)
	for i := range s {
		side := &s[i]
		side.Mapped, side.Rows, side.Bytes, side.Marks = times(side.Mapped), times(side.Rows), times(side.Bytes), slices.Clone(side.Marks)
		for j := range side.Marks {
			m := &side.Marks[j]
			if m.Bytes = times(m.Bytes); m.Rows > 1 { // a key that was seen once may be seen no more
				m.Rows = max(2, times(m.Rows))
			}
		}
	}
	return s
}
