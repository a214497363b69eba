package driver

import (
	"context"
	"sync"
	"sync/atomic"

	"braid/internal/keep"
	"braid/internal/ledger"
	"braid/internal/piece"
)

// A policy follows the limits that an administrator has set for all jobs, so that
// a change applies to those that are running.
type policy struct {
	limits atomic.Pointer[piece.Limits]
	known  chan struct{} // closed once limits is set
}

func followPolicy(ctx context.Context, l *ledger.Ledger, work *sync.WaitGroup) *policy {
	p := &policy{known: make(chan struct{})}
	work.Go(func() {
		// Following may lag by a minute while this site's voter is down. Jobs wait
		// for the first answer, so that is a plain read, which turns to another site.
		first, err := keep.ReadLimits(ctx, l.Local())
		for ; err != nil; first, err = keep.ReadLimits(ctx, l.Local()) {
			if pause(ctx, redialAfter); ctx.Err() != nil {
				return
			}
		}
		p.limits.Store(&first)
		close(p.known)
		keep.FollowLimits(ctx, l, func(now piece.Limits) { p.limits.Store(&now) })
	})
	return p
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
