package ledger

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Shelf holds another package's small records of one kind, such as users.
type Shelf[T any] struct {
	ledger *Ledger
	kind   string
	prefix string
}

// NewShelf opens the shelf of a kind. Its reads are local if the ledger's are.
func NewShelf[T any](l *Ledger, kind string) Shelf[T] {
	return Shelf[T]{l, kind, shelfPrefix + kind + "/"}
}

// Shelved reads a record as a backup stores it, if it is on the shelf of a kind.
func Shelved[T any](kind string, stored, value []byte) (key string, v T, found bool) {
	key, found = strings.CutPrefix(string(stored), shelfPrefix+kind+"/")
	return key, v, found && decode(value, &v) == nil
}

// Get reads a record, or gives ErrNotFound.
func (s Shelf[T]) Get(ctx context.Context, key string) (T, error) {
	return view(ctx, s.ledger, func(t *txn) (v T, err error) {
		found, err := t.get(s.prefix+key, &v)
		if err == nil && !found {
			err = fmt.Errorf("%s %s: %w", s.kind, key, ErrNotFound)
		}
		return v, err
	})
}

// All reads every record.
func (s Shelf[T]) All(ctx context.Context) (map[string]T, error) { return view(ctx, s.ledger, s.all) }

func (s Shelf[T]) all(t *txn) (map[string]T, error) {
	kvs, err := t.list(s.prefix)
	if err != nil {
		return nil, err
	}
	all := make(map[string]T, len(kvs))
	for _, kv := range kvs {
		var v T
		if err := decode(kv.Value, &v); err != nil {
			return nil, err
		}
		all[strings.TrimPrefix(string(kv.Key), s.prefix)] = v
	}
	return all, nil
}

// Update replaces a record by compare-and-swap. Nil stands for no record, both
// ways. The change may run many times, and may then be given its own result.
func (s Shelf[T]) Update(ctx context.Context, key string, change func(old *T) (*T, error)) error {
	return s.ledger.update(ctx, func(t *txn) error { return s.update(t, key, change) })
}

func (s Shelf[T]) update(t *txn, key string, change func(old *T) (*T, error)) error {
	old := new(T)
	found, err := t.get(s.prefix+key, old)
	if err != nil {
		return err
	}
	if !found {
		old = nil
	}
	next, err := change(old)
	if next != nil {
		t.put(s.prefix+key, next)
	} else if found {
		t.delete(s.prefix + key)
	}
	return err
}

// PutIf sets a record if a check of all the records passes, and none has changed or been added since. The check may run many times.
func (s Shelf[T]) PutIf(ctx context.Context, key string, v T, check func(all map[string]T) error) error {
	return s.ledger.update(ctx, func(t *txn) error {
		all, err := s.all(t)
		if err != nil {
			return err
		}
		t.guards = append(t.guards, clientv3.Compare(clientv3.ModRevision(s.prefix), "<", t.revision+1).WithPrefix())
		t.put(s.prefix+key, v)
		return check(all)
	})
}

// Put sets a record.
func (s Shelf[T]) Put(ctx context.Context, key string, v T) error {
	return s.Update(ctx, key, func(*T) (*T, error) { return &v, nil })
}

// Delete removes a record, if it is there.
func (s Shelf[T]) Delete(ctx context.Context, key string) error {
	return s.Update(ctx, key, func(*T) (*T, error) { return nil, nil })
}

// Follow calls back with all records, at once and after each change, until the
// context ends. Every node may follow a shelf, so that alone does not hurry one
// to another site: while its own site's voter is down, it may lag by a minute.
func (s Shelf[T]) Follow(ctx context.Context, each func(map[string]T)) {
	l := s.ledger.Local()
	l.idle = true
	for ctx.Err() == nil {
		var seen int64
		all, err := view(ctx, l, func(t *txn) (map[string]T, error) {
			all, err := s.all(t)
			seen = t.revision
			return all, err
		})
		if err != nil {
			pause(ctx, rewatchPause)
			continue
		}
		each(all)
		l.watch(ctx, s.prefix, seen, func(*clientv3.Event) bool { return true })
	}
}
