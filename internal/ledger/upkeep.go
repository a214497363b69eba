package ledger

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"braid/internal/piece"
)

// Forget deletes the record of a job whose last attempt is dead. Its id stays
// taken, so that its request is never run twice and its files are known to be dead.
func (l *Ledger) Forget(ctx context.Context, attempt piece.Owner) error {
	id, _ := JobOf(attempt)
	return l.update(ctx, func(t *txn) error {
		j, found, _, err := t.findJob(id)
		if err != nil || !found {
			return err
		}
		if j.Attempt != attempt || j.Life(attempt) != Dead {
			return fmt.Errorf("job %s %w", id, ErrChanged)
		}
		t.deleteJob(j)
		t.deleteProgram(j)
		t.deleteBlobs(attempt)
		t.put(gonePrefix+string(id), true)
		return nil
	})
}

// buriedAtOnce keeps a write that buries loads to some 30 KB.
const buriedAtOnce = 200

// Tidy deletes what no reader can need: loads that were dropped and that no job
// pins, and the blobs of dead owners. It returns how many owners it cleared.
func (l *Ledger) Tidy(ctx context.Context) (cleared int, err error) {
	tables, err := view(ctx, l.Local(), (*txn).histories)
	if err != nil {
		return 0, err
	}
	for _, h := range tables {
		for more := slices.ContainsFunc(h.loads, Load.hasEnded); more; {
			var buried int
			if err := l.updateIfDue(ctx, func(t *txn) (err error) {
				buried, err = t.buryDead(h.id)
				return err
			}); err != nil {
				return cleared, fmt.Errorf("clear away the dropped loads of table %s: %w", h.Name, err)
			}
			cleared, more = cleared+buried, buried == buriedAtOnce
		}
		if len(h.Amendments) > 0 {
			if err := l.settleAmendments(ctx, h.id); err != nil {
				return cleared, fmt.Errorf("bring the loads of table %s up to date: %w", h.Name, err)
			}
		}
	}
	if err := l.updateIfDue(ctx, (*txn).forgetOldAnswers); err != nil {
		return cleared, fmt.Errorf("clear away the ids of old requests: %w", err)
	}
	owners, err := view(ctx, l.Local(), (*txn).doubtfulOwners)
	if err != nil {
		return cleared, err
	}
	for _, owner := range owners {
		var dead bool
		if err := l.updateIfDue(ctx, func(t *txn) error {
			err := t.clear(owner)
			dead = len(t.writes) > 0
			return err
		}); err != nil && !passOver(string(owner), err) {
			return cleared, fmt.Errorf("clear away %s: %w", owner, err)
		}
		if dead {
			cleared++
		}
	}
	return cleared, nil
}

// updateIfDue is update for upkeep, which usually has nothing to write, and need not have the leader confirm that.
func (l *Ledger) updateIfDue(ctx context.Context, change func(*txn) error) error {
	due, err := view(ctx, l.Local(), func(t *txn) (bool, error) {
		err := change(t)
		return len(t.writes) > 0, err
	})
	if err != nil || !due {
		return err
	}
	return l.update(ctx, change)
}

// hasEnded reports whether a load is committed, and none of its rows are in the table or can be brought back.
func (l Load) hasEnded() bool {
	return l.Since != 0 && len(l.Partitions) > 0 && !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return !p.hasEnded() || p.isReplaced() })
}

func (t *txn) buryDead(table string) (buried int, err error) {
	h, err := t.history(table)
	if err != nil {
		return 0, err
	}
	versions, err := t.versionsInUse(h)
	if err != nil {
		return 0, err
	}
	for _, load := range h.loads {
		if buried < buriedAtOnce && load.hasEnded() && len(load.neededBy(versions).Partitions) == 0 {
			t.bury(h, load.ID)
			buried++
		}
	}
	if buried > 0 {
		t.advance(h.head)
	}
	return buried, nil
}

// doubtfulOwners lists those owners of blobs that may be dead. Nearly all are finished attempts
// or loads that have a record, and the keys alone show that.
func (t *txn) doubtfulOwners() (owners []piece.Owner, err error) {
	settled := map[piece.Owner]bool{}
	endings, err := t.keys(endedPrefix)
	if err != nil {
		return nil, err
	}
	for _, kv := range endings.Kvs {
		if outcome, attempt := parseEnded(kv); outcome == Finished || outcome == dropped {
			settled[attempt] = true
		} else if id, ok := JobOf(attempt); ok {
			settled[programOwner(id)] = true // for a retry
		}
	}
	loads, err := t.keys(loadPrefix)
	if err != nil {
		return nil, err
	}
	for _, kv := range loads.Kvs {
		settled[piece.Owner(path.Base(string(kv.Key)))] = true
	}
	blobs, err := t.keys(blobPrefix)
	if err != nil {
		return nil, err
	}
	for _, kv := range blobs.Kvs {
		if owner, _, _ := strings.Cut(strings.TrimPrefix(string(kv.Key), blobPrefix), "/"); !settled[piece.Owner(owner)] {
			owners = append(owners, piece.Owner(owner))
		}
	}
	return slices.Compact(owners), nil
}

// clear deletes an owner's blobs if it is dead. A finished job keeps its story.
func (t *txn) clear(owner piece.Owner) error {
	var dead bool
	if id, ok := JobOf(owner); ok {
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
	} else if table, ok := parseLoad(owner); ok {
		h, err := t.history(table)
		if err != nil {
			return err
		}
		_, life, err := t.needed(h, owner)
		if err != nil {
			return err
		}
		_, listed := h.load(owner)
		dead = life == Dead && !listed
	}
	if dead {
		t.deleteBlobs(owner)
	}
	return nil
}

// OpenLoads lists the loads that have begun and not ended, in all tables.
func (l *Ledger) OpenLoads(ctx context.Context) (open []Load, err error) {
	all, err := view(ctx, l, (*txn).histories)
	for _, h := range all {
		open = append(open, h.latest().Loading...)
	}
	return open, err
}
