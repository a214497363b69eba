package lane

import (
	"bytes"
	"math"
	"math/bits"
)

// An Op says what becomes of a column when rows with equal keys are folded into one. All but
// Keep pass over NULLs, and give NULL if there is nothing else.
type Op byte

const (
	// Keep takes the first row's value, for a column that the key decides.
	Keep Op = iota
	// Any takes the first value.
	Any
	// Least and Greatest take the first value of those that By puts first, or last.
	Least
	Greatest
	// Sum adds up a Double, a Wide integer or a Signed one of 8 bytes.
	Sum
)

// A Fold is an Op on one column.
type Fold struct {
	Op Op
	Field
	// By is the column itself, or a field of it.
	By Field
}

// A Folder folds sorted rows. It keeps its buffers for the next call.
type Folder struct {
	// Folds are for all of a row's columns, in order. If there are none, it only copies rows.
	Folds []Fold

	firsts, picks []int32
	repeats       []repeat
}

// A repeat is a row whose key an earlier one has, and that key's place among the folded rows.
type repeat struct{ row, into int32 }

// Take appends the first n rows to a block, or all if they are fewer, and returns the rest. If it folds, it
// goes on to the end of the last one's key, as far as a block of half MaxRows has room for unfolded rows.
func (f *Folder) Take(to *Block, rows Sorted, n int) (rest Sorted) {
	n = min(n, len(rows.Order))
	for f.Folds != nil && n < min(len(rows.Order), MaxRows/2) && rows.Tied[n] {
		n++
	}
	if rows, rest = rows.Split(n); f.Folds == nil {
		to.Gather(rows.Block, rows.Order)
	} else {
		f.fold(to, rows)
	}
	return rest
}

// fold appends one row for each key. A row whose key occurs once is only copied.
//
// If a sum would overflow, it appends all the rows as they are. Folding is never needed for a right
// answer, so this leaves it to DuckDB, in the end, to say whether the total is an error.
func (f *Folder) fold(to *Block, rows Sorted) {
	firsts, repeats := resize(&f.firsts, len(rows.Order)+1), resize(&f.repeats, len(rows.Order)+1)
	var keys, again int
	for i, row := range rows.Order { // without branches, which would be mispredicted
		tied := int(bit(rows.Tied[i]) & bit(i > 0))
		firsts[keys], repeats[again] = row, repeat{row, int32(keys - 1)}
		keys, again = keys+1-tied, again+tied
	}
	f.firsts, f.repeats = firsts[:keys], repeats[:again]
	before, fits := to.Rows, true
	for _, fold := range f.Folds {
		column := &Block{Rows: before, Lanes: to.Lanes[fold.Lane:][:fold.Lanes]}
		column.Gather(&Block{Lanes: rows.Block.Lanes[fold.Lane:]}, f.pick(fold, rows.Block))
		if fold.Op == Sum {
			fits = f.add(fold, column.Lanes, before, rows.Block.Lanes[fold.Lane:]) && fits
		}
	}
	if to.Rows += keys; !fits {
		to.truncate(before)
		to.Gather(rows.Block, rows.Order)
	}
}

// pick lists the row whose value each key takes.
func (f *Folder) pick(fold Fold, b *Block) []int32 {
	if fold.Op == Keep || fold.Op == Sum || len(f.repeats) == 0 {
		return f.firsts
	}
	f.picks = append(f.picks[:0], f.firsts...)
	nulls, better := &b.Lanes[fold.By.Lane], 2*int(bit(fold.Op == Greatest))-1
	if len(nulls.Ints) == 0 && (fold.Op == Any || f.pickByRanks(fold, &b.Lanes[fold.By.Lane+1])) {
		return f.picks
	}
	for _, r := range f.repeats {
		row, best := int(r.row), int(f.picks[r.into])
		if !nulls.Set(row) && (nulls.Set(best) || fold.Op != Any && fold.By.compare(b, row, best) == better) {
			f.picks[r.into] = r.row
		}
	}
	return f.picks
}

// pickByRanks is pick without branches, for a column that has no NULL. It fails for Wide integers.
func (f *Folder) pickByRanks(fold Fold, values *Lane) (decided bool) {
	picks, ints, flip := f.picks, values.Ints, -uint64(bit(fold.Op == Greatest))
	choose := func(r repeat, rank, best uint64) {
		pick := picks[r.into]
		picks[r.into] = pick ^ (pick^r.row)&-int32(bit(rank^flip < best^flip))
	}
	switch fold.By.Form {
	case Signed, Unsigned:
		flip ^= topBit * uint64(bit(fold.By.Form == Signed))
		for _, r := range f.repeats {
			choose(r, uint64(ints[r.row]), uint64(ints[picks[r.into]]))
		}
	case Double:
		for _, r := range f.repeats {
			choose(r, rankDouble(uint64(ints[r.row])), rankDouble(uint64(ints[picks[r.into]])))
		}
	case Text, Blob:
		for _, r := range f.repeats {
			text, best := values.At(int(r.row)), values.At(int(picks[r.into]))
			if x, y := Prefix(text), Prefix(best); x != y {
				choose(r, x, y)
			} else {
				choose(r, uint64(1+bytes.Compare(text, best)), 1)
			}
		}
	default:
		return false
	}
	return true
}

// add adds the repeats to their keys' sums, which begin at a row. A NULL's value is zero, so it needs no test.
func (f *Folder) add(fold Fold, to []Lane, at int, from []Lane) (fits bool) {
	if nulls := from[0].Ints; len(nulls) > 0 {
		for _, r := range f.repeats {
			to[0].Ints[at+int(r.into)] &= nulls[r.row]
		}
	}
	sums, values := to[1].Ints[at:], from[1].Ints
	var overflow int64 // its sign is set once a sum's differs from that of both its terms
	switch fold.Form {
	case Double:
		for _, r := range f.repeats {
			sums[r.into] = int64(math.Float64bits(math.Float64frombits(uint64(sums[r.into])) + math.Float64frombits(uint64(values[r.row]))))
		}
	case Wide:
		for _, r := range f.repeats {
			into := at + int(r.into)
			aHigh, aLow := wideAt(to[1:], into)
			bHigh, bLow := wideAt(from[1:], int(r.row))
			low, carry := bits.Add64(aLow, bLow, 0)
			high := aHigh + bHigh + int64(carry)
			overflow |= (high ^ aHigh) & (high ^ bHigh)
			to[1].Ints[into], to[2].Ints[into] = int64(low), high-int64(low)>>63
		}
	default:
		for _, r := range f.repeats {
			a, b := sums[r.into], values[r.row]
			sums[r.into] = a + b
			overflow |= ((a + b) ^ a) & ((a + b) ^ b)
		}
	}
	return overflow >= 0
}

// truncate keeps the first rows.
func (b *Block) truncate(rows int) {
	for i := range b.Lanes {
		if l := &b.Lanes[i]; l.Kind == Bytes {
			l.Ends, l.Data = l.Ends[:rows], l.Data[:l.Start(rows)]
		} else {
			l.Ints = l.Ints[:min(rows, len(l.Ints))]
		}
	}
	b.Rows = rows
}
