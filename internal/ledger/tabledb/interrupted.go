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
// that has been committed stays as it is.
func (l *Ledger) AbandonLoad(ctx context.Context, id piece.Owner) error {
	return l.giveUp(ctx, id, false)
}

// InterruptLoad is AbandonLoad, but keeps the splits if the load is resumable and its files are still owed.
func (l *Ledger) InterruptLoad(ctx context.Context, id piece.Owner) error {
	return l.giveUp(ctx, id, true)
}

func (l *Ledger) giveUp(ctx context.Context, id piece.Owner, keep bool) error {
	table, ok := ParseLoad(id)
	if !ok {
		return fmt.Errorf("%w: %q is not a load", core.ErrInvalid, id)
	}
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(table)
		load, found := h.Load(id)
		if err != nil || !found || load.Since != 0 {
			return err
		}
		if load.Announces { // its loader may only be slow, so its later notices still count
			t.erase(h, id)
		} else {
			t.Bury(h, id)
		}
		if keep && load.Pending != nil && load.Pending.Resumable && len(load.Partitions) > 0 && !h.wasRerun(load) {
			kept := Interruption{Site: load.Site}
			if kept.At, err = t.Stamp(time.Now()); err != nil {
				return err
			}
			t.Put(InterruptedKey(table, id), kept)
		}
		next, err := leaveDebt(t, h, load)
		t.extend(next)
		return err
	})
}

// leaveDebt records what a load that is given up owes, and gives the head to write.
func leaveDebt(t *Txn, h History, load Load) (Head, error) {
	if load.Healed { // jobs that need the lost rows fail anyway, and those may turn up
		return h.Head, nil
	}
	r, err := readRun(t, h, load.run())
	if err != nil {
		return h.Head, err
	}
	debt := r.Debt
	if r.lose(load.ID); r.written != 0 {
		r.save()
	} else if !load.Listed && !h.wasRerun(load) {
		debt = unknownIn(PartitionNames(load.Partitions))
	}
	if len(debt.Parts) == 0 {
		return h.Head, nil
	}
	a, err := readAccount(t, h, load.Site)
	if err != nil {
		return h.Head, err
	}
	err = a.add(r.id, debt)
	next, _ := a.save()
	return next, err
}

// wasRerun reports whether another load has brought an open load's files since it began.
func (h History) wasRerun(open Load) bool {
	return open.Pending != nil && slices.ContainsFunc(h.Latest().Loads, func(other Load) bool {
		return other.Site == open.Site && other.Since > open.Pending.Checked && other.Files == open.Files
	})
}

// ReleaseInterrupted lets go of the splits of a site's interrupted load, if they are still kept.
func (l *Ledger) ReleaseInterrupted(ctx context.Context, id piece.Owner, site piece.Site) error {
	table, _ := ParseLoad(id)
	return l.update(ctx, func(t *Txn) error {
		var kept Interruption
		found, err := t.Get(InterruptedKey(table, id), &kept)
		if found && err == nil && kept.Site == site {
			t.Delete(InterruptedKey(table, id))
		}
		return err
	})
}

// ExpireInterrupted lets go of the splits of loads that were interrupted before a time.
func (l *Ledger) ExpireInterrupted(ctx context.Context, before time.Time) error {
	return l.updateIfDue(ctx, func(t *Txn) error {
		all, err := t.interruptions("")
		for _, kept := range all {
			if !kept.At.IsZero() && kept.At.Before(before) && len(t.Writes) < core.BuriedAtOnce {
				t.Delete(kept.key)
			}
		}
		return err
	})
}

// releaseInterrupted lets go of the splits of all of a table's interrupted loads.
func (t *Txn) releaseInterrupted(h History) error {
	all, err := t.interruptions(h.Id + "/")
	for _, kept := range all[:min(len(all), core.BuriedAtOnce)] { // any others expire
		t.Delete(kept.key)
	}
	return err
}

// interruptions gives a record that cannot be decoded with its key alone. It never expires, and goes with its table.
func (t *Txn) interruptions(below string) (all []Interruption, err error) {
	kvs, err := t.List(InterruptedPrefix + below)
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
