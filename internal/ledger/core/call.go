package core

// This file keeps a late copy of a request from undoing a later one.
//
// A client repeats a request until it is answered, and an earlier copy may still be on its way, or held up inside a
// node. Setting a policy twice does no harm, unless someone has corrected it in between. So all copies of a request bear
// one id, the ledger records that id before the request is answered, and every write for it is guarded by that record's absence.
//
// A client may also give up without an answer, and its user then runs another command. So the ledger also notes the latest
// call about each subject, and turns back a copy that was sent without knowledge of it. A client that is still there sends a new copy.

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// answersKept is weeks of a cluster's seals and changes of settings, and far outlasts any connection.
const answersKept = 4096

// A Call is one of the copies of a request.
type Call struct {
	// User and ID are the same in all copies.
	User, ID string
	// Table and Site are its subject. Without a site that is the whole table, and without a table the cluster's users and settings.
	// A job can stand in the table's place, under a name that no table has.
	Table string
	Site  piece.Site
	// Since is the revision of the last OvertakenError that the client had when it sent this copy, or 0.
	Since int64
	// Aimed says that the request names the version that it is for, so that other calls need not turn it back.
	Aimed bool
}

func (c Call) Key() string { return AnsweredPrefix + piece.Name(c.User, c.ID).String() }

// subjectKey holds the key of the latest call. Each site has its own, so that sites which seal at once do not turn each other back.
func (c Call) subjectKey(site piece.Site) string {
	return AnsweredPrefix + "about/" + piece.Name(strings.ToLower(c.Table), site).String()
}

// An OvertakenError turns back a copy of a request, since another about its subject may be newer.
type OvertakenError struct{ Revision int64 }

func (OvertakenError) Error() string {
	return "another change has been made since this request was sent; send it again"
}

var ErrRefusedBefore = fmt.Errorf("%w: an earlier try at this request was refused, and its answer was lost; run the command again", ErrInvalid)

type CallKey struct{}

// Within gives a context whose changes to the ledger are made only while the call is neither answered nor overtaken.
func (c Call) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, CallKey{}, c)
}

// Admit gives an OvertakenError before any work is done. That also covers the work which other nodes do for a call.
func (l *Ledger) Admit(ctx context.Context, c Call) error {
	_, err := view(ctx, l, func(t *Txn) (struct{}, error) { return struct{}{}, t.checkNotOvertaken(c) })
	return err
}

func (t *Txn) checkNotOvertaken(c Call) error {
	keys := []string{c.subjectKey(""), c.subjectKey(c.Site)}
	kvs, err := t.Peek(keys...)
	for i, stored := range kvs {
		if t.Guard(keys[i], stored.GetModRevision()); stored.GetModRevision() <= c.Since {
			continue
		}
		var latest string
		if err := kv.Decode(stored.Value, &latest); err != nil {
			return err
		}
		if latest != c.Key() {
			return OvertakenError{t.Revision}
		}
	}
	return err
}

// CheckSentAfter turns back a copy of a request that may have been sent before a revision. It is for what a load has changed,
// since a load is no call, and would turn back every request about its table if it were.
func (t *Txn) CheckSentAfter(revision int64) error {
	if c, within := t.Ctx.Value(CallKey{}).(Call); within && revision > c.Since {
		return OvertakenError{t.Revision}
	}
	return nil
}

// Answer must succeed before the client is told the outcome of a call. Its context is not Within the call.
func (l *Ledger) Answer(ctx context.Context, c Call, refused bool) error {
	return l.update(ctx, func(t *Txn) error {
		found, err := t.Get(c.Key(), new(bool))
		if !found {
			t.Put(c.Key(), refused)
		}
		if !found && (!c.Aimed || c.Table != "") {
			t.Put(c.subjectKey(c.Site), c.Key()) // even if it changed nothing, as when it set what was set already
		}
		return err
	})
}

// ApartFromCall is for writes with which a late copy of a request can do no harm.
func ApartFromCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, CallKey{}, nil)
}

// fenceCall takes a transaction's writes away if its call has been answered, and fails it if that has been overtaken.
func (t *Txn) fenceCall() error {
	c, within := t.Ctx.Value(CallKey{}).(Call)
	if !within || len(t.Writes) == 0 {
		return nil
	}
	var refused bool
	switch answered, err := t.Get(c.Key(), &refused); {
	case err != nil:
		return err
	case refused:
		return ErrRefusedBefore
	case answered:
		t.Discard()
		return nil
	case c.Aimed:
		return nil
	}
	t.Put(c.subjectKey(c.Site), c.Key())
	return t.checkNotOvertaken(c)
}

// ForgetOldAnswers deletes some of the records beyond answersKept, the oldest first.
func (t *Txn) ForgetOldAnswers() error {
	oldest, err := t.Keys(AnsweredPrefix, clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend), clientv3.WithLimit(BuriedAtOnce))
	if err != nil {
		return err
	}
	for _, stored := range oldest.Kvs[:min(len(oldest.Kvs), max(0, int(oldest.Count)-answersKept))] {
		t.Guard(string(stored.Key), stored.ModRevision)
		t.Delete(string(stored.Key))
	}
	return nil
}

// FollowCalls has this store turn back a copy of a call if another has had a later call about the whole table. It comes before Admit.
// A site's log admits its seals, and a late one must not undo a drop that the ledger has admitted.
func (l *Ledger) FollowCalls(ctx context.Context, other *Ledger, c Call) error {
	key := c.subjectKey("")
	latest, err := view(ctx, other.Local(), func(t *Txn) (string, error) {
		kvs, err := t.Peek(key, c.subjectKey(c.Site))
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("%020d", max(kvs[0].GetModRevision(), kvs[1].GetModRevision())), nil
	})
	if err != nil {
		return err
	}
	return l.update(ctx, func(t *Txn) error {
		noted := fmt.Sprintf("%020d", 0)
		_, err := t.Get(key, &noted)
		if err == nil && latest > noted {
			t.Put(key, latest)
		}
		return err
	})
}
