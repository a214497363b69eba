package ledger

import (
	"context"
	"path"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// FollowFates names each owner whose Fate may have changed, until the context ends, so that
// nobody need ask about all owners again and again. Reset means that changes may have been
// missed, and any Fate from before it may be out of date; it is called first. A Fate that is
// asked for after a change was told reflects it. The callbacks run one at a time, and must not block.
//
// Like Collection.Follow, it does not hurry a node to another site's voter.
func (l *Ledger) FollowFates(ctx context.Context, changed func(piece.Owner), reset func()) {
	var telling sync.Mutex
	tell := func(owner piece.Owner) {
		telling.Lock()
		defer telling.Unlock()
		changed(owner)
	}
	tellAll := func() {
		telling.Lock()
		defer telling.Unlock()
		reset()
	}
	var logged sync.WaitGroup
	defer logged.Wait()
	if log := l.Log; log != nil {
		soon, cancel := context.WithTimeout(ctx, time.Second) // jobs' files must not wait for a log that is down
		from := revisionOf(soon, log.Log.Store)
		cancel()
		logged.Go(func() { followLogFates(ctx, log.Log.Store, from, tell, tellAll) })
	}
	l = l.Local()
	l.Store.Idle = true
	for ctx.Err() == nil {
		from := revisionOf(ctx, l.Store)
		if from == 0 {
			ctxtime.Sleep(ctx, kv.RewatchPause)
			continue
		}
		l.noteTold(from)
		tellAll()
		watchAll(ctx, l.Store, from, []string{jobPrefix, buildPrefix, tabledb.LoadPrefix, tabledb.InterruptedPrefix}, func(e *clientv3.Event) {
			l.noteTold(e.Kv.ModRevision)
			for _, owner := range ownersOf(e) {
				tell(owner)
			}
		})
	}
}

// followLogFates is FollowFates for the site's log, where only a deletion can end an owner. It goes on from a revision, unless that is zero.
func followLogFates(ctx context.Context, log kv.Store, from int64, changed func(piece.Owner), reset func()) {
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, kv.RewatchPause) {
		if from == 0 {
			if from = revisionOf(ctx, log); from == 0 {
				continue
			}
			reset()
		}
		watchAll(ctx, log, from, []string{tabledb.LoadPrefix, tabledb.InterruptedPrefix, tabledb.BatchPrefix}, func(e *clientv3.Event) {
			if e.Type == mvccpb.DELETE {
				changed(piece.Owner(path.Base(string(e.Kv.Key))))
			}
		})
		from = 0
	}
}

// revisionOf gives zero if the store does not answer before the context ends.
func revisionOf(ctx context.Context, store kv.Store) int64 {
	revision, _ := kv.View(ctx, store, func(t *kv.Txn) (int64, error) {
		_, err := t.Peek(jobPrefix) // any key will do
		return t.Revision, err
	})
	return revision
}

func (l *Ledger) noteTold(revision int64) {
	for was := l.told.Load(); was < revision && !l.told.CompareAndSwap(was, revision); {
		was = l.told.Load()
	}
}

// viewLife reads from the nearest voter, and again by the leader if that answer is from before a change that has
// been told, since no change is told twice. etcd notifies its watchers just before it lets reads see a
// write, and the node may have moved to another voter meanwhile.
func (l *Ledger) viewLife(ctx context.Context, read func(*txn, *heldBackups) (Life, error)) (Fate, error) {
	readFate := func(t *txn) (fate Fate, err error) {
		fate.Life, err = read(t, &fate.backups)
		fate.revision = t.Revision
		return fate, err
	}
	told := l.told.Load()
	fate, err := view(ctx, l.Local(), readFate)
	if err != nil || fate.revision >= told {
		return fate, err
	}
	return view(ctx, l.current(), readFate)
}

// watchAll returns once it cannot go on where it left off, because that revision has been compacted.
func watchAll(ctx context.Context, store kv.Store, from int64, prefixes []string, each func(*clientv3.Event)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watching sync.WaitGroup
	for _, prefix := range prefixes {
		watching.Go(func() {
			defer cancel()
			for seen := from; ctx.Err() == nil && !watchFrom(ctx, store, prefix, &seen, each); {
				ctxtime.Sleep(ctx, kv.RewatchPause)
			}
		})
	}
	watching.Wait()
}

// watchFrom calls back for each change after a revision, which it keeps current, until the watch breaks.
func watchFrom(ctx context.Context, store kv.Store, prefix string, seen *int64, each func(*clientv3.Event)) (compacted bool) {
	client, err := store.Pick(ctx)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for resp := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(*seen+1), clientv3.WithPrevKV(), clientv3.WithProgressNotify()) {
		if resp.CompactRevision != 0 {
			return true
		}
		if resp.IsProgressNotify() {
			*seen = max(*seen, resp.Header.Revision)
		}
		for _, e := range resp.Events {
			each(e)
			*seen = e.Kv.ModRevision
		}
	}
	return false
}

// ownersOf lists the owners that a write to a job's or a load's record may have ended or cut down.
func ownersOf(e *clientv3.Event) (owners []piece.Owner) {
	key := string(e.Kv.Key)
	if strings.HasPrefix(key, tabledb.LoadPrefix) || strings.HasPrefix(key, tabledb.InterruptedPrefix) || strings.HasPrefix(key, buildPrefix) {
		return []piece.Owner{piece.Owner(path.Base(key))}
	}
	var before, after Job // an unreadable record names no owner, which can only keep too much
	if e.PrevKv != nil {
		before, _ = decodeJob(e.PrevKv)
	}
	if e.Type == mvccpb.PUT {
		after, _ = decodeJob(e.Kv)
	}
	if after.ID != "" && after.State.Ended() {
		owners = append(owners, after.Attempt)
	}
	if before.ID != "" && (after.ID != "" || before.IsSlice()) && before.Attempt != after.Attempt { // retried while it ran, or a dropped slice
		owners = append(owners, before.Attempt)
	}
	return owners
}
