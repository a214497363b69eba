// Package piece holds braid's words as types, and the rule for counting.
//
// A job is a graph of stages. A stage's input is divided into shares, and its
// keys into groups. A piece sums up some shares (its cover) over one group.
// Pieces merge only if they have the same layout and group and their covers
// are disjoint; a group is final only when its cover is every share. Because
// of that rule any site may merge any pieces at any time, and nothing is
// counted twice.
//
// The package imports nothing else of braid's and does no input or output.
package piece

import "fmt"

// A Piece is an immutable partial result: one group of one layout, summed over
// a cover. An empty piece is still a piece; absent never means empty.
type Piece struct {
	// Layout names the plan, the input and the ranges.
	Layout ID
	Group  int
	Cover  Cover
	// Run is the fingerprint of all that the cover's shares mapped, in every group. A map that is
	// run again may write other rows, and its pieces can then never be taken for these.
	Run Fingerprint
}

// Merge returns the piece that the given ones add up to. It refuses a set that
// would count a share twice or mix two layouts or groups.
func Merge(pieces ...Piece) (Piece, error) {
	if len(pieces) == 0 {
		return Piece{}, fmt.Errorf("merge: no pieces")
	}
	sum := Piece{Layout: pieces[0].Layout, Group: pieces[0].Group}
	for _, p := range pieces {
		if p.Layout != sum.Layout || p.Group != sum.Group {
			return Piece{}, fmt.Errorf("merge: %v does not belong with %v", p, pieces[0])
		}
		if twice := sum.Cover & p.Cover; twice != 0 {
			return Piece{}, fmt.Errorf("merge: %v would count shares %v twice", p, twice)
		}
		sum.Cover, sum.Run = sum.Cover|p.Cover, sum.Run+p.Run
	}
	return sum, nil
}

func (p Piece) String() string {
	return fmt.Sprintf("piece %v/%d%v", p.Layout, p.Group, p.Cover)
}

// A Fingerprint sums up a bag of rows, whatever their order. The fingerprint of
// two bags together is the sum of theirs.
type Fingerprint uint64
