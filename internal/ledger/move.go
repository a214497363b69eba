package ledger

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/piece"
)

// CommitMove gives a load's rows to the one that BeginEmpty opened, in one write,
// so every version of the table has each row once. The old load's splits must be
// safely held for the new, at this node's site. Partitions that were dropped meanwhile stay dropped.
func (l *Ledger) CommitMove(ctx context.Context, from Load, to piece.Owner) error {
	var splits []piece.Split
	var sources []Source
	var last [2]clientv3.Op
	err := l.checkLoad(from)
	if err == nil {
		err = l.readBlob(ctx, from.ID, from.Splits, &splits)
	}
	if err == nil {
		err = l.readBlob(ctx, from.ID, from.Sources, &sources)
	}
	if err == nil {
		from.Splits, last[0], err = l.stage(ctx, to, splits)
	}
	if err == nil {
		from.Sources, last[1], err = l.stage(ctx, to, sources)
	}
	if err != nil {
		return fmt.Errorf("copy the lists of %s: %w", from.ID, err)
	}
	return l.update(ctx, func(t *txn) error {
		err := t.commitMove(from, to)
		if len(t.writes) > 0 {
			t.writes = append(t.writes, last[:]...)
		}
		return err
	})
}

func (t *txn) commitMove(from Load, to piece.Owner) error {
	table, _ := parseLoad(from.ID)
	h, err := t.history(table)
	open, found := h.load(to)
	if err != nil || open.Since != 0 {
		return err
	}
	old, _ := h.load(from.ID)
	moved := old.in(h.Version)
	if !found || len(moved.Partitions) == 0 || slices.ContainsFunc(moved.Partitions, func(p Partition) bool { return !from.has(p.Name) }) {
		return fmt.Errorf("the move of %s is %w: it was given up, or its partitions have changed", from.ID, ErrFenced)
	}
	// Rows that were replaced here cannot come back once those that replaced them may be elsewhere.
	for _, load := range h.loads {
		if load.Site == old.Site {
			t.rewrite(load, func(p Partition) Partition {
				if p.Replaced = nil; load.ID == old.ID && p.Until == 0 {
					p.Until = h.Version + 1
				}
				return p
			})
		}
	}
	moved.First = old.first()
	moved.ID, moved.Site, moved.Since, moved.Splits, moved.Sources = to, open.Site, h.Version+1, from.Splits, from.Sources
	t.putCommitted(table, moved)
	t.advance(h.head)
	return nil
}
