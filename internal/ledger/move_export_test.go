package ledger

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// CommitMove is CommitMoves for one load.
func (l *Ledger) CommitMove(ctx context.Context, from tabledb.Load, to piece.Owner) error {
	return l.CommitMoves(ctx, []Handover{{from, to}})[0]
}
