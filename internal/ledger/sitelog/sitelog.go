// Package sitelog is a node's handle on its site's log, which confirms the site's loads without a word to another site.
//
// The log has each table's commands, open loads and debts, and the confirmed loads that the ledger may not have yet.
// Package tabledb judges and records those. This package publishes them, and tells jobs of them.
package sitelog

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Log is safe for all of a node's goroutines, and keeps its mirrors for them.
type Log struct {
	*tabledb.Intake
	// Publishing is the Intake's Publisher.
	Publishing *Publisher

	// Disown has the log's voters stop for good, if they are still in an epoch, so that the site begins the next.
	Disown func(epoch uint64)

	wasDark   atomic.Bool // see WatchReach
	timelines atomic.Pointer[timelines]
}

// New makes a node's handle on the log in a store.
func New(store kv.Store, ledger *tabledb.Ledger) *Log {
	l := &Log{Intake: tabledb.NewIntake(store, ledger), Disown: func(uint64) {}}
	l.timelines.Store(new(timelines))
	l.Publishing = newPublisher(l)
	l.Publisher = l.Publishing
	return l
}

// Batches has the merged loads that the site has yet to publish.
func (l *Log) Batches() tabledb.Batches { return tabledb.Batches{Intake: l.Intake} }

// Changes gives, by table id, the position of the last write about each table, and the position of the read.
func (l *Log) Changes(ctx context.Context) (changed map[string]piece.Position, at piece.Position, err error) {
	at, err = kv.View(ctx, l.Log.Store, func(t *kv.Txn) (piece.Position, error) {
		versions, err := t.Keys(tabledb.VersionPrefix)
		if err != nil {
			return 0, err
		}
		changed = map[string]piece.Position{}
		for _, stored := range versions.Kvs {
			changed[path.Base(string(stored.Key))] = piece.Position(stored.ModRevision)
		}
		return piece.Position(t.Revision), nil
	})
	return changed, at, err
}

// Tails reads every table that the log has, in the order of their ids.
func (l *Log) Tails(ctx context.Context) ([]tabledb.Tail, error) {
	changed, _, err := l.Changes(ctx)
	if err != nil {
		return nil, err
	}
	return tabledb.InParallel(ctx, slices.Sorted(maps.Keys(changed)), l.Read)
}

// Follow tells of each write about a table after a position, or about any table if the id is empty.
// It returns when the callback is done, when the context ends, or when the watch breaks. Read again then.
func (l *Log) Follow(ctx context.Context, tableID string, after piece.Position, each func(tableID string) (done bool)) {
	l.Log.Store.Watch(ctx, tabledb.VersionPrefix+tableID, int64(after), func(e *clientv3.Event) bool { return each(path.Base(string(e.Kv.Key))) })
}

// FollowGrants names each table for which the site has a grant, and then each whose grant changes, until the context ends or the watch breaks.
func (l *Log) FollowGrants(ctx context.Context, each func(tableID string)) error {
	store, at := l.Ledger.Local().Store, int64(0)
	store.Idle = true
	tell := func(key []byte) {
		if table, isOwn := strings.CutSuffix(strings.TrimPrefix(string(key), tabledb.GrantPrefix), "/"+string(l.Site())); isOwn {
			each(table)
		}
	}
	all, err := kv.View(ctx, store, func(t *kv.Txn) (*clientv3.GetResponse, error) {
		keys, err := t.Keys(tabledb.GrantPrefix)
		at = t.Revision
		return keys, err
	})
	if err != nil {
		return err
	}
	for _, stored := range all.Kvs {
		tell(stored.Key)
	}
	store.Watch(ctx, tabledb.GrantPrefix, at, func(e *clientv3.Event) bool {
		tell(e.Kv.Key)
		return false
	})
	return nil
}
