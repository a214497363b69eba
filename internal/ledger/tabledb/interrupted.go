package tabledb

// This file ends loads that were not committed.
//
// A load that is given up is gone from its table at once, and can never be committed, so jobs and seals
// treat all such loads alike. But the splits of a large one are hours of work. So if its loader could
// resume, the write that buries it also leaves a key under interrupted/, and its files are kept until that
// key is deleted. A rerun is a new load, which takes holds of its own on the splits that it can use.
// Nothing writes the key again, so the load's Fate still only moves forward.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// An interruption is what is remembered of a load while its splits are kept.
type Interruption struct {
	Site piece.Site `cbor:"Site"`
	At   time.Time  `cbor:"At"`
	// Version is the table's next one, as the site saw it then. A later drop of the table lets the splits go.
	Version int64 `cbor:"1,keyasint,omitempty"`

	key string

	_ struct{} `retired:"Checked,Files,Sample"`
}

func InterruptedKey(table string, load piece.Owner) string {
	return InterruptedPrefix + table + "/" + string(load)
}

// OfOneTable reports whether two owners are loads of the same table.
func OfOneTable(a, b piece.Owner) bool {
	first, isLoad := ParseLoad(a)
	second, alsoLoad := ParseLoad(b)
	return isLoad && alsoLoad && first == second
}

// AbandonLoad makes a load dead for good, so that its splits are deleted. A load
// that has been committed stays as it is, and so does one that is being written to the ledger.
func (in *Intake) AbandonLoad(ctx context.Context, id piece.Owner) error {
	return in.endOpen(ctx, id, false)
}

// InterruptLoad is AbandonLoad, but keeps the splits if the load is resumable and its files are still owed.
func (in *Intake) InterruptLoad(ctx context.Context, id piece.Owner) error {
	return in.endOpen(ctx, id, true)
}

func (in *Intake) endOpen(ctx context.Context, id piece.Owner, keep bool) error {
	table, ok := ParseLoad(id)
	if !ok {
		return fmt.Errorf("%w: %q is not a load", core.ErrInvalid, id)
	}
	e := &errand{Intake: in, id: table}
	return e.giveUp(ctx, id, keep)
}

func (e *errand) giveUp(ctx context.Context, id piece.Owner, keep bool) error {
	return e.change(ctx, func(t *LogTxn) error {
		load, found := t.log.Load(id)
		if !found || load.Since != 0 || id == t.log.Log.Gate.Load {
			return nil
		}
		a, err := t.readAccount()
		if err != nil {
			return err
		}
		if load.Announces { // its loader may only be slow, so its later notices still count
			t.erase(t.log, id)
		} else {
			t.Bury(t.log, id)
		}
		if keep && load.Pending != nil && load.Pending.Resumable && len(load.Partitions) > 0 && !a.h.wasRerun(load) {
			at, err := view(t.Ctx, e.nearLedger(), func(t *Txn) (time.Time, error) { return t.Stamp(time.Now()) })
			if err != nil {
				return unansweredUnlessForged(err)
			}
			t.Put(InterruptedKey(e.id, id), Interruption{Site: load.Site, At: at, Version: a.h.Version + 1})
		}
		err = a.leaveDebt(load)
		a.save()
		t.GuardAll()
		t.touch(t.log.Head)
		return err
	})
}

// leaveDebt records what a load that is given up owes.
func (a *account) leaveDebt(load Load) error {
	if load.Healed { // jobs that need the lost rows fail anyway, and those may turn up
		return nil
	}
	r, err := a.t.readRun(load.run())
	if err != nil {
		return err
	}
	debt := r.Debt
	if r.lose(load.ID); r.written != 0 {
		r.save()
	} else if !load.Listed && !a.h.wasRerun(load) {
		debt = unknownIn(PartitionNames(load.Partitions))
	}
	if len(debt.Parts) == 0 {
		return nil
	}
	return a.add(r.id, debt)
}

// wasRerun reports whether another load has brought an open load's files since it began.
func (h History) wasRerun(open Load) bool {
	return open.Pending != nil && slices.ContainsFunc(h.Latest().Loads, func(other Load) bool {
		return other.Site == open.Site && other.Files == open.Files && !open.Pending.checked().had(&other, open.Site)
	})
}

// ReleaseInterrupted lets go of the splits of an interrupted load, if they are still kept.
func (in *Intake) ReleaseInterrupted(ctx context.Context, id piece.Owner) error {
	key := InterruptedKey(TableOfLoad(id), id)
	return in.Log.update(ctx, func(t *Txn) error {
		found, err := t.Get(key, new(Interruption))
		if found && err == nil {
			t.Delete(key)
		}
		return err
	})
}

// interruptions gives a record that cannot be decoded with its key alone. It never expires.
func (t *LogTxn) interruptions() (all []Interruption, err error) {
	kvs, err := t.List(InterruptedKey(t.log.Id, ""))
	for _, stored := range kvs {
		var kept Interruption
		if kv.Decode(stored.Value, &kept) != nil {
			kept = Interruption{}
		}
		kept.key = string(stored.Key)
		all = append(all, kept)
	}
	return all, err
}
