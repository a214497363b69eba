package ledger

import (
	"context"
	"slices"
	"time"

	"braid/internal/period"
	"braid/internal/piece"
)

// mostAnnounced bounds an announcement's record, which every job reads. A loader may be given a folder of years.
const mostAnnounced = 100

// Announce opens a load that will never have rows. A loader must read all its files before it can say which are new
// and begin the real load, and that can take many minutes. Jobs and seals wait for the announcement meanwhile.
// End it with AbandonLoad once the real load is over, or with InterruptLoad if that has failed.
//
// It keeps the newest dates of the partitions. It gives no id if they have none, for then no job would wait.
func (l *Ledger) Announce(ctx context.Context, table string, loader piece.Node, partitions []string, roots, names []uint32) (piece.Owner, error) {
	var dates []period.Period
	for _, name := range partitions {
		if p, dated := period.Parse(name); dated {
			dates = append(dates, p)
		}
	}
	slices.SortStableFunc(dates, func(a, b period.Period) int { return b.Start.Compare(a.Start) })
	dates = slices.CompactFunc(dates, func(a, b period.Period) bool { return a.Name == b.Name })
	h, err := view(ctx, l.Local(), func(t *txn) (history, error) { return t.history(tableID(table)) })
	if err != nil || len(dates) == 0 {
		return "", err
	}
	load := Load{ID: loadID(h.id, h.Version), Site: loader.Site(), Loader: loader, Began: time.Now().UTC(), Announces: true}
	load.Files = piece.Name(load.ID) // no other load brings those
	load.Command = Command{Roots: lowest(roots), Names: lowest(names), Count: len(names)}
	for _, p := range dates[:min(len(dates), mostAnnounced)] {
		load.Partitions = addPartition(load.Partitions, Partition{Name: p.Name})
	}
	return load.ID, l.begin(ctx, table, load, func(history, Load) error { return nil })
}
