package membership

// This file keeps removals by force from stopping the ledger, however many are made at once.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

// votesMoveWithin is how long a removal waits for votes to move, as they do just after another. The request must not time out meanwhile.
const votesMoveWithin, votesPoll = 5 * time.Second, 250 * time.Millisecond

var errNoQuorumLeft = errors.New("and stop")

// recordForced writes a removal by force. The votes are counted by the ledger's own removals, which guard the write, and not by who still answers.
func recordForced(ctx context.Context, d *Manager, name Name, change func(*statusChange) (*statusChange, error)) error {
	for began := time.Now(); ; {
		seats := d.Seats(ctx)
		err := d.statusChanges.UpdateIf(ctx, string(name), func(all map[string]statusChange) error { return checkQuorumWithout(name, seats, all) }, change)
		if !errors.Is(err, errNoQuorumLeft) {
			return err
		}
		if time.Since(began) > votesMoveWithin || !ctxtime.Sleep(ctx, votesPoll) {
			return refuse("%w: if `braid doctor` says that a voter is missing or that votes are moving, try again once that is over; or drain %s first", err, name)
		}
	}
}

func checkQuorumWithout(name Name, seats []voter.Standing, all core.StatusChanges) error {
	if all.Standing(piece.Node(name)) == mesh.Removed {
		return nil
	}
	serving, votes := voter.VotesLeft(seats, func(node piece.Node) mesh.Standing {
		if name.covers(node) {
			return mesh.Removed
		}
		return all.Standing(node)
	})
	if 2*serving <= votes {
		return fmt.Errorf("the ledger would be left with %d of its %d voters, %w", serving, votes, errNoQuorumLeft)
	}
	return nil
}
