package kv

// This file keeps a far site's change to a table from being overtaken for ever.
//
// A compare-and-swap fails if another write came between its read and its arrival at the leader.
// That is a millisecond for a writer beside the leader and a round trip for one far away, so
// among many writers the far one loses every time. A writer that loses therefore takes a place
// in the table's queue, in the very transaction that failed, and every writer waits for those
// ahead of it before it writes. The queue is only a hint: the swap still decides.
//
// A place that nobody will use holds everyone up for seconds, which makes more writers run out of time. So a writer that
// gives up leaves the queue even so, and one that is taken for dead takes its node's others with it.

import (
	"cmp"
	"context"
	"crypto/rand"
	"path"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	turnPrefix = "turn/"
	// longestTurn is how long a writer may be first in a queue before it is taken for dead. It
	// needs half a round trip to hear that it is, and one to write.
	longestTurn = 3 * time.Second
	// triesBeside is how often a write that commutes may lose without joining the queue. One drop makes
	// all that are on their way lose once, and they would then go one at a time.
	triesBeside = 2
	// A writer looks at the queue again after turnPause for each one ahead of it, which is
	// about the least time that a write takes.
	turnPause, longestTurnPause = 5 * time.Millisecond, 250 * time.Millisecond
)

// A turn is one change's place in a table's queue.
type turn struct {
	table, ticket string
	// came is the revision at which it first looked. Until it has lost a race it is not in
	// the queue, and waits only for the writers that were there then.
	came   int64
	queued bool
	tries  int
}

// ahead lists the tickets that come before this one, the first first.
func (u *turn) ahead(t *Txn) (tickets []*mvccpb.KeyValue, err error) {
	queue, err := t.Keys(turnPrefix+u.table+"/", clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend))
	if err != nil {
		return nil, err
	}
	u.came = cmp.Or(u.came, t.Revision)
	if i := slices.IndexFunc(queue.Kvs, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == u.ticket }); i >= 0 {
		return queue.Kvs[:i], nil
	}
	return slices.DeleteFunc(queue.Kvs, func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision > u.came }), nil
}

// take reports whether a transaction may be sent now. If so it leaves the queue as it applies, or else joins it.
func (u *turn) take(t *Txn, node piece.Node) (bool, error) {
	if t.Queue == "" {
		return true, nil
	}
	if u.ticket == "" {
		u.table, u.ticket = t.Queue, turnPrefix+t.Queue+"/"+string(node)+"/"+rand.Text()
	}
	if ahead, err := u.ahead(t); err != nil || len(ahead) > 0 {
		return false, err
	}
	if u.queued {
		t.Delete(u.ticket)
	}
	if u.tries++; !t.Commutes || u.queued || u.tries > triesBeside {
		t.otherwise = append(t.otherwise, Putting(u.ticket, true))
	}
	return true, nil
}

// await returns once nobody is ahead.
func (u *turn) await(ctx context.Context, s Store) error {
	s.Local = true
	var first int64
	var firstSince time.Time
	for {
		ahead, err := View(ctx, s, u.ahead)
		switch {
		case err != nil || len(ahead) == 0:
			return err
		case ahead[0].CreateRevision != first:
			first, firstSince = ahead[0].CreateRevision, time.Now()
		case time.Since(firstSince) > longestTurn:
			if err := s.leaveQueue(ctx, path.Dir(string(ahead[0].Key))+"/"); err != nil {
				return err
			}
		}
		ctxtime.Sleep(ctx, min(time.Duration(len(ahead))*turnPause, longestTurnPause))
	}
}

// leave gives up the place of a change that has ended without using it. If that fails, a later writer does it.
func (u *turn) leave(ctx context.Context, s Store) {
	if !u.queued || ctx.Err() == nil && s.leaveQueue(ctx, u.ticket) == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lastPatience)
		defer cancel()
		_ = s.leaveQueue(ctx, u.ticket)
	}()
}

// leaveQueue deletes the tickets that begin so.
func (s Store) leaveQueue(ctx context.Context, tickets string) error {
	return s.Update(ctx, func(t *Txn) error {
		t.Delete(tickets, clientv3.WithPrefix())
		return nil
	})
}
