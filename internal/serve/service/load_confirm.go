package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/deal"
)

// A holder that has lost its lead is back within seconds. The gaps between the tries double, and add up to eight.
const locateTries, firstLocateGap = 7, 125 * time.Millisecond

// confirm checks that the site still has each split, and their list. A table that named a lost
// one would fail every job until it was dropped. A copy on a node that is leaving does not count, since that may be removed at any moment.
//
// It asks the lead only about files that are not where they were dealt, because the lead must pass each such question to every node.
func (s *Service) confirm(ctx context.Context, load piece.Owner, listed *tabledb.Listed) (err error) {
	asking, cancel := patiently(ctx)
	defer cancel()
	if listed.Discounted, err = s.Ledger.Local().LeavingNodes(asking, s.site); err != nil {
		return err
	}
	stays := func(node piece.Node) bool { return !slices.Contains(listed.Discounted, node) }
	missing := deal.Unfound(ctx, s.Mesh, load, listed.Splits, listed.Files, listed.Discounted)
	for try := 0; len(missing) > 0; try++ {
		if try == locateTries {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("no live node of %s has split %v of this load, unless it is draining", s.site, missing[0]))
		}
		if try > 0 && !ctxtime.Sleep(ctx, firstLocateGap<<(try-1)) {
			return ctx.Err()
		}
		holders, err := s.LocateOwned(ctx, s.Mesh, s.site, map[piece.Owner][]piece.Hash{load: missing})
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("confirm the load's splits: %w", err))
		}
		missing = slices.DeleteFunc(missing, func(hash piece.Hash) bool { return slices.ContainsFunc(holders[hash], stays) })
	}
	return nil
}
