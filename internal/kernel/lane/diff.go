package lane

import (
	"bytes"
	"slices"
)

// A Table is a block seen as its SQL columns, which share its memory.
type Table []*Block

// Columns views the block as columns of so many lanes each.
func (b *Block) Columns(widths []int) (t Table) {
	lanes := b.Lanes
	for _, width := range widths {
		t, lanes = append(t, &Block{Rows: b.Rows, Lanes: lanes[:width]}), lanes[width:]
	}
	return t
}

// stirInto adds a hash of each row to hashes.
func (b *Block) stirInto(hashes []uint64, salt uint64) []uint64 {
	for i := range b.Lanes {
		b.Lanes[i].stir(hashes, 0, mix(salt+uint64(i)+1))
	}
	return hashes
}

func (b *Block) sameRow(row int, other *Block, otherRow int) bool {
	for i := range b.Lanes {
		x, y := &b.Lanes[i], &other.Lanes[i]
		switch x.Kind {
		case Bytes:
			if !bytes.Equal(x.At(row), y.At(otherRow)) {
				return false
			}
		case Flag:
			if x.Set(row) != y.Set(otherRow) {
				return false
			}
		default:
			if x.Ints[row] != y.Ints[otherRow] {
				return false
			}
		}
	}
	return true
}

// A Diff codes rows against base rows that the reader has too. A row is matched
// to the base row with its key, and a value that equals the base's costs a flag.
// Which columns correspond is learnt from their values.
type Diff struct {
	Base Table
	// Pairs gives, for each column of the rows, a column of the base, or -1.
	Pairs []int
	// Keys are the columns of the rows by which they are matched.
	Keys []int
	// Worth is about how many bytes a row saves, and Unpaired how many it takes in
	// columns without a pair.
	Worth, Unpaired float64

	index map[uint64]int32
}

// NewDiff learns from some rows how they relate to a base, whose key columns are given.
func NewDiff(rows, base Table, baseKeys []int) *Diff {
	d := &Diff{Base: base, Pairs: slices.Repeat([]int{-1}, len(rows))}
	hashes := make([]uint64, base[0].Rows)
	for _, key := range baseKeys {
		if column := likest(rows, base[key]); column >= 0 {
			base[key].stirInto(hashes, uint64(len(d.Keys))<<32)
			d.Keys = append(d.Keys, column)
		}
	}
	if d.Keys == nil {
		return d
	}
	d.index = make(map[uint64]int32, len(hashes))
	for row, hash := range slices.Backward(hashes) {
		d.index[hash] = int32(row)
	}
	matches := d.match(rows)
	for column := range rows {
		d.pair(rows[column], column, matches)
	}
	return d
}

// likest finds the column that has the most distinct values in common with the target, or -1.
func likest(rows Table, target *Block) (best int) {
	best, most, theirs := -1, 0, target.stirInto(make([]uint64, target.Rows), 0)
	for i, column := range rows {
		if !slices.Equal(column.Kinds(), target.Kinds()) {
			continue
		}
		ours, some := column.stirInto(make([]uint64, column.Rows), 0), map[uint64]bool{}
		for row := 0; row < len(ours); row += stride(len(ours)) {
			some[ours[row]] = true
		}
		before := len(some)
		for _, hash := range theirs {
			delete(some, hash)
		}
		if common := before - len(some); common > most {
			best, most = i, common
		}
	}
	return best
}

// match gives each row's base row, or -1. A collision of hashes costs only bytes.
func (d *Diff) match(rows Table) []int32 {
	hashes, matches := make([]uint64, rows[0].Rows), make([]int32, rows[0].Rows)
	for i, column := range d.Keys {
		rows[column].stirInto(hashes, uint64(i)<<32)
	}
	for row, hash := range hashes {
		if match, ok := d.index[hash]; ok {
			matches[row] = match
		} else {
			matches[row] = -1
		}
	}
	return matches
}

func (d *Diff) pair(values *Block, column int, matches []int32) {
	const leastShare = 0.05 // of rows; fewer would not pay for the flags
	best := 0.0
	for i, base := range d.Base {
		if !slices.Equal(values.Kinds(), base.Kinds()) {
			continue
		}
		var same, tried float64
		for row := 0; row < len(matches); row += stride(len(matches)) {
			tried++
			same += float64(bit(matches[row] >= 0 && values.sameRow(row, base, int(matches[row]))))
		}
		if share := same / tried; share > max(best, leastShare) {
			best, d.Pairs[column] = share, i
		}
	}
	size := float64(len(appendTight(nil, values, false))) / float64(values.Rows)
	if d.Worth += best * size; d.Pairs[column] < 0 {
		d.Unpaired += size
	}
}

// A Patch is what Split makes of a block: these, and then for each column the
// values of matched rows that the base does not give.
type Patch []*Block

const (
	unmatchedFlags = iota // a flag for each row
	unmatchedRows
	matchedRows // the base row, and a flag for each column that differs from it
	firstColumn
)

// NewPatch makes an empty patch for rows of such lanes, in columns of such widths.
func NewPatch(kinds []Kind, widths []int) Patch {
	p := Patch{NewBlock([]Kind{Int}), NewBlock(kinds), NewBlock(slices.Repeat([]Kind{Int}, 1+len(widths)))}
	for _, column := range p[unmatchedRows].Columns(widths) {
		p = append(p, NewBlock(column.Kinds()))
	}
	return p
}

// Split takes a block apart into what the base does not tell.
func (d *Diff) Split(rows *Block, widths []int) Patch {
	p, columns := NewPatch(rows.Kinds(), widths), rows.Columns(widths)
	var matched, unmatched []int32
	matches, flags, control := d.match(columns), p[unmatchedFlags].Lanes[0].Extend(rows.Rows), p[matchedRows]
	for row, match := range matches {
		if flags[row] = int64(bit(match < 0)); match < 0 {
			unmatched = append(unmatched, int32(row))
		} else {
			matched, control.Lanes[0].Ints = append(matched, int32(row)), append(control.Lanes[0].Ints, int64(match))
		}
	}
	p[unmatchedFlags].Rows, control.Rows = rows.Rows, len(matched)
	p[unmatchedRows].Gather(rows, unmatched)
	for c, column := range columns {
		differing, differs := make([]int32, 0, len(matched)), control.Lanes[1+c].Extend(len(matched))
		for i, row := range matched {
			if differs[i] = int64(bit(d.Pairs[c] < 0 || !column.sameRow(int(row), d.Base[d.Pairs[c]], int(matches[row])))); differs[i] == 1 {
				differing = append(differing, row)
			}
		}
		p[firstColumn+c].Gather(column, differing)
	}
	return p
}

// Join puts together again what Split took apart. It needs only Base and Pairs.
// The patch's blocks must have the lanes that NewPatch gives.
func (d *Diff) Join(p Patch, widths []int) (*Block, error) {
	rows := &Block{Rows: p[unmatchedFlags].Rows}
	for c, unmatched := range p[unmatchedRows].Columns(widths) {
		// The column's values are gathered from the unmatched, the differing and the borrowed.
		pool, base := NewBlock(unmatched.Kinds()), NewBlock(unmatched.Kinds())
		if pair := d.Pairs[c]; pair >= 0 {
			if pair >= len(d.Base) || !slices.Equal(d.Base[pair].Kinds(), base.Kinds()) {
				return nil, ErrCorrupt
			}
			base = d.Base[pair]
		}
		picks, borrowed, ok := p.picks(c, base.Rows)
		if !ok {
			return nil, ErrCorrupt
		}
		pool.Append(unmatched, 0, unmatched.Rows)
		pool.Append(p[firstColumn+c], 0, p[firstColumn+c].Rows)
		pool.Gather(base, borrowed)
		column := NewBlock(pool.Kinds())
		column.Gather(pool, picks)
		rows.Lanes = append(rows.Lanes, column.Lanes...)
	}
	return rows, nil
}

// picks says where in its pool each row of a column lies, and which base rows it borrows.
func (p Patch) picks(column, baseRows int) (picks, borrowed []int32, ok bool) {
	control, whole, differing := p[matchedRows], p[unmatchedRows].Rows, p[firstColumn+column].Rows
	var unmatched, matched, differed int
	for _, flag := range p[unmatchedFlags].Lanes[0].Ints {
		if flag != 0 {
			picks, unmatched = append(picks, int32(unmatched)), unmatched+1
			continue
		}
		switch {
		case matched == control.Rows:
			return nil, nil, false
		case control.Lanes[1+column].Ints[matched] != 0:
			picks, differed = append(picks, int32(whole+differed)), differed+1
		case uint64(control.Lanes[0].Ints[matched]) < uint64(baseRows):
			picks, borrowed = append(picks, int32(whole+differing+len(borrowed))), append(borrowed, int32(control.Lanes[0].Ints[matched]))
		default:
			return nil, nil, false
		}
		matched++
	}
	return picks, borrowed, unmatched == whole && differed == differing
}
