package ledger

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// recordsPerRead keeps one answer to about a megabyte, which the slowest link
	// carries well within a try.
	recordsPerRead = 256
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
}

type record[T any] struct {
	value   T
	written int64 // the revision
	leftOut bool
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
		written, err := t.keys(m.prefix, clientv3.WithMinModRev(from+1))
		if err != nil {
			m.at = from
			return false, err
		}
		if from <= t.revision && t.revision < from+farBehind {
			if err := m.read(t, written.Kvs); err != nil {
				return false, err
			}
			// The mirror now has every record that exists, so it has more only if some were deleted.
			if len(m.records) == int(written.Count) {
				m.at = t.revision
				return len(written.Kvs) > 0, nil
			}
		}
	}
	all, err := t.keys(m.prefix)
	if err != nil {
		return false, err
	}
	known := m.records
	m.records = make(map[string]*record[T], len(all.Kvs))
	for _, kv := range all.Kvs {
		if r := known[string(kv.Key)]; r != nil && r.written == kv.ModRevision {
			m.records[string(kv.Key)] = r
		}
	}
	missing := slices.DeleteFunc(all.Kvs, func(kv *mvccpb.KeyValue) bool { return m.records[string(kv.Key)] != nil })
	if err := m.read(t, missing); err != nil {
		return false, err
	}
	m.at = t.revision
	return true, nil
}

func (m *mirror[T]) read(t *txn, listed []*mvccpb.KeyValue) error {
	for batch := range slices.Chunk(listed, recordsPerRead) {
		keys := make([]string, len(batch))
		for i, kv := range batch {
			keys[i] = string(kv.Key)
		}
		kvs, err := t.peek(keys...)
		if err != nil {
			return err
		}
		for i, kv := range kvs {
			if kv == nil { // it was listed at this very revision
				return errCorrupt
			}
			value, err := m.decode(kv)
			if err != nil && !(m.listing && passOver(keys[i], err)) {
				return err
			}
			m.records[keys[i]] = &record[T]{value, kv.ModRevision, err != nil}
		}
	}
	return nil
}

// sorted lists the values, in a new slice. The order must have no ties.
func (m *mirror[T]) sorted(order func(a, b *T) int) []T {
	pointers := make([]*T, 0, len(m.records))
	for _, r := range m.records {
		if !r.leftOut {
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
		return unanswered{ctx.Err()}
	}
}

func (l latch) unlock() { <-l }
