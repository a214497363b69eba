package lane

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// A Narrow is a block's rows in about half the memory. Unlike a coded block, any of them can be read by itself.
type Narrow struct {
	Rows  int
	Size  int // in bytes
	lanes []narrowLane
}

// A narrowLane has each integer, or the end of each string, as least + row*slope + a number of size bytes.
// So a constant takes no memory, and nor do the ends of strings that have one length.
type narrowLane struct {
	least, slope int64
	size         int
	numbers      []byte // and eight more, for reading whole words
	text         []byte
}

// Keep copies a block into the arena.
func (a *Arena) Keep(b *Block) (*Narrow, error) {
	room, err := a.room(b.Size() + 8)
	if err != nil {
		return nil, err
	}
	kept := &Narrow{Rows: b.Rows, lanes: make([]narrowLane, len(b.Lanes))}
	for i := range b.Lanes {
		from, to := &b.Lanes[i], &kept.lanes[i]
		if width := int64(from.width()); width > 0 {
			*to = narrowLane{least: width, slope: width, numbers: room[:8]}
		} else if from.Kind == Bytes {
			*to = narrow(room, from.Ends, 0, from.Start(b.Rows))
		} else {
			lo, hi := bounds(from.Ints)
			*to = narrow(room, from.Ints, lo, hi)
		}
		room = room[len(to.numbers)-8:]
		to.text = room[:copy(room, from.Data)]
		room = room[len(to.text):]
	}
	kept.Size, a.free = len(a.free)-len(room)+len(b.Lanes)*int(unsafe.Sizeof(narrowLane{})), room
	return kept, nil
}

func narrow[T int64 | uint32](room []byte, values []T, lo, hi T) narrowLane {
	size := (bits.Len64(uint64(hi-lo)) + 7) / 8
	for i, at := 0, 0; size > 0 && i < len(values); i, at = i+1, at+size {
		binary.LittleEndian.PutUint64(room[at:at+8], uint64(values[i]-lo))
	}
	return narrowLane{least: int64(lo), size: size, numbers: room[:size*len(values)+8]}
}

// widen gives the numbers from a row on, with something added to each.
func widen[T int64 | uint32](to []T, l *narrowLane, row int, added int64) {
	base, slope, size := l.least+int64(row)*l.slope+added, l.slope, l.size
	if size == 0 {
		for i := range to {
			to[i], base = T(base), base+slope
		}
		return
	}
	numbers, mask := l.numbers, uint64(1)<<(8*size)-1
	for i, at := 0, row*size; i < len(to); i, at = i+1, at+size {
		to[i] = T(base + int64(binary.LittleEndian.Uint64(numbers[at:at+8])&mask))
	}
}

// start is where a row's string begins.
func (l *narrowLane) start(row int) int {
	var end [1]uint32
	if row > 0 {
		widen(end[:], l, row-1, 0)
	}
	return int(end[0])
}

// Key is a row's string in the last lane.
func (n *Narrow) Key(row int) []byte {
	l := &n.lanes[len(n.lanes)-1]
	return l.text[l.start(row):l.start(row+1)]
}

// AppendTo copies the rows from lo up to hi to a block like the one that they came from.
func (n *Narrow) AppendTo(b *Block, lo, hi int) {
	for i := range b.Lanes {
		switch to, from := &b.Lanes[i], &n.lanes[i]; {
		case to.Kind == Bytes:
			start, rows := from.start(lo), len(to.Ends)
			text := from.text[start:from.start(hi)]
			to.Reserve(hi-lo, len(text))
			to.Ends = to.Ends[:rows+hi-lo]
			widen(to.Ends[rows:], from, lo, int64(len(to.Data)-start))
			to.Data = append(to.Data, text...)
		case to.Kind != Flag || len(to.Ints) > 0 || from.size > 0 || from.least != 0:
			to.Pad(b.Rows)
			widen(to.Extend(hi-lo), from, lo, 0)
		}
	}
	b.Rows += hi - lo
}
