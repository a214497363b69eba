package site

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/plan"
)

// lookUpLimit is how long to wait for the ledger before asking again.
const lookUpLimit = 10 * time.Second

// resolve looks up this site's splits for a feed, for as long as the attempt lives.
func (t *term) resolve(r lead.Resolve) {
	for t.ctx.Err() == nil {
		splits, err := t.splits(r.Attempt, r.Feed)
		if err == nil || errors.As(err, new(*plan.Refusal)) || errors.Is(err, ledger.ErrForged) {
			t.with(func(l *lead.Lead) { l.Resolved(r, splits, err) })
			return
		}
		slog.Warn("look up a job's splits", "attempt", r.Attempt, "err", err)
		ctx, cancel := context.WithTimeout(t.ctx, lookUpLimit)
		fate, err := t.ledger.Fate(ctx, r.Attempt)
		cancel()
		if err == nil && fate.Life > ledger.Alive {
			return
		}
		pause(t.ctx, 500*time.Millisecond)
	}
}

func (t *term) splits(attempt piece.Owner, feed *order.Feed) ([][]piece.Split, error) {
	bySide := make([][]piece.Split, len(feed.Stage.Sides))
	for s, side := range feed.Stage.Sides {
		if side.Scan == nil {
			continue
		}
		all, err := t.pinnedSplits(attempt, ledger.Pin{Table: side.Scan.Table, Version: feed.Versions[side.Scan.Table]})
		if err != nil {
			return nil, err
		}
		// Pruning has its own limit, on CPU time. One on the wall clock would never let a
		// filter that loops reach it, and would make a busy node begin again and again.
		if bySide[s], err = plan.Prune(t.ctx, t.pool, side.Scan, all); err != nil {
			return nil, err
		}
		profileScan(attempt, feed.Stage, s, all, bySide[s])
	}
	return bySide, nil
}

// pinnedSplits lists this site's splits of a pinned table.
func (t *term) pinnedSplits(attempt piece.Owner, pin ledger.Pin) (all []piece.Split, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, lookUpLimit)
	defer cancel()
	table, err := t.ledger.PinnedBy(ctx, attempt, pin)
	if err != nil {
		return nil, err
	}
	for _, load := range table.Loads {
		if load.Site != t.mesh.Self().Site() {
			continue
		}
		splits, err := t.ledger.Splits(ctx, load)
		if err != nil {
			return nil, err
		}
		for _, split := range splits {
			split.Owner = load.ID
			all = append(all, split)
		}
	}
	return all, nil
}
