package sitelog

// This file tells whether the log may have a table that the ledger has never heard this site load, as after a first load that failed while it was dark.
// Jobs do not wait long for a site that has never had their table, so they must be told of that while the log is down.

import (
	"context"
	"time"

	"braid/internal/base/ctxtime"
)

const (
	reachEvery = time.Second
	// probeWithin is less than a job waits for such a site.
	probeWithin = 2 * time.Second
)

// WatchReach runs on every node until the context ends, since any may come to lead. A node that has just started cannot tell what it has missed.
func (l *Log) WatchReach(ctx context.Context) {
	for l.wasDark.Store(true); ctx.Err() == nil; ctxtime.Sleep(ctx, reachEvery) {
		if !l.InReach() {
			l.wasDark.Store(true)
		} else if l.wasDark.Load() && l.answers(ctx) { // the lead then publishes what it has
			l.wasDark.Store(false)
		}
	}
}

// MayHideFailures reports whether the log is down, and has not answered since the site was last cut off.
func (l *Log) MayHideFailures(ctx context.Context) bool { return l.wasDark.Load() && !l.answers(ctx) }

func (l *Log) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	_, _, err := l.Changes(ctx)
	return err == nil
}
