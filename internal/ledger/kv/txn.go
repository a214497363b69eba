package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A Txn is one try at a read or a change. Its reads are of one revision, and
// its writes apply only if the keys that it got have not changed.
type Txn struct {
	Ctx     context.Context
	Unsure  bool // an earlier try may have been applied
	Doubted bool // an earlier try at this read went unanswered
	// Revision is that of its reads, from the first one on.
	Revision int64
	Guards   []clientv3.Cmp
	Writes   []clientv3.Op
	// Queue, if set, names the writers that take turns with this one, such as those of a table.
	Queue string
	// Commutes says that it guards nothing which the queue's other writers write.
	Commutes bool
	// Applied, if set, is told the revision of its writes.
	Applied func(revision int64)

	client *clientv3.Client
	inSite bool
	fresh  bool // the first read goes by the leader
	// otherwise is written if a guard fails.
	otherwise []clientv3.Op
	// replaced lists the records that it writes over, for checkReplaced.
	replaced []replacement
	// unstorable is why one of its records cannot be written, and so none is.
	unstorable error
}

// Local returns a copy of a transaction that has read nothing yet, which reads from the nearest voter alone.
func (t Txn) Local() *Txn {
	t.fresh = false
	return &t
}

// MoveOn has the next read fix a new revision: the latest of the voter that has answered so far, which is no earlier than the old.
// It is for a transaction that has yet to use what it has read.
func (t *Txn) MoveOn() { t.Revision, t.fresh = 0, false }

// Fetch runs reads, all in one request.
func (t *Txn) Fetch(gets ...clientv3.Op) ([]*clientv3.GetResponse, error) {
	if len(gets) > 0 && !gets[0].IsSerializable() {
		t.logRound("read", gets)
	}
	resp, err := t.client.Txn(t.Ctx).Then(gets...).Commit()
	if err != nil {
		return nil, failureOf(err)
	}
	if t.Revision == 0 {
		t.Revision = resp.Header.Revision
	}
	found, bytes := make([]*clientv3.GetResponse, len(gets)), 0
	for i, r := range resp.Responses {
		found[i] = (*clientv3.GetResponse)(r.GetResponseRange())
		// A member may have rotted since its last scrub.
		for _, kv := range found[i].Kvs {
			if !gets[i].IsKeysOnly() && !Intact(kv.Key, kv.Value) {
				return nil, Unanswered{fmt.Errorf("%q: %w", kv.Key, ErrCorrupt)}
			}
			bytes += len(kv.Key) + decodedSize(kv.Value)
		}
	}
	tellMeter(t.Ctx, bytes)
	return found, nil
}

// RoundMessage is in the debug log for each request that needs a round of consensus between sites, which is what a small job or load waits for.
const RoundMessage = "ledger: a round of consensus"

func (t *Txn) logRound(kind string, ops []clientv3.Op) {
	if len(ops) > 0 && !t.inSite {
		slog.Debug(RoundMessage, kind, ops[0].KeyBytes())
	}
}

// Reading makes a read for Fetch.
func (t *Txn) Reading(key string, opts ...clientv3.OpOption) clientv3.Op {
	if !t.fresh || t.Revision != 0 {
		opts = append(opts, clientv3.WithSerializable(), clientv3.WithRev(t.Revision))
	}
	return clientv3.OpGet(key, opts...)
}

// Peek reads keys. Those that are absent give nil.
func (t *Txn) Peek(keys ...string) ([]*mvccpb.KeyValue, error) {
	gets := make([]clientv3.Op, len(keys))
	for i, key := range keys {
		gets[i] = t.Reading(key)
	}
	found, err := t.Fetch(gets...)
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

// Get reads and guards one key, and decodes it if it is there.
func (t *Txn) Get(key string, into any) (found bool, err error) {
	kvs, err := t.Peek(key)
	if err != nil {
		return false, err
	}
	t.Guard(key, kvs[0].GetModRevision())
	if kvs[0] == nil {
		return false, nil
	}
	return true, Decode(kvs[0].Value, into)
}

// List reads all keys with a prefix, in order. It guards none.
func (t *Txn) List(prefix string, opts ...clientv3.OpOption) ([]*mvccpb.KeyValue, error) {
	found, err := t.Fetch(t.Reading(prefix, append(opts, clientv3.WithPrefix())...))
	if err != nil {
		return nil, err
	}
	return found[0].Kvs, nil
}

// Keys lists the keys with a prefix, and their revisions, without the values. The voter
// answers from memory. Count is of all keys with the prefix, whatever the options filter out.
func (t *Txn) Keys(prefix string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	found, err := t.Fetch(t.Reading(prefix, append(opts, clientv3.WithPrefix(), clientv3.WithKeysOnly())...))
	if err != nil {
		return nil, err
	}
	return found[0], nil
}

// Guard requires that the key was last written at the revision, or is absent at 0.
func (t *Txn) Guard(key string, revision int64) {
	t.Guards = append(t.Guards, Unchanged(key, revision))
}

// Unchanged is the guard that Guard adds.
func Unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// Storing is the one way to write a key, so that every value has its key's checksum.
func Storing(key string, content []byte) clientv3.Op {
	return clientv3.OpPut(key, Stored(key, content))
}

// Putting is for a plain value that surely decodes. Records go through put.
func Putting(key string, v any) clientv3.Op { return Storing(key, Content(Encode(v))) }

// Put writes a record. If that could not be read back, the whole change fails.
func (t *Txn) Put(key string, v any) {
	if _, isMark := v.(bool); !isMark {
		t.Replaces(key, reflect.TypeOf(v))
	}
	value, err := EncodeReadable(v)
	t.Writes, t.unstorable = append(t.Writes, Storing(key, Content(value))), cmp.Or(t.unstorable, err)
}

// Replaces has the change refused if the record under a key has a field that the type lacks. Put calls it.
func (t *Txn) Replaces(key string, by reflect.Type) {
	t.replaced = append(t.replaced, replacement{key, by})
}

// Discard takes back all writes so far.
func (t *Txn) Discard() { t.Writes, t.replaced = nil, nil }

// Delete deletes a key, or a range of them.
func (t *Txn) Delete(key string, opts ...clientv3.OpOption) {
	t.Writes = append(t.Writes, clientv3.OpDelete(key, opts...))
}

// DeleteAmong deletes the keys that are marked true, with one operation for each run of neighbours.
// The map must have every key that lies between its first and its last, and a guard must show that none has come since.
func (t *Txn) DeleteAmong(goes map[string]bool) {
	keys := slices.Sorted(maps.Keys(goes))
	for i := 0; i < len(keys); i++ {
		first := i
		for i < len(keys) && goes[keys[i]] {
			i++
		}
		if i-first == 1 {
			t.Delete(keys[first])
		} else if i > first {
			t.Delete(keys[first], clientv3.WithRange(keys[i-1]+"\x00"))
		}
	}
}

// commit returns the answer of etcd, whether or not the guards held.
func (t *Txn) commit() (*clientv3.TxnResponse, error) {
	if t.unstorable != nil {
		return nil, t.unstorable
	}
	if t.size() > MostBytes { // on a slow link the try would end before a voter could say so
		return nil, ErrTooLarge
	}
	t.logRound("write", t.Writes)
	resp, err := t.client.Txn(t.Ctx).If(t.Guards...).Then(t.Writes...).Else(t.otherwise...).Commit()
	if err != nil {
		return nil, failureOf(err)
	}
	return resp, nil
}

// size is a little less than the bytes of the write's request.
func (t *Txn) size() (bytes int) {
	for _, guard := range t.Guards {
		bytes += len(guard.KeyBytes())
	}
	for _, write := range t.Writes {
		bytes += len(write.KeyBytes()) + len(write.RangeBytes()) + len(write.ValueBytes())
	}
	return bytes
}

// failureOf tells a request that no voter will ever take from one that is worth another try.
func failureOf(err error) error {
	if errors.Is(err, rpctypes.ErrRequestTooLarge) || errors.Is(err, rpctypes.ErrTooManyOps) {
		return ErrTooLarge
	}
	return Unanswered{err}
}
