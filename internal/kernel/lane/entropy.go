package lane

import (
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
		h[class][afterFirstBit(u, class)>>(64-maxDepth)]++
	}
}

func afterFirstBit(u uint64, class int) uint64 { return u << (-class & 63) << 1 }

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
	return appendPlain(append(out, byte(width)), numbers, uint(width))
}

func appendPlain[T uint8 | uint64](out []byte, numbers []T, width uint) []byte {
	w, room := newBitWriter(out, int(width)*len(numbers))
	for _, u := range numbers {
		w = w.write(room, uint64(u), width)
	}
	return w.finish(room)
}

// A classCode turns the numbers of a class into their bins, and so many more bits.
type classCode struct{ first, width uint8 }

// divide gives each number's bin, and appends its place in that.
func divide(symbols, out []byte, numbers []uint64, codes *[classes]classCode, top int) []byte {
	w, room := newBitWriter(out, top*len(numbers))
	symbols = symbols[:len(numbers)]
	for i, u := range numbers {
		code := codes[bits.Len64(u)]
		width := uint(code.width) & 63
		symbols[i] = code.first + byte(u>>width)
		w = w.write(room, u&(1<<width-1), width)
	}
	return w.finish(room)
}

// appendBinned fails if the entropy coder cannot take so many bins, or so even.
func (e *entropyCoder) appendBinned(out []byte, numbers []uint64, depths *binning, top int) ([]byte, bool) {
	bins := depths.bins()
	if len(bins) > maxBins {
		return nil, false
	}
	var codes [classes]classCode
	for i, b := range slices.Backward(bins) {
		codes[bits.Len64(b.least)] = classCode{uint8(i) - uint8(b.least>>b.width), uint8(b.width)}
	}
	e.extra, e.fse.TableLog = divide(resize(&e.symbols, len(numbers)), e.extra[:0], numbers, &codes, top), 12
	symbols, err := fse.Compress(e.symbols, &e.fse)
	if err != nil {
		return nil, false
	}
	lowest := bits.Len64(bins[0].least)
	out = appendPlain(append(out, byte(binned+top), byte(lowest)), depths[lowest:top+1], 4)
	return appendSized(appendSized(out, symbols), e.extra), true
}

func (e *entropyCoder) readNumbers(c *cursor, numbers []uint64) {
	width := uint(c.byte())
	if width > 64 {
		e.readBinned(c, numbers, int(width)-binned)
		return
	}
	data, mask := pad(&e.extra, c.bytes((int(width)*len(numbers)+7)/8)), uint64(1)<<width-1
	for i := range numbers {
		numbers[i] = data.word(uint(i)*width) & mask
	}
}

func (e *entropyCoder) readBinned(c *cursor, numbers []uint64, top int) {
	lowest := int(c.byte())
	if top >= classes || lowest > top {
		c.fail()
		return
	}
	var depths binning
	data := pad(&e.extra, c.bytes((top-lowest+2)/2))
	for class := range depths {
		if depths[class] = unused; class >= lowest && class <= top {
			depths[class] = uint8(data.word(4*uint(class-lowest)) & 15)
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
	rejoin(numbers, symbols, &bins, pad(&e.extra, c.sized()))
}

// rejoin undoes divide.
//
//go:noinline
func rejoin(numbers []uint64, symbols []byte, bins *[256]bin, places paddedBits) {
	var at uint
	for i, symbol := range symbols[:len(numbers)] {
		b := &bins[symbol]
		numbers[i] = b.least | places.word(at)&(1<<(b.width&63)-1)
		at += b.width
	}
}
