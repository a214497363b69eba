package lane

import (
	"iter"
	"sort"
)

// Parts cuts a block into blocks of at most so many bytes, or of one row. Each is good until the next is given.
func Parts(b *Block, bytes int) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		part := NewBlock(b.Kinds())
		for lo := 0; lo < b.Rows; lo += part.Rows {
			fitting := sort.Search(b.Rows-lo, func(n int) bool { return sizeOfRows(b, lo, lo+n+1) > bytes })
			part.Reset()
			if part.Append(b, lo, lo+max(fitting, 1)); !yield(part) {
				return
			}
		}
	}
}

func sizeOfRows(b *Block, lo, hi int) (size int) {
	for i := range b.Lanes {
		if l := &b.Lanes[i]; l.Kind == Bytes {
			size += 4*(hi-lo) + int(l.Start(hi)-l.Start(lo))
		} else if len(l.Ints) > 0 {
			size += 8 * (hi - lo)
		}
	}
	return size
}
