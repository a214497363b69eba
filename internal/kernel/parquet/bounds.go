package parquet

import (
	"bytes"
	"cmp"
	"math"

	"braid/internal/kernel/lane"
)

// longestBound keeps a footer small. A chunk whose least or greatest string is longer has no bounds.
const longestBound = 256

// bounds gives the least and greatest of some values, as statistics hold them. Readers skip row groups by those.
// Floats have none if one is NaN or infinite, since readers disagree on such bounds.
func bounds(c Column, values *lane.Block) (least, greatest []byte) {
	if values.Rows == 0 {
		return nil, nil
	}
	l, ends := &values.Lanes[0], lane.NewBlock(values.Kinds())
	var lo, hi int
	switch c.physical {
	case byteArray:
		if lo, hi = stringBounds(l); max(len(l.At(lo)), len(l.At(hi))) > longestBound {
			return nil, nil
		}
		return append([]byte{}, l.At(lo)...), append([]byte{}, l.At(hi)...)
	case float32s, float64s:
		return floatBounds(c, l.Ints)
	case fixedSizeWide:
		lo, hi = wideBounds(values)
	default:
		lo, hi = intBounds(l.Ints, c.converted == asUint64)
	}
	plain := func(row int) []byte {
		ends.Reset()
		ends.Append(values, row, row+1)
		return appendPlain(nil, c, ends)
	}
	return plain(lo), plain(hi)
}

func intBounds(ints []int64, unsigned bool) (lo, hi int) {
	var flip int64
	if unsigned {
		flip = math.MinInt64
	}
	least, greatest := ints[0]^flip, ints[0]^flip
	for row, value := range ints {
		if value ^= flip; value < least {
			lo, least = row, value
		} else if value > greatest {
			hi, greatest = row, value
		}
	}
	return lo, hi
}

func wideBounds(values *lane.Block) (lo, hi int) {
	compare := func(i, j int) int {
		high, low := wideAt(values, i)
		otherHigh, otherLow := wideAt(values, j)
		if high != otherHigh {
			return cmp.Compare(high, otherHigh)
		}
		return cmp.Compare(low, otherLow)
	}
	for row := range values.Rows {
		if compare(row, lo) < 0 {
			lo = row
		} else if compare(row, hi) > 0 {
			hi = row
		}
	}
	return lo, hi
}

func stringBounds(l *lane.Lane) (lo, hi int) {
	least, greatest := lane.Prefix(l.At(0)), lane.Prefix(l.At(0))
	for row := range l.Ends {
		s := l.At(row)
		if prefix := lane.Prefix(s); prefix >= greatest && bytes.Compare(s, l.At(hi)) > 0 {
			hi, greatest = row, prefix
		} else if prefix <= least && bytes.Compare(s, l.At(lo)) < 0 {
			lo, least = row, prefix
		}
	}
	return lo, hi
}

func floatBounds(c Column, floats []int64) (least, greatest []byte) {
	lo, hi := math.Inf(1), math.Inf(-1)
	for _, bits := range floats {
		value := math.Float64frombits(uint64(bits))
		if c.physical == float32s {
			value = float64(math.Float32frombits(uint32(bits)))
		}
		if math.IsNaN(value) || math.IsInf(value, 0) {
			return nil, nil
		} else if value < lo {
			lo = value
		}
		if value > hi {
			hi = value
		}
	}
	// The format asks that a bound of zero should include both zeros.
	plain := func(bound, zero float64) []byte {
		if bound == 0 {
			bound = zero
		}
		bits := int64(math.Float64bits(bound))
		if c.physical == float32s {
			bits = int64(math.Float32bits(float32(bound)))
		}
		return appendPlain(nil, c, &lane.Block{Rows: 1, Lanes: []lane.Lane{{Ints: []int64{bits}}}})
	}
	return plain(lo, math.Copysign(0, -1)), plain(hi, 0)
}
