package wan

import "sync"

// Fresh memory for each batch would cost a fast link processor time, to clear and to collect (journal/bad-links.md).

// spareSize leaves room for a usual frame's message before the largest batch.
const spareSize = maxBatch + 8<<10

var spares = sync.Pool{New: func() any { return new([spareSize]byte) }}

// borrow returns so many bytes, with any contents. A small batch gets memory of its own, since limits go by a batch's weight.
func borrow(size int) []byte {
	if size < maxBatch/2 || size > spareSize {
		return make([]byte, size)
	}
	return spares.Get().(*[spareSize]byte)[:size]
}

// giveBack takes what borrow returned, once nothing else refers to it.
func giveBack(bytes []byte) {
	if cap(bytes) == spareSize {
		spares.Put((*[spareSize]byte)(bytes[:spareSize]))
	}
}
