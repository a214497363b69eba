// Package tally takes a column's statistics from its values as they pass, with the results of DuckDB's min, max, count and
// approx_count_distinct. Sketches from both are merged, so they must agree.
package tally

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"unicode/utf8"

	"braid/internal/kernel/lane"
)

// A Column sums up some rows of a column whose type has an order and is not nested.
type Column struct {
	// Extremes has two rows: the least value and the greatest, or NULLs if there is none.
	Extremes *lane.Block
	// Values counts those that are not NULL.
	Values    int64
	Registers Registers

	typ string
}

// LongestText is how many characters of an extreme text are kept.
const LongestText = 64

// New begins a column of a type, as DuckDB spells it, which has lanes of these kinds.
func New(typ string, kinds []lane.Kind) *Column {
	c := &Column{Extremes: lane.NewBlock(kinds), typ: typ}
	c.Extremes.AppendNull()
	c.Extremes.AppendNull()
	return c
}

// Add takes in the rows from lo up to hi of a block that has only this column, with DuckDB's hash of each row.
func (c *Column) Add(b *lane.Block, hashes []int64, lo, hi int) {
	var room [2048]int32
	rows := room[:0]
	for i := lo; i < hi; i++ {
		if !b.Lanes[0].Set(i) {
			rows = append(rows, int32(i))
			c.Registers.add(uint64(hashes[i]))
		}
	}
	if len(rows) == 0 {
		return
	}
	both := lane.NewBlock(b.Kinds())
	if c.Values > 0 {
		both.Append(c.Extremes, 0, 2)
	}
	both.Gather(b, c.extremesOf(b, rows))
	if c.typ == "VARCHAR" {
		both.Lanes[1] = shortened(&both.Lanes[1])
	}
	c.Extremes.Reset()
	c.Extremes.Gather(both, c.extremesOf(both, []int32{0, 1, 2, 3}[:both.Rows]))
	c.Values += int64(len(rows))
}

func shortened(texts *lane.Lane) lane.Lane {
	short := lane.Lane{Kind: lane.Bytes}
	for i := range texts.Ends {
		text, end := texts.At(i), 0
		for n := 0; n < LongestText && end < len(text); n++ {
			_, size := utf8.DecodeRune(text[end:])
			end += size
		}
		short.Add(text[:end])
	}
	return short
}

// extremesOf gives the least and the greatest of some rows.
func (c *Column) extremesOf(b *lane.Block, rows []int32) []int32 {
	values, flip := &b.Lanes[1], int64(0)
	if c.typ == "UBIGINT" || c.typ == "UHUGEINT" {
		flip = math.MinInt64
	}
	switch ints := values.Ints; {
	case values.Kind == lane.Bytes:
		return extremesBy(rows, func(i int32) uint64 { return firstWord(values.At(int(i))) },
			func(i, j int32) bool { return bytes.Compare(values.At(int(i)), values.At(int(j))) < 0 })
	case len(b.Lanes) == 3: // the upper half is held less the lower's sign
		return extremesBy(rows, func(i int32) int64 { return (b.Lanes[2].Ints[i] + ints[i]>>63) ^ flip },
			func(i, j int32) bool { return uint64(ints[i]) < uint64(ints[j]) })
	case c.typ == "DOUBLE":
		return extremesBy(rows, func(i int32) int64 { return rank(math.Float64frombits(uint64(ints[i]))) }, nil)
	case c.typ == "FLOAT":
		return extremesBy(rows, func(i int32) int64 { return rank(float64(math.Float32frombits(uint32(ints[i])))) }, nil)
	default:
		return extremesBy(rows, func(i int32) int64 { return ints[i] ^ flip }, nil)
	}
}

// extremesBy orders rows by a key and then, if it is given, by less. Otherwise the last of equals counts, as of 0.0 and -0.0 in DuckDB.
func extremesBy[K cmp.Ordered](rows []int32, key func(int32) K, less func(i, j int32) bool) []int32 {
	least, greatest := rows[0], rows[0]
	low, high := key(least), key(least)
	for _, i := range rows[1:] {
		k := key(i)
		if k < low || k == low && (less == nil || less(i, least)) {
			least, low = i, k
		}
		if k > high || k == high && (less == nil || less(greatest, i)) {
			greatest, high = i, k
		}
	}
	return []int32{least, greatest}
}

// firstWord gives a text's first eight bytes, padded with zeros. It reads past a short text where the lane has room.
func firstWord(text []byte) uint64 {
	if cap(text) >= 8 {
		return binary.BigEndian.Uint64(text[:8]) &^ (math.MaxUint64 >> (8 * min(len(text), 8)))
	}
	var word [8]byte
	copy(word[:], text)
	return binary.BigEndian.Uint64(word[:])
}

// rank orders floats as DuckDB does: the two zeros are equal, and so are all NaNs, which come last.
func rank(f float64) int64 {
	magnitude := int64(math.Float64bits(math.Abs(f)))
	switch {
	case math.IsNaN(f):
		return math.MaxInt64
	case f < 0:
		return -magnitude
	}
	return magnitude
}

const indexBits, rankBits = 10, 64 - 10

// Registers are those of DuckDB's HyperLogLog.
type Registers [1 << indexBits]byte

func (r *Registers) add(hash uint64) {
	at := hash % uint64(len(r))
	r[at] = max(r[at], byte(bits.TrailingZeros64(hash>>indexBits|1<<rankBits)+1))
}

// Merge adds the values of other rows.
func (r *Registers) Merge(other *Registers) {
	for i, rank := range other {
		r[i] = max(r[i], rank)
	}
}

// Count estimates the distinct values by Otmar Ertl's improved estimator. It leaves out the correction for full registers,
// which only some 2^54 values would need.
func (r *Registers) Count() int64 {
	const m = float64(len(r))
	var sum, empty float64
	for _, rank := range r {
		if rank == 0 {
			empty++
		} else {
			sum += math.Ldexp(1, -int(rank))
		}
	}
	if empty == m {
		return 0
	}
	sigma := empty / m
	for power, weight := sigma*sigma, 1.0; sigma+power*weight != sigma; power, weight = power*power, 2*weight {
		sigma += power * weight
	}
	return int64(math.Round(m * m / (2 * math.Ln2) / (sum + m*sigma)))
}
