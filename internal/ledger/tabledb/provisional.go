package tabledb

import (
	"context"

	"braid/internal/base/piece"
)

// DelayedKey is written with every delayed notice of a site's. Only its revision counts.
func DelayedKey(table string, site piece.Site) string {
	return delayedPrefix + table + "/" + string(site)
}

// FailedKey is written whenever a load of the table fails. Only its revision counts. It lies among the sites' keys, so guardUndelayed covers it.
func FailedKey(table string) string { return DelayedKey(table, "") + "/failed" }

// noteDelay follows the recording of a delayed notice, even of one that said nothing new: its command, or a repeat of that, may have
// overtaken it, and have brought rows that a job should have waited for. It neither writes nor guards the table, or
// a backlog of notices and the table's loaders would keep undoing each other's writes.
func (l *Ledger) noteDelay(ctx context.Context, n Notice) error {
	id := TableID(n.Table)
	if version, err := l.versionOf(ctx, id); err != nil || version == 0 {
		return err
	}
	return l.update(ctx, func(t *Txn) error {
		t.Put(DelayedKey(id, n.Loader.Site()), true)
		return nil
	})
}
