package tabledb

// This file spares a loader's command three rounds of consensus (journal/small-loads.md).
//
// A command writes to the ledger before each of its reads. If the nearest voter shows that write, it shows the table as it
// was at some moment of this command. The leader would give no more, since the table may change just after any read, and a
// commit checks what has changed since.

import (
	"context"

	"braid/internal/base/piece"
)

// historyAfter reads a table from the nearest voter if that shows a load for which its word is enough, and else from the leader.
func historyAfter(ctx context.Context, l *Ledger, table string, written piece.Owner, enough func(Load) bool) (History, error) {
	read := func(t *Txn) (History, error) { return t.History(TableID(table)) }
	if written != "" {
		h, err := view(ctx, l.Local(), read)
		if load, found := h.Load(written); err != nil || found && enough(load) {
			return h, err
		}
	}
	return view(ctx, l, read)
}

// beginNearby begins a load from a read that shows its command's announcement. If that leaves nothing to load, no write follows
// which would fail at a site that is cut off. So the leader must then confirm the table's version.
func beginNearby(ctx context.Context, l *Ledger, table string, loader piece.Node, offer Offer) (Loading, error) {
	h, err := historyAfter(ctx, l, table, offer.Run.Announcement, func(Load) bool { return !offer.HasHealed })
	if err != nil {
		return Loading{}, err
	}
	begun, err := beginFrom(ctx, l, h, table, loader, offer)
	if err != nil || begun.ID != "" || offer.Run.Announcement == "" {
		return begun, err
	}
	current, err := historyAfter(ctx, l, table, "", nil)
	if err != nil || current.headRevision == h.headRevision { // whatever takes rows away writes the head
		return begun, err
	}
	return beginFrom(ctx, l, current, table, loader, offer)
}
