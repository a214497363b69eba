package lane

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
)

// This file finds the base row that is most like each row. Only the writer does that, and a poor choice costs only bytes.

// mostTried bounds the base rows that one row is compared with.
const mostTried = 12

// A lanePair is a lane of the rows, and its counterpart in the base.
type lanePair struct{ ours, theirs *Lane }

type comparison []lanePair

// lanePairs leaves out the flags that are set in neither column.
func lanePairs(ours, theirs *Block) (c comparison) {
	for i := range ours.Lanes {
		if x, y := &ours.Lanes[i], &theirs.Lanes[i]; x.Kind != Flag || len(x.Ints)+len(y.Ints) > 0 {
			c = append(c, lanePair{x, y})
		}
	}
	return c
}

func (c comparison) same(row, baseRow int) bool {
	for _, p := range c {
		switch p.ours.Kind {
		case Bytes:
			if !bytes.Equal(p.ours.At(row), p.theirs.At(baseRow)) {
				return false
			}
		case Flag:
			if p.ours.Set(row) != p.theirs.Set(baseRow) {
				return false
			}
		default:
			if p.ours.Ints[row] != p.theirs.Ints[baseRow] {
				return false
			}
		}
	}
	return true
}

// hash sets a hash of each row from lo on.
func (t Table) hash(hashes []uint64, lo int) {
	clear(hashes)
	for c, column := range t {
		for i := range column.Lanes {
			column.Lanes[i].stir(hashes, lo, mix(uint64(c)<<32+uint64(i)+1))
		}
	}
}

// hashes gives each row with its hash, from the last to the first.
func (t Table) hashes() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		var stretch [512]uint64
		for hi := t[0].Rows; hi > 0; hi -= len(stretch) {
			lo := max(hi-len(stretch), 0)
			t.hash(stretch[:hi-lo], lo)
			for row := hi - 1; row >= lo; row-- {
				if !yield(row, stretch[row-lo]) {
					return
				}
			}
		}
	}
}

// A rowIndex chains the rows whose hashes share a bucket, in their order. It takes 8 bytes a row. A chain ends with -1.
type rowIndex struct{ first, next []int32 }

func newRowIndex(t Table) *rowIndex {
	x := &rowIndex{slices.Repeat([]int32{-1}, t[0].Rows+1), make([]int32, t[0].Rows)}
	for row, hash := range t.hashes() {
		first := x.bucket(hash)
		x.next[row], *first = *first, int32(row)
	}
	return x
}

func (x *rowIndex) bucket(hash uint64) *int32 {
	i, _ := bits.Mul64(hash, uint64(len(x.first)))
	return &x.first[i]
}

// chain finds the start of the chain for a row of another table.
func (x *rowIndex) chain(t Table, row int) *int32 {
	var hash [1]uint64
	t.hash(hash[:], row)
	return x.bucket(hash[0])
}

// paired is some columns of the rows, and their counterparts in the base.
type paired struct {
	ours, theirs Table
	comparison
}

func (p *paired) add(ours, theirs *Block) {
	p.ours, p.theirs, p.comparison = append(p.ours, ours), append(p.theirs, theirs), append(p.comparison, lanePairs(ours, theirs)...)
}

// A matcher is for one block of rows.
type matcher struct {
	*Diff
	key, all paired
	columns  []comparison // nil without a pair
	weight   float64      // of all that have one
}

func (d *Diff) newMatcher(rows Table) *matcher {
	m := &matcher{Diff: d, columns: make([]comparison, len(rows))}
	for _, c := range d.Keys {
		m.key.add(rows[c], d.Base[d.Pairs[c]])
	}
	for c, pair := range d.Pairs {
		if pair >= 0 {
			m.all.add(rows[c], d.Base[pair])
			m.columns[c], m.weight = lanePairs(rows[c], d.Base[pair]), m.weight+d.weights[c]
		}
	}
	if d.byKey == nil && d.Keys != nil {
		d.byKey = newRowIndex(m.key.theirs)
	}
	return m
}

// saving is about how many of a row's bytes a base row tells.
func (m *matcher) saving(row, baseRow int) (bytes float64) {
	for c, column := range m.columns {
		if column != nil && column.same(row, baseRow) {
			bytes += m.weights[c]
		}
	}
	return bytes
}

// match gives a row's base row, or -1, and whether all their paired columns are the same.
func (m *matcher) match(row int) (best int, same bool) {
	best, most := -1, 0.0
	if m.Keys == nil {
		most = m.weight / 3 // less may be chance, and a wrong match loses the trail
	}
	try := func(baseRow int) {
		if !m.key.same(row, baseRow) {
			return
		}
		if saving := m.saving(row, baseRow); saving > most || saving == most && best >= 0 && m.isUsed(best) && !m.isUsed(baseRow) {
			best, most, same = baseRow, saving, saving == m.weight
		}
	}
	if m.next < m.Base[0].Rows {
		if m.all.same(row, m.next) {
			return m.next, true
		}
		try(m.next)
	}
	if m.Keys != nil {
		at := *m.byKey.chain(m.key.ours, row)
		for tried := 0; at >= 0 && tried < mostTried; at, tried = m.byKey.next[at], tried+1 {
			try(int(at))
		}
		if at < 0 {
			return best, same
		}
	}
	if equal := m.findEqual(row); equal >= 0 {
		return equal, true
	}
	return best, same
}

// findEqual looks a row up by all its paired columns. Of equal base rows it gives each in turn.
func (m *matcher) findEqual(row int) (found int) {
	if m.byRow == nil {
		m.byRow = newRowIndex(m.all.theirs)
	}
	found = -1
	link := m.byRow.chain(m.all.ours, row)
	var spent *int32 // the link to an equal row that is used
	for tried := 0; *link >= 0 && tried < mostTried; link, tried = &m.byRow.next[*link], tried+1 {
		if !m.all.same(row, int(*link)) {
			continue
		}
		if found = int(*link); !m.isUsed(found) {
			break
		}
		spent = link
	}
	if spent != nil && int(*spent) != found {
		*spent = m.byRow.next[*spent]
	}
	return found
}
