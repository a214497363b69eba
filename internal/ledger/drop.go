package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"braid/internal/piece"
)

// DropAsOf removes the partitions that have every column=value of the
// selector, with their seals, at all sites. An empty selector removes the whole
// table. Jobs that have pinned the rows keep them until they end.
//
// It drops only what the version had, so that a repeat cannot drop what was
// loaded after the first try. Zero is the latest.
func (l *Ledger) DropAsOf(ctx context.Context, table, selector string, version int64) (dropped Partition, err error) {
	var upTo int64
	err = l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		if err != nil {
			return err
		}
		if !t.unsure {
			upTo = cmp.Or(version, h.Version)
		}
		if h.Version < upTo { // this voter is behind, or the caller is wrong
			return fmt.Errorf("version %d of table %s: %w", upTo, table, ErrNotFound)
		}
		if err := h.refuseAttached(selector); err != nil {
			return err
		}
		now := t.drop(h, selector, upTo)
		switch {
		case len(t.writes) > 0:
			dropped = now
		case !t.unsure && upTo == h.Version:
			return fmt.Errorf("table %s, partition %q: %w", table, selector, ErrNotFound)
		}
		return nil
	})
	return dropped, err
}

func (t *txn) drop(h history, selector string, upTo int64) Partition {
	dropped := Partition{Name: selector}
	for _, load := range h.loads {
		load.Partitions = slices.Clone(load.Partitions)
		touched := false
		for i, p := range load.Partitions {
			if load.Since != 0 && cmp.Or(load.Attached, load.Since) <= upTo && p.Until == 0 && selects(selector, p.Name) {
				load.Partitions[i].Until, touched = h.Version+1, true
				dropped.Rows, dropped.Bytes, dropped.Splits = dropped.Rows+p.Rows, dropped.Bytes+p.Bytes, dropped.Splits+p.Splits
			}
		}
		if touched {
			t.put(load.key, load)
		}
	}
	current := h.Version == upTo
	for _, seal := range h.seals {
		if (current || len(t.writes) > 0) && selects(selector, seal.Partition) {
			t.delete(sealKey(h.Name, seal))
		}
	}
	attached := len(h.Attachments)
	h.head = h.without(func(a Attachment) bool { return selector == "" && a.Since <= upTo })
	if selector == "" && current && h.latest().exists() {
		h.Declaration = Declaration{}
		t.advance(h.reshaped(nil))
	} else if len(t.writes) > 0 || len(h.Attachments) < attached {
		t.advance(h.head)
	}
	return dropped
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
