package keep

import (
	"context"
	"time"

	"braid/internal/ledger"
)

// A NewestBackup says for how long the newest saved backup can be restored whole. It is zero if none is on record.
type NewestBackup struct {
	Taken time.Time `json:"taken,omitzero"`
	// HoldsUntil is when braid begins to delete the files that only the backup names. It is zero once that has begun.
	HoldsUntil time.Time `json:"holds_until,omitzero"`
}

// ReadNewestBackup asks only the nearest member.
func ReadNewestBackup(ctx context.Context, l *ledger.Ledger) (NewestBackup, error) {
	taken, holds, err := ledger.BackupsOf(l.Local()).Newest(ctx)
	if err != nil || !holds {
		return NewestBackup{Taken: taken}, err
	}
	policy, err := ReadPolicy(ctx, l.Local())
	if err != nil {
		return NewestBackup{}, err
	}
	return NewestBackup{taken, taken.Add(policy.Backups)}, nil
}
