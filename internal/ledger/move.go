package ledger

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/piece"
)

// CommitMove gives a load's rows to the one that BeginEmpty opened, in one write,
// so every version of the table has each row once. The old load's splits must be
// safely held for the new, at this node's site. Partitions that were dropped meanwhile stay dropped.
func (l *Ledger) CommitMove(ctx context.Context, from Load, to piece.Owner) error {
	sources, err := l.copyLists(ctx, from, to)
	if err != nil {
		return fmt.Errorf("copy the lists of %s: %w", from.ID, err)
	}
	from.Sources = sources.SourceList
	return l.update(ctx, func(t *txn) error {
		err := t.commitMove(from, to)
		if len(t.writes) > 0 {
			t.writes = append(t.writes, sources.writes()...)
		}
		return err
	})
}

// copyLists stores a load's lists for another load at this node's site.
func (l *Ledger) copyLists(ctx context.Context, from Load, to piece.Owner) (draft sourceDraft, err error) {
	_, lists, err := l.Lists().Stored(ctx, from)
	if err != nil {
		return draft, err
	}
	if _, err := inParallel(ctx, lists, func(ctx context.Context, file piece.File) (none struct{}, err error) {
		data, err := l.files.Get(ctx, file, from.Site)
		if err != nil {
			return none, err
		}
		return none, l.files.Put(ctx, to, data)
	}); err != nil {
		return draft, err
	}
	sources, err := l.readSources(ctx, from)
	if err != nil {
		return draft, err
	}
	draft = draftSources(to, sources)
	return draft, draft.secure(ctx, l.files)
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
		if load.Site == old.Site || load.Origin() == old.Site {
			t.rewrite(load, func(p Partition) Partition {
				if p.Replaced = nil; load.ID == old.ID && p.Until == 0 {
					p.Until = h.Version + 1
				}
				return p
			})
		}
	}
	moved.First, moved.Was = old.first(), old.lineOfIDs()
	if old.Site != old.Origin() && !slices.Contains(old.HeldBy, old.Site) {
		moved.HeldBy = append(slices.Clip(old.HeldBy), old.Site)
	}
	moved.ID, moved.Site, moved.Since, moved.Splits, moved.Sources = to, open.Site, h.Version+1, from.Splits, from.Sources
	t.putCommitted(table, moved)
	t.advance(h.head)
	return nil
}
