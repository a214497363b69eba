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

	// receiptsKey says that the log accounts for the loads that it confirmed before disk format 16, which have no receipts.
	receiptsKey = "has-receipts"

	lostLog = "the site has lost its record of its newest loads with its disks; load its recent files again"
)

// An Epoch is a stretch of a log's history in which neither it nor the ledger has lost a write.
type Epoch struct {
	// Number is that of the log's positions. The first is 0, and each later one began from a copy that may lack confirmed writes.
	Number uint64 `cbor:"1,keyasint,omitempty"`
	// LedgerEra rises with each restore of the ledger.
	LedgerEra uint64 `cbor:"3,keyasint,omitempty"`

	_ struct{} `retired:"2"`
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

// Run needs only the ledger's nearest member, unless it is the first in its epoch.
func (p Preparation) Run(ctx context.Context) error {
	ctx, store := core.ApartFromCall(ctx), p.Log.Log.Store
	whole, err := kv.View(ctx, store, func(t *kv.Txn) (passage, error) { return p.Epoch.since(t, preparedKey) })
	if err == nil && !whole.renewed {
		err = p.Log.proveAll(ctx)
	}
	if err == nil {
		err = p.noteLoadsWithoutReceipts(ctx)
	}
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
		whole, err := p.Epoch.since(t, preparedKey)
		if whole.isNew || whole.renewed { // the debts answer for what any earlier timelines lack
			timelines{}.begin(t)
		}
		return err
	})
}

// noteLoadsWithoutReceipts upgrades a log of disk format 15 or earlier. To repeat it does no harm.
func (p Preparation) noteLoadsWithoutReceipts(ctx context.Context) error {
	store := p.Log.Log.Store
	isDone := func(t *kv.Txn) (bool, error) { return t.Get(receiptsKey, new(bool)) }
	if done, err := kv.View(ctx, store, isDone); done || err != nil {
		return err
	}
	changed, _, err := p.Log.Changes(ctx)
	for table := range changed {
		err = errors.Join(err, p.Log.Change(ctx, table, func(t *tabledb.LogTxn) error {
			if done, err := isDone(t.Txn.Txn); done || err != nil {
				return err
			}
			tail := t.Records()
			last := tail.Gate.Trimmed
			if n := len(tail.Loads); n > 0 {
				last = tail.Loads[n-1].Positions.Last
			}
			return t.NoteMissingReceipts(last, tail.Gate.Claim)
		}))
	}
	if err == nil {
		_, err = store.Create(ctx, func(t *kv.Txn) { t.Put(receiptsKey, true) })
	}
	return err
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
		if errOwn != nil || own == (passage{}) {
			return errOwn
		}
		tail := t.Records()
		head := tail.LogHead
		renewed, restored := whole.renewed && own.renewed, whole.restored && own.restored
		if renewed {
			var err error
			if head, err = afterLoss(t, tail, g); err != nil {
				return err
			}
		}
		head.Gate.Floor = 0 // a second restore uses revisions again
		head.Gate = following(head.Gate, g)
		name := cmp.Or(tail.Name, l.Table.Name)
		t.GuardAll()
		t.PutHead(name, head)
		if restored {
			if err := t.FollowRestore(); err != nil {
				return err
			}
		}
		switch {
		case !l.IsEmpty():
			return t.Adopt(l)
		case renewed && g.State != tabledb.GrantEnded:
			return t.OweUnknown(name, []string{""}, lostLog)
		case renewed && len(l.Owed()) > 0:
			return t.OweUnknown(name, l.Owed(), lostLog)
		}
		return nil
	})
	if err != nil || l.IsEmpty() {
		return err
	}
	return p.Log.ForgetLegacy(ctx, l)
}

// afterLoss is for a new epoch. Its copy may have some of the published loads, and a job must not take those for all.
// If the copy was rolled back, its other loads go too, since they were not compared with what the ledger has.
func afterLoss(t *tabledb.LogTxn, tail tabledb.Tail, g tabledb.Grant) (tabledb.LogHead, error) {
	lines, err := readTimelines(t.Txn.Txn)
	if err != nil {
		return tail.LogHead, err
	}
	head := tail.LogHead
	for _, load := range tail.Loads[:len(tail.Loads)-len(tail.After(g.Published))] {
		t.Trim(load)
	}
	if !lines.continues(tail, g) {
		head.Events, head.Rewound = nil, tail.Position
		t.ForgetAfter(g.Published)
	}
	head.Gate.Trimmed = g.Published
	if g.State == tabledb.GrantEnded {
		return head, t.NoteMissingReceipts(g.Published, g.Claim)
	}
	return head, t.NoteMissingReceipts(tail.Position, g.Claim)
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
