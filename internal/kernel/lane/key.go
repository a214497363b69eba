package lane

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
)

// A Form says how the values of a column are ordered.
type Form byte

const (
	// Unordered values cannot be compared here.
	Unordered Form = iota
	// Signed and Unsigned integers have one lane.
	Signed
	Unsigned
	// Wide integers have 128 bits. Their value is the first lane plus 2^64 times the second, both signed.
	Wide
	// Double has -0.0 equal to 0.0, and every NaN equal and above infinity.
	Double
	// Text is UTF-8, and goes by its bytes.
	Text
)

// A Field is where a column lies in a block, and how its values are ordered.
type Field struct {
	Lane  int // that of its flag for NULL, which its values follow
	Lanes int
	Form  Form
	Size  int // of a number, in bytes
}

// A Term is one column of a key.
type Term struct {
	Field
	Descending, NullsFirst bool
}

// A Key turns rows into strings that sort as its terms do. They are byte for byte what DuckDB's
// create_sort_key gives for the terms and then a NULL, so a key may be made by either.
type Key []Term

const (
	sortsFirst, sortsLast = 1, 2 // begin each term, and say whether it is NULL
	eachByte              = 0x0101010101010101
)

// SetKeys gives each row the concatenation of some keys.
func (l *Lane) SetKeys(b *Block, keys ...Key) {
	// Ends holds each row's size, then its start, and has moved on to its end when all is written.
	at, fixed := resize(&l.Ends, b.Rows), uint32(len(keys))
	clear(at)
	for _, key := range keys {
		for _, t := range key {
			fixed += t.addSizes(b, at)
		}
	}
	total := uint32(0)
	for row, size := range at {
		at[row], total = total, total+size+fixed
	}
	data := resize(&l.Data, int(total))
	for _, key := range keys {
		for _, t := range key {
			t.write(b, data, at)
		}
		for row := range at {
			data[at[row]] = sortsLast
			at[row]++
		}
	}
}

// addSizes returns the bytes that the term takes in every row, and adds the rest to each row's size.
func (t Term) addSizes(b *Block, sizes []uint32) uint32 {
	size := uint32(t.Size)
	if t.Form == Text {
		size = 1
		start := uint32(0)
		for row, end := range b.Lanes[t.Lane+1].Ends {
			sizes[row], start = sizes[row]+end-start, end // a NULL's string is empty
		}
	}
	for row, null := range b.Lanes[t.Lane].Ints {
		sizes[row] -= uint32(bit(null != 0)) * size
	}
	return 1 + size
}

func (t Term) write(b *Block, data []byte, at []uint32) {
	nulls, values := &b.Lanes[t.Lane], &b.Lanes[t.Lane+1]
	valid, flip := byte(sortsFirst)+bit(t.NullsFirst), -uint64(bit(t.Descending))
	for row, start := range at {
		if nulls.Set(row) {
			data[start], at[row] = sortsFirst+sortsLast-valid, start+1
			continue
		}
		data[start] = valid
		to, size := data[start+1:], t.Size
		switch {
		case t.Form == Text:
			size = writeText(to, values.At(row), flip)
		case t.Form == Wide:
			high, low := wideAt(b.Lanes[t.Lane+1:], row)
			binary.BigEndian.PutUint64(to, uint64(high)^topBit^flip)
			binary.BigEndian.PutUint64(to[8:], low^flip)
		case size == 8:
			binary.BigEndian.PutUint64(to, t.rank(values.Ints[row])^flip)
		case size == 4:
			binary.BigEndian.PutUint32(to, uint32(t.rank(values.Ints[row])^flip))
		case size == 2:
			binary.BigEndian.PutUint16(to, uint16(t.rank(values.Ints[row])^flip))
		default:
			to[0] = byte(t.rank(values.Ints[row]) ^ flip)
		}
		at[row] = start + 1 + uint32(size)
	}
}

// writeText adds one to each byte, so that a zero can end the text. UTF-8 has no byte 255, so nothing carries.
func writeText(to, text []byte, flip uint64) (size int) {
	i := 0
	for ; i+8 <= len(text); i += 8 {
		binary.LittleEndian.PutUint64(to[i:], (binary.LittleEndian.Uint64(text[i:])+eachByte)^flip)
	}
	for ; i < len(text); i++ {
		to[i] = (text[i] + 1) ^ byte(flip)
	}
	to[i] = byte(flip)
	return i + 1
}

// rank turns a number of one lane into an unsigned one of the same size and order.
func (f Field) rank(value int64) uint64 {
	switch f.Form {
	case Signed:
		return uint64(value) + 1<<((8*f.Size-1)&63)
	case Double:
		return rankDouble(uint64(value))
	}
	return uint64(value)
}

func rankDouble(bits uint64) uint64 {
	switch x := math.Float64frombits(bits); {
	case math.IsNaN(x):
		return math.MaxUint64
	case math.IsInf(x, 1):
		return math.MaxUint64 - 1
	case math.IsInf(x, -1):
		return 0
	case x < 0:
		return ^bits
	}
	return bits | topBit
}

// wideAt gives the two words of a Wide integer, as two's complement has them.
func wideAt(lanes []Lane, row int) (high int64, low uint64) {
	first := lanes[0].Ints[row]
	return lanes[1].Ints[row] + first>>63, uint64(first)
}

// compare orders the values of two rows that are not NULL.
func (f Field) compare(b *Block, i, j int) int {
	switch values := b.Lanes[f.Lane+1:]; f.Form {
	case Text:
		return bytes.Compare(values[0].At(i), values[0].At(j))
	case Wide:
		high, low := wideAt(values, i)
		otherHigh, otherLow := wideAt(values, j)
		return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
	default:
		return cmp.Compare(f.rank(values[0].Ints[i]), f.rank(values[0].Ints[j]))
	}
}
