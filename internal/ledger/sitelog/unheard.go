package sitelog

// This file tells whether the log may have a table that the ledger has never heard this site load, as after a first load that failed while it was dark.
// Jobs do not wait long for a site that has never had their table, so they must be told of that while the log is down.

import (
	"context"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/tabledb"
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
		} else if l.wasDark.Load() && l.isHeard(ctx) {
			l.wasDark.Store(false)
		}
	}
}

// MayHideFailures reports whether the log is down, and may have a failure that it has not published since the site was last cut off.
func (l *Log) MayHideFailures(ctx context.Context) bool { return l.wasDark.Load() && !l.answers(ctx) }

func (l *Log) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	_, _, err := l.Changes(ctx)
	return err == nil
}

// isHeard reports whether the ledger has all that the log has to say of the tables for which the site has no grant.
func (l *Log) isHeard(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	changed, _, err := l.Changes(ctx)
	if err != nil || len(changed) == 0 {
		return err == nil
	}
	grants, err := l.Publishing.ledger.Grants(ctx)
	if err != nil {
		return false
	}
	for table, at := range changed {
		if g, found := grants[table]; found && (g.State != tabledb.GrantEnded || at <= g.Published) {
			continue
		}
		if s, err := l.Publishing.Read(ctx, table); err != nil || s.HasNews() {
			return false
		}
	}
	return true
}
