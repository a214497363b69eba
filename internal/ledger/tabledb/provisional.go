package tabledb

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// mostDelaysRead is a minute or two of a busy site's deliveries.
const mostDelaysRead = 256

// DelayedKey is written with every batch of a site's delayed notices. It holds the least of their Due.
func DelayedKey(table string, site piece.Site) string {
	return delayedPrefix + table + "/" + string(site)
}

// FailedKey is written whenever a load of the table fails. Only its revision counts. It lies among the sites' keys, so guardUndelayed covers it.
func FailedKey(table string) string { return DelayedKey(table, "") + "/failed" }

// Due says which jobs a delayed notice concerns: those that pinned their input at this revision or later. A command that began after
// a pin, and whose notice is only a moment late, might as well have begun that moment later. Any other notice concerns all jobs,
// since an outage must not hide a load from a job that has waited for hours, and a failure holds even an earlier job.
func (n Notice) Due() int64 {
	if !n.Recent || n.Stage == GaveUp {
		return 0
	}
	return versionIn(n.Announcement)
}

// DelayedBetween takes the record of a DelayedKey, and reports whether it has been written after a revision for a notice that was due
// by another. It goes back through the values that etcd still has, and says yes if those do not reach.
func DelayedBetween(t kv.Txn, stored *mvccpb.KeyValue, seen, due int64) bool {
	for read := 0; stored.GetModRevision() > seen; read++ {
		var least int64
		if read == mostDelaysRead || kv.Decode(stored.Value, &least) != nil || least <= due {
			return true
		}
		t.Revision = stored.ModRevision - 1
		before, err := t.Peek(string(stored.Key))
		if err != nil {
			return true
		}
		stored = before[0]
	}
	return false
}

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
	earliest := slices.MinFunc(b, func(m, n Notice) int { return cmp.Compare(m.Due(), n.Due()) })
	t.Writes = append(t.Writes, kv.Putting(DelayedKey(id, b[0].Loader.Site()), earliest.Due()))
	return nil
}
