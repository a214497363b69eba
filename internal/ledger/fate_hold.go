package ledger

// This file is the part of rule 6 that looks beyond the present ledger: a file is deleted only when no copy of the
// ledger that a restore may use names it. Those copies are the newest backup, and the second site's while one site has most votes.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// secondSiteWithin is how long a Fate waits for the second site. If that takes longer, the files stay until they are asked about again,
// and no other Fate waits during secondSiteRest, since a sweep that waited for each would hold up the deletion of scratch.
const secondSiteWithin, secondSiteRest = 3 * time.Second, 15 * time.Second

// A Hold says that another copy of the ledger may name files which this one does not. The zero Hold holds nothing.
type Hold struct {
	backups    int64 // the revision at which their record was written
	secondSite bool
}

// holdCache is shared by a node's handles.
type holdCache struct {
	lists sync.Map // from a backup's id to its list
	// secondHas is a revision that the second site has reached, and secondLagged is when it failed to, unless it has answered since.
	secondHas    atomic.Int64
	secondLagged atomic.Pointer[time.Time]
}

// heldBackups is the record of backups, with the revisions at which it was written and read.
type heldBackups struct {
	backupRecord
	written, readAt int64
}

func readHeld(t *txn) (heldBackups, error) {
	kvs, err := t.Peek(backupsKey)
	if err != nil {
		return heldBackups{}, err
	}
	return decodeHeld(kvs[0], t.Revision)
}

func decodeHeld(stored *mvccpb.KeyValue, readAt int64) (held heldBackups, err error) {
	if held.written, held.readAt = stored.GetModRevision(), readAt; stored != nil {
		err = kv.Decode(stored.Value, &held.backupRecord)
	}
	return held, err
}

// holdOn finds the copy of the ledger, if any, that may name more of an owner's files than a fate keeps.
func holdOn(ctx context.Context, l *Ledger, owner piece.Owner, fate Fate) (Hold, error) {
	held := fate.backups
	for id := range l.holds.lists.Range {
		if held.index(id.(piece.Owner)) < 0 {
			l.holds.lists.Delete(id)
		}
	}
	for _, b := range held.Holding {
		if names, err := namesMore(ctx, l, b, owner, fate); names || err != nil {
			return Hold{backups: held.written}, err
		}
	}
	lagged := l.holds.secondLagged.Load()
	mayWait := lagged == nil || time.Since(*lagged) > secondSiteRest
	return Hold{secondSite: !secondSiteHas(ctx, l, fate.revision, mayWait)}, nil
}

// surplusDespiteHold gives the surplus copies that may go. A backup holds none of a part outside its region. The two sites that
// have taken its place hold it for the backup instead, and after a restore they add themselves to the manifest (keep/adopt.go).
// They must read the manifest for that, so its own file stays where the backup has it.
func (r Residency) surplusDespiteHold(ctx context.Context, owner piece.Owner, fate Fate) ([]piece.Hash, error) {
	if fate.Hold == (Hold{}) || len(fate.Surplus) == 0 {
		return fate.Surplus, nil
	} else if fate.Hold.secondSite {
		return nil, nil
	}
	job, _ := tabledb.JobOf(owner)
	if region, err := r.OfOutput(ctx, job); err != nil || region.Allows(r.l.Self.Node().Site()) {
		return nil, err
	}
	return slices.DeleteFunc(fate.Surplus, func(file piece.Hash) bool { return file == fate.manifest }), nil
}

// namesMore reports whether a backup may name files of an owner that a fate does not keep.
func namesMore(ctx context.Context, l *Ledger, b backup, owner piece.Owner, fate Fate) (bool, error) {
	if b.wasRestored(fate.revision) {
		isNew, err := l.beganSinceRestore(ctx, owner)
		return !isNew, err
	}
	if b.List == (core.Blob{}) {
		return true, nil
	}
	list, err := readBackupList(ctx, l, b)
	if err != nil {
		return true, err
	}
	_, unchanged := slices.BinarySearch(list, fate.names)
	return isListed(list, owner) && (fate.Life == Dead || !unchanged), nil
}

func readBackupList(ctx context.Context, l *Ledger, b backup) (list []uint64, _ error) {
	if cached, found := l.holds.lists.Load(b.ID); found {
		return cached.([]uint64), nil
	} else if err := l.ReadBlob(ctx, b.ID, b.List, &list); err != nil {
		return nil, err
	}
	l.holds.lists.Store(b.ID, list)
	return list, nil
}

func isListed(sorted []uint64, owner piece.Owner, more ...any) bool {
	_, found := slices.BinarySearch(sorted, hashOfNames(owner, more...))
	return found
}

// secondSiteHas reports whether a revision would outlive the loss of any one site.
func secondSiteHas(ctx context.Context, l *Ledger, revision int64, mayWait bool) bool {
	if !l.Voters.Lopsided() || l.holds.secondHas.Load() >= revision {
		return true
	}
	if !mayWait {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, secondSiteWithin)
	defer cancel()
	if l.Voters.AwaitSecondSite(ctx, revision) != nil {
		l.holds.secondLagged.Store(new(time.Now()))
		return false
	}
	l.holds.secondLagged.Store(nil)
	l.holds.secondHas.Store(revision) // one that goes back only costs another question
	return true
}

// HoldsEnded gives a test of whether a Hold may have ended, so that its owner's Fate is worth asking for again.
// FollowFates does not tell of that. One call serves any number of holds.
func HoldsEnded(ctx context.Context, l *Ledger) (func(Hold) bool, error) {
	local := l.Local()
	local.Store.Idle = true
	held, err := view(ctx, local, readHeld)
	if err != nil {
		return nil, err
	}
	caughtUp := sync.OnceValue(func() bool { return secondSiteHas(ctx, l, held.readAt, true) })
	return func(h Hold) bool {
		if h.secondSite {
			return caughtUp()
		}
		return held.written > h.backups
	}, nil
}
