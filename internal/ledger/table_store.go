package ledger

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

func (l *Ledger) mirrorOf(id string) *tableMirror {
	if m, ok := l.tables.Get(id); ok {
		return m
	}
	m := newTableMirror(id)
	if earlier, ok, _ := l.tables.PeekOrAdd(id, m); ok {
		return earlier
	}
	return m
}

func decodeLoad(stored *mvccpb.KeyValue) (load Load, err error) {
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

func decodeSeal(stored *mvccpb.KeyValue) (seal Seal, err error) {
	return seal, kv.Decode(stored.Value, &seal)
}

// history reads a table, and guards all of it. A table that does not exist has version 0.
func (t *txn) history(id string) (history, error) {
	h, err := t.peekHistory(id)
	t.Guard(versionPrefix+id, h.Version)
	return h, err
}

// peekHistory reads a table, and guards none of it.
func (t *txn) peekHistory(id string) (h history, err error) {
	first := t.Revision == 0
	t.Queue, h.id = id, id
	kvs, err := t.Peek(versionPrefix + id)
	if err != nil || kvs[0] == nil {
		return h, err
	}
	return t.historyAt(id, kvs[0].ModRevision, first)
}

// historyAt reads the version that a table has at the transaction's revision. If that was fixed by the first read, it may move on.
func (t *txn) historyAt(id string, version int64, first bool) (h history, err error) {
	h.id = id
	m := t.mirrorOf(id)
	if err := m.latch.lock(t.Ctx); err != nil {
		return h, err
	}
	defer m.latch.unlock()
	if i := slices.IndexFunc(m.recent, func(h history) bool { return h.Version == version }); i >= 0 && !first && t.Revision < m.lastRead {
		return m.recent[i], nil
	}
	if first && m.last.Version > version && t.Revision < m.lastRead {
		// Another reader has meanwhile seen a later version. That serves as well, and saves taking the mirror back.
		t.Revision = m.lastRead
	} else if m.last.Version != version {
		if err := m.read(t, id, version); err != nil {
			return h, err
		}
	}
	return m.last, nil
}

// advance writes the head of the table's next version.
func (t *txn) advance(h head) {
	t.Put(revisedPrefix+h.id, true)
	t.extend(h)
}

// extend is advance for a change that takes no row, column or seal away. It does
// not stop a job from pinning the version before it (see checkPin).
func (t *txn) extend(h head) {
	t.Put(tablePrefix+h.id, t.withAmendments(h))
	t.touch(h)
}

// touch makes a new version of a table whose head stays as it is. The value is filled in by withChanges.
func (t *txn) touch(h head) { t.Put(versionPrefix+h.id, true) }

// reshaped is the head with other columns from its next version on.
func (h head) reshaped(columns []piece.Column) head {
	h.Shapes = append(slices.Clone(h.Shapes), shape{h.Version + 1, columns, h.Widenings})
	return h
}

func (t *txn) guardTables(tables []Table) {
	for _, table := range tables {
		t.Guard(versionPrefix+tableID(table.Name), table.Version)
	}
}

func (t Table) exists() bool { return len(t.Columns) > 0 || len(t.Sites) > 0 }

func holdsItsName(t Table) bool { return t.exists() || len(t.Loading) > 0 }

// Table reads a table's latest version. One that is declared but has never been
// loaded has no columns.
func (l *Ledger) Table(ctx context.Context, name string) (Table, error) {
	return view(ctx, l, func(t *txn) (Table, error) {
		h, err := t.history(tableID(name))
		table := h.latest()
		if table.readAt = t.Revision; err == nil && !table.exists() {
			err = fmt.Errorf("table %s: %w", name, ErrNotFound)
		}
		return table, err
	})
}

// HasTable reports whether a table exists or is being loaded for the first time.
// Unlike Table, it takes the nearest voter's "no" if the handle is local.
func (l *Ledger) HasTable(ctx context.Context, name string) (bool, error) {
	return view(ctx, l, func(t *txn) (bool, error) {
		h, err := t.history(tableID(name))
		return holdsItsName(h.latest()), err
	})
}

// IsUnused reports whether a table has never had rows, has no declaration, and is owed none.
func (l *Ledger) IsUnused(ctx context.Context, name string) (bool, error) {
	return view(ctx, l, func(t *txn) (bool, error) {
		h, err := t.history(tableID(name))
		table := h.latest()
		return len(h.Shapes) == 0 && !table.exists() && len(table.Loading)+len(table.OpenFailedLoads()) == 0, err
	})
}

// tablesAtOnce is how many tables are read side by side. Each takes up to five round trips, which may cross a link.
const tablesAtOnce = 512

// histories reads every table that can be read, and guards none.
func (t *txn) histories() ([]history, error) { return t.peekHistories(kv.PassOver) }

// peekHistories learns all tables' versions in one request, and reads only those that have changed since this node last did.
func (t *txn) peekHistories(excused func(key string, err error) bool) ([]history, error) {
	versions, err := t.Keys(versionPrefix)
	if err != nil {
		return nil, err
	}
	all := make([]history, len(versions.Kvs))
	var reading errgroup.Group
	reading.SetLimit(tablesAtOnce)
	for i, stored := range versions.Kvs {
		reading.Go(func() (err error) {
			own := *t // at the same revision
			all[i], err = own.historyAt(path.Base(string(stored.Key)), stored.ModRevision, false)
			if err != nil && excused(string(stored.Key), err) {
				all[i], err = history{}, nil
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(h history) bool { return h.headRevision == 0 }), nil
}

// Tables lists the latest version of every table, by name.
func (l *Ledger) Tables(ctx context.Context) ([]Table, error) {
	all, err := view(ctx, l, (*txn).histories)
	var tables []Table
	for _, h := range all {
		if table := h.latest(); table.exists() {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(a, b Table) int { return cmp.Compare(a.Name, b.Name) })
	return tables, err
}

// Pinned reads the tables that a running job pinned. Their columns and loads are
// the same on every node, until the attempt ends. For where the job reads them, see Input.
func (l *Ledger) Pinned(ctx context.Context, pins ...Pin) ([]Table, error) {
	return l.Input(ctx, Job{Pin: pins})
}
