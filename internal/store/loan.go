package store

import (
	"fmt"

	"braid/internal/piece"
)

// A Loan lets another process read one copy of a file by its path.
type Loan struct {
	// Path is not checked: call Check before trusting what was made from it.
	Path  string
	store *Store
	entry *entry
}

// Borrow lends out the copy that the store has now, if it has one.
func (s *Store) Borrow(hash piece.Hash) (Loan, bool) {
	e := s.find(hash)
	return Loan{s.path(hash), s, e}, e != nil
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

// Check proves that whatever was read from Path since Borrow was the file. It is
// not enough that the file is good now: a bad copy may have been read, found by
// someone else, and replaced.
func (l Loan) Check() error {
	if err := l.store.Verify(l.entry.Hash); err != nil {
		return err
	}
	if l.store.find(l.entry.Hash) != l.entry {
		return fmt.Errorf("verify %v: the copy that was read has been replaced: %w", l.entry.Hash, ErrMissing)
	}
	return nil
}
