package ledger

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// Forget deletes the record of a job whose last attempt is dead. Its id stays
// taken, so that its request is never run twice and its files are known to be dead.
// It does nothing while an older job of the same name has a record, since that would become the name's newest.
func (l *Ledger) Forget(ctx context.Context, attempt piece.Owner) error {
	return forget(ctx, l, attempt, Job.followsAnother)
}

// WithdrawRefusal forgets a refusal that has been put right, so that its name means the job before it again.
func WithdrawRefusal(ctx context.Context, l *Ledger, refusal piece.Owner) error {
	return forget(ctx, l, refusal, func(j Job, _ *txn) (bool, error) { return !j.Refused, nil })
}

func forget(ctx context.Context, l *Ledger, attempt piece.Owner, mustStay func(Job, *txn) (bool, error)) error {
	id, _ := tabledb.JobOf(attempt)
	return l.update(ctx, func(t *txn) error {
		j, found, _, err := t.findJob(id)
		if err != nil || !found {
			return err
		}
		if j.Attempt != attempt || j.Life(attempt) != Dead {
			return fmt.Errorf("job %s %w", id, core.ErrChanged)
		}
		if hasLog, err := t.Get(logHeadKey(id), new(logHead)); hasLog || err != nil {
			return err // its table goes by its id
		}
		if stays, err := mustStay(j, t); stays || err != nil {
			return err
		}
		t.deleteJob(j)
		t.deleteProgram(j)
		t.DeleteBlobs(attempt)
		t.Put(tabledb.GonePrefix+string(id), true)
		return nil
	})
}

// Tidy deletes what no reader can need: loads that were dropped and that no job
// pins, and the blobs of dead owners. It returns how many owners it cleared.
func (l *Ledger) Tidy(ctx context.Context) (cleared int, err error) {
	tables, err := view(ctx, l.Local(), (*txn).Histories)
	if err != nil {
		return 0, err
	}
	for _, h := range tables {
		for more := slices.ContainsFunc(h.Committed, tabledb.Load.HasEnded); more; {
			var buried int
			if err := l.updateIfDue(ctx, func(t *txn) (err error) {
				buried, err = t.buryDead(h.Id)
				return err
			}); err != nil && !kv.PassOver(h.Name, err) { // the loads stay while a job that may read them cannot be decoded
				return cleared, fmt.Errorf("clear away the dropped loads of table %s: %w", h.Name, err)
			}
			cleared, more = cleared+buried, buried == core.BuriedAtOnce
		}
		if len(h.Amendments) > 0 {
			if err := l.SettleAmendments(ctx, h.Id); err != nil {
				return cleared, fmt.Errorf("bring the loads of table %s up to date: %w", h.Name, err)
			}
		}
	}
	if err := l.updateIfDue(ctx, (*txn).ForgetOldAnswers); err != nil {
		return cleared, fmt.Errorf("clear away the ids of old requests: %w", err)
	}
	if err := SlicesOf(l).tidyHomes(ctx); err != nil {
		return cleared, fmt.Errorf("clear away the homes that no series has: %w", err)
	}
	owners, err := view(ctx, l.Local(), (*txn).doubtfulOwners)
	if err != nil {
		return cleared, err
	}
	for _, owner := range owners {
		var dead bool
		if err := l.updateIfDue(ctx, func(t *txn) error {
			err := t.clear(owner)
			dead = len(t.Writes) > 0
			return err
		}); err != nil && !kv.PassOver(string(owner), err) {
			return cleared, fmt.Errorf("clear away %s: %w", owner, err)
		}
		if dead {
			cleared++
		}
	}
	return cleared, nil
}

func (t *txn) buryDead(table string) (buried int, err error) {
	h, err := t.History(table)
	if err != nil {
		return 0, err
	}
	versions, err := t.versionsInUse(h)
	if err != nil {
		return 0, err
	}
	for load := range h.All {
		if buried < core.BuriedAtOnce && load.HasEnded() && len(load.NeededBy(versions).Partitions) == 0 {
			t.Bury(h, load.ID)
			buried++
		}
	}
	if buried > 0 {
		t.Advance(h.Head)
	}
	return buried, nil
}

// doubtfulOwners lists those owners of blobs that may be dead. Nearly all are finished attempts
// or loads that have a record, and the keys alone show that.
func (t *txn) doubtfulOwners() (owners []piece.Owner, err error) {
	settled := map[piece.Owner]bool{}
	endings, err := t.Keys(endedPrefix)
	if err != nil {
		return nil, err
	}
	for _, stored := range endings.Kvs {
		if outcome, attempt := parseEnded(stored); outcome == Finished || outcome == dropped {
			settled[attempt] = true
		} else if id, ok := tabledb.JobOf(attempt); ok {
			settled[programOwner(id)] = true // for a retry
		}
	}
	sliceJobs, err := t.Ledger.sliced.jobs.read(t)
	if err != nil {
		return nil, err
	}
	for _, j := range sliceJobs {
		settled[j.Attempt] = true
	}
	loads, err := t.Keys(tabledb.LoadPrefix)
	if err != nil {
		return nil, err
	}
	for _, stored := range loads.Kvs {
		settled[piece.Owner(path.Base(string(stored.Key)))] = true
	}
	blobs, err := t.Keys(core.BlobPrefix)
	if err != nil {
		return nil, err
	}
	for _, stored := range blobs.Kvs {
		if owner, _, _ := strings.Cut(strings.TrimPrefix(string(stored.Key), core.BlobPrefix), "/"); !settled[piece.Owner(owner)] {
			owners = append(owners, piece.Owner(owner))
		}
	}
	return slices.Compact(owners), nil
}

// clear deletes an owner's blobs if it is dead. A finished job keeps its final status.
func (t *txn) clear(owner piece.Owner) error {
	var dead bool
	if id, ok := tabledb.JobOf(owner); ok {
		j, found, expired, err := t.findJob(id)
		if err != nil {
			return err
		}
		dead = expired || found && j.Life(owner) == Dead && (j.State != Finished || j.Attempt != owner)
	} else if id, ok := parseProgram(owner); ok {
		// A repeated submission stores the program again, even once its job has finished.
		j, _, expired, err := t.findJob(id)
		if err != nil {
			return err
		}
		dead = expired || j.State == Finished
	} else if table, ok := tabledb.ParseLoad(owner); ok {
		h, err := t.History(table)
		if err != nil {
			return err
		}
		_, life, err := t.needed(h, owner)
		if err != nil {
			return err
		}
		_, listed := h.Load(owner)
		dead = life == Dead && !listed
	} else if table, listing, ok := tabledb.ParseLost(owner); ok {
		h, err := t.History(table)
		if err != nil {
			return err
		}
		dead = tabledb.IsDoneWithLost(h, listing)
	} else if strings.HasPrefix(string(owner), backupOwnerPrefix) {
		var r backupRecord
		if _, err := t.Get(backupsKey, &r); err != nil {
			return err
		}
		dead = r.index(owner) < 0
	}
	if dead {
		t.DeleteBlobs(owner)
	}
	return nil
}

// OpenLoads lists the loads that have begun and not ended, in all tables.
func (l *Ledger) OpenLoads(ctx context.Context) (open []tabledb.Load, err error) {
	all, err := view(ctx, l, (*txn).Histories)
	for _, h := range all {
		open = append(open, h.Latest().Loading...)
	}
	return open, err
}
