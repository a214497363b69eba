package voter

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

func TestVotesLeftCountsARemovedLearnerThatIsDueForAVote(t *testing.T) {
	// "?" marks a learner, and "!" a member that does not answer.
	for _, c := range []struct {
		seats, removed string
		serving, votes int
	}{
		{"a/0 b/0 c/0 d/0?", "b/0", 2, 3},
		{"a/0 b/0 c/0 d/0?", "b/0 c/0", 1, 3},
		{"a/0 b/0 c/0 d/0?", "d/0", 3, 3},
		{"a/0 b/0 c/0 d/0? e/0?", "b/0 e/0", 2, 4},
		{"a/0 b/0 c/0! d/0?", "d/0", 2, 4},
		{"a/0 b/0 c/0! d/0?!", "c/0 d/0", 2, 3},
		{"a/0 b/0 c/0! a/1?", "a/1", 2, 3},
		{"a/0 b/0?", "b/0", 1, 1},
	} {
		var seats []Standing
		for word := range strings.FieldsSeq(c.seats) {
			seat := Standing{Member{Node: piece.Node(word[:3]), Learner: strings.Contains(word, "?")}, Serving}
			if strings.Contains(word, "!") {
				seat.Phase = Silent
			}
			seats = append(seats, seat)
		}
		serving, votes := VotesLeft(seats, func(node piece.Node) mesh.Standing {
			if slices.Contains(strings.Fields(c.removed), string(node)) {
				return mesh.Removed
			}
			return mesh.Serving
		})
		if serving != c.serving || votes != c.votes {
			t.Errorf("%s without %s: %d of %d votes are left, want %d of %d", c.seats, c.removed, serving, votes, c.serving, c.votes)
		}
	}
}
