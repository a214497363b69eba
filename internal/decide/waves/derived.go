package waves

import (
	"cmp"
	"slices"
)

// This file learns which SQL tables should lie at the homes of a copy (journal/moving-tables.md).

// mostDerived bounds a table's record.
const mostDerived = 16

// A Derived says that recurring jobs shuffle a SQL table by a column whose values come from the table of a Use.
type Derived struct {
	// Table is the job that created the SQL table.
	Table  string `cbor:"1,keyasint"`
	Column string `cbor:"2,keyasint"`
	From   string `cbor:"3,keyasint"`
	// Since is the oldest of the SQL table's commits that those jobs have read.
	Since int64   `cbor:"4,keyasint"`
	Bytes float32 `cbor:"5,keyasint"`
}

// fadeDerived leaves a share of each one's bytes, and forgets those that no longer count.
func fadeDerived(all []Derived, left float32) (faded []Derived) {
	for _, d := range all {
		if d.Bytes *= left; d.Bytes >= LeastBytes/4 {
			faded = append(faded, d)
		}
	}
	return faded
}

// sumDerived gives the largest first.
func sumDerived(some, more []Derived) (sum []Derived) {
	for _, d := range slices.Concat(some, more) {
		if i := slices.IndexFunc(sum, func(e Derived) bool { return d.Table == e.Table && d.Column == e.Column && d.From == e.From }); i >= 0 {
			sum[i].Since, sum[i].Bytes = min(sum[i].Since, d.Since), sum[i].Bytes+d.Bytes
		} else {
			sum = append(sum, d)
		}
	}
	slices.SortStableFunc(sum, func(a, b Derived) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return sum[:min(len(sum), mostDerived)]
}
