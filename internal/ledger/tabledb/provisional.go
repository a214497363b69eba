package tabledb

import (
	"slices"

	"braid/internal/base/piece"
)

// DelayedKey is written with every delayed notice of a site's. Only its revision counts.
func DelayedKey(table string, site piece.Site) string {
	return delayedPrefix + table + "/" + string(site)
}

// FailedKey is written whenever a load of the table fails. Only its revision counts. It lies among the sites' keys, so guardUndelayed covers it.
func FailedKey(table string) string { return DelayedKey(table, "") + "/failed" }

func (b Batch) isDelayed() bool {
	return slices.ContainsFunc(b, func(n Notice) bool { return n.Delayed })
}

// noteDelay ends the write that records delayed notices, even ones that said nothing new: a command, or a repeat of that, may have
// overtaken its notice, and have brought rows that a job should have waited for. It neither writes nor guards the table, or
// a backlog of notices and the table's loaders would keep undoing each other's writes.
func (b Batch) noteDelay(t *Txn) error {
	if !b.isDelayed() {
		return nil
	}
	id := TableID(b[0].Table)
	if len(t.Writes) == 0 {
		if version, err := t.Peek(VersionPrefix + id); err != nil || version[0] == nil {
			return err
		}
		t.Queue = ""
	}
	t.Put(DelayedKey(id, b[0].Loader.Site()), true)
	return nil
}
