package ledger

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/piece"
)

// A Move is a load with just the partitions that its site has yet to hand to an heir.
type Move struct {
	Table string
	Load  Load
}

// MovesFrom lists what a site must hand over: its rows of each table, and those that only a job's pin still has. Attached files cannot be moved.
func (l *Ledger) MovesFrom(ctx context.Context, site piece.Site) ([]Move, error) {
	return view(ctx, l, func(t *txn) (moves []Move, err error) {
		all, err := t.histories()
		if err != nil {
			return nil, err
		}
		open, err := t.jobs(openPrefix)
		for _, h := range all {
			for _, load := range h.toMove(h.committedAt(site), h.pinnedVersions(open...)) {
				if !load.isAttached() {
					moves = append(moves, Move{h.Name, load})
				}
			}
		}
		return moves, err
	})
}

// LeftToMove reads a load with just the partitions that MovesFrom would now give.
func (l *Ledger) LeftToMove(ctx context.Context, id piece.Owner) (Load, error) {
	table, _ := parseLoad(id)
	return view(ctx, l, func(t *txn) (Load, error) {
		h, err := t.history(table)
		if err != nil {
			return Load{}, err
		}
		return t.leftToMove(h, id)
	})
}

// leftToMove need not guard the pins, since no new one can have rows that have left the table.
func (t *txn) leftToMove(h history, id piece.Owner) (load Load, err error) {
	load, _ = h.load(id)
	var versions []int64
	if slices.ContainsFunc(load.Partitions, Partition.hasEnded) {
		if versions, err = t.versionsInUse(h); err != nil {
			return load, err
		}
	}
	if due := h.toMove([]Load{load}, versions); len(due) > 0 && load.Since != 0 {
		return due[0], nil
	}
	return load, fmt.Errorf("the move of %s is %w: its rows have been moved or dropped", id, ErrFenced)
}

// CommitMove gives a load's rows to the one that BeginEmpty opened, in one write,
// so every version of the table has each row once. The old load's splits must be
// safely held for the new, at this node's site. Partitions that were dropped meanwhile stay dropped, and go along only if a job has pinned them.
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
	moved, err := t.leftToMove(h, from.ID)
	if err != nil {
		return err
	}
	for i := range moved.Partitions {
		moved.Partitions[i].Replaced = nil
	}
	if !found || slices.ContainsFunc(moved.Partitions, func(p Partition) bool { return !from.has(p.Name) }) {
		return fmt.Errorf("the move of %s is %w: it was given up, or its partitions have changed", from.ID, ErrFenced)
	}
	// Rows that were replaced here cannot come back once those that replaced them may be elsewhere.
	for _, load := range h.loads {
		if load.Site == old.Site || load.Origin() == old.Site {
			t.rewrite(load, func(p Partition) Partition {
				if h.head, p.Replaced = h.withReleased(load, p), nil; load.ID == old.ID && p.Until == 0 {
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
