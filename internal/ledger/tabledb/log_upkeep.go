package tabledb

// This file deletes from a site's log what nobody needs any more, apart from published loads.

import (
	"context"
	"reflect"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger/core"
)

// endedKept is several minutes of a site's commands at the most that it can load, and far outlasts a notice that is on its way.
// One that came later still would open its command again, which holds jobs until that is forgone, and loses nothing.
const endedKept = 1 << 14

// Tidy lets go of the splits of loads that were interrupted before a time, or before their table was dropped.
// It also deletes the debts that have been settled, so that none comes back, a reliance that has proved sound, and the proofs of old commands.
func (in *Intake) Tidy(ctx context.Context, tableID string, before time.Time) error {
	e := &errand{Intake: in, id: tableID}
	if err := e.change(ctx, (*LogTxn).sumUpOldReceipts); err != nil {
		return err
	}
	var relied Reliance
	var readAt int64
	if err := e.read(ctx, func(t *LogTxn) error {
		relied, readAt = t.log.Log.Relied, t.Revision
		return nil
	}); err != nil {
		return err
	} else if relied.Version != 0 {
		e.catchUp(ctx)
	}
	return e.change(ctx, func(t *LogTxn) error {
		a, err := t.readAccount()
		if err != nil {
			return err
		}
		a.save()
		head := t.log.Log
		isPaid, hasHeard := head.HasFailed && len(a.debts) == 0, relied.Version != 0 && !e.wasUnanswered && reflect.DeepEqual(relied, head.Relied)
		if hasHeard {
			again, err := t.hasReliedSince(readAt)
			if err != nil {
				return err
			}
			hasHeard = !again
		}
		if head.HasFailed = head.HasFailed && !isPaid; hasHeard {
			head = t.endReliance(head)
		}
		if isPaid || hasHeard {
			t.GuardAll()
			t.PutHead(t.log.Name, head)
		}
		all, err := t.interruptions()
		for _, kept := range all {
			if !kept.At.IsZero() && (kept.At.Before(before) || 0 < kept.Version && kept.Version <= a.h.DroppedAt) && len(t.Writes) < core.BuriedAtOnce {
				t.Delete(kept.key)
			}
		}
		if err != nil {
			return err
		}
		return t.forgetOldCommands()
	})
}

func (t *LogTxn) forgetOldCommands() error {
	prefix := endedKey(t.log.Id, "")
	all, err := t.Keys(prefix, clientv3.WithCountOnly())
	if err != nil || all.Count <= endedKept {
		return err
	}
	old, err := t.Keys(prefix, clientv3.WithLimit(min(all.Count-endedKept, endedKept)))
	if err == nil {
		t.Delete(prefix, clientv3.WithRange(string(old.Kvs[len(old.Kvs)-1].Key)+"\x00"))
	}
	return err
}
