package sample

import (
	"slices"

	"braid/internal/base/piece"
)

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

// Glimpse foresees a side of so many batches from the files of a few, and keeps only
// the marks that could be of hot keys. It fails if a key is hot in one file and rare
// in another, for then other keys may be hot in the batches between.
func Glimpse(files []File, batches int, combines bool) (Side, bool) {
	if len(files) < batches && !steady(files) {
		return Side{}, false
	}
	side := Share{merge(files, combines, mostKeyBytes)}.Times(float64(batches) / float64(max(len(files), 1)))[0]
	side.Marks = slices.DeleteFunc(side.Marks, func(m Mark) bool {
		share := float64(m.Rows) / float64(max(side.Rows, 1))
		return !side.isHeavy(m) && (share*rarest < 1 || share*float64(side.Bytes) < lightest)
	})
	return side, true
}

// steady reports whether every key that is hot in one of the files is marked in all.
func steady(files []File) bool {
	marked := map[string]int{}
	for _, f := range files {
		for _, m := range f.Marks {
			marked[string(m.Key)]++
		}
	}
	return !slices.ContainsFunc(files, func(f File) bool {
		return slices.ContainsFunc(f.Marks, func(m piece.Mark) bool {
			return m.Rows > 1 && float64(m.Rows) >= piece.HotShare*float64(f.Rows) && marked[string(m.Key)] < len(files)
		})
	})
}
