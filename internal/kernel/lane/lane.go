// Package lane is braid's own form for rows, in memory and in files.
//
// Every SQL column is taken apart into lanes of two kinds, integers and byte
// strings, so that nothing here knows a SQL type. A file is a list of blocks,
// coded either quickly, for use inside a site, or tightly, for a link. Equal
// blocks give equal tight files on every machine. A damaged file is an error that
// wraps ErrCorrupt, never a panic.
package lane

import (
	"math"
	"slices"
	"sync"
)

// A Kind says what a lane holds.
type Kind byte

const (
	// Int is any integer of up to 64 bits, or half of a wider one.
	Int Kind = iota
	// Float is the bits of a float64, held as an Int is.
	Float
	// Bytes is byte strings.
	Bytes
	// Flag is 0 or 1, held as an Int is. Ints is empty while all are 0, so the
	// flags for NULL cost nothing in a column that has none.
	Flag
)

// A Lane holds one value for each row of its block.
type Lane struct {
	Kind Kind
	Ints []int64
	// The string of row i is Data[Ends[i-1]:Ends[i]].
	Ends []uint32
	Data []byte
}

// Start is where the string of row i begins in Data.
func (l *Lane) Start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return l.Ends[i-1]
}

// At is the string of row i.
func (l *Lane) At(i int) []byte { return l.Data[l.Start(i):l.Ends[i]] }

// Add appends a string.
func (l *Lane) Add(s []byte) {
	l.Data = append(l.Data, s...)
	l.End()
}

// End closes the string that was appended to Data.
func (l *Lane) End() {
	mustFit(len(l.Data))
	l.Ends = append(l.Ends, uint32(len(l.Data)))
}

// mustFit stops a caller that has not bounded its block. Ends would wrap around, and rows would get each other's strings.
func mustFit(size int) {
	if size > math.MaxUint32 {
		panic(ErrTooWide)
	}
}

// Extend appends n integers for the caller to set, and returns them.
func (l *Lane) Extend(n int) []int64 {
	l.Ints = grow(l.Ints, n)[:len(l.Ints)+n]
	return l.Ints[len(l.Ints)-n:]
}

// Reserve makes room for more strings, of so many bytes in all.
func (l *Lane) Reserve(strings, size int) {
	mustFit(len(l.Data) + size)
	l.Ends, l.Data = grow(l.Ends, strings), grow(l.Data, size)
}

// grow doubles. Append's quarters would copy a large lane five times over.
func grow[T any](s []T, n int) []T {
	if n <= cap(s)-len(s) {
		return s
	}
	return slices.Grow(s[:len(s):len(s)], max(n, len(s))+1)
}

// Pad appends zeros until the lane has n integers.
func (l *Lane) Pad(n int) { clear(l.Extend(n - len(l.Ints))) }

// Set reports whether the flag of row i is 1.
func (l *Lane) Set(i int) bool { return len(l.Ints) > 0 && l.Ints[i] != 0 }

func (l *Lane) reset() { l.Ints, l.Ends, l.Data = l.Ints[:0], l.Ends[:0], l.Data[:0] }

// A Block is some rows.
type Block struct {
	Rows  int
	Lanes []Lane
}

// NewBlock makes a block without rows.
func NewBlock(kinds []Kind) *Block {
	b := &Block{Lanes: make([]Lane, len(kinds))}
	for i, kind := range kinds {
		b.Lanes[i].Kind = kind
	}
	return b
}

// recycled has the memory of blocks, by the kind of lane. A task that packs holds many, and new
// ones would have to be cleared, and their pages often taken from the system again.
var recycled [Flag]sync.Pool

// NewRecycledBlock is NewBlock with memory that Recycle has given up, if the collector has not taken it.
func NewRecycledBlock(kinds []Kind) *Block {
	b := NewBlock(kinds)
	for i, kind := range kinds {
		if kind == Flag {
			continue
		}
		if l, ok := recycled[kind].Get().(*Lane); ok {
			b.Lanes[i] = *l
		}
	}
	return b
}

// Recycle drops the rows and gives up their memory, which nothing else may still use.
func (b *Block) Recycle() {
	b.Reset()
	for i, l := range b.Lanes {
		if b.Lanes[i] = (Lane{Kind: l.Kind}); l.Kind != Flag && cap(l.Ints)+cap(l.Ends) > 0 {
			recycled[l.Kind].Put(&l)
		}
	}
}

// Kinds lists the kind of each lane.
func (b *Block) Kinds() []Kind {
	kinds := make([]Kind, len(b.Lanes))
	for i := range kinds {
		kinds[i] = b.Lanes[i].Kind
	}
	return kinds
}

// Reset drops the rows and keeps the memory.
func (b *Block) Reset() {
	b.Rows = 0
	for i := range b.Lanes {
		b.Lanes[i].reset()
	}
}

// Size is the memory that the rows take, in bytes.
func (b *Block) Size() (size int) {
	for i := range b.Lanes {
		l := &b.Lanes[i]
		size += 8*len(l.Ints) + 4*len(l.Ends) + len(l.Data)
	}
	return size
}

// Append copies the rows from lo up to hi of src, whose first lanes are like b's.
func (b *Block) Append(src *Block, lo, hi int) {
	for i := range b.Lanes {
		to, from := &b.Lanes[i], &src.Lanes[i]
		switch {
		case to.Kind == Bytes:
			to.Reserve(hi-lo, int(from.Start(hi)-from.Start(lo)))
			shift := uint32(len(to.Data)) - from.Start(lo)
			to.Data = append(to.Data, from.Data[from.Start(lo):from.Start(hi)]...)
			to.Ends = to.Ends[:len(to.Ends)+hi-lo]
			ends := to.Ends[len(to.Ends)-(hi-lo):]
			for j, end := range from.Ends[lo:hi] {
				ends[j] = end + shift
			}
		case len(from.Ints) > 0:
			to.Pad(b.Rows)
			copy(to.Extend(hi-lo), from.Ints[lo:hi])
		case len(to.Ints) > 0:
			to.Pad(b.Rows + hi - lo)
		}
	}
	b.Rows += hi - lo
}

// AppendNull adds a row in which every column is NULL, and every field of one.
func (b *Block) AppendNull() {
	b.Rows++
	for i := range b.Lanes {
		if l := &b.Lanes[i]; l.Kind == Bytes {
			l.End()
		} else if l.Pad(b.Rows); l.Kind == Flag {
			l.Ints[b.Rows-1] = 1
		}
	}
}

// Gather copies the listed rows of src, whose first lanes are like b's.
func (b *Block) Gather(src *Block, rows []int32) {
	for i := range b.Lanes {
		to, from := &b.Lanes[i], &src.Lanes[i]
		switch {
		case to.Kind == Bytes:
			to.gather(from, rows)
		case len(from.Ints) > 0:
			to.Pad(b.Rows)
			gatherInts(to.Extend(len(rows)), from.Ints, rows)
		case len(to.Ints) > 0:
			to.Pad(b.Rows + len(rows))
		}
	}
	b.Rows += len(rows)
}

// gatherInts is a function of its own so that its loop keeps all in registers.
//
//go:noinline
func gatherInts(to, from []int64, rows []int32) {
	to = to[:len(rows)]
	for i, row := range rows {
		to[i] = from[row]
	}
}

// gather finds all the strings before it copies any, so that the cache misses
// of each pass overlap.
func (l *Lane) gather(from *Lane, rows []int32) {
	var starts [256]uint32
	for len(rows) > 0 {
		n := min(len(rows), len(starts))
		l.Reserve(n, 0)
		at, ends := uint32(len(l.Data)), l.Ends[len(l.Ends):len(l.Ends)+n]
		end := locate(starts[:n], ends, from.Ends, rows[:n], at)
		l.Reserve(0, int(end-at)+longString)
		moveAll(l.Data[:cap(l.Data)], from.Data[:cap(from.Data)], starts[:n], ends, int(at))
		l.Ends, l.Data, rows = l.Ends[:len(l.Ends)+n], l.Data[:end], rows[n:]
	}
}

// locate says where some rows' strings start, and where they will end when they are copied to an offset.
//
//go:noinline
func locate(starts, ends, from []uint32, rows []int32, end uint32) uint32 {
	starts, ends = starts[:len(rows)], ends[:len(rows)]
	for i, row := range rows {
		var start uint32
		if row > 0 {
			start = from[row-1]
		}
		end += from[row] - start
		starts[i], ends[i] = start, end
	}
	return end
}

// moveAll may spoil longString bytes after the last string.
func moveAll(to, from []byte, starts, ends []uint32, at int) {
	starts = starts[:len(ends)]
	for i, end := range ends {
		if start := int(starts[i]); int(end)-at <= longString && start+longString <= len(from) {
			moveLong(to[at:at+longString], from[start:start+longString])
		} else {
			copy(to[at:end], from[start:])
		}
		at = int(end)
	}
}

const shortString, longString = 16, 32

// moveLong copies longString bytes in two halves, since the compiler makes a call for any more at once.
func moveLong(to, from []byte) {
	source, target := (*[longString]byte)(from), (*[longString]byte)(to)
	first, second := [shortString]byte(source[:]), [shortString]byte(source[shortString:])
	*(*[shortString]byte)(target[:]), *(*[shortString]byte)(target[shortString:]) = first, second
}

// move copies n bytes, and may spoil some after them, to spare short strings a call.
func move(to, from []byte, n int) {
	if n <= shortString && len(from) >= shortString && len(to) >= shortString {
		word := [shortString]byte(from)
		*(*[shortString]byte)(to) = word
	} else {
		copy(to, from[:n])
	}
}
