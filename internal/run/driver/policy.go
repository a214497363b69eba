package driver

import (
	"context"
	"sync"
	"sync/atomic"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/storage/keep"
)

// A policy follows the limits and prices that an administrator has set for all jobs, so that
// a change applies to those that are running.
type policy struct {
	limits atomic.Pointer[piece.Limits]
	prices atomic.Pointer[piece.Prices]
	known  chan struct{} // closed once both are set
}

func followPolicy(ctx context.Context, l *ledger.Ledger, work *sync.WaitGroup) *policy {
	p := &policy{known: make(chan struct{})}
	work.Go(func() {
		// Following may lag by a minute while this site's voter is down. Jobs wait
		// for the first answer, so that is a plain read, which turns to another site.
		for p.read(ctx, l.Local()) != nil {
			if ctxtime.Sleep(ctx, redialAfter); ctx.Err() != nil {
				return
			}
		}
		close(p.known)
		work.Go(func() { keep.FollowPrices(ctx, l, func(now piece.Prices) { p.prices.Store(&now) }) })
		keep.FollowLimits(ctx, l, func(now piece.Limits) { p.limits.Store(&now) })
	})
	return p
}

func (p *policy) read(ctx context.Context, from *ledger.Ledger) error {
	limits, err := keep.ReadLimits(ctx, from)
	if err != nil {
		return err
	}
	prices, err := keep.ReadPrices(ctx, from)
	p.limits.Store(&limits)
	p.prices.Store(&prices)
	return err
}

// await reports whether the limits were known before the context ended. No job runs
// sooner, since it could fail by a default that they raise.
func (p *policy) await(ctx context.Context) bool {
	select {
	case <-p.known:
		return true
	case <-ctx.Done():
		return false
	}
}
