package store

import (
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
)

// A Loan lets another process read one copy of a file by its path.
type Loan struct {
	// Path is not checked: call Check before trusting what was made from it.
	Path  string
	store *Store
	entry *entry
	// relinked is the entry's count when Path was lent.
	relinked int32
}

// Borrow lends out the copy that the store has now, if it has one.
func (s *Store) Borrow(hash piece.Hash) (Loan, bool) {
	e := s.find(hash)
	if e == nil {
		return Loan{}, false
	}
	s.relink(e)
	return Loan{s.path(hash), s, e, e.relinked.Load()}, true
}

// BorrowFor is Borrow, with a scratch hold that keeps the copy until it is released.
func (s *Store) BorrowFor(owner piece.Owner, hash piece.Hash) (Loan, bool) {
	defer s.lock(hash)()
	loan, here := s.Borrow(hash)
	if here {
		s.record(loan.entry, Hold{Owner: owner, File: loan.entry.File})
	}
	return loan, here
}

// Size is the file's.
func (l Loan) Size() int64 { return l.entry.Size }

// Check proves that the copy which was lent is sound, and shows its bytes to got, which may be nil. It is not enough that
// the file is good now: a bad copy may have been read, found by someone else, and replaced. Only got.Err tells of damage
// that has passed.
func (l Loan) Check(got *readsum.Check) error {
	_, err := l.CheckRanges(nil, got)
	return err
}

// CheckRanges is Check for a reader that has read no other bytes than these, or any if there are
// none. It says how many it checked. Damage elsewhere in the file is left for the scrub to find.
func (l Loan) CheckRanges(read []piece.ByteRange, got *readsum.Check) (checked int64, err error) {
	s, e := l.store, l.entry
	s.relink(e)
	wanted := slices.Clone(read)
	for _, r := range got.Wanted() {
		wanted = append(wanted, piece.ByteRange{From: r.From, Before: r.Before})
	}
	blocks, inside := touched(e.Size, wanted)
	if sums := s.sumsOf(e); sums != nil && inside && len(read) > 0 {
		var matches bool
		checked, matches, err = sums.compare(l.Path, e.Size, blocks, got)
		s.count.checked.Add(checked)
		if err = verdict(e, matches, err); errors.Is(err, ErrMissing) { // its name may have gone this moment
			_, err = s.examine(e, got)
		}
	} else if sums, err = s.examine(e, got); err == nil {
		if checked = e.Size; len(read) > 0 {
			s.rememberSums(e, sums)
		}
	}
	if err := s.dropIfBad(e, err); err != nil {
		return checked, err
	}
	if s.find(e.Hash) != e || e.relinked.Load() != l.relinked {
		return checked, fmt.Errorf("verify %v: the copy that was read has been replaced: %w", e.Hash, ErrMissing)
	}
	return checked, nil
}
