package lane

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/fse"
)

// Numbers are coded as a bin, with an entropy coder, and a place in that bin, as
// plain bits. A class is the numbers of one bit length. Each class is cut into
// 2^depth bins, where that saves more than the bins cost to describe.
const (
	classes  = 65
	maxDepth = 6
	unused   = 15 // the depth of a class without numbers
	maxBins  = 255
	binCost  = 8.0 // bits, in the entropy coder's table
	// binned marks the first byte, which otherwise is the width of every number.
	binned = 128
)

// A binning is each class's depth.
type binning [classes]uint8

// free counts the bits of a number that its class does not give.
func free(class int) int { return max(class-1, 0) }

// mass is n·log2(n), from which entropies are summed.
func mass(n int) float64 {
	if n < len(masses) {
		return masses[n]
	}
	return float64(n) * math.Log2(float64(n))
}

var masses = func() (table [1025]float64) {
	for n := 2; n < len(table); n++ {
		table[n] = float64(n) * math.Log2(float64(n))
	}
	return table
}()

// A histogram counts numbers by class and by the bits after their first.
type histogram [classes][1 << maxDepth]int32

func (h *histogram) add(numbers []uint64) {
	for _, u := range numbers {
		class := bits.Len64(u)
		h[class][u<<(65-class)>>(64-maxDepth)]++
	}
}

// choose picks depths for n numbers, at a price for each bin. It returns the bits
// that they would take, with those prices.
func (h *histogram) choose(n, top int, price float64) (depths binning, size float64) {
	size = mass(n)
	for class := range depths {
		if depths[class] = unused; class > top || h[class] == [1 << maxDepth]int32{} {
			continue
		}
		counts, best := h[class], math.Inf(1)
		for depth := maxDepth; depth >= 0; depth-- {
			cost := price * float64(int(1)<<depth)
			for i, count := range counts[:1<<depth] {
				cost += float64(int(count)*(free(class)-depth)) - mass(int(count))
				counts[i] = 0
				counts[i/2] += count
			}
			if depth <= free(class) && cost <= best {
				best, depths[class] = cost, uint8(depth)
			}
		}
		size += best
	}
	return depths, size
}

// A bin is the numbers from least on that differ in their last width bits.
type bin struct {
	least uint64
	width uint
}

func (b *binning) bins() (all []bin) {
	for class, depth := range b {
		if depth == unused {
			continue
		}
		width := uint(free(class) - int(depth))
		for i := range uint64(1) << depth {
			all = append(all, bin{uint64(min(class, 1))<<free(class) | i<<width, width})
		}
	}
	return all
}

// An entropyCoder keeps its tables and buffers from one call to the next.
type entropyCoder struct {
	counts  histogram
	symbols []byte
	extra   []byte
	fse     fse.Scratch
}

func (e *entropyCoder) appendNumbers(out []byte, numbers []uint64) []byte {
	var all uint64
	for _, u := range numbers {
		all |= u
	}
	width := bits.Len64(all)
	if plain := float64(width * len(numbers)); plain > 128 {
		clear(e.counts[:width+1])
		e.counts.add(numbers)
		for price := binCost; price < plain; price *= 2 {
			depths, size := e.counts.choose(len(numbers), width, price)
			if price == binCost && size+64 >= plain {
				break
			}
			if coded, ok := e.appendBinned(out, numbers, &depths, width); ok {
				return coded
			}
		}
	}
	w := newBitWriter(append(out, byte(width)), width*len(numbers))
	for _, u := range numbers {
		w.write(u, uint(width))
	}
	return w.finish()
}

// appendBinned fails if the entropy coder cannot take so many bins, or so even.
func (e *entropyCoder) appendBinned(out []byte, numbers []uint64, depths *binning, top int) ([]byte, bool) {
	bins := depths.bins()
	if len(bins) > maxBins {
		return nil, false
	}
	var ofClass [classes]struct{ first, width uint }
	for i, b := range slices.Backward(bins) {
		class := &ofClass[bits.Len64(b.least)]
		class.first, class.width = uint(i)-uint(b.least>>b.width), b.width
	}
	e.symbols = slices.Grow(e.symbols[:0], len(numbers))[:len(numbers)]
	w := newBitWriter(e.extra[:0], top*len(numbers))
	for i, u := range numbers {
		class := ofClass[bits.Len64(u)]
		e.symbols[i] = byte(class.first + uint(u>>(class.width&63)))
		w.write(u&(1<<(class.width&63)-1), class.width)
	}
	e.extra, e.fse.TableLog = w.finish(), 12
	symbols, err := fse.Compress(e.symbols, &e.fse)
	if err != nil {
		return nil, false
	}
	lowest := bits.Len64(bins[0].least)
	w = newBitWriter(append(out, byte(binned+top), byte(lowest)), 4*classes)
	for _, depth := range depths[lowest : top+1] {
		w.write(uint64(depth), 4)
	}
	return appendSized(appendSized(w.finish(), symbols), e.extra), true
}

func (e *entropyCoder) readNumbers(c *cursor, numbers []uint64) {
	width := uint(c.byte())
	if width > 64 {
		e.readBinned(c, numbers, int(width)-binned)
		return
	}
	r := bitReader{data: c.bytes((int(width)*len(numbers) + 7) / 8)}
	for i := range numbers {
		numbers[i] = r.read(width)
	}
}

func (e *entropyCoder) readBinned(c *cursor, numbers []uint64, top int) {
	lowest := int(c.byte())
	if top >= classes || lowest > top {
		c.fail()
		return
	}
	var depths binning
	r := bitReader{data: c.bytes((top - lowest + 2) / 2)}
	for class := range depths {
		if depths[class] = unused; class >= lowest && class <= top {
			depths[class] = uint8(r.read(4))
		}
		if depth := int(depths[class]); depth != unused && depth > min(maxDepth, free(class)) {
			c.fail()
			return
		}
	}
	var bins [256]bin
	copy(bins[:], depths.bins())
	e.fse.DecompressLimit = len(numbers) + 1
	symbols, err := fse.Decompress(c.sized(), &e.fse)
	if err != nil || len(symbols) != len(numbers) {
		c.fail()
		return
	}
	r = bitReader{data: c.sized()}
	for i, symbol := range symbols {
		numbers[i] = bins[symbol].least | r.read(bins[symbol].width)
	}
}

// A bitWriter appends values, low bits first.
type bitWriter struct {
	out     []byte
	at      int
	pending uint64
	held    uint
}

func newBitWriter(out []byte, mostBits int) bitWriter {
	room := slices.Grow(out, mostBits/8+16)
	return bitWriter{out: room[:cap(room)], at: len(out)}
}

func (w *bitWriter) write(value uint64, width uint) {
	w.pending |= value << (w.held & 63)
	if w.held += width; w.held >= 64 {
		binary.LittleEndian.PutUint64(w.out[w.at:], w.pending)
		w.at, w.held = w.at+8, w.held-64
		w.pending = value >> (width - w.held)
	}
}

func (w *bitWriter) finish() []byte {
	binary.LittleEndian.PutUint64(w.out[w.at:], w.pending)
	return w.out[:w.at+int(w.held+7)/8]
}

// A bitReader gives zeros after the end of its data.
type bitReader struct {
	data []byte
	at   uint // in bits
}

func (r *bitReader) read(width uint) uint64 {
	var window [9]byte
	next := &window
	if i := int(r.at / 8); i+len(window) <= len(r.data) {
		next = (*[9]byte)(r.data[i:])
	} else if i < len(r.data) {
		copy(window[:], r.data[i:])
	}
	skip := r.at % 8
	r.at += width
	return (binary.LittleEndian.Uint64(next[:])>>skip | uint64(next[8])<<1<<(63-skip)) & (1<<width - 1)
}
