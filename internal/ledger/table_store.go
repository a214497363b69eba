package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"braid/internal/piece"
)

// history reads a table and guards its head. A table that does not exist has version 0.
func (t *txn) history(id string) (h history, err error) {
	kvs, err := t.peek(tablePrefix + id)
	if err != nil {
		return h, err
	}
	h.revision = kvs[0].GetModRevision()
	t.guard(tablePrefix+id, h.revision)
	if kvs[0] == nil {
		return h, nil
	}
	if cached, ok := t.tables.Get(id); ok && cached.revision == h.revision {
		return cached, nil
	}
	if err := decode(kvs[0].Value, &h.head); err != nil {
		return h, err
	}
	if h.loads, err = t.loads(id); err != nil {
		return h, err
	}
	if h.seals, err = listOf[Seal](t, sealPrefix+id+"/"); err != nil {
		return h, err
	}
	slices.SortStableFunc(h.loads, func(a, b Load) int { return cmp.Compare(a.Since, b.Since) })
	t.tables.Add(id, h)
	return h, nil
}

func (t *txn) loads(table string) ([]Load, error) {
	kvs, err := t.list(loadPrefix + table + "/")
	loads := make([]Load, len(kvs))
	for i := 0; i < len(kvs) && err == nil; i++ {
		loads[i].key, err = string(kvs[i].Key), decode(kvs[i].Value, &loads[i])
	}
	return loads, err
}

func listOf[T any](t *txn, prefix string) ([]T, error) {
	kvs, err := t.list(prefix)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		if err := decode(kv.Value, &values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// advance writes the head of the table's next version.
func (t *txn) advance(h head) {
	t.put(revisedPrefix+tableID(h.Name), true)
	t.extend(h)
}

// extend is advance for a change that takes no row, column or seal away. It does
// not stop a job from pinning the version before it (see checkPin).
func (t *txn) extend(h head) {
	h.Version++
	t.put(tablePrefix+tableID(h.Name), h)
}

// reshaped is the head with other columns from its next version on.
func (h head) reshaped(columns []piece.Column) head {
	h.Shapes = append(slices.Clone(h.Shapes), shape{h.Version + 1, columns})
	return h
}

func (t *txn) guardTables(tables []Table) {
	for _, table := range tables {
		t.guard(tablePrefix+tableID(table.Name), table.revision)
	}
}

func (t Table) exists() bool { return len(t.Columns) > 0 || len(t.Sites) > 0 }

// Table reads a table's latest version. One that is declared but has never been
// loaded has no columns.
func (l *Ledger) Table(ctx context.Context, name string) (Table, error) {
	return view(ctx, l, func(t *txn) (Table, error) {
		h, err := t.history(tableID(name))
		table := h.latest()
		if table.readAt = t.revision; err == nil && !table.exists() {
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
		table := h.latest()
		return table.exists() || len(table.Loading) > 0, err
	})
}

func (t *txn) histories() ([]history, error) {
	heads, err := listOf[head](t, tablePrefix)
	if err != nil {
		return nil, err
	}
	all := make([]history, len(heads))
	for i, h := range heads {
		if all[i], err = t.history(tableID(h.Name)); err != nil {
			return nil, err
		}
	}
	return all, nil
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
// the same on every node, until the attempt ends.
func (l *Ledger) Pinned(ctx context.Context, pins ...Pin) ([]Table, error) {
	return view(ctx, l.Local(), func(t *txn) ([]Table, error) {
		tables := make([]Table, len(pins))
		for i, pin := range pins {
			if pin.Reading != nil {
				var err error
				if tables[i], err = l.readingTable(ctx, pin); err != nil {
					return nil, err
				}
				continue
			}
			h, err := t.history(tableID(pin.Table))
			if err != nil {
				return nil, err
			}
			if h.Version < pin.Version {
				return nil, fmt.Errorf("version %d of table %s: %w", pin.Version, pin.Table, ErrNotFound)
			}
			tables[i] = h.at(pin.Version)
		}
		return tables, nil
	})
}

// Splits lists the splits of a load's partitions, always in the same order.
func (l *Ledger) Splits(ctx context.Context, load Load) (splits []piece.Split, err error) {
	if load.parts != nil {
		return slices.Clone(load.parts), nil
	}
	if err := l.checkLoad(load); err != nil {
		return nil, err
	}
	if err := l.readBlob(ctx, load.ID, load.Splits, &splits); err != nil {
		return nil, fmt.Errorf("read the splits of %s: %w", load.ID, err)
	}
	splits = slices.DeleteFunc(splits, func(s piece.Split) bool { return !load.has(s.Partition) })
	for i, s := range splits {
		splits[i].Hidden, splits[i].Stats = load.hidden, withoutStats(s.Stats, load.hidden)
	}
	return splits, nil
}
