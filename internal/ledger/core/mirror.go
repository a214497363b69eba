package core

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/kv"
)

const (
	// FarBehind is a gap in revisions that only a restore from a backup makes. A restore brings
	// back old records under their old revisions, so the revisions alone do not show what changed.
	FarBehind = 1 << 31
)

// A mirror is this node's decoded copy of the records under one prefix. Bringing it to
// another revision reads and decodes only the records that differ. To find those, the
// voter goes through its index of keys, which is in memory.
//
// A mirror is never ahead of or behind the transaction that uses it, so what is decided
// from it is validated by the same compare-and-swap as any other read.
type Mirror[T any] struct {
	prefix  string
	decode  func(*mvccpb.KeyValue) (T, error)
	Records map[string]*Record[T]
	// at is the revision that the records are of. It is 0 while they are a mixture.
	at int64
	// listing says that the records have nothing to do with each other, unlike a table's loads,
	// so that one which cannot be decoded is left out.
	listing bool
	// changed, if set, is told of each record that is added, replaced or removed.
	Changed func(key string, existed bool)
}

type Record[T any] struct {
	Value   T
	Written int64 // the revision
	LeftOut error // why it could not be decoded
}

func NewMirror[T any](prefix string, decode func(*mvccpb.KeyValue) (T, error)) *Mirror[T] {
	return &Mirror[T]{prefix: prefix, decode: decode, Records: map[string]*Record[T]{}}
}

func NewListing[T any](prefix string, decode func(*mvccpb.KeyValue) (T, error)) *Mirror[T] {
	m := NewMirror(prefix, decode)
	m.listing = true
	return m
}

// Sync brings the mirror to the transaction's revision. What it has read is kept if it
// fails, so a first reading that takes several tries still ends.
func (m *Mirror[T]) Sync(t *Txn) (changed bool, err error) {
	from := m.at
	m.at = 0
	if from != 0 {
		written, err := t.Keys(m.prefix, clientv3.WithMinModRev(from+1))
		if err != nil {
			m.at = from
			return false, err
		}
		if from <= t.Revision && t.Revision < from+FarBehind {
			if err := m.read(t, keysOf(written.Kvs), true); err != nil {
				return false, err
			}
			// The mirror now has every record that exists, so it has more only if some were deleted.
			if len(m.Records) == int(written.Count) {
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
		if r := m.Records[string(stored.Key)]; r != nil && r.Written == stored.ModRevision {
			current[string(stored.Key)] = true
		}
	}
	for key := range m.Records {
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

// SyncOnly is sync for a caller who knows that no other records differ. The names lack the prefix.
func (m *Mirror[T]) SyncOnly(t *Txn, names []string) error {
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
func (m *Mirror[T]) read(t *Txn, all []string, listed bool) error {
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
			m.set(keys[i], &Record[T]{value, stored.ModRevision, err})
		}
	}
	return nil
}

// set removes the key's record if it is given none.
func (m *Mirror[T]) set(key string, r *Record[T]) {
	if m.Changed != nil {
		m.Changed(key, m.Records[key] != nil)
	}
	if r == nil {
		delete(m.Records, key)
	} else {
		m.Records[key] = r
	}
}

// Sorted lists the values, in a new slice. The order must have no ties.
func (m *Mirror[T]) Sorted(order func(a, b *T) int) []T {
	pointers := make([]*T, 0, len(m.Records))
	for _, r := range m.Records {
		if r.LeftOut == nil {
			pointers = append(pointers, &r.Value)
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
type Latch chan struct{}

func NewLatch() Latch { return make(Latch, 1) }

func (l Latch) Lock(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return kv.Unanswered{Err: ctx.Err()}
	}
}

func (l Latch) Unlock() { <-l }
