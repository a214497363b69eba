package core

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/kv"
)

// A Collection holds another package's small records of one kind, such as users.
type Collection[T any] struct {
	ledger *Ledger
	kind   string
	Prefix string
}

// NewCollection opens the collection of a kind. Its reads are local if the ledger's are.
func NewCollection[T any](l *Ledger, kind string) Collection[T] {
	return Collection[T]{l, kind, collectionPrefix + kind + "/"}
}

// Shelved reads a record as a backup stores it, if it is in the collection of a kind.
func Shelved[T any](kind string, stored, value []byte) (key string, v T, found bool) {
	key, found = strings.CutPrefix(string(stored), collectionPrefix+kind+"/")
	return key, v, found && kv.Decode(value, &v) == nil
}

// Get reads a record, or gives ErrNotFound.
func (s Collection[T]) Get(ctx context.Context, key string) (T, error) {
	return view(ctx, s.ledger, func(t *Txn) (v T, err error) {
		found, err := t.Get(s.Prefix+key, &v)
		if err == nil && !found {
			err = fmt.Errorf("%s %s: %w", s.kind, key, ErrNotFound)
		}
		return v, err
	})
}

// All reads every record.
func (s Collection[T]) All(ctx context.Context) (map[string]T, error) {
	return view(ctx, s.ledger, s.AllIn)
}

func (s Collection[T]) AllIn(t *Txn) (map[string]T, error) {
	kvs, err := t.List(s.Prefix)
	if err != nil {
		return nil, err
	}
	all := make(map[string]T, len(kvs))
	for _, stored := range kvs {
		var v T
		if err := kv.Decode(stored.Value, &v); err != nil {
			return nil, err
		}
		all[strings.TrimPrefix(string(stored.Key), s.Prefix)] = v
	}
	return all, nil
}

// Update replaces a record by compare-and-swap. Nil stands for no record, both
// ways. The change may run many times, and may then be given its own result.
func (s Collection[T]) Update(ctx context.Context, key string, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *Txn) error { return s.UpdateIn(t, key, change) })
}

func (s Collection[T]) UpdateIn(t *Txn, key string, change func(old *T) (*T, error)) error {
	old := new(T)
	found, err := t.Get(s.Prefix+key, old)
	if err != nil {
		return err
	}
	if !found {
		old = nil
	}
	next, err := change(old)
	if next != nil {
		t.Put(s.Prefix+key, next)
	} else if found {
		t.Delete(s.Prefix + key)
	}
	return err
}

// allGuarded reads every record, and fails the write if any has changed or been added since.
func (s Collection[T]) allGuarded(t *Txn) (map[string]T, error) {
	all, err := s.AllIn(t)
	t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(s.Prefix), "<", t.Revision+1).WithPrefix())
	return all, err
}

// UpdateIf is Update if a check of all the records passes, and none has changed or been added since. The check may run many times.
func (s Collection[T]) UpdateIf(ctx context.Context, key string, check func(all map[string]T) error, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *Txn) error {
		all, err := s.allGuarded(t)
		if err == nil {
			err = check(all)
		}
		if err != nil {
			return err
		}
		return s.UpdateIn(t, key, change)
	})
}

// PutIf is to Put as UpdateIf is to Update.
func (s Collection[T]) PutIf(ctx context.Context, key string, v T, check func(all map[string]T) error) error {
	return s.UpdateIf(ctx, key, check, func(*T) (*T, error) { return &v, nil })
}

// Put sets a record.
func (s Collection[T]) Put(ctx context.Context, key string, v T) error {
	return s.Update(ctx, key, func(*T) (*T, error) { return &v, nil })
}

// Delete removes a record, if it is there.
func (s Collection[T]) Delete(ctx context.Context, key string) error {
	return s.Update(ctx, key, func(*T) (*T, error) { return nil, nil })
}

// Follow calls back with all records, at once and after each change, until the
// context ends. Every node may follow a collection, so that alone does not hurry one
// to another site: while its own site's voter is down, it may lag by a minute.
func (s Collection[T]) Follow(ctx context.Context, each func(map[string]T)) {
	l := s.ledger.Local()
	l.Store.Idle = true
	for ctx.Err() == nil {
		var seen int64
		all, err := view(ctx, l, func(t *Txn) (map[string]T, error) {
			all, err := s.AllIn(t)
			seen = t.Revision
			return all, err
		})
		if err != nil {
			ctxtime.Sleep(ctx, kv.RewatchPause)
			continue
		}
		each(all)
		l.Store.Watch(ctx, s.Prefix, seen, func(*clientv3.Event) bool { return true })
	}
}
