package sitelog

// This file makes a log fit for use when it is new, when it may have lost writes, and when the ledger has been restored.
//
// Any number of nodes may do so at once, and none uses the log meanwhile. Each table has one write, which notes that it has been made.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	// preparedKey has the last Epoch for which all tables have been prepared. A slash and a table's id follow it in that table's key.
	preparedKey = "prepared"

	lostLog      = "the site has lost its record of its newest loads with its disks; load its recent files again"
	lostByLedger = "the ledger was restored without what some of the site's loads relied on; load those files again"
)

// An Epoch is a stretch of a log's history in which neither it nor the ledger has lost a write.
type Epoch struct {
	// Number is that of the log's positions. The first is 0.
	Number uint64 `cbor:"1,keyasint,omitempty"`
	// MayLack says that the log began this number from a copy which may lack confirmed writes. It is not set
	// if a restore of the ledger came first, since the operator then knows that recent loads are gone.
	MayLack bool `cbor:"2,keyasint,omitempty"`
	// LedgerEra rises with each restore of the ledger.
	LedgerEra uint64 `cbor:"3,keyasint,omitempty"`
}

// A passage says what has happened since something was last prepared.
type passage struct{ isNew, renewed, restored bool }

// since reads and guards a key's epoch, and writes this one there if it is later.
func (e Epoch) since(t *kv.Txn, key string) (passage, error) {
	var last Epoch
	found, err := t.Get(key, &last)
	p := passage{!found, e.Number > last.Number, e.LedgerEra > last.LedgerEra}
	if p != (passage{}) {
		t.Put(key, Epoch{Number: max(e.Number, last.Number), LedgerEra: max(e.LedgerEra, last.LedgerEra)})
	}
	return p, err
}

// A Preparation works on a log whose other users are waiting for it.
type Preparation struct {
	Log   *Log
	Epoch Epoch
	// KeptNotices gives what the site's nodes have kept for the ledger under an earlier release. It is asked only for a new log.
	KeptNotices func(context.Context) ([]tabledb.Notice, error)
}

// Run needs the ledger, unless some node has done it already.
func (p Preparation) Run(ctx context.Context) error {
	ctx, store := core.ApartFromCall(ctx), p.Log.Log.Store
	whole, err := kv.View(ctx, store, func(t *kv.Txn) (passage, error) { return p.Epoch.since(t, preparedKey) })
	if err != nil || whole == (passage{}) {
		return err
	}
	tables, err := p.tables(ctx)
	if err != nil {
		return err
	}
	if _, err := tabledb.InParallel(ctx, tables, func(ctx context.Context, l tabledb.Legacy) (struct{}, error) {
		return struct{}{}, p.prepareTable(ctx, l)
	}); err != nil {
		return err
	}
	if whole.isNew {
		notices, err := p.KeptNotices(ctx)
		if err := errors.Join(err, p.Log.AnnounceAllKept(ctx, notices)); err != nil {
			return err
		}
	}
	return store.Update(ctx, func(t *kv.Txn) error {
		_, err := p.Epoch.since(t, preparedKey)
		return err
	})
}

// tables lists those that the log has, and those for which the ledger relies on it.
func (p Preparation) tables(ctx context.Context) ([]tabledb.Legacy, error) {
	inLog, _, errLog := p.Log.Changes(ctx)
	all, errLedger := p.Log.Legacies(ctx)
	if err := errors.Join(errLog, errLedger); err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(l tabledb.Legacy) bool {
		_, has := inLog[l.Table.Id]
		delete(inLog, l.Table.Id)
		return !has && l.IsEmpty() && len(l.Owed()) == 0 && l.Table.Grants.Of(p.Log.Site()).Written == 0
	})
	for id := range inLog { // a restored ledger has never heard of these
		all = append(all, tabledb.Legacy{Table: tabledb.History{Head: tabledb.Head{Id: id}}})
	}
	return all, nil
}

func (p Preparation) prepareTable(ctx context.Context, l tabledb.Legacy) error {
	g := l.Table.Grants.Of(p.Log.Site())
	err := p.Log.Change(ctx, l.Table.Id, func(t *tabledb.LogTxn) error {
		whole, errWhole := p.Epoch.since(t.Txn.Txn, preparedKey)
		if t.Discard(); errWhole != nil || whole == (passage{}) { // another node has finished, and the log is in use
			return errWhole
		}
		own, errOwn := p.Epoch.since(t.Txn.Txn, preparedKey+"/"+l.Table.Id)
		tail, errTail := t.Tail()
		if err := errors.Join(errOwn, errTail); err != nil || own == (passage{}) {
			return err
		}
		name, head := cmp.Or(tail.Name, l.Table.Name), tail.LogHead
		renewed, restored := whole.renewed && own.renewed, whole.restored && own.restored
		var owed []string
		if renewed { // its copy may have some of the published loads, and a job must not take those for all
			for _, load := range tail.Loads[:len(tail.Loads)-len(tail.After(g.Published))] {
				t.Trim(load)
			}
			head.Gate.Trimmed = g.Published
		}
		if restored {
			head, owed = p.afterRestore(t, head, tail.After(g.Published), l.Table)
		}
		head.Gate.Floor = 0 // a second restore uses revisions again
		head.Gate = following(head.Gate, g)
		t.GuardAll()
		t.PutHead(name, head)
		switch {
		case !l.IsEmpty():
			return t.Adopt(l)
		case renewed && p.Epoch.MayLack && g.State != tabledb.GrantEnded:
			return t.OweUnknown(name, []string{""}, lostLog)
		case renewed && len(l.Owed()) > 0 && (p.Epoch.MayLack || len(tail.Owed.Partitions) == 0):
			return t.OweUnknown(name, l.Owed(), lostLog)
		case len(owed) > 0:
			return t.OweUnknown(name, owed, lostByLedger)
		}
		return nil
	})
	if err != nil || l.IsEmpty() {
		return err
	}
	return p.Log.ForgetLegacy(ctx, l)
}

// afterRestore keeps the unpublished loads that were judged against a version which the restored ledger has. Any other may repeat a file
// that has come back, or have columns that have gone. Such a load is forgotten like all else since the backup, and is owed if its
// loader had reason to count on it: the restore was from a member's own copy, or came before the load.
func (p Preparation) afterRestore(t *tabledb.LogTxn, head tabledb.LogHead, unpublished []tabledb.Load, h tabledb.History) (_ tabledb.LogHead, owed []string) {
	g := h.Grants.Of(p.Log.Site())
	whole := head.Gate.Trimmed <= g.Published && head.Gate.Claim <= g.Claim
	for _, load := range unpublished {
		if g.State != tabledb.GrantEnded && hasHadVersion(h, load.Judged) {
			continue
		}
		slog.Warn("site log: forgetting a load, since the ledger has been restored", "table", h.Name, "load", load.ID)
		t.Trim(load)
		if whole = false; p.Log.Ledger.Voters.FromOwnCopy() || uint64(load.Committed.Unix()/60) > p.Epoch.LedgerEra {
			owed = append(owed, tabledb.PartitionNames(load.Partitions)...)
		}
	}
	if !whole { // a seal must not vouch for forgotten loads
		head.Events = nil
	}
	head.Gate.Trimmed = min(head.Gate.Trimmed, g.Published)
	return head, tabledb.Brief(owed)
}

// hasHadVersion reports whether a restored table surely had a version. Those that have been written since the restore are far above all from before.
func hasHadVersion(h tabledb.History, version int64) bool {
	covers := func(known int64) bool { return version <= known && known < version+core.RevisionJump/2 }
	return covers(h.Version) || slices.ContainsFunc(h.Grants, func(g tabledb.Grant) bool { return covers(g.Written) })
}

// AnnounceAllKept records the notices that nodes of an earlier release have kept. A command's latest stage comes first, so that one which has ended never shows as open.
func (l *Log) AnnounceAllKept(ctx context.Context, notices []tabledb.Notice) error {
	slices.SortFunc(notices, func(a, b tabledb.Notice) int {
		return cmp.Or(cmp.Compare(a.Announcement, b.Announcement), int(b.Stage-a.Stage))
	})
	for _, n := range slices.CompactFunc(notices, func(a, b tabledb.Notice) bool { return a.Announcement == b.Announcement }) {
		if err := l.AnnounceKept(ctx, n); errors.Is(err, core.ErrInvalid) {
			slog.Warn("a loader's notice is refused", "table", n.Table, "err", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
