package lead

import (
	"testing"

	"braid/internal/base/piece"
)

func TestTheShelfIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	var s shelf
	key := func(owner piece.Owner, n int) holdKey { return holdKey{owner, piece.Hash{byte(n), byte(n >> 8)}} }
	for n := range 4 {
		s.add(shelved{key("first", n), shelfBytes / 4})
	}
	s.add(shelved{key("second", 0), shelfBytes / 4})
	s.add(shelved{key("second", 4), shelfBytes / 4})
	if len(s) != 4 || !s.of("first")[key("first", 0).hash] || s.of("first")[key("first", 1).hash] {
		t.Errorf("the file that was used again should stay with its owner, and the next oldest go: %v", s)
	}
	for n := range 2 * shelfFiles {
		s.add(shelved{key("third", 5+n), worthAsking})
	}
	if len(s) != shelfFiles {
		t.Errorf("the shelf has %d files, want %d", len(s), shelfFiles)
	}
}
