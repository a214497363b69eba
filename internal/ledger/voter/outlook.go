package voter

// This file tells whether the ledger would keep its quorum if some nodes were locked out.

import (
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// VotesLeft counts the ledger's votes, and those of them that serve on nodes which the given standings do not remove.
//
// A node answers for a moment after its removal, and the leader may not have heard of that. So a removed learner that is due
// for a vote counts as a voter that is lost: it could still be promoted, which would raise the quorum.
func VotesLeft(seats []Standing, standing func(piece.Node) mesh.Standing) (serving, votes int) {
	var able []health
	for _, seat := range seats {
		if !seat.Learner {
			if votes++; seat.Phase == Serving && standing(seat.Node) != mesh.Removed {
				serving++
			}
		}
		if seat.Learner && seat.Phase == Serving && standing(seat.Node) != mesh.Draining || !seat.Learner && standing(seat.Node) == mesh.Serving {
			able = append(able, health{Standing: seat})
		}
	}
	// Of learners that would do equally well, the leader may choose one that is removed.
	able = prefer(able, func(h health) []bool { return []bool{h.Phase == Serving, !h.Learner, standing(h.Node) == mesh.Removed} })
	for _, h := range chooseVoters(able) {
		if h.Learner && standing(h.Node) == mesh.Removed {
			votes++
		}
	}
	return serving, votes
}
