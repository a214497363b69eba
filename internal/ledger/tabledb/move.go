package tabledb

import (
	"context"
	"time"

	"braid/internal/base/piece"
)

// BeginMoves is BeginEmpty for so many loads, in one write.
func BeginMoves(ctx context.Context, l *Ledger, table string, heir piece.Node, count int) ([]piece.Owner, error) {
	h, err := view(ctx, l.Local(), func(t *Txn) (History, error) { return t.History(TableID(table)) })
	if err != nil {
		return nil, err
	}
	ids, loads := make([]piece.Owner, count), make([]Load, count)
	for i := range ids {
		ids[i] = LoadID(h.Id, h.Version)
		loads[i] = Load{ID: ids[i], Site: heir.Site(), Loader: heir, Began: time.Now().UTC()}
	}
	return ids, l.beginEmpty(ctx, table, loads)
}

// TableOfLoad gives the id, and not the name, of a load's table.
func TableOfLoad(load piece.Owner) string {
	table, _ := ParseLoad(load)
	return table
}
