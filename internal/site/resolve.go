package site

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/plan"
	"braid/internal/splitlist"
)

const (
	// lookUpLimit is how long to wait for the ledger before asking again. Reading lists and pruning have no limit on
	// the wall clock, which would make a large job or a busy node begin again and again. A transfer is given up
	// when it stalls, and a filter that loops passes the planner's limit on CPU time.
	lookUpLimit = 10 * time.Second
	lookUpPause = 500 * time.Millisecond
)

// resolve looks up this site's splits for a feed, for as long as the attempt lives.
func (t *term) resolve(r lead.Resolve) {
	for began := time.Now(); ; {
		splits, err := t.splits(r)
		if err == nil || errors.As(err, new(*plan.Refusal)) || errors.Is(err, ledger.ErrForged) || errors.Is(err, splitlist.ErrMalformed) {
			t.with(func(l *lead.Lead) { l.Resolved(r, splits, err) })
			found := 0
			for _, side := range splits {
				found += len(side)
			}
			if found > 0 {
				slog.Info("found a job's splits", "attempt", r.Attempt, "splits", found, "took", time.Since(began).Round(time.Millisecond))
			}
			return
		}
		if !t.worthAnotherTry(t.ctx, r.Attempt, err) {
			return
		}
	}
}

// worthAnotherTry pauses, and reports whether the attempt still needs its splits.
func (t *term) worthAnotherTry(ctx context.Context, attempt piece.Owner, why error) bool {
	if ctx.Err() != nil {
		return false
	}
	slog.Warn("look up a job's splits", "attempt", attempt, "err", why)
	asking, cancel := context.WithTimeout(ctx, lookUpLimit)
	defer cancel()
	if fate, err := t.ledger.Fate(asking, attempt); err == nil && fate.Life > ledger.Alive {
		return false
	}
	pause(ctx, lookUpPause)
	return ctx.Err() == nil
}

func (t *term) splits(r lead.Resolve) ([][]piece.Split, error) {
	bySide := make([][]piece.Split, len(r.Feed.Stage.Sides))
	for s, side := range r.Feed.Stage.Sides {
		if side.Scan == nil {
			continue
		}
		loads, err := t.pinnedLoads(r.Attempt, ledger.Pin{Table: side.Scan.Table, Version: r.Feed.Versions[side.Scan.Table]})
		if err != nil {
			return nil, err
		}
		// A list that no live node has is reported as a split would be, so the job waits or fails in the same way.
		bySide[s], err = t.ledger.Lists().Scan(t.ctx, loads, plan.NewPruner(t.pool, side.Scan), func(ctx context.Context, unread *ledger.ListError) bool {
			if errors.Is(unread, ledger.ErrListLost) {
				attached := slices.ContainsFunc(loads, func(load ledger.Load) bool { return load.ID == unread.Load && load.Attached != 0 })
				t.with(func(l *lead.Lead) {
					l.Unlisted(r, order.Missing{Table: side.Scan.Table, Split: unread.File.Hash, ListOf: unread.Load, Attached: attached})
				})
			}
			return !errors.Is(unread, splitlist.ErrMalformed) && t.worthAnotherTry(ctx, r.Attempt, unread)
		})
		if err != nil {
			return nil, err
		}
		profileScan(r.Attempt, r.Feed.Stage, s, loads, bySide[s])
	}
	return bySide, nil
}

// pinnedLoads lists this site's loads of a pinned table.
func (t *term) pinnedLoads(attempt piece.Owner, pin ledger.Pin) (own []ledger.Load, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, lookUpLimit)
	defer cancel()
	table, err := t.ledger.PinnedBy(ctx, attempt, pin)
	for _, load := range table.Loads {
		if load.Site == t.mesh.Self().Site() {
			own = append(own, load)
		}
	}
	return own, err
}
