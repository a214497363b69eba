package deal

// This file deals the files that take the place of others, as those of a batch, a fold or a move do.
//
// A new load may do without a node that is down, since its loader still has the rows. Here the old files are deleted afterwards, and
// the node that is down may have a copy of those. So nothing is excused, and every copy is read back.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// ErrTooFewCopies means that a file could not have as many copies as those that it was to replace may have.
var ErrTooFewCopies = errors.New("rows are written again only with all their copies")

// allCopies counts the nodes that are down, unless they are being retired.
func allCopies(roster []mesh.Member) int {
	staying := slices.DeleteFunc(slices.Clone(roster), func(n mesh.Member) bool { return n.Draining && !n.Alive })
	return min(Copies, len(staying))
}

// CheckReplacing fails if too few nodes are up for Replacing to succeed, so that no work is begun in vain.
func CheckReplacing(m *mesh.Mesh) error {
	return checkCopies(m, len(liveMembers(m)))
}

func checkCopies(m *mesh.Mesh, copies int) error {
	if need := allCopies(m.Roster()); copies < need {
		return fmt.Errorf("%w, and only %d of %d nodes of %s can store one; bring back or remove those that "+
			"`braid doctor` names", ErrTooFewCopies, copies, need, m.Self().Site())
	}
	return nil
}

// Replacing is Split for a file that takes the place of others.
func Replacing(
	ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, index uint32, file io.ReaderAt,
) ([]piece.Node, error) {
	holders, err := Split(ctx, m, own, hold, index, file)
	if err != nil {
		return nil, err
	} else if err := checkCopies(m, len(holders)); err != nil {
		return nil, err
	}
	return holders, readBack(ctx, m, hold, holders)
}

// ReplacingAgain is Again for a split whose earlier load is about to end.
func ReplacingAgain(
	ctx context.Context, m *mesh.Mesh, own *store.Store, from piece.Owner, hold store.Hold, nodes []piece.Node,
) (found bool, err error) {
	holders := inherit(ctx, m, from, hold, nodes)
	read := len(holders)
	if read == 0 {
		return false, ctx.Err()
	} else if read < allCopies(m.Roster()) {
		if holders, err = Fill(ctx, m, own, hold, holders); err != nil {
			return true, err
		}
	}
	if err := checkCopies(m, len(holders)); err != nil {
		return true, err
	}
	return true, readBack(ctx, m, hold, holders[read:])
}

// readBack has each of some nodes read its copy from its present disk.
func readBack(ctx context.Context, m *mesh.Mesh, hold store.Hold, holders []piece.Node) error {
	var reading errgroup.Group
	for _, node := range holders {
		reading.Go(func() error {
			ctx, cancel := m.WhileAlive(ctx, node)
			defer cancel()
			sound, err := store.Vouch(ctx, m, node, []store.Hold{hold})
			if err == nil && len(sound) == 0 {
				err = store.ErrCorrupt
			}
			if err != nil {
				return fmt.Errorf("%w, and %s could not read %v back: %w", ErrTooFewCopies, node, hold.Hash, err)
			}
			return nil
		})
	}
	return reading.Wait()
}
