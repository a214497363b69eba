package store

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

func TestAFailedDeletionIsRepeatedUnlessTheFileIsHeldAgain(t *testing.T) {
	for _, heldAgain := range []bool{false, true} {
		s, err := Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		h := Hold{Owner: "load", File: piece.File{Hash: sha256.Sum256([]byte("rows")), Size: 4}, Durable: true}
		folder := filepath.Dir(s.keptPath(h))
		// A file in the folder's place makes the deletion fail, even for root.
		if err := errors.Join(s.Put(h, strings.NewReader("rows")), os.Rename(folder, folder+"-away"), os.WriteFile(folder, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if s.Release(h.Owner, nil) == nil {
			t.Fatal("the deletion did not fail")
		}
		if err = errors.Join(os.RemoveAll(folder), os.Rename(folder+"-away", folder)); heldAgain {
			err = errors.Join(err, s.Put(h, strings.NewReader("rows")))
		}
		deleteAgain(s)
		if _, gone := os.Stat(s.keptPath(h)); err != nil || (gone == nil) != heldAgain {
			t.Errorf("held again: %v; looking for the file gave %v (%v)", heldAgain, gone, err)
		}
	}
}
