package ledger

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

	"braid/internal/piece"
)

// An interruption is what is remembered of a load while its splits are kept.
type interruption struct {
	Site piece.Site
	At   time.Time

	key string
}

func interruptedKey(table string, load piece.Owner) string {
	return interruptedPrefix + table + "/" + string(load)
}

// OfOneTable reports whether two owners are loads of the same table.
func OfOneTable(a, b piece.Owner) bool {
	first, isLoad := parseLoad(a)
	second, alsoLoad := parseLoad(b)
	return isLoad && alsoLoad && first == second
}

// AbandonLoad makes a load dead for good, so that its splits are deleted. A load
// that has been committed stays as it is.
func (l *Ledger) AbandonLoad(ctx context.Context, id piece.Owner) error {
	return l.giveUp(ctx, id, false, false)
}

// InterruptLoad is AbandonLoad, but keeps the splits if the load is resumable and no other has brought its files.
func (l *Ledger) InterruptLoad(ctx context.Context, id piece.Owner) error {
	return l.giveUp(ctx, id, true, false)
}

// ExpireLoad is InterruptLoad for a loader that has gone silent. That one probably failed long ago,
// so it owes nothing that a repeat has made good since.
func (l *Ledger) ExpireLoad(ctx context.Context, id piece.Owner) error {
	return l.giveUp(ctx, id, true, true)
}

func (l *Ledger) giveUp(ctx context.Context, id piece.Owner, keep, silent bool) error {
	table, ok := parseLoad(id)
	if !ok {
		return fmt.Errorf("%w: %q is not a load", ErrInvalid, id)
	}
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(table)
		load, found := h.load(id)
		if err != nil || !found || load.Since != 0 {
			return err
		}
		t.dismiss(h, load, load.Began)
		if load.Announces && h.hasBegun(load) || h.wasRerun(load) { // then no job need wait for this one
			t.extend(h.head)
			return nil
		}
		if keep && load.Pending != nil && load.Pending.Resumable {
			kept := interruption{Site: load.Site}
			if kept.At, err = t.stamp(time.Now()); err != nil {
				return err
			}
			t.put(interruptedKey(table, id), kept)
		}
		if silent {
			load = load.unrepeated()
		}
		if load.Announces { // it may have been recorded between a success's read and its write
			if load, err = t.lessMadeGood(h, load); err != nil {
				return err
			}
		}
		if load.Healed { // jobs that need the lost rows fail anyway, and those may turn up
			t.extend(h.head)
		} else {
			t.extend(h.withSetback(load.setback()))
		}
		return nil
	})
}

// wasRerun reports whether another load has brought an open load's files since it began.
func (h history) wasRerun(open Load) bool {
	return open.Pending != nil && slices.ContainsFunc(h.latest().Loads, func(other Load) bool {
		return other.Site == open.Site && other.Since > open.Pending.Checked && other.Brings(open.Files)
	})
}

// ReleaseInterrupted lets go of the splits of a site's interrupted load, if they are still kept.
func (l *Ledger) ReleaseInterrupted(ctx context.Context, id piece.Owner, site piece.Site) error {
	table, _ := parseLoad(id)
	return l.update(ctx, func(t *txn) error {
		var kept interruption
		found, err := t.get(interruptedKey(table, id), &kept)
		if found && err == nil && kept.Site == site {
			t.delete(interruptedKey(table, id))
		}
		return err
	})
}

// ExpireInterrupted lets go of the splits of loads that were interrupted before a time.
func (l *Ledger) ExpireInterrupted(ctx context.Context, before time.Time) error {
	return l.updateIfDue(ctx, func(t *txn) error {
		all, err := t.interruptions("")
		for _, kept := range all {
			if kept.At.Before(before) && len(t.writes) < buriedAtOnce {
				t.delete(kept.key)
			}
		}
		return err
	})
}

// releaseInterrupted lets go of the splits of all of a table's interrupted loads.
func (t *txn) releaseInterrupted(h history) error {
	all, err := t.interruptions(h.id + "/")
	for _, kept := range all[:min(len(all), buriedAtOnce)] { // any others expire
		t.delete(kept.key)
	}
	return err
}

// interruptions takes a record that cannot be read for one that has long expired.
func (t *txn) interruptions(below string) (all []interruption, err error) {
	kvs, err := t.list(interruptedPrefix + below)
	for _, kv := range kvs {
		var kept interruption
		if decode(kv.Value, &kept) != nil {
			kept = interruption{}
		}
		kept.key = string(kv.Key)
		all = append(all, kept)
	}
	return all, err
}
