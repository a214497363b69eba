package lane

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// appendQuick codes a block at about the speed of copying it.
func appendQuick(out []byte, b *Block) []byte {
	lengths := make([]int64, 0, b.Rows)
	out = slices.Grow(out, b.Size())
	for i := range b.Lanes {
		l := &b.Lanes[i]
		if l.Kind == Bytes {
			lengths = l.lengths(lengths[:0])
			out = append(appendQuickInts(out, lengths), l.Data...)
		} else {
			out = appendQuickInts(out, l.Ints)
		}
	}
	return out
}

func (l *Lane) lengths(to []int64) []int64 {
	start := uint32(0)
	for _, end := range l.Ends {
		to, start = append(to, int64(end-start)), end
	}
	return to
}

// setLengths lays out strings of the given lengths, and returns their sum.
func (l *Lane) setLengths(c *cursor, lengths []int64) int {
	var sum int64
	l.Ends = slices.Grow(l.Ends[:0], len(lengths))
	for _, length := range lengths {
		if uint64(length) > uint64(maxBytes-sum) {
			c.fail()
			length = 0
		}
		sum += length
		l.Ends = append(l.Ends, uint32(sum))
	}
	return int(sum)
}

func bounds(ints []int64) (lo, hi int64) {
	if len(ints) == 0 {
		return 0, 0
	}
	lo, hi = ints[0], ints[0]
	for _, value := range ints {
		lo, hi = min(lo, value), max(hi, value)
	}
	return lo, hi
}

// appendQuickInts writes the least value, and the rest in as few whole bytes
// above it as all fit.
func appendQuickInts(out []byte, ints []int64) []byte {
	lo, hi := bounds(ints)
	width := (bits.Len64(uint64(hi-lo)) + 7) / 8
	out = append(binary.AppendVarint(out, lo), byte(width))
	if width == 0 {
		return out
	}
	at := len(out)
	out = slices.Grow(out, width*len(ints)+8)
	room := out[:cap(out)]
	for _, value := range ints {
		binary.LittleEndian.PutUint64(room[at:], uint64(value-lo))
		at += width
	}
	return room[:at]
}

func readQuick(c *cursor, b *Block, wanted []bool) {
	for i := range b.Lanes {
		l := &b.Lanes[i]
		lo, width := c.varint(), c.count(8)
		raw := c.bytes(width * b.Rows)
		if c.bad {
			return
		}
		if l.Kind == Flag && lo == 0 && width == 0 || l.Kind != Bytes && wanted != nil && !wanted[i] {
			continue
		}
		unpackQuickInts(l.Extend(b.Rows), raw, lo, width)
		if l.Kind == Bytes {
			l.Data = append(l.Data, c.bytes(l.setLengths(c, l.Ints))...)
			l.Ints = l.Ints[:0]
		}
	}
}

func unpackQuickInts(ints []int64, raw []byte, lo int64, width int) {
	mask := uint64(1)<<(8*width) - 1
	whole := 0
	if width > 0 && len(raw) >= 8 {
		whole = (len(raw)-8)/width + 1
	}
	for i := range ints[:whole] {
		ints[i] = lo + int64(binary.LittleEndian.Uint64(raw[i*width:])&mask)
	}
	for i := whole; i < len(ints); i++ {
		var word uint64
		for j, b := range raw[i*width:] {
			word |= uint64(b) << (8 * j)
		}
		ints[i] = lo + int64(word&mask)
	}
}
