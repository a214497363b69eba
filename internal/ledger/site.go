package ledger

import (
	"context"
	"slices"

	"braid/internal/piece"
)

// ForgetSite drops the rows that a site holds of every table, and stops any
// table from waiting for its seals. Jobs that have pinned the rows still need them.
func (l *Ledger) ForgetSite(ctx context.Context, site piece.Site) error {
	tables, err := l.Tables(ctx)
	for i := 0; err == nil && i < len(tables); i++ {
		err = l.update(ctx, func(t *txn) error {
			h, err := t.history(tableID(tables[i].Name))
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
		current := func(p Partition) bool { return p.Until == 0 }
		switch {
		case load.Site != site:
		case load.Since == 0:
			t.bury(h, load.ID)
		case slices.ContainsFunc(load.Partitions, current):
			load.Partitions = slices.Clone(load.Partitions)
			for i, p := range load.Partitions {
				if current(p) {
					load.Partitions[i].Until = h.Version + 1
				}
			}
			t.put(loadKey(tableID(h.Name), load.ID), load)
		}
	}
	if len(t.writes) == 0 && !slices.Contains(h.Sites, site) {
		return
	}
	if h.Sites = slices.DeleteFunc(slices.Clone(h.Sites), func(s piece.Site) bool { return s == site }); len(h.Sites) == 0 {
		h.Declaration = Declaration{}
	}
	t.advance(h.head)
}
