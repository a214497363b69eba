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

// resolve looks up this site's splits for a feed, for as long as the attempt lives.
func (t *term) resolve(r lead.Resolve) {
	for t.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
		splits, err := t.splits(ctx, r.Attempt, r.Feed)
		if err == nil || errors.As(err, new(*plan.Refusal)) || errors.Is(err, ledger.ErrForged) {
			cancel()
			t.with(func(l *lead.Lead) { l.Resolved(r, splits, err) })
			return
		}
		slog.Warn("look up a job's splits", "attempt", r.Attempt, "err", err)
		fate, err := t.ledger.Fate(ctx, r.Attempt)
		cancel()
		if err == nil && fate.Life > ledger.Alive {
			return
		}
		pause(t.ctx, 500*time.Millisecond)
	}
}

func (t *term) splits(ctx context.Context, attempt piece.Owner, feed *order.Feed) ([][]piece.Split, error) {
	bySide := make([][]piece.Split, len(feed.Stage.Sides))
	for s, side := range feed.Stage.Sides {
		if side.Scan == nil {
			continue
		}
		table, err := t.ledger.PinnedBy(ctx, attempt, ledger.Pin{Table: side.Scan.Table, Version: feed.Versions[side.Scan.Table]})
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
			bySide[s] = append(bySide[s], splits...)
		}
		all := bySide[s]
		if bySide[s], err = plan.Prune(ctx, t.pool, side.Scan, all); err != nil {
			return nil, err
		}
		profileScan(attempt, feed.Stage, s, all, bySide[s])
	}
	return bySide, nil
}
