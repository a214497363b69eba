package tabledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

func (l *Ledger) MirrorOf(id string) *tableMirror {
	if m, ok := l.tables.Get(id); ok {
		return m
	}
	m := newTableMirror(id, l.isLog)
	if earlier, ok, _ := l.tables.PeekOrAdd(id, m); ok {
		return earlier
	}
	return m
}

func DecodeLoad(stored *mvccpb.KeyValue) (load Load, err error) {
	err = kv.Decode(stored.Value, &load)
	load.key, load.created = string(stored.Key), stored.CreateRevision
	load.writtenAt(stored.ModRevision)
	for i := range load.Stats {
		if load.Stats[i].Withheld {
			load.withheld++
		}
	}
	return load, err
}

func DecodeSeal(stored *mvccpb.KeyValue) (seal Seal, err error) {
	return seal, kv.Decode(stored.Value, &seal)
}

// History reads a table, and guards all of it. A table that does not exist has version 0.
func (t *Txn) History(id string) (History, error) {
	h, err := t.PeekHistory(id)
	t.Guard(VersionPrefix+id, h.Version)
	return t.Barrier.saw(h), err
}

// PeekHistory reads a table, and guards none of it.
func (t *Txn) PeekHistory(id string) (h History, err error) {
	first := t.Revision == 0
	t.Queue, h.Id = id, id
	kvs, err := t.Peek(VersionPrefix + id)
	if err != nil || kvs[0] == nil {
		return h, err
	}
	return t.HistoryAt(id, kvs[0].ModRevision, first)
}

// HistoryAt reads the version that a table has at the transaction's revision. If that was fixed by the first read, it may move on.
func (t *Txn) HistoryAt(id string, version int64, first bool) (h History, err error) {
	h.Id = id
	m := t.Ledger.MirrorOf(id)
	if err := m.latch.Lock(t.Ctx); err != nil {
		return h, err
	}
	defer m.latch.Unlock()
	if i := slices.IndexFunc(m.recent, func(h History) bool { return h.Version == version }); i >= 0 && !first && t.Revision < m.lastRead {
		return m.recent[i], nil
	}
	if first && m.last.Version > version && t.Revision < m.lastRead {
		// Another reader has meanwhile seen a later version. That serves as well, and saves taking the mirror back.
		t.Revision = m.lastRead
	} else if m.last.Version != version {
		if first && t.Ledger.isLog { // one reading of the newest version then serves all that wait for the latch
			t.MoveOn()
		}
		if err := m.read(t, id); err != nil {
			return h, err
		}
	}
	return m.last, nil
}

// Advance writes the head of the table's next version.
func (t *Txn) Advance(h Head) {
	t.Put(RevisedPrefix+h.Id, true)
	t.extend(h)
}

// extend is advance for a change that takes no row, column or seal away. It does
// not stop a job from pinning the version before it (see checkPin).
func (t *Txn) extend(h Head) {
	t.Put(TablePrefix+h.Id, t.withAmendments(h))
	t.touch(h)
}

// touch makes a new version of a table whose head stays as it is. The value is filled in by withChanges.
func (t *Txn) touch(h Head) { t.Put(VersionPrefix+h.Id, true) }

// reshaped is the head with other columns from its next version on.
func (h Head) reshaped(columns []piece.Column) Head {
	h.Shapes = append(slices.Clone(h.Shapes), shape{h.Version + 1, columns, h.Widenings})
	return h
}

func (t *Txn) GuardTables(tables []Table) {
	for _, table := range tables {
		t.Guard(VersionPrefix+TableID(table.Name), table.Version)
	}
}

// ErrOnlyEmpty goes with core.ErrNotFound for a table that has had loads.
var ErrOnlyEmpty = errors.New("only empty files have been loaded into it, and those show no columns")

func (t Table) exists() bool { return len(t.Columns) > 0 || len(t.Sites) > 0 }

func HoldsItsName(t Table) bool { return t.exists() || len(t.Loading) > 0 }

// Table reads a table's latest version. One that is declared but has never been
// loaded has no columns.
func (l *Ledger) Table(ctx context.Context, name string) (Table, error) {
	return view(ctx, l, func(t *Txn) (Table, error) {
		h, err := t.History(TableID(name))
		table := h.Latest()
		if table.ReadAt = t.Revision; err == nil && !table.exists() {
			if err = fmt.Errorf("table %s: %w", name, core.ErrNotFound); len(table.Loads) > 0 {
				err = fmt.Errorf("%w, since %w", err, ErrOnlyEmpty)
			}
		}
		return table, err
	})
}

// HasTable reports whether a table exists or is being loaded for the first time.
// Unlike Table, it takes the nearest voter's "no" if the handle is local.
func (l *Ledger) HasTable(ctx context.Context, name string) (bool, error) {
	return view(ctx, l, func(t *Txn) (bool, error) {
		h, err := t.History(TableID(name))
		return HoldsItsName(h.Latest()), err
	})
}

// IsUnused reports whether a table has never had rows, has no declaration, and is owed none.
func (l *Ledger) IsUnused(ctx context.Context, name string) (bool, error) {
	return view(ctx, l, func(t *Txn) (bool, error) {
		h, err := t.History(TableID(name))
		table := h.Latest()
		return len(h.Shapes) == 0 && !table.exists() && len(table.Loading)+len(table.OpenFailedLoads()) == 0, err
	})
}

// tablesAtOnce is how many tables are read side by side. Each takes up to five round trips, which may cross a link.
const tablesAtOnce = 512

// Histories reads every table that can be read, and guards none.
func (t *Txn) Histories() ([]History, error) { return t.PeekHistories(kv.PassOver) }

// PeekHistories learns all tables' versions in one request, and reads only those that have changed since this node last did.
func (t *Txn) PeekHistories(excused func(key string, err error) bool) ([]History, error) {
	versions, err := t.Keys(VersionPrefix)
	if err != nil {
		return nil, err
	}
	all := make([]History, len(versions.Kvs))
	var reading errgroup.Group
	reading.SetLimit(tablesAtOnce)
	for i, stored := range versions.Kvs {
		reading.Go(func() (err error) {
			own := *t // at the same revision
			all[i], err = own.HistoryAt(path.Base(string(stored.Key)), stored.ModRevision, false)
			if err != nil && excused(string(stored.Key), err) {
				all[i], err = History{}, nil
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(h History) bool { return h.headRevision == 0 }), nil
}

// Tables lists the latest version of every table, by name.
func (l *Ledger) Tables(ctx context.Context) ([]Table, error) {
	all, err := view(ctx, l, (*Txn).Histories)
	var tables []Table
	for _, h := range all {
		if table := h.Latest(); table.exists() {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(a, b Table) int { return cmp.Compare(a.Name, b.Name) })
	return tables, err
}
