package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A txn is one try at a read or a change. Its reads are of one revision, and
// its writes apply only if the keys that it got have not changed.
type txn struct {
	*Ledger
	ctx     context.Context
	client  *clientv3.Client
	fresh   bool // the first read goes by the leader
	unsure  bool // an earlier try may have been applied
	doubted bool // an earlier try at this read went unanswered

	revision int64
	guards   []clientv3.Cmp
	writes   []clientv3.Op
	// otherwise is written if a guard fails.
	otherwise []clientv3.Op
	// table is the one that it has read, whose writers take turns.
	table string
	// rewritten counts the bytes of the loads' records that putPartitions has written, and amended has what it has left for the head.
	rewritten int
	amended   []amendment
	// commutes says that it guards nothing which the table's other loads write.
	commutes bool
	// applied, if set, is told the revision of its writes.
	applied func(revision int64)
	// unstorable is why one of its records cannot be written, and so none is.
	unstorable error
}

// fetch runs reads, all in one request.
func (t *txn) fetch(gets ...clientv3.Op) ([]*clientv3.GetResponse, error) {
	resp, err := t.client.Txn(t.ctx).Then(gets...).Commit()
	if err != nil {
		return nil, unanswered{err}
	}
	if t.revision == 0 {
		t.revision = resp.Header.Revision
	}
	found := make([]*clientv3.GetResponse, len(gets))
	for i, r := range resp.Responses {
		found[i] = (*clientv3.GetResponse)(r.GetResponseRange())
		// A member may have rotted since its last scrub.
		for _, kv := range found[i].Kvs {
			if !gets[i].IsKeysOnly() && !Intact(kv.Key, kv.Value) {
				return nil, unanswered{fmt.Errorf("%q: %w", kv.Key, errCorrupt)}
			}
		}
	}
	return found, nil
}

func (t *txn) reading(key string, opts ...clientv3.OpOption) clientv3.Op {
	if !t.fresh || t.revision != 0 {
		opts = append(opts, clientv3.WithSerializable(), clientv3.WithRev(t.revision))
	}
	return clientv3.OpGet(key, opts...)
}

// peek reads keys. Those that are absent give nil.
func (t *txn) peek(keys ...string) ([]*mvccpb.KeyValue, error) {
	gets := make([]clientv3.Op, len(keys))
	for i, key := range keys {
		gets[i] = t.reading(key)
	}
	found, err := t.fetch(gets...)
	if err != nil {
		return nil, err
	}
	kvs := make([]*mvccpb.KeyValue, len(keys))
	for i, f := range found {
		if len(f.Kvs) > 0 {
			kvs[i] = f.Kvs[0]
		}
	}
	return kvs, nil
}

// get reads and guards one key, and decodes it if it is there.
func (t *txn) get(key string, into any) (found bool, err error) {
	kvs, err := t.peek(key)
	if err != nil {
		return false, err
	}
	t.guard(key, kvs[0].GetModRevision())
	if kvs[0] == nil {
		return false, nil
	}
	return true, decode(kvs[0].Value, into)
}

// list reads all keys with a prefix, in order. It guards none.
func (t *txn) list(prefix string, opts ...clientv3.OpOption) ([]*mvccpb.KeyValue, error) {
	found, err := t.fetch(t.reading(prefix, append(opts, clientv3.WithPrefix())...))
	if err != nil {
		return nil, err
	}
	return found[0].Kvs, nil
}

// keys lists the keys with a prefix, and their revisions, without the values. The voter
// answers from memory. Count is of all keys with the prefix, whatever the options filter out.
func (t *txn) keys(prefix string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	found, err := t.fetch(t.reading(prefix, append(opts, clientv3.WithPrefix(), clientv3.WithKeysOnly())...))
	if err != nil {
		return nil, err
	}
	return found[0], nil
}

// guard requires that the key was last written at the revision, or is absent at 0.
func (t *txn) guard(key string, revision int64) {
	t.guards = append(t.guards, unchanged(key, revision))
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// storing is the one way to write a key, so that every value has its key's checksum.
func storing(key string, content []byte) clientv3.Op {
	return clientv3.OpPut(key, Stored(key, content))
}

// putting is for a plain value that surely decodes. Records go through put.
func putting(key string, v any) clientv3.Op { return storing(key, content(encode(v))) }

func (t *txn) put(key string, v any) {
	value, err := encodeReadable(v)
	t.writes, t.unstorable = append(t.writes, storing(key, content(value))), cmp.Or(t.unstorable, err)
}

func (t *txn) delete(key string, opts ...clientv3.OpOption) {
	t.writes = append(t.writes, clientv3.OpDelete(key, opts...))
}

// commit returns the answer of etcd, whether or not the guards held.
func (t *txn) commit() (*clientv3.TxnResponse, error) {
	if t.unstorable != nil {
		return nil, t.unstorable
	}
	resp, err := t.client.Txn(t.ctx).If(t.guards...).Then(t.writes...).Else(t.otherwise...).Commit()
	switch {
	case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps):
		return nil, fmt.Errorf("write to the ledger: %w", err)
	case err != nil:
		return nil, unanswered{err}
	}
	return resp, nil
}

// view runs a read.
func view[T any](ctx context.Context, l *Ledger, read func(*txn) (T, error)) (result T, err error) {
	fresh, doubted := !l.local, false
	err = l.try(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		result, err = read(&txn{Ledger: l, ctx: ctx, client: client, fresh: fresh, doubted: doubted})
		doubted = true
		if !fresh && errors.Is(err, ErrNotFound) {
			fresh = true
			result, err = read(&txn{Ledger: l, ctx: ctx, client: client, fresh: fresh})
		}
		return err
	})
	return result, err
}

// update runs a change until it applies, or until it declines on a current
// read. The change must recognise its own effect, and then write nothing.
func (l *Ledger) update(ctx context.Context, change func(*txn) error) error {
	var fresh, unsure bool
	var place turn
	for {
		done, due := false, true
		err := l.try(ctx, func(ctx context.Context, client *clientv3.Client) error {
			t := &txn{Ledger: l, ctx: ctx, client: client, fresh: fresh, unsure: unsure}
			err := change(t)
			if err == nil {
				err = t.fenceCall()
			}
			if errors.As(err, new(unanswered)) {
				return err
			}
			if err != nil || len(t.writes) == 0 {
				done, fresh = fresh, true
				return err
			}
			if due, err = place.take(t); !due {
				done = false
				return err
			}
			resp, err := t.commit()
			if err != nil {
				unsure, done, place.queued = true, true, len(t.otherwise) > 0
				return err
			}
			// The voter that refused the swap has applied what made it fail.
			done, fresh, place.queued = resp.Succeeded, false, !resp.Succeeded && len(t.otherwise) > 0
			if done && t.applied != nil {
				t.applied(resp.Header.Revision)
			}
			return nil
		})
		if !due && err == nil {
			fresh, err = false, place.await(ctx, l)
		}
		if done || errors.Is(err, ErrUnavailable) {
			place.leave(ctx, l)
			return err
		}
	}
}

// watch calls back for each change under a prefix after a revision. It returns
// when the callback says that it is done, or when the watch breaks.
func (l *Ledger) watch(ctx context.Context, prefix string, after int64, each func(*clientv3.Event) (done bool)) (done bool) {
	client, err := l.pick(ctx)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changes := client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(after+1))
	for {
		select {
		case <-time.After(urgeEvery):
			if !l.idle {
				l.voters.Urge()
			}
		case resp, open := <-changes:
			if !open {
				pause(ctx, rewatchPause)
				return false
			}
			if slices.ContainsFunc(resp.Events, each) {
				return true
			}
		}
	}
}
