package store_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/storage/store"
)

// This gave a wrong answer once: the check came after the read, but by then a
// second task had found the bad copy and fetched a good one.
func TestALoanOfACopyThatWasSinceReplacedFailsItsCheck(t *testing.T) {
	const rows = "the rows"
	hold := store.Hold{Owner: "load", File: piece.File{Hash: sha256.Sum256([]byte(rows)), Size: int64(len(rows))}}
	s, err := store.Open(t.TempDir())
	if err == nil {
		err = s.Put(hold, strings.NewReader(rows))
	}
	if err != nil {
		t.Fatal(err)
	}
	loan, _ := s.Borrow(hold.Hash)
	if err := loan.Check(nil); err != nil {
		t.Fatalf("a good copy: %v", err)
	}

	spoil := errors.Join(os.Chmod(loan.Path, 0o600), os.WriteFile(loan.Path, []byte("the r0ws"), 0o600))
	if err := errors.Join(spoil, s.Put(hold, strings.NewReader(rows)), s.Verify(hold.Hash)); err != nil {
		t.Fatal(err)
	}
	if loan.Check(nil) == nil {
		t.Error("what was read from the bad copy is vouched for by the good one")
	}
}
