package lane

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A bitWriter appends values to a buffer, low bits first. It is passed by value, so that a loop keeps it in registers.
type bitWriter struct {
	at      uint // in bits
	pending uint64
}

// newBitWriter gives the buffer, which begins with out.
func newBitWriter(out []byte, mostBits int) (bitWriter, []byte) {
	room := slices.Grow(out, mostBits/8+16)
	return bitWriter{at: 8 * uint(len(out))}, room[:cap(room)]
}

func (w bitWriter) write(room []byte, value uint64, width uint) bitWriter {
	held := w.at % 8
	word := w.pending | value<<held
	binary.LittleEndian.PutUint64(room[w.at/8:w.at/8+8], word)
	if word >>= (held + width) & 56; held+width >= 64 {
		word = value >> 1 >> (63 - held)
	}
	return bitWriter{w.at + width, word}
}

func (w bitWriter) finish(room []byte) []byte {
	room[w.at/8] = byte(w.pending)
	return room[:(w.at+7)/8]
}

// paddedBits is what a bitWriter wrote, and then bitPadding zeros, which are read for all that lies beyond.
type paddedBits []byte

const bitPadding = 9

func pad(room *[]byte, data []byte) paddedBits {
	*room = append(append((*room)[:0], data...), make([]byte, bitPadding)...)
	return *room
}

// word gives the 64 bits from an offset on.
func (p paddedBits) word(at uint) uint64 {
	i := min(at/8, uint(len(p)-bitPadding))
	next := (*[bitPadding]byte)(p[i : i+bitPadding])
	return binary.LittleEndian.Uint64(next[:])>>(at%8) | uint64(next[8])<<1<<(63-at%8)
}

// A divisor divides its multiples by a shift and a multiplication, which take a tenth of a division's time.
type divisor struct {
	shift   uint
	inverse uint64 // of its odd part, modulo 2^64
	most    uint64 // the greatest quotient
}

func newDivisor(d uint64) divisor {
	shift := uint(bits.TrailingZeros64(d))
	odd := d >> shift
	inverse := odd // right in three bits, and each of Newton's steps doubles that
	for range 5 {
		inverse *= 2 - odd*inverse
	}
	return divisor{shift, inverse, math.MaxUint64 / d}
}

func (d divisor) divides(n uint64) bool {
	return bits.RotateLeft64(n*d.inverse, -int(d.shift)) <= d.most
}

func (d divisor) quotient(multiple int64) int64 { return multiple >> (d.shift & 63) * int64(d.inverse) }
