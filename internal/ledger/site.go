package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/piece"
)

// BeginEmpty opens a load without sources at the loader's site, for which splits
// can be held. End it with CommitMove, CommitListing or AbandonLoad.
func (l *Ledger) BeginEmpty(ctx context.Context, table string, loader piece.Node) (piece.Owner, error) {
	load := Load{ID: loadID(tableID(table)), Site: loader.Site(), Loader: loader, Began: time.Now().UTC()}
	return load.ID, l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		if _, found := h.load(load.ID); err != nil || found {
			return err
		}
		if err := t.refuseGone(load.ID); err != nil {
			return err
		}
		h.Name = cmp.Or(h.Name, table)
		t.put(loadKey(tableID(table), load.ID), load)
		t.advance(h.head)
		return nil
	})
}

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
	if !found || len(moved.Partitions) == 0 {
		return fmt.Errorf("the move of %s is %w: it was given up, or the rows are gone", from.ID, ErrFenced)
	}
	t.dropLoad(h, old)
	moved.ID, moved.Site, moved.Since, moved.Splits, moved.Sources = to, open.Site, h.Version+1, from.Splits, from.Sources
	t.putCommitted(table, moved)
	t.advance(h.head)
	return nil
}

// dropLoad takes what is left of a load out of the table's next version.
func (t *txn) dropLoad(h history, load Load) {
	t.dropFrom(h, load, func(Partition) bool { return true })
}

func (t *txn) dropFrom(h history, load Load, chosen func(Partition) bool) {
	load.Partitions = slices.Clone(load.Partitions)
	for i, p := range load.Partitions {
		if p.Until == 0 && chosen(p) {
			load.Partitions[i].Until = h.Version + 1
		}
	}
	t.put(load.key, load)
}

// ForgetSite drops the rows that a site holds of every table, and stops any
// table from waiting for its seals. Jobs that have pinned the rows still need them.
func (l *Ledger) ForgetSite(ctx context.Context, site piece.Site) error {
	all, err := view(ctx, l, (*txn).histories)
	for i := 0; err == nil && i < len(all); i++ {
		err = l.update(ctx, func(t *txn) error {
			h, err := t.history(tableID(all[i].Name))
			if err == nil {
				t.forgetSite(h, site)
			}
			return err
		})
	}
	return err
}

func (t *txn) forgetSite(h history, site piece.Site) {
	for _, load := range h.loads {
		switch {
		case load.Site != site:
		case load.Since == 0:
			t.bury(h, load.ID)
		case len(load.in(h.Version).Partitions) > 0:
			t.dropLoad(h, load)
		}
	}
	if _, attached := attachmentAt(h.Attachments, site); len(t.writes) == 0 && !slices.Contains(h.Sites, site) && !attached {
		return
	}
	h.head = h.without(func(a Attachment) bool { return a.Site == site })
	if h.Sites = slices.DeleteFunc(slices.Clone(h.Sites), func(s piece.Site) bool { return s == site }); len(h.Sites) == 0 {
		h.Declaration = Declaration{}
	}
	t.advance(h.head)
}
