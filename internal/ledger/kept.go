package ledger

// This file shows a job that has started again after its pin was final whether its tables still have what it had pinned. See driver/kept.go.

import (
	"context"

	"braid/internal/ledger/tabledb"
)

// KeptBy reads the loaded tables as a job that has started again had pinned them. It may pin them again, since it still holds them.
func (l *Ledger) KeptBy(ctx context.Context, j Job) ([]tabledb.Table, error) {
	tables, err := l.Pinned(ctx, j.Kept...)
	for i := range tables {
		tables[i].Kept = true
	}
	return tables, err
}

// Pinned reads the tables that a running job pinned. Their columns and loads are
// the same on every node, until the attempt ends. For where the job reads them, see Input.
func (l *Ledger) Pinned(ctx context.Context, pins ...tabledb.Pin) ([]tabledb.Table, error) {
	return l.Input(ctx, Job{Pin: pins})
}
