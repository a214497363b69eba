package ledger

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Life is what the ledger proves of an owner. It only ever moves forward.
type Life int

const (
	// Unknown means that the voter has not heard of the owner. Keep everything.
	Unknown Life = iota
	// Alive is an attempt or a load that is under way, or a load that may still be resumed. Keep everything.
	Alive
	// Kept is a published attempt or a committed load. Keep the files it names.
	Kept
	// Dead is for good. Keep nothing.
	Dead
)

// RevisionJump is added by a restore. It keeps revisions rising, and with them the order of jobs, however much was written after the backup.
const RevisionJump = core.RevisionJump

// A Fate says which of an owner's files may be deleted.
type Fate struct {
	Life  Life
	Files map[piece.Hash]bool // of a kept owner, at the site that asks
	// Surplus are those of an output's Files that the site has been told to give up. It may be asked to hold
	// them again, so they must not simply be deleted: Copies.Surplus says how.
	Surplus []piece.Hash
	// Pinned says that some of them are kept only for a running job. That ends without a
	// change to the owner's record, so FollowFates does not tell of it: ask again.
	Pinned bool
	// Tallied says that a kept owner's files were not listed, and all must stay (FateOfStock).
	Tallied bool
	// SparedFor, unless it is zero, says that all synced files must stay because of a recent restore, and when to ask again.
	SparedFor time.Duration
	// Hold, unless it is zero, says that all synced files must stay for a backup or a second site. HoldsEnded says when to ask again.
	Hold Hold

	revision int64 // of the ledger that gave this answer
	// backups are those on record then. Any other is taken later, and so names nothing that this fate gives up.
	backups heldBackups
	names   uint64 // of a kept owner; see hashOfNames
	// manifest is the file that lists an output's parts, if it has one.
	manifest piece.Hash
}

// Keeps reports whether a file must stay at this node's site. Once it has been false, the file may
// be deleted there at any later time.
func (f Fate) Keeps(file piece.Hash) bool {
	return f.Life == Unknown || f.Life == Alive || f.Tallied || f.SparedFor > 0 || f.Hold != Hold{} || f.Files[file]
}

// Fate applies rule 6 to one owner. It asks the nearest voter: one that is behind can only
// keep too much. The answer is never older than a change that FollowFates has told of.
func (l *Ledger) Fate(ctx context.Context, owner piece.Owner) (Fate, error) {
	return l.FateOfStock(ctx, owner, -1)
}

// FateOfStock is Fate for an owner of which the site has so many different files. If that is just
// what the owner's record says that it should have, it reads no list or manifest, and keeps
// all. So a stray file outlasts this only if another is missing at the same time.
func (l *Ledger) FateOfStock(ctx context.Context, owner piece.Owner, stock int) (fate Fate, err error) {
	if job, ok := tabledb.JobOf(owner); ok {
		fate, err = l.attemptFate(ctx, job, owner, stock)
	} else if table, ok := tabledb.ParseLoad(owner); ok {
		fate, err = l.loadFate(ctx, table, owner, stock)
	} else if IsBuild(owner) {
		fate, err = Environments{l}.fate(ctx, owner)
	}
	// No copy of the ledger needs a slice's files. A job that finds them gone reads the rows instead.
	if err != nil || fate.Life <= Alive || fate.Tallied || IsSlice(owner) {
		return fate, err
	}
	if fate.Hold, err = holdOn(ctx, l, owner, fate); err != nil {
		return Fate{}, err
	} else if fate.Surplus, err = ResidencyOf(l.Local()).surplusDespiteHold(ctx, owner, fate); err != nil {
		return Fate{}, err
	}
	// A restore may have been from too old a copy. What this ledger calls dead may then be an output or a load that a
	// newer copy names: a job that it shows as open may have finished, or a move been committed.
	grace := l.Voters.GraceLeft()
	if grace == 0 {
		return fate, nil
	}
	isNew, err := l.beganSinceRestore(ctx, owner)
	if !isNew {
		fate.SparedFor, fate.Surplus = grace, nil
	}
	return fate, err
}

// beganSinceRestore reports whether an owner is sure to be in no other copy of the ledger. Only a job's present attempt can be shown to be:
// a request that is submitted again has the id of the job that the restore forgot, whose attempt then looks like one that has been replaced.
func (l *Ledger) beganSinceRestore(ctx context.Context, owner piece.Owner) (bool, error) {
	id, isAttempt := tabledb.JobOf(owner)
	if !isAttempt {
		return false, nil
	}
	return view(ctx, l.Local(), func(t *txn) (bool, error) {
		j, found, _, err := t.findJob(id)
		return found && j.Attempt == owner && j.Seq/RevisionJump == t.Revision/RevisionJump, err
	})
}

func (l *Ledger) attemptFate(ctx context.Context, id tabledb.JobID, attempt piece.Owner, stock int) (Fate, error) {
	var job Job
	fate, err := l.viewLife(ctx, func(t *txn, backups *heldBackups) (Life, error) {
		j, found, expired, err := findJobAndBackups(t, id, backups)
		switch job = j; {
		case expired:
			return Dead, nil
		case found && err == nil:
			return j.Life(attempt), nil
		case err == nil:
			return lifeWithoutJob(t, attempt)
		}
		return Unknown, err
	})
	if err != nil || fate.Life != Kept {
		return fate, err
	}
	if fate.Tallied = stock == job.Output.FilesAt(l.Self.Node().Site()); fate.Tallied {
		return fate, nil
	}
	contents, err := l.Copies().Contents(ctx, job)
	if err != nil {
		return Fate{}, err
	}
	fate.Files, fate.Surplus, fate.names = map[piece.Hash]bool{}, contents.surplusAt(l.Self.Node().Site()), hashOfOutput(job)
	for _, file := range contents.Files {
		fate.Files[file.Hash] = true
	}
	if len(contents.Files) > len(contents.Parts) {
		fate.manifest = contents.Files[len(contents.Parts)].Hash
	}
	return fate, nil
}

// findJobAndBackups is findJob, and reads the record of backups in the same request. Every site asks about every job.
func findJobAndBackups(t *txn, id tabledb.JobID, backups *heldBackups) (j Job, found, expired bool, err error) {
	if id.IsSlice() {
		return findSliceJob(t, id)
	}
	kvs, err := t.Peek(append(jobKeys(id), backupsKey)...)
	if err == nil {
		*backups, err = decodeHeld(kvs[len(kvs)-1], t.Revision)
	}
	if err != nil {
		return Job{}, false, false, err
	}
	return jobAmong(t, kvs)
}

func (l *Ledger) loadFate(ctx context.Context, table string, id piece.Owner, stock int) (Fate, error) {
	q := lifeOfLoad{ledger: l, table: table, id: id}
	fate, err := q.find(ctx)
	needed := q.needed
	if err != nil || fate.Life != Kept {
		return fate, err
	}
	fate.names = hashOfPartitions(needed)
	fate.Pinned = slices.ContainsFunc(needed.Partitions, func(p tabledb.Partition) bool { return p.HasEnded() && !p.IsReplaced() })
	if fate.Tallied = stock == needed.FilesAt(l.Self.Node().Site()); fate.Tallied {
		return fate, nil
	}
	if fate.Files, err = l.Lists().FilesOf(ctx, needed); err != nil {
		return Fate{}, err
	}
	return fate, nil
}

// needed keeps the partitions of a load that are in the table, in an open job's pin, or
// marked as replaced. A new pin has only rows of the latest version, and only a partition
// with that mark can be reverted to, so none of the others can come back.
func (t *txn) needed(h tabledb.History, id piece.Owner) (tabledb.Load, Life, error) {
	load, found := h.Load(id)
	if !found {
		gone, err := t.IsGone(h, id)
		if !gone || err != nil {
			return load, Unknown, err
		}
		if kept, err := t.Get(tabledb.InterruptedKey(h.Id, id), new(tabledb.Interruption)); kept || err != nil {
			return load, Alive, err
		}
		return load, Dead, nil
	}
	if load.Since == 0 {
		return load, Alive, nil
	}
	if !slices.ContainsFunc(load.Partitions, tabledb.Partition.HasEnded) {
		return load, Kept, nil
	}
	versions, err := t.versionsInUse(h)
	if err != nil {
		return load, Unknown, err
	}
	if load = load.NeededBy(versions); len(load.Partitions) == 0 {
		return load, Dead, nil
	}
	return load, Kept, nil
}

func (t *txn) versionsInUse(h tabledb.History) ([]int64, error) {
	open, err := t.openJobs(kv.PassOverNone)
	return append(pinnedVersions(h, open...), h.Version), err
}
