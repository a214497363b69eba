package lane

import "slices"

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

// A Diff codes rows against base rows that the reader has too. A row that is the base's next one costs almost nothing.
// Any other names the base row that is most like it, and has the values that differ. The reader must Join the patches
// in the order in which they were Split, and needs only Base and Pairs.
type Diff struct {
	Base Table
	// Pairs gives, for each column of the rows, a column of the base, or -1.
	Pairs []int
	// Keys are the columns of the rows by which they are matched. There may be none, and many rows may share a key.
	Keys []int

	weights      []float64 // the bytes of a value in each column
	byKey, byRow *rowIndex
	trail
}

// A trail is the base rows that have been matched so far, from which both ends expect the same one next.
type trail struct {
	used []uint64
	next int
}

func (t *trail) isUsed(row int) bool { return row/64 < len(t.used) && t.used[row/64]>>(row%64)&1 != 0 }

// visit moves on to the first unused row after this one. A reduce gives each key where it first met it, so
// its rows pass through the base once for each piece, and each pass leaves out the keys of those before.
func (t *trail) visit(row int) {
	const mostSkipped = 64 // or rows that share a match would each take a long search
	for row/64 >= len(t.used) {
		t.used = append(t.used, 0)
	}
	t.used[row/64] |= 1 << (row % 64)
	for t.next = row + 1; t.next < row+mostSkipped && t.isUsed(t.next); {
		t.next++
	}
}

// A Patch is what Split makes of a block: these, and then for each column the
// values of matched rows that the base does not give.
type Patch []*Block

const (
	allRows = iota // each one's state, and how far its base row is from the expected one
	unmatchedRows
	changedRows // a change for each column
	firstColumn
)

// The states of a row. One that is the same may still have columns without a pair.
const (
	sameRow = iota
	changedRow
	unmatchedRow
)

// The changes to a value. Any greater one is 1 + the zigzag of what to add to the base's number.
const (
	sameValue = iota
	otherValue
)

// NewPatch makes an empty patch for rows of such lanes, in columns of such widths.
func NewPatch(kinds []Kind, widths []int) Patch {
	p := Patch{NewBlock([]Kind{Int, Int}), NewBlock(kinds), NewBlock(slices.Repeat([]Kind{Int}, len(widths)))}
	for _, column := range p[unmatchedRows].Columns(widths) {
		p = append(p, NewBlock(column.Kinds()))
	}
	return p
}

// Split takes a block apart into what the base does not tell.
func (d *Diff) Split(rows *Block, widths []int) Patch {
	p, columns := NewPatch(rows.Kinds(), widths), rows.Columns(widths)
	var matched, unmatched, changed, changedFrom []int32
	m, states, jumps := d.newMatcher(columns), p[allRows].Lanes[0].Extend(rows.Rows), p[allRows].Lanes[1].Extend(rows.Rows)
	for row := range rows.Rows {
		match, same := m.match(row)
		if match < 0 {
			states[row], jumps[row], unmatched = unmatchedRow, 0, append(unmatched, int32(row))
			continue
		}
		states[row], jumps[row], matched = sameRow, int64(match-d.next), append(matched, int32(row))
		if d.visit(match); !same {
			states[row], changed, changedFrom = changedRow, append(changed, int32(row)), append(changedFrom, int32(match))
		}
	}
	p[allRows].Rows, p[changedRows].Rows = rows.Rows, len(changed)
	p[unmatchedRows].Gather(rows, unmatched)
	for c, column := range columns {
		others, changes := matched, &p[changedRows].Lanes[c]
		if changes.Pad(len(changed)); d.Pairs[c] >= 0 {
			others = setChanges(changes.Ints, column, changed, d.Base[d.Pairs[c]], changedFrom)
		}
		p[firstColumn+c].Gather(column, others)
	}
	return p
}

// hasNumber reports whether a column's second lane, which follows its flag for NULL, is one that a change can add to.
func (b *Block) hasNumber() bool {
	return len(b.Lanes) > 1 && (b.Lanes[1].Kind == Int || b.Lanes[1].Kind == Float)
}

// setChanges says how some rows of a column differ from their base rows, and lists those whose values must be sent.
func setChanges(changes []int64, column *Block, rows []int32, base *Block, baseRows []int32) (others []int32) {
	all := lanePairs(column, base)
	for i, row := range rows {
		changes[i] = int64(bit(!all.same(int(row), int(baseRows[i]))))
	}
	if column.hasNumber() {
		subtract(changes, column, rows, base, baseRows)
	}
	for i, row := range rows {
		if changes[i] == otherValue {
			others = append(others, row)
		}
	}
	return others
}

// subtract puts differences in place of other values, where those are shorter: for a count or a sum that has
// grown a little, and for a sum of floats that were added in another order.
func subtract(changes []int64, column *Block, rows []int32, base *Block, baseRows []int32) {
	ours, theirs := &column.Lanes[1], &base.Lanes[1]
	rest := slices.DeleteFunc(lanePairs(column, base), func(p lanePair) bool { return p.ours == ours })
	most := uint64(1) << 62
	if ours.Kind == Float {
		most = 1 << 12
	}
	var places []int
	var values, differences []int64
	for i, row := range rows {
		by := ours.Ints[row] - theirs.Ints[baseRows[i]]
		if zigzag := uint64(by<<1 ^ by>>63); by != 0 && zigzag < most && rest.same(int(row), int(baseRows[i])) {
			places, values, differences = append(places, i), append(values, ours.Ints[row]), append(differences, int64(1+zigzag))
		}
	}
	if ours.Kind == Int && len(places) > 0 {
		_, asValues := fit(sampleOf(values))
		// Among the other changes, differences keep neither a common step nor a pivot of their own.
		if _, asDifferences := fit(append(sampleOf(differences)[1:], otherValue)); asValues < asDifferences {
			return
		}
	}
	for i, place := range places {
		changes[place] = differences[i]
	}
}

// Join puts together again what Split took apart. The patch's blocks must have the lanes that NewPatch gives.
func (d *Diff) Join(p Patch, widths []int) (*Block, error) {
	matches, ok := d.follow(p)
	if !ok {
		return nil, ErrCorrupt
	}
	rows := &Block{Rows: p[allRows].Rows}
	picks, borrowed := make([]int32, rows.Rows), make([]int32, 0, rows.Rows)
	for c, unmatched := range p[unmatchedRows].Columns(widths) {
		// The column's values are gathered from the unmatched, the others and the borrowed.
		pool, base, pair := NewRecycledBlock(unmatched.Kinds()), NewBlock(unmatched.Kinds()), d.Pairs[c]
		if pair >= 0 {
			if pair >= len(d.Base) || !slices.Equal(d.Base[pair].Kinds(), base.Kinds()) {
				return nil, ErrCorrupt
			}
			base = d.Base[pair]
		}
		if borrowed, ok = p.pick(c, pair >= 0, matches, picks, borrowed[:0]); !ok {
			return nil, ErrCorrupt
		}
		pool.Append(unmatched, 0, unmatched.Rows)
		pool.Append(p[firstColumn+c], 0, p[firstColumn+c].Rows)
		pool.Gather(base, borrowed)
		column := NewRecycledBlock(pool.Kinds())
		column.Gather(pool, picks)
		if pool.Recycle(); column.hasNumber() {
			p.addChanges(c, column.Lanes[1].Ints)
		}
		rows.Lanes = append(rows.Lanes, column.Lanes...)
	}
	return rows, nil
}

// follow gives the base row of each matched row.
func (d *Diff) follow(p Patch) (matches []int32, ok bool) {
	matches = make([]int32, p[allRows].Rows)
	var counts [unmatchedRow + 1]int
	for row, state := range p[allRows].Lanes[0].Ints {
		match := int64(d.next) + p[allRows].Lanes[1].Ints[row]
		if uint64(state) > unmatchedRow || state != unmatchedRow && uint64(match) >= uint64(d.Base[0].Rows) {
			return nil, false
		}
		if counts[state]++; state != unmatchedRow {
			matches[row] = int32(match)
			d.visit(int(match))
		}
	}
	return matches, counts[changedRow] == p[changedRows].Rows && counts[unmatchedRow] == p[unmatchedRows].Rows
}

// pick sets where in its pool each row of a column lies, and appends the base rows that it borrows.
func (p Patch) pick(column int, paired bool, matches, picks, borrowed []int32) (_ []int32, ok bool) {
	changes, whole, others := p[changedRows].Lanes[column].Ints, p[unmatchedRows].Rows, p[firstColumn+column].Rows
	var unmatched, changed, other int
	for row, state := range p[allRows].Lanes[0].Ints {
		switch {
		case state == unmatchedRow:
			picks[row], unmatched = int32(unmatched), unmatched+1
		case !paired || state == changedRow && changes[changed] == otherValue:
			picks[row], other = int32(whole+other), other+1
		default:
			picks[row], borrowed = int32(whole+others+len(borrowed)), append(borrowed, matches[row])
		}
		changed += int(bit(state == changedRow))
	}
	return borrowed, other == others
}

func (p Patch) addChanges(column int, numbers []int64) {
	changes := p[changedRows].Lanes[column].Ints
	for row, state := range p[allRows].Lanes[0].Ints {
		if state != changedRow {
			continue
		}
		if changes[0] > otherValue {
			numbers[row] += unzigzag(uint64(changes[0] - 1))
		}
		changes = changes[1:]
	}
}
