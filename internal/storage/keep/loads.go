package keep

// This file ends the site's loads whose loaders have gone, and clears away what they leave in the site's log.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// abandon gives up this site's loads that nobody renews. A write decides between that and a late commit.
func (t *leadership) abandon(ctx context.Context, policy Policy) error {
	commands, errLog := t.openInLog(ctx)
	moves, errLedger := t.openInLedger(ctx)
	if err := errors.Join(errLog, errLedger); err != nil {
		return err
	}
	open, now := slices.Concat(commands, moves), time.Now()
	t.mu.Lock()
	t.idle = t.idle.see(now, open)
	idle := slices.DeleteFunc(open, func(load piece.Owner) bool { return t.idle.length(now, load) < policy.IdleLoad })
	t.mu.Unlock()
	var err error
	for _, load := range idle {
		slog.Info("giving up a load whose loader has gone", "load", load)
		giveUp := t.Ledger.Log.InterruptLoad
		if slices.Contains(moves, load) {
			giveUp = t.Ledger.AbandonLoad
		}
		// The loader may be back long before the ledger is.
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		err = errors.Join(err, giveUp(ctx, load))
		cancel()
	}
	return err
}

// openInLog lists the loaders' commands and loads. It reads only the tables that have changed since they were seen to have none.
func (t *leadership) openInLog(ctx context.Context) (open []piece.Owner, _ error) {
	changed, _, err := t.Ledger.Log.Changes(ctx)
	if err != nil {
		return nil, err
	}
	quiet := map[string]piece.Position{}
	for table, position := range changed {
		if t.quiet[table] == position {
			quiet[table] = position
			continue
		}
		tail, err := t.Ledger.Log.Read(ctx, table)
		if err != nil {
			return nil, err
		} else if len(tail.Open) == 0 {
			quiet[table] = tail.Changed
		}
		for _, load := range tail.Open {
			open = append(open, load.ID)
		}
	}
	t.quiet = quiet
	return open, nil
}

// openInLedger lists the site's moves, listings and merges, which have no loader.
func (t *leadership) openInLedger(ctx context.Context) (open []piece.Owner, _ error) {
	changes := t.loadChanges.Load()
	if changes == t.noOpenLoad.changes && time.Since(t.noOpenLoad.at) < tidyEvery {
		return nil, nil
	}
	all, err := t.Ledger.Local().OpenLoads(ctx)
	for _, load := range all {
		if load.Site == t.site {
			open = append(open, load.ID)
		}
	}
	if t.noOpenLoad = (look{}); len(open) == 0 && err == nil {
		t.noOpenLoad = look{changes, time.Now()}
	}
	return open, err
}

// tidyLog lets go of interrupted loads, among other things.
func (t *leadership) tidyLog(ctx context.Context, policy Policy) error {
	now := time.Now()
	if now.Sub(t.released) < min(tidyEvery, policy.InterruptedLoad/10) {
		return nil
	}
	changed, _, err := t.Ledger.Log.Changes(ctx)
	if t.released = now; err != nil || len(changed) == 0 {
		return err
	}
	// Without an agreed time, the zero one makes nothing old.
	agreed, err := Now(ctx, t.Mesh, t.Ledger)
	if errors.Is(err, ErrNoTime) {
		err = nil
	}
	for table := range changed {
		err = errors.Join(err, t.Ledger.Log.Tidy(ctx, table, agreed.At.Add(-policy.InterruptedLoad)))
	}
	return err
}
