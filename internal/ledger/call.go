package ledger

// This file keeps a late copy of a request from undoing a later one.
//
// A client repeats a request until it is answered, and an earlier copy may still be on its way, or held up inside a
// node. Setting a policy twice does no harm, unless someone has corrected it in between. So all copies of a request bear
// one id, the ledger records that id before the request is answered, and every write for it is guarded by that record's absence.

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/piece"
)

// answersKept is weeks of a cluster's seals and changes of settings, and far outlasts any connection.
const answersKept = 4096

// A Call is all the copies of one request.
type Call struct{ key string }

// CallOf names the call that a user's client has given an id.
func CallOf(user, id string) Call { return Call{answeredPrefix + piece.Name(user, id).String()} }

type callKey struct{}

// Within gives a context whose changes to the ledger are made only while the call has not been answered.
func (c Call) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, c)
}

// Answer must succeed before the client is told the outcome of a call. Its context is not Within the call.
func (l *Ledger) Answer(ctx context.Context, c Call, refused bool) error {
	return l.update(ctx, func(t *txn) error {
		found, err := t.get(c.key, new(bool))
		if !found {
			t.put(c.key, refused)
		}
		return err
	})
}

// fenceCall takes a transaction's writes away if its call has been answered.
func (t *txn) fenceCall() error {
	c, within := t.ctx.Value(callKey{}).(Call)
	if !within || len(t.writes) == 0 {
		return nil
	}
	var refused bool
	answered, err := t.get(c.key, &refused)
	if answered {
		t.writes = nil
	}
	if refused {
		return fmt.Errorf("%w: an earlier try at this request was refused, and its answer was lost; run the command again", ErrInvalid)
	}
	return err
}

// forgetOldAnswers deletes some of the records beyond answersKept, the oldest first.
func (t *txn) forgetOldAnswers() error {
	oldest, err := t.keys(answeredPrefix, clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend), clientv3.WithLimit(buriedAtOnce))
	if err != nil {
		return err
	}
	for _, kv := range oldest.Kvs[:min(len(oldest.Kvs), max(0, int(oldest.Count)-answersKept))] {
		t.delete(string(kv.Key))
	}
	return nil
}
