package ledger

import (
	"context"
	"slices"

	"braid/internal/ledger/kv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// farBehind is a gap in revisions that only a restore from a backup makes. A restore brings
	// back old records under their old revisions, so the revisions alone do not show what changed.
	farBehind = 1 << 31
)

// A mirror is this node's decoded copy of the records under one prefix. Bringing it to
// another revision reads and decodes only the records that differ. To find those, the
// voter goes through its index of keys, which is in memory.
//
// A mirror is never ahead of or behind the transaction that uses it, so what is decided
// from it is validated by the same compare-and-swap as any other read.
type mirror[T any] struct {
	prefix  string
	decode  func(*mvccpb.KeyValue) (T, error)
	records map[string]*record[T]
	// at is the revision that the records are of. It is 0 while they are a mixture.
	at int64
	// listing says that the records have nothing to do with each other, unlike a table's loads,
	// so that one which cannot be decoded is left out.
	listing bool
	// changed, if set, is told of each record that is added, replaced or removed.
	changed func(key string, existed bool)
}

type record[T any] struct {
	value   T
	written int64 // the revision
	leftOut error // why it could not be decoded
}

func newMirror[T any](prefix string, decode func(*mvccpb.KeyValue) (T, error)) *mirror[T] {
	return &mirror[T]{prefix: prefix, decode: decode, records: map[string]*record[T]{}}
}

func newListing[T any](prefix string, decode func(*mvccpb.KeyValue) (T, error)) *mirror[T] {
	m := newMirror(prefix, decode)
	m.listing = true
	return m
}

// sync brings the mirror to the transaction's revision. What it has read is kept if it
// fails, so a first reading that takes several tries still ends.
func (m *mirror[T]) sync(t *txn) (changed bool, err error) {
	from := m.at
	m.at = 0
	if from != 0 {
		written, err := t.Keys(m.prefix, clientv3.WithMinModRev(from+1))
		if err != nil {
			m.at = from
			return false, err
		}
		if from <= t.Revision && t.Revision < from+farBehind {
			if err := m.read(t, keysOf(written.Kvs), true); err != nil {
				return false, err
			}
			// The mirror now has every record that exists, so it has more only if some were deleted.
			if len(m.records) == int(written.Count) {
				m.at = t.Revision
				return len(written.Kvs) > 0, nil
			}
		}
	}
	all, err := t.Keys(m.prefix)
	if err != nil {
		return false, err
	}
	current := make(map[string]bool, len(all.Kvs))
	for _, stored := range all.Kvs {
		if r := m.records[string(stored.Key)]; r != nil && r.written == stored.ModRevision {
			current[string(stored.Key)] = true
		}
	}
	for key := range m.records {
		if !current[key] {
			m.set(key, nil)
		}
	}
	missing := slices.DeleteFunc(all.Kvs, func(stored *mvccpb.KeyValue) bool { return current[string(stored.Key)] })
	if err := m.read(t, keysOf(missing), true); err != nil {
		return false, err
	}
	m.at = t.Revision
	return true, nil
}

// syncOnly is sync for a caller who knows that no other records differ. The names lack the prefix.
func (m *mirror[T]) syncOnly(t *txn, names []string) error {
	keys := make([]string, len(names))
	for i, name := range names {
		keys[i] = m.prefix + name
	}
	m.at = 0
	err := m.read(t, keys, false)
	if err == nil {
		m.at = t.Revision
	}
	return err
}

func keysOf(listed []*mvccpb.KeyValue) []string {
	keys := make([]string, len(listed))
	for i, stored := range listed {
		keys[i] = string(stored.Key)
	}
	return keys
}

// read takes the records under some keys. Listed says that each was seen to exist at this very revision.
func (m *mirror[T]) read(t *txn, all []string, listed bool) error {
	for keys := range slices.Chunk(all, kv.RecordsPerRead) {
		kvs, err := t.Peek(keys...)
		if err != nil {
			return err
		}
		for i, stored := range kvs {
			if stored == nil && listed {
				return kv.ErrCorrupt
			} else if stored == nil {
				m.set(keys[i], nil)
				continue
			}
			value, err := m.decode(stored)
			if err != nil && !(m.listing && kv.PassOver(keys[i], err)) {
				return err
			}
			m.set(keys[i], &record[T]{value, stored.ModRevision, err})
		}
	}
	return nil
}

// set removes the key's record if it is given none.
func (m *mirror[T]) set(key string, r *record[T]) {
	if m.changed != nil {
		m.changed(key, m.records[key] != nil)
	}
	if r == nil {
		delete(m.records, key)
	} else {
		m.records[key] = r
	}
}

// sorted lists the values, in a new slice. The order must have no ties.
func (m *mirror[T]) sorted(order func(a, b *T) int) []T {
	pointers := make([]*T, 0, len(m.records))
	for _, r := range m.records {
		if r.leftOut == nil {
			pointers = append(pointers, &r.value)
		}
	}
	slices.SortFunc(pointers, order)
	values := make([]T, len(pointers))
	for i, p := range pointers {
		values[i] = *p
	}
	return values
}

// A latch is a mutex that a try can give up waiting for. Whoever holds it may be waiting for a dead voter.
type latch chan struct{}

func newLatch() latch { return make(latch, 1) }

func (l latch) lock(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return kv.Unanswered{Err: ctx.Err()}
	}
}

func (l latch) unlock() { <-l }
