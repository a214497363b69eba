package order

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"braid/internal/base/piece"
)

// The checks here refuse what no driver or lead would say, and what its reader
// could not follow. They do not ask whether a message is true.

// Check says why a lead cannot follow the orders.
func (o Orders) Check() error { return o.Memo.Check() }

// Check says why a driver cannot take the update.
func (u Update) Check() error {
	if u.Bulletin != nil {
		for _, load := range u.Bulletin.Loads {
			if err := load.check(); err != nil {
				return err
			}
		}
	}
	if u.Report != nil && u.Report.Recalled != nil {
		return u.Report.Recalled.Check()
	}
	return nil
}

func (l Load) check() error {
	if n := len(l.Sites); !isSquare(l.KiB, n) || l.Delays != nil && !isSquare(l.Delays, n) {
		return fmt.Errorf("the load of %s does not match its %d sites", l.Attempt, n)
	}
	for _, delay := range slices.Concat(l.Delays...) {
		if !(delay >= 0 && delay <= math.MaxFloat32) {
			return fmt.Errorf("the load of %s has a delay of %v", l.Attempt, delay)
		}
	}
	return nil
}

func isSquare[T any](rows [][]T, n int) bool {
	return len(rows) == n && !slices.ContainsFunc(rows, func(row []T) bool { return len(row) != n })
}

// Check says why the memo could not be followed.
func (m Memo) Check() error {
	for _, f := range m.Feeds {
		if f == nil || f.Stage == nil {
			return errors.New("a feed has no stage")
		}
		if !f.sound() {
			return fmt.Errorf("feed %v does not have the input that its stage reads", f.ID)
		}
	}
	for _, l := range m.Layouts {
		if err := l.Check(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Feed) sound() bool {
	if l := f.Limits; l != (Limits{}) && (l.Batches < 1 || l.Effort < 1 || l.Window < 1) {
		return false
	}
	read := slices.Clone(f.Stage.Wholes)
	for _, side := range f.Stage.Sides {
		if read = append(read, side.Wholes...); side.Scan == nil {
			read = append(read, side.From)
		}
	}
	for _, s := range f.Sources {
		if len(s.Homes) > 0 && (len(s.Homes) != len(s.Sums) || slices.Min(s.Homes) < 0 || slices.Max(s.Homes) >= len(f.Sites)) {
			return false
		}
	}
	for _, s := range f.Slices {
		noShare := func(share byte) bool { return share != NoReader && int(share) >= len(f.Sites) }
		if s.Side < 0 || s.Side >= len(f.Stage.Sides) || f.Stage.Sides[s.Side].Scan == nil || slices.ContainsFunc(s.Readers, noShare) {
			return false
		}
		if s.Stored != nil && len(s.Stored) != len(f.Stage.Sides[s.Side].Scan.Columns) {
			return false
		}
	}
	return len(f.Sites) <= piece.MaxShares && !slices.ContainsFunc(read, func(id piece.ID) bool { return f.Source(id) == nil })
}

// Check says why a lead could not follow the layout.
func (l *Layout) Check() error {
	if l == nil || !l.sound() {
		return errors.New("a layout does not match its shares and groups")
	}
	return nil
}

func (l *Layout) sound() bool {
	if len(l.Runs) > piece.MaxShares || len(l.Bands) != len(l.Runs) || !piece.Whole(len(l.Bands)).Contains(l.Open) {
		return false
	}
	if l.Ahead < 0 || l.Ahead > 0 && l.Groups() > 1 {
		return false
	}
	for _, edges := range l.Bands {
		if !rises(edges, 1, l.Groups()) {
			return false
		}
	}
	for _, o := range l.Overlaps {
		if !l.Whole().Contains(o.Cover) {
			return false
		}
	}
	return true
}

// rises reports whether the numbers rise strictly, from least and before end.
func rises(numbers []int, least, end int) bool {
	for _, n := range numbers {
		if n < least || n >= end {
			return false
		}
		least = n + 1
	}
	return true
}
