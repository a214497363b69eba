package keep

import (
	"context"
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// The policy's limits on jobs are a record of their own, since every driver follows them.
func limits(l *ledger.Ledger) core.Collection[piece.Limits] {
	return core.NewCollection[piece.Limits](&l.Core, "limits")
}

// ReadLimits returns the limits that an administrator has set for all jobs.
func ReadLimits(ctx context.Context, l *ledger.Ledger) (piece.Limits, error) {
	all, err := limits(l).All(ctx)
	return all[policyKey], err
}

// FollowLimits calls back with those limits, at once and after each change, until the context ends.
func FollowLimits(ctx context.Context, l *ledger.Ledger, each func(piece.Limits)) {
	limits(l).Follow(ctx, func(all map[string]piece.Limits) { each(all[policyKey]) })
}

// ChangeLimits sets the given limits. Zero gives one back its default.
func ChangeLimits(ctx context.Context, l *ledger.Ledger, change map[piece.Resource]int64) error {
	for r, amount := range change {
		if amount < 0 {
			return fmt.Errorf("%w: the limit on %v is below zero", core.ErrInvalid, r)
		}
	}
	return limits(l).Update(ctx, policyKey, func(old *piece.Limits) (*piece.Limits, error) {
		var next piece.Limits
		if old != nil {
			next = *old
		}
		for r, amount := range change {
			next[r] = amount
		}
		return &next, nil
	})
}
