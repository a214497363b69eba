package lane

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/minio/minlz"
)

// Quick coding takes a few nanoseconds a value, and suits blocks of a thousand rows. Integers are packed
// into as many bits as their range needs, or that of their differences. Floats become decimals where they
// are. Strings leave out what they share with the row before, and the rest goes through MinLZ or a Huffman code.

const (
	// differenced is added to a series' width if it holds each value's difference from the one before.
	differenced = 128
	// mostPacked is the most bits that fit in a word beside the seven of an unfinished byte.
	mostPacked = 56
	// glance is how many rows, and glanceBytes how much text, a way of coding is chosen by.
	glance, glanceBytes = 32, 1024
)

// The ways to code the bytes of strings.
const (
	asTheyAre = iota
	byLZ
	byHuffman
)

// A quick holds the buffers for coding or decoding a block.
type quick struct {
	series      [2][]int64
	differences []int64
	text, coded []byte
	huffman     *huff0.Scratch
}

var quicks = sync.Pool{New: func() any { return &quick{huffman: &huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}

func resize[T any](s *[]T, n int) []T {
	*s = slices.Grow((*s)[:0], n)[:n]
	return *s
}

func appendQuick(out []byte, b *Block) []byte {
	q := quicks.Get().(*quick)
	defer quicks.Put(q)
	for i := range b.Lanes {
		switch l := &b.Lanes[i]; l.Kind {
		case Bytes:
			out = q.appendStrings(out, l)
		case Float:
			out = q.appendFloats(out, l.Ints)
		default:
			out = q.appendInts(out, l.Ints)
		}
	}
	return out
}

func readQuick(c *cursor, b *Block, wanted []bool) {
	q := quicks.Get().(*quick)
	defer quicks.Put(q)
	for i := 0; i < len(b.Lanes) && !c.bad; i++ {
		switch l, skip := &b.Lanes[i], wanted != nil && !wanted[i]; l.Kind {
		case Bytes:
			q.readStrings(c, l, b.Rows, skip)
		case Float:
			q.readFloats(c, l, b.Rows, skip)
		default:
			if s := readSeries(c, b.Rows); !skip && (l.Kind == Int || s.width > 0 || s.least != 0 || s.differenced) {
				s.unpack(l.Extend(b.Rows))
			}
		}
	}
}

func (q *quick) appendInts(out []byte, ints []int64) []byte {
	lo, hi := bounds(ints)
	if lo == hi {
		return binary.AppendVarint(append(out, 0), lo)
	}
	first, way := ints[0], 0
	if some := ints[:min(len(ints), glance)]; slices.IsSorted(some) {
		differences := resize(&q.differences, len(ints)-1)
		for i := range differences {
			differences[i] = ints[i+1] - ints[i]
		}
		if least, most := bounds(differences); uint64(most-least) < uint64(hi-lo) {
			ints, lo, hi, way = differences, least, most, differenced
		}
	}
	step := int64(1)
	if hi-lo > 0 {
		step = commonStep(ints, lo)
	}
	width := bits.Len64(uint64(hi-lo) / uint64(step))
	if width > mostPacked {
		width = 64
	}
	if out = binary.AppendVarint(append(out, byte(way+width)), lo); way == differenced {
		out = binary.AppendVarint(out, first)
	}
	if width == 0 {
		return out
	}
	return pack(binary.AppendVarint(out, step), ints, lo, uint64(step), uint(width))
}

func pack(out []byte, ints []int64, least int64, step uint64, width uint) []byte {
	at, size, by := len(out), (int(width)*len(ints)+7)/8, newDivisor(step)
	room := slices.Grow(out, size+8)[:at+size+8]
	var pending uint64
	var held uint
	for _, value := range ints {
		number := uint64(by.quotient(value - least))
		pending |= number << (held & 63)
		if held += width; held >= 64 { // in a short cycle, so the branch is predicted
			binary.LittleEndian.PutUint64(room[at:], pending)
			at, held = at+8, held-64
			pending = number >> 1 >> ((width - held - 1) & 63)
		}
	}
	binary.LittleEndian.PutUint64(room[at:], pending)
	return room[:len(out)+size]
}

// A packedSeries is integers as appendInts wrote them.
type packedSeries struct {
	width              uint
	differenced        bool
	least, first, step int64
	data               []byte
}

func readSeries(c *cursor, n int) (s packedSeries) {
	way := c.byte()
	s.width, s.differenced, s.least = uint(way&^differenced), way&differenced != 0, c.varint()
	if s.differenced {
		s.first, n = c.varint(), n-1
	}
	if s.width > 0 {
		s.step, s.data = c.varint(), c.bytes((int(s.width)*n+7)/8)
	}
	if n < 0 || s.width > mostPacked && s.width != 64 {
		c.fail()
	}
	if c.bad {
		return packedSeries{}
	}
	return s
}

func (s packedSeries) unpack(all []int64) []int64 {
	ints := all[bit(s.differenced):]
	if s.width == 0 {
		for i := range ints {
			ints[i] = s.least
		}
	} else {
		// The last words reach beyond the data, and the mask leaves that out.
		data, mask, at := slices.Grow(s.data, 8)[:len(s.data)+8], uint64(1)<<s.width-1, uint(0)
		for i := range ints {
			ints[i] = s.least + s.step*int64(binary.LittleEndian.Uint64(data[at/8:at/8+8])>>(at%8)&mask)
			at += s.width
		}
	}
	if s.differenced {
		value := s.first
		all[0] = value
		for i, difference := range ints {
			value += difference
			ints[i] = value
		}
	}
	return all
}

// appendFloats writes decimals, and how each float's bits differ from its decimal's.
func (q *quick) appendFloats(out []byte, floats []int64) []byte {
	decimals := decimalsOf(floats[:min(len(floats), glance)])
	if decimals == noDecimals {
		return q.appendInts(append(out, noDecimals), floats)
	}
	unit, wholes, corrections := math.Pow10(decimals), resize(&q.series[0], len(floats)), resize(&q.series[1], len(floats))
	for i, bits := range floats {
		wholes[i] = toDecimal(bits, unit)
		corrections[i] = bits - fromDecimal(wholes[i], unit)
	}
	return q.appendInts(q.appendInts(append(out, byte(decimals)), corrections), wholes)
}

func (q *quick) readFloats(c *cursor, l *Lane, rows int, skip bool) {
	decimals, rest, wholes := c.count(noDecimals), readSeries(c, rows), packedSeries{}
	if decimals != noDecimals {
		wholes = readSeries(c, rows)
	}
	if skip {
		return
	}
	if floats := rest.unpack(l.Extend(rows)); decimals != noDecimals {
		unit := math.Pow10(decimals)
		for i, whole := range wholes.unpack(resize(&q.series[0], rows)) {
			floats[i] += fromDecimal(whole, unit)
		}
	}
}

func (q *quick) appendStrings(out []byte, l *Lane) []byte {
	rows, alike := len(l.Ends), 0
	out = q.appendInts(out, l.lengths(resize(&q.series[0], rows)[:0]))
	for row := 1; row < min(rows, glance); row++ {
		alike += sharedPrefix(l.At(row), l.At(row-1))
	}
	if 4*alike <= int(l.Start(min(rows, glance))) {
		return q.appendText(q.appendInts(out, nil), l.Data[:l.Start(rows)])
	}
	shared, text, at := resize(&q.series[1], rows), resize(&q.text, len(l.Data)+shortString), 0
	var before []byte
	for row := range shared {
		s := l.At(row)
		n := sharedPrefix(s, before)
		move(text[at:], s[n:cap(s)], len(s)-n)
		shared[row], before, at = int64(n), s, at+len(s)-n
	}
	return q.appendText(q.appendInts(out, shared), text[:at])
}

func (l *Lane) lengths(to []int64) []int64 {
	start := uint32(0)
	for _, end := range l.Ends {
		to, start = append(to, int64(end-start)), end
	}
	return to
}

// appendText takes MinLZ for words that repeat, and otherwise a Huffman code, which halves digits and hex.
// Each refuses text that is too long for it.
func (q *quick) appendText(out, text []byte) []byte {
	if len(text) >= glanceBytes {
		if some, _ := q.lz(text[:glanceBytes]); 3*len(some) < 2*glanceBytes {
			if coded, err := q.lz(text); err == nil {
				return appendSized(append(out, byLZ), coded)
			}
		}
		if coded, _, err := huff0.Compress4X(text, q.huffman); err == nil {
			return appendSized(append(out, byHuffman), coded)
		}
	}
	return appendSized(append(out, asTheyAre), text)
}

func (q *quick) lz(text []byte) ([]byte, error) {
	return minlz.Encode(resize(&q.coded, max(minlz.MaxEncodedLen(len(text)), 0)), text, minlz.LevelFastest)
}

func (q *quick) readStrings(c *cursor, l *Lane, rows int, skip bool) {
	lengths, prefixes, way, coded := readSeries(c, rows), readSeries(c, rows), c.byte(), c.sized()
	if skip || c.bad {
		return
	}
	size := l.setLengths(c, lengths.unpack(resize(&q.series[0], rows)))
	if c.bad {
		return
	}
	data := resize(&l.Data, size+shortString)
	if l.Data = data[:size]; prefixes.width == 0 && !prefixes.differenced && prefixes.least == 0 {
		q.readText(c, l.Data, way, coded)
		return
	}
	shared, left := prefixes.unpack(resize(&q.series[1], rows)), size
	before := int64(0)
	for row, length := range q.series[0] {
		if uint64(shared[row]) > uint64(min(length, before)) {
			c.fail()
			return
		}
		left, before = left-int(shared[row]), length
	}
	text := resize(&q.text, left+shortString)
	q.readText(c, text[:left], way, coded)
	var last, at int
	for row, end := range l.Ends {
		n := int(shared[row])
		move(data[at:], data[last:], n)
		move(data[at+n:], text, int(end)-at-n)
		text, last, at = text[int(end)-at-n:], at, int(end)
	}
}

// readText fills the text exactly.
func (q *quick) readText(c *cursor, text []byte, way byte, coded []byte) {
	var got []byte
	var err error
	switch way {
	case asTheyAre:
		got = coded
	case byLZ:
		if n, _ := minlz.DecodedLen(coded); n == len(text) {
			got, err = minlz.Decode(text, coded)
		}
	case byHuffman:
		if _, coded, err = huff0.ReadTable(coded, q.huffman); err == nil {
			got, err = q.huffman.Decoder().Decompress4X(text[:0:len(text)], coded)
		}
	}
	if copy(text, got); err != nil || len(got) != len(text) {
		c.fail()
	}
}

// setLengths lays out strings of the given lengths, and returns their sum.
func (l *Lane) setLengths(c *cursor, lengths []int64) int {
	var sum int64
	ends := resize(&l.Ends, len(lengths))
	for i, length := range lengths {
		if uint64(length) > uint64(maxBytes-sum) {
			c.fail()
			length = 0
		}
		sum += length
		ends[i] = uint32(sum)
	}
	return int(sum)
}

func bounds[T int64 | uint64](ints []T) (lo, hi T) {
	if len(ints) == 0 {
		return 0, 0
	}
	lo, hi = ints[0], ints[0]
	for _, value := range ints {
		lo, hi = min(lo, value), max(hi, value)
	}
	return lo, hi
}
