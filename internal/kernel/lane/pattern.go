package lane

import (
	"bytes"
	"encoding/binary"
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
		s := l.At(row)
		for i, seen := 0, seen[:len(s)]; i < len(s); i++ {
			seen[i][s[i]] = true
		}
	}
	p, all := make(pattern, longest), make([]byte, 256*longest)
	for i := range p {
		digits, n := all[256*i:][:256], 0
		for b, occurs := range &seen[i] {
			digits[n&255] = byte(b)
			n += int(bit(occurs))
		}
		p[i] = digits[:n]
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
	runs := make([]byte, 0, 256)
	for i, digits := range p {
		runs = runs[:0]
		for j, b := range digits {
			if j > 0 && b == digits[j-1]+1 {
				runs[len(runs)-1] = b
			} else {
				runs = append(runs, b, b)
			}
		}
		if i > 0 && bytes.Equal(digits, p[i-1]) {
			runs = runs[:0]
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
		m.putInts(l.numbers(m.rows, lo, worth))
		lo = hi
	}
}

// numbers adds up what the bytes of each string are worth, from a position on.
func (l *Lane) numbers(rows, from int, worth [][256]uint64) []int64 {
	numbers, start, data := make([]int64, rows), 0, l.Data
	for row, end := range l.Ends[:rows] {
		s, number := data[min(start+from, int(end)):min(start+from+len(worth), int(end))], uint64(topBit)
		w := worth[:len(s)]
		for ; len(s) >= 4 && len(w) >= 4; s, w = s[4:], w[4:] {
			number += w[0][s[0]] + w[1][s[1]] + w[2][s[2]] + w[3][s[3]]
		}
		for i, b := range s {
			number += w[i][b]
		}
		numbers[row], start = int64(number), int(end)
	}
	return numbers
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
	lo, fields := 0, []field{}
	for _, hi := range p.fields() {
		fields, lo = append(fields, field{m.getAll(), p.groups(lo, hi, min(m.rows/4, mostSpellings))}), hi
	}
	l.Data = slices.Grow(l.Data, size+longString)[:size]
	// A few rows at a time are spelled in full, so that they stay in the cache from group to group.
	var rest [256]uint64
	var starts [len(rest)]uint32
	stride := groupBytes + len(p)
	spelled := make([]byte, min(len(rest), m.rows)*stride+longString)
	for i := range starts {
		starts[i] = uint32(i*stride + groupBytes)
	}
	for from := 0; from < m.rows; from += len(rest) {
		n := min(len(rest), m.rows-from)
		for _, f := range slices.Backward(fields) {
			for i, number := range f.numbers[from : from+n] {
				rest[i] = uint64(number) - topBit
			}
			for _, g := range f.groups {
				g.spell(spelled, stride, rest[:n])
			}
		}
		moveAll(l.Data[:size+longString], spelled, starts[:n], l.Ends[from:from+n], int(l.Start(from)))
	}
}

// A field is each row's number for some positions of a pattern.
type field struct {
	numbers []int64
	groups  []group // the last first
}

// A group is a few positions that are read as one digit, to spare divisions.
type group struct {
	end int
	// spellings has the bytes of each value, as the last ones of a little-endian word.
	spellings []uint32
}

// mostSpellings keeps a group's table in the processor's nearest cache.
const groupBytes, mostSpellings = 4, 4096

// groups cuts positions into groups of at most so many values, unless one position has more. It gives the last first.
func (p pattern) groups(lo, hi, most int) (groups []group) {
	for hi > lo {
		g := group{hi, []uint32{0}}
		for ; hi > max(lo, g.end-groupBytes) && (hi == g.end || len(g.spellings)*len(p[hi-1]) <= most); hi-- {
			longer := make([]uint32, 0, len(g.spellings)*len(p[hi-1]))
			for _, b := range p[hi-1] {
				for _, rest := range g.spellings {
					longer = append(longer, rest|uint32(b)<<(24-8*(g.end-hi)))
				}
			}
			g.spellings = longer
		}
		groups = append(groups, g)
	}
	return groups
}

// spell takes the group's digit off each number, and writes it in strings that are a stride apart and begin
// groupBytes in. It may spoil the bytes before the group.
func (g group) spell(to []byte, stride int, numbers []uint64) {
	radix, at := uint64(len(g.spellings)), g.end
	shift := uint(bits.TrailingZeros64(radix)) & 63
	for i, number := range numbers {
		rest := number >> shift
		if radix != 1<<shift {
			rest = number / radix
		}
		binary.LittleEndian.PutUint32(to[at:at+groupBytes], g.spellings[number-rest*radix])
		numbers[i], at = rest, at+stride
	}
}
