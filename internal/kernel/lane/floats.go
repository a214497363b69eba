package lane

import (
	"math"
	"math/bits"
)

const (
	maxDecimals  = 12
	noDecimals   = maxDecimals + 1
	mantissaBits = 52
	memorySlots  = 1 << 15
)

// decimalsOf finds how many decimals nearly all of a sample of floats have,
// give or take the rounding of a few sums.
func decimalsOf(sample []int64) int {
	for decimals := range noDecimals {
		misses := 0
		for _, bits := range sample {
			scaled := float64(math.Float64frombits(uint64(bits)) * math.Pow10(decimals))
			whole := math.RoundToEven(scaled)
			near := math.Abs(scaled-whole) <= min(math.Abs(whole)*0x1p-30, 0x1p-10) && math.Abs(whole) < 1<<46
			if misses += int(bit(!near)); 16*misses > len(sample) {
				break
			}
		}
		if 16*misses <= len(sample) {
			return decimals
		}
	}
	return noDecimals
}

// toDecimal gives 0 for what is too large, or not a number.
func toDecimal(bits int64, unit float64) int64 {
	if scaled := math.Float64frombits(uint64(bits)) * unit; math.Abs(scaled) < 1<<53 {
		return int64(math.RoundToEven(scaled))
	}
	return 0
}

func fromDecimal(whole int64, unit float64) int64 {
	return int64(math.Float64bits(float64(whole) / unit))
}

// repeats calls each with the last earlier row that has the same number, or -1.
// It may miss one.
func repeats(numbers []int64, each func(row, earlier int)) {
	slots := min(memorySlots, 4<<bits.Len(uint(len(numbers))))
	memory := make([]int32, slots)
	for row, number := range numbers {
		slot := &memory[int(number)&(slots-1)]
		if earlier := int(*slot) - 1; earlier >= 0 && numbers[earlier] == number {
			each(row, earlier)
		} else {
			each(row, -1)
		}
		*slot = int32(row + 1)
	}
}

// putFloats codes each float as a decimal and the difference of their bits,
// which is mostly zero, and mostly the same each time that the decimal recurs.
// Floats that are not decimals go as exponent and mantissa.
func (m *model) putFloats(floats []int64) {
	decimals := decimalsOf(sampleOf(floats))
	m.out = append(m.out, byte(decimals))
	high, low := make([]int64, m.rows), make([]int64, m.rows)
	if decimals == noDecimals {
		for i, bits := range floats {
			high[i], low[i] = int64(uint64(bits)>>mantissaBits), bits&(1<<mantissaBits-1)
		}
		m.putInts(high)
		m.putInts(low)
		return
	}
	unit := math.Pow10(decimals)
	for i, bits := range floats {
		high[i] = toDecimal(bits, unit)
	}
	m.putInts(high)
	first, again := low[:0], []int64(nil)
	repeats(high, func(row, earlier int) {
		if earlier < 0 {
			first = append(first, floats[row]-fromDecimal(high[row], unit))
		} else {
			again = append(again, floats[row]-floats[earlier])
		}
	})
	m.out = appendCount(m.out, len(first))
	m.alone(len(first)).putInts(first)
	m.alone(len(again)).putInts(again)
}

func (m *model) getFloats() []int64 {
	decimals, floats := m.in.count(noDecimals), make([]int64, m.rows)
	high := m.getAll()
	if decimals == noDecimals {
		for i, low := range m.getAll() {
			floats[i] = high[i]<<mantissaBits | low
		}
		return floats
	}
	unit, first := math.Pow10(decimals), m.alone(m.in.count(m.rows)).getAll()
	again := m.alone(m.rows - len(first)).getAll()
	repeats(high, func(row, earlier int) {
		switch {
		case earlier < 0 && len(first) > 0:
			floats[row], first = fromDecimal(high[row], unit)+first[0], first[1:]
		case earlier >= 0 && len(again) > 0:
			floats[row], again = floats[earlier]+again[0], again[1:]
		default:
			m.in.fail()
		}
	})
	return floats
}

// alone is a model for one series of another length, which may be a list.
func (t *tight) alone(rows int) *model { return &model{tight: t, rows: rows} }
