package store

import (
	"testing"

	"braid/internal/base/piece"
)

func TestAHashThatWasWitnessedOutlivesTheProcess(t *testing.T) {
	const files = 2000 // enough for some to share a bucket
	s := open(t, t.TempDir())
	witnessAll := func(hash piece.Hash, want bool) {
		for i := range files {
			if differs, err := s.Witness(piece.Name(i), hash); err != nil || differs != want {
				t.Fatalf("file %d: got %v, %v", i, differs, err)
			}
		}
	}
	witnessAll(piece.Hash{1}, false)
	s = open(t, s.dir)
	witnessAll(piece.Hash{2}, true)
	witnessAll(piece.Hash{1}, false)
}
