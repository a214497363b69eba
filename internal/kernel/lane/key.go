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
	// Blob is any bytes, and goes by them too. Only its keys differ from Text's.
	Blob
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
	blobEscape            = 1
	eachByte              = 0x0101010101010101
)

// SetKeys gives each row the concatenation of some keys.
func (l *Lane) SetKeys(b *Block, keys ...Key) {
	if l.setEvenKeys(b, keys) {
		return
	}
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

// setEvenKeys is SetKeys for rows that have no NULL in their keys, and texts of one length. It fails for others.
func (l *Lane) setEvenKeys(b *Block, keys []Key) (ok bool) {
	sizes, stride := make([]int, 0, 8), len(keys)
	for _, key := range keys {
		for _, t := range key {
			size := t.Size
			if t.Form == Text {
				size = b.Lanes[t.Lane+1].width()
			}
			if size == 0 || t.Form == Wide || t.Form == Blob || len(b.Lanes[t.Lane].Ints) > 0 {
				return false
			}
			sizes, stride = append(sizes, size), stride+1+size+int(bit(t.Form == Text))
		}
	}
	l.reset()
	l.Reserve(b.Rows, (b.Rows+1)*stride)
	l.Ends, l.Data = l.Ends[:b.Rows], l.Data[:b.Rows*stride]
	for row, ends := 0, l.Ends; row < len(ends); row++ {
		ends[row] = uint32((row + 1) * stride)
	}
	at := 0
	repeat := func(value byte) {
		for i, data := at, l.Data; i < len(data); i += stride {
			data[i] = value
		}
		at++
	}
	for _, key := range keys {
		for _, t := range key {
			repeat(sortsFirst + bit(t.NullsFirst))
			t.writeEvenly(l.Data[at:cap(l.Data)], stride, &b.Lanes[t.Lane+1], sizes[0])
			if at, sizes = at+sizes[0], sizes[1:]; t.Form == Text {
				repeat(-bit(t.Descending))
			}
		}
		repeat(sortsLast)
	}
	return true
}

// writeEvenly writes values of one size, a stride apart.
func (t Term) writeEvenly(to []byte, stride int, values *Lane, size int) {
	flip, text := -uint64(bit(t.Descending)), values.Data
	switch {
	case t.Form == Text && size >= 8:
		for done := 0; done < size; done += 8 {
			at := min(done, size-8) // the last word may overlap the one before
			for from, end := at, len(values.Ends)*size; from < end; from, at = from+size, at+stride {
				binary.LittleEndian.PutUint64(to[at:at+8], (binary.LittleEndian.Uint64(text[from:from+8])+eachByte)^flip)
			}
		}
	case t.Form == Text:
		for row := range values.Ends {
			writeText(to[row*stride:], text[row*size:][:size], flip)
		}
	case size == 8 && t.Form != Double:
		flip ^= t.rank(0)
		for row, value := range values.Ints {
			binary.BigEndian.PutUint64(to[row*stride:row*stride+8], uint64(value)^flip)
		}
	default:
		for row, value := range values.Ints {
			putRank(to[row*stride:], t.rank(value)^flip, size)
		}
	}
}

func putRank(to []byte, rank uint64, size int) {
	switch size {
	case 8:
		binary.BigEndian.PutUint64(to, rank)
	case 4:
		binary.BigEndian.PutUint32(to, uint32(rank))
	case 2:
		binary.BigEndian.PutUint16(to, uint16(rank))
	default:
		to[0] = byte(rank)
	}
}

// addSizes returns the bytes that the term takes in every row, and adds the rest to each row's size.
func (t Term) addSizes(b *Block, sizes []uint32) uint32 {
	size := uint32(t.Size)
	if t.Form == Blob {
		for row := range sizes {
			for _, c := range b.Lanes[t.Lane+1].At(row) {
				sizes[row] += uint32(bit(c <= blobEscape))
			}
		}
	}
	if t.Form == Text || t.Form == Blob {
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
		case t.Form == Blob:
			size = writeBlob(to, values.At(row), byte(flip))
		case t.Form == Wide:
			high, low := wideAt(b.Lanes[t.Lane+1:], row)
			binary.BigEndian.PutUint64(to, uint64(high)^topBit^flip)
			binary.BigEndian.PutUint64(to[8:], low^flip)
		default:
			putRank(to, t.rank(values.Ints[row])^flip, size)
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

// writeBlob puts a 1 before each 0 and 1, so that a zero can end the blob.
func writeBlob(to, blob []byte, flip byte) (size int) {
	for _, c := range blob {
		if c <= blobEscape {
			to[size], size = blobEscape^flip, size+1
		}
		to[size], size = c^flip, size+1
	}
	to[size] = flip
	return size + 1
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
	const infinity = 0x7ff << mantissaBits
	switch size := bits &^ topBit; {
	case size-1 < infinity-1:
		return bits ^ (uint64(int64(bits)>>63) | topBit)
	case size == 0:
		return topBit
	case size > infinity:
		return math.MaxUint64
	case bits == infinity:
		return math.MaxUint64 - 1
	}
	return 0
}

// wideAt gives the two words of a Wide integer, as two's complement has them.
func wideAt(lanes []Lane, row int) (high int64, low uint64) {
	first := lanes[0].Ints[row]
	return lanes[1].Ints[row] + first>>63, uint64(first)
}

// compare orders the values of two rows that are not NULL.
func (f Field) compare(b *Block, i, j int) int {
	switch values := b.Lanes[f.Lane+1:]; f.Form {
	case Text, Blob:
		return bytes.Compare(values[0].At(i), values[0].At(j))
	case Wide:
		high, low := wideAt(values, i)
		otherHigh, otherLow := wideAt(values, j)
		return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
	default:
		return cmp.Compare(f.rank(values[0].Ints[i]), f.rank(values[0].Ints[j]))
	}
}
