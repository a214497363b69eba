package tabledb

// This file moves to a site's log the debts, open loads and interrupted loads that disk formats up to 12 kept in the ledger.
//
// An upgrade stops every node, so each open load is taken to have been interrupted. The log is written first, and the ledger's records are deleted afterwards.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// A Legacy is what the ledger has of one site's unfinished loads of a table.
type Legacy struct {
	// Table is as the ledger has it.
	Table History

	site        piece.Site
	debts       []Debt
	open        []Load
	interrupted []Interruption
	// keys are those of the debts.
	keys []string
}

// Legacies has one for each of the ledger's tables, mostly with nothing in it.
func (in *Intake) Legacies(ctx context.Context) ([]Legacy, error) {
	return view(ctx, in.Ledger, func(t *Txn) (all []Legacy, _ error) {
		tables, err := t.Histories()
		if err != nil {
			return nil, err
		}
		for _, h := range tables {
			l := Legacy{Table: h, site: in.Site()}
			for _, read := range []func(*kv.Txn) error{l.readFailed, l.readOpen, l.readInterrupted} {
				if err := read(t.Txn); err != nil {
					return nil, err
				}
			}
			all = append(all, l)
		}
		return all, nil
	})
}

// IsEmpty reports whether there is nothing to move.
func (l *Legacy) IsEmpty() bool { return len(l.keys)+len(l.open)+len(l.interrupted) == 0 }

// Owed gives the partitions in which the ledger's summary shows debts of the site.
func (l *Legacy) Owed() (partitions []string) {
	for _, s := range l.Table.Latest().unsettled() {
		if s.sumsUp(l.site) {
			partitions = s.Partitions
		}
	}
	return partitions
}

// readFailed leaves out what a seal, an expiry or a drop has taken from the summary.
func (l *Legacy) readFailed(t *kv.Txn) error {
	records, err := t.List(loadersPrefix(l.Table.Id) + string(l.site) + "/")
	isOwed := anySelects(l.Owed())
	for _, stored := range records {
		var d Debt
		if err := kv.Decode(stored.Value, &d); err != nil {
			return err
		}
		l.keys = append(l.keys, string(stored.Key))
		l.debts = append(l.debts, d.without(func(part OwedPart) bool { return !isOwed(part.Partition) }))
	}
	return err
}

// readOpen passes over moves, reverts and listings, which have no partitions while they are open, and stay in the ledger.
func (l *Legacy) readOpen(t *kv.Txn) error {
	for _, load := range l.Table.open {
		if load.Site != l.site || load.Healed || !load.Announces && len(load.Partitions) == 0 {
			continue
		}
		l.open = append(l.open, load)
		key := runKey(l.Table.Id, load.run())
		if slices.Contains(l.keys, key) {
			continue
		}
		var d Debt
		if found, err := t.Get(key, &d); err != nil {
			return err
		} else if found {
			l.keys, l.debts = append(l.keys, key), append(l.debts, d)
		} else if !load.Listed && !l.Table.wasRerun(load) {
			l.debts = append(l.debts, unknownIn(PartitionNames(load.Partitions)))
		}
	}
	return nil
}

func (l *Legacy) readInterrupted(t *kv.Txn) error {
	records, err := t.List(InterruptedKey(l.Table.Id, ""))
	for _, stored := range records {
		if kept := (Interruption{key: string(stored.Key)}); kv.Decode(stored.Value, &kept) == nil && kept.Site == l.site {
			l.interrupted = append(l.interrupted, kept)
		}
	}
	return err
}

// Adopt writes a legacy to the log. The caller must see to it that this happens once.
func (t *LogTxn) Adopt(l Legacy) error {
	a, err := t.readAccount()
	if err != nil {
		return err
	}
	for _, d := range l.debts {
		undated := d.each(func(part OwedPart) OwedPart {
			part.Noted = 0 // which was a version of the table
			return part
		})
		if err := a.add("", undated); err != nil {
			return err
		}
	}
	for _, kept := range l.interrupted {
		kept.Version = l.Table.Version + 1
		t.Put(kept.key, kept)
	}
	for _, load := range l.open {
		if load.Pending != nil && load.Pending.Resumable {
			t.Put(InterruptedKey(l.Table.Id, load.ID), Interruption{Site: l.site, At: time.Now().UTC(), Version: l.Table.Version + 1})
		}
	}
	a.save()
	t.PutHead(cmp.Or(t.log.Name, l.Table.Name), t.log.Log)
	return nil
}

// ForgetLegacy deletes from the ledger what the log has adopted.
func (in *Intake) ForgetLegacy(ctx context.Context, l Legacy) error {
	return in.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.History(l.Table.Id)
		for _, key := range l.keys {
			t.Delete(key)
		}
		for _, kept := range l.interrupted {
			t.Delete(kept.key)
		}
		for _, load := range l.open {
			if load.Announces { // a node may still keep its later notices
				t.erase(h, load.ID)
			} else {
				t.Bury(h, load.ID)
			}
		}
		t.touch(h.Head)
		return err
	})
}

// AnnounceKept records a notice that a node of an earlier release has kept on its disk, unless the ledger had heard of its command's end.
func (in *Intake) AnnounceKept(ctx context.Context, n Notice) error {
	ended, err := view(ctx, in.Ledger, func(t *Txn) (bool, error) { return t.Get(GonePrefix+string(n.Announcement), new(bool)) })
	if err == nil && !ended {
		_, err = in.Announce(ctx, n)
	}
	return err
}
