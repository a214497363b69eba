package lane

import "slices"

// This file learns from the values of some rows which of their columns go with which of a base's.

// A Sample is stretches of rows from all over a block. The first rows alone would not do, as they often are all the new ones.
type Sample struct {
	// Size is its bytes when it is coded without a base.
	Size int

	rows    *Block
	columns Table
	widths  []int
	weights []float64
}

// NewSample samples a block that has rows, in columns of such widths.
func NewSample(b *Block, widths []int) *Sample {
	const stretches, stretchRows = 32, 64
	s := &Sample{rows: NewBlock(b.Kinds()), widths: widths}
	for lo := 0; lo < b.Rows; lo += max(stretchRows, b.Rows/stretches+1) {
		s.rows.Append(b, lo, min(lo+stretchRows, b.Rows))
	}
	ends := []int{0}
	s.columns, s.Size = s.rows.Columns(widths), len(appendLanes(nil, s.rows, false, func(size int) { ends = append(ends, size) }))
	for _, width := range widths {
		s.weights, ends = append(s.weights, float64(ends[width]-ends[0])/float64(s.rows.Rows)), ends[width:]
	}
	return s
}

// Try gives the sample's bytes as a patch, and about how many of those are in columns without a pair.
func (s *Sample) Try(d *Diff) (size, unpaired int) {
	for tag, b := range d.Split(s.rows, s.widths) {
		if b.Rows == 0 {
			continue
		}
		n := len(appendTight(nil, b, false))
		if size += n; tag >= firstColumn && d.Pairs[tag-firstColumn] < 0 {
			unpaired += n
		}
	}
	d.trail = trail{}
	return size, unpaired
}

// Alike is a Diff against a base that has the sample's own columns.
func (s *Sample) Alike(base Table, keys []int) *Diff {
	d := &Diff{Base: base, Keys: keys, weights: s.weights}
	for c := range base {
		d.Pairs = append(d.Pairs, c)
	}
	return d
}

// Learn is a Diff against a base with other columns, whose key columns are given. It is nil if the sample has none of those.
func (s *Sample) Learn(base Table, baseKeys []int) *Diff {
	d := &Diff{Base: base, Pairs: slices.Repeat([]int{-1}, len(s.columns)), weights: s.weights}
	for _, key := range baseKeys {
		if c := s.likest(base[key], d.Keys); c >= 0 {
			d.Keys, d.Pairs[c] = append(d.Keys, c), key
		}
	}
	if d.Keys == nil {
		return nil
	}
	m, kin := d.newMatcher(s.columns), make([][]int, s.rows.Rows)
	for row := 0; row < len(kin); row += stride(len(kin)) {
		for at, tried := *d.byKey.chain(m.key.ours, row), 0; at >= 0 && tried < mostTried; at, tried = d.byKey.next[at], tried+1 {
			if m.key.same(row, int(at)) {
				kin[row] = append(kin[row], int(at))
			}
		}
	}
	for c, column := range s.columns {
		if d.Pairs[c] < 0 {
			d.Pairs[c] = pairOf(column, base, kin)
		}
	}
	return d
}

// likest finds the column, among those not taken, that has the most distinct values in common with the target, or -1.
func (s *Sample) likest(target *Block, taken []int) (best int) {
	best, most := -1, 0
	for c, n := range inCommon(s.columns, target) {
		if n > most && !slices.Contains(taken, c) {
			best, most = c, n
		}
	}
	return best
}

// Telling finds the column whose distinct values in common with a base of the same columns take the most bytes. It
// serves as the key of rows that lack their stage's, or share it with very many others. It gives nil if there is none.
func (s *Sample) Telling(base Table) (key []int) {
	most := 0.0
	for c, weight := range s.weights {
		if weight*sampleRows <= most {
			continue
		}
		if size := weight * float64(inCommon(s.columns[c:c+1], base[c])[0]); size > most {
			key, most = []int{c}, size
		}
	}
	return key
}

// inCommon counts, in some rows of each column, the distinct values that the target has too.
func inCommon(columns Table, target *Block) []int {
	// Nearly all of the target's values are in no column, and a table of bits says so sooner than the map.
	var maybe [1 << 11]uint64
	having, common := map[uint64][]int{}, make([]int, len(columns))
	for c, column := range columns {
		if !slices.Equal(column.Kinds(), target.Kinds()) {
			continue
		}
		for row, hash := range (Table{column}).hashes() {
			if row%stride(column.Rows) == 0 && !slices.Contains(having[hash], c) {
				having[hash] = append(having[hash], c)
				maybe[hash>>53] |= 1 << (hash % 64)
			}
		}
	}
	for _, hash := range (Table{target}).hashes() {
		if maybe[hash>>53]>>(hash%64)&1 != 0 {
			for _, c := range having[hash] {
				common[c]++
			}
			delete(having, hash)
		}
	}
	return common
}

// pairOf finds the column of the base that most often has a row's value among the rows with its key, or -1.
func pairOf(values *Block, base Table, kin [][]int) (best int) {
	const leastShare = 20 // one in so many rows; fewer would not pay for saying which
	best, most := -1, len(kin)/stride(len(kin))/leastShare
	for i, column := range base {
		if !slices.Equal(values.Kinds(), column.Kinds()) {
			continue
		}
		lanes, found := lanePairs(values, column), 0
		for row, baseRows := range kin {
			found += int(bit(slices.ContainsFunc(baseRows, func(baseRow int) bool { return lanes.same(row, baseRow) })))
		}
		if found > most {
			best, most = i, found
		}
	}
	return best
}
