package ledger

import (
	"context"

	"braid/internal/ledger/tabledb"
)

// Pinned reads the tables that a running job pinned. Their columns and loads are
// the same on every node, until the attempt ends. For where the job reads them, see Input.
func (l *Ledger) Pinned(ctx context.Context, pins ...tabledb.Pin) ([]tabledb.Table, error) {
	return l.Input(ctx, Job{Pin: pins})
}
