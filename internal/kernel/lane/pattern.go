package lane

import (
	"bytes"
	"math/bits"
	"slices"
)

// maxPattern is the longest string that is tried as a pattern.
const maxPattern = 64

// A pattern lists the bytes that occur at each position of some strings. It
// reads them as numbers with a digit for each position, which packs serial
// numbers, hex and the like, and keeps their order.
type pattern [][]byte

func findPattern(l *Lane, longest int) pattern {
	seen := make([][256]bool, longest)
	for row := range l.Ends {
		for i, b := range l.At(row) {
			seen[i][b] = true
		}
	}
	p := make(pattern, longest)
	for i := range p {
		for b, occurs := range &seen[i] {
			if occurs {
				p[i] = append(p[i], byte(b))
			}
		}
	}
	return p
}

// fields cuts the positions into numbers: where one would overflow, and after a
// separator, as what follows one seldom depends on what came before.
func (p pattern) fields() (ends []int) {
	most := uint64(0)
	for i, digits := range p {
		over, next := bits.Mul64(most, uint64(len(digits)))
		next, carry := bits.Add64(next, uint64(len(digits)-1), 0)
		if over+carry > 0 || most > 0 && len(p[i-1]) == 1 && len(digits) > 1 {
			ends, next = append(ends, i), uint64(len(digits)-1)
		}
		most = next
	}
	return append(ends, len(p))
}

// appendPattern writes each position's bytes as runs, or nothing if they are
// those of the position before.
func appendPattern(out []byte, p pattern) []byte {
	out = appendCount(out, len(p))
	for i, digits := range p {
		var runs []byte
		for j, b := range digits {
			if j > 0 && b == digits[j-1]+1 {
				runs[len(runs)-1] = b
			} else {
				runs = append(runs, b, b)
			}
		}
		if i > 0 && bytes.Equal(digits, p[i-1]) {
			runs = nil
		}
		out = appendSized(out, runs)
	}
	return out
}

func readPattern(c *cursor) pattern {
	p := make(pattern, c.count(maxPattern))
	for i := range p {
		runs := c.sized()
		if len(runs) == 0 && i > 0 {
			p[i] = p[i-1]
		}
		for ; len(runs) >= 2 && len(p[i]) < 256; runs = runs[2:] {
			for b := int(runs[0]); b <= int(runs[1]); b++ {
				p[i] = append(p[i], byte(b))
			}
		}
		if len(p[i]) == 0 {
			c.fail()
			return nil
		}
	}
	return p
}

// topBit turns unsigned order into signed, and back.
const topBit = 1 << 63

func (m *model) putPattern(l *Lane, lengths []int64) {
	p := findPattern(l, int(slices.Max(lengths)))
	m.out = appendPattern(m.out, p)
	m.putInts(lengths)
	lo := 0
	for _, hi := range p.fields() {
		worth, unit := make([][256]uint64, hi-lo), uint64(1)
		for i, digits := range slices.Backward(p[lo:hi]) {
			for digit, b := range digits {
				worth[i][b] = uint64(digit) * unit
			}
			unit *= uint64(len(digits))
		}
		numbers := make([]int64, m.rows)
		for row := range numbers {
			s, number := l.At(row), uint64(topBit)
			for i, b := range s[min(lo, len(s)):min(hi, len(s))] {
				number += worth[i][b]
			}
			numbers[row] = int64(number)
		}
		m.putInts(numbers)
		lo = hi
	}
}

func (m *model) getPattern(l *Lane) {
	p := readPattern(m.in)
	lengths := m.getAll()
	size := l.setLengths(m.in, lengths)
	if _, longest := bounds(lengths); longest > int64(len(p)) {
		m.in.fail()
	}
	if m.in.bad {
		return
	}
	l.Data = slices.Grow(l.Data, size)[:size]
	lo, rest := 0, make([]uint64, 256)
	for _, hi := range p.fields() {
		numbers := m.getAll()
		// A few rows at a time, so that they stay in the cache from digit to digit.
		for from := 0; from < m.rows; from += 256 {
			rest = rest[:min(256, m.rows-from)]
			for i := range rest {
				rest[i] = uint64(numbers[from+i]) - topBit
			}
			for at := hi - 1; at >= lo; at-- {
				l.setDigits(from, uint32(at), p[at], rest)
			}
		}
		lo = hi
	}
}

// setDigits takes the last digit off each number, for one position of the rows from a row on.
func (l *Lane) setDigits(from int, at uint32, digits []byte, numbers []uint64) {
	radix, start, data := uint64(len(digits)), l.Start(from), l.Data
	shift := uint(bits.TrailingZeros64(radix)) & 63
	for i, end := range l.Ends[from : from+len(numbers)] {
		number, rest := numbers[i], uint64(0)
		switch radix {
		case 1 << shift:
			rest = number >> shift
		case 10:
			rest = number / 10
		default:
			rest = number / radix
		}
		if start+at < end {
			data[start+at] = digits[number-rest*radix]
		}
		numbers[i], start = rest, end
	}
}
