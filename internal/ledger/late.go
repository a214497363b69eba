package ledger

import (
	"context"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// This file records what a job waited for, and what it ran without.

// Warn adds to a waiting attempt's warnings those that have come since the job was submitted, and withdraws those that have become untrue.
func (l *Ledger) Warn(ctx context.Context, attempt piece.Owner, epoch int64, warnings []string, untrue ...string) (Job, error) {
	return l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		err := j.drivenBy(attempt, epoch)
		if err == nil && j.State == Waiting {
			j.Warnings = slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.Warnings, warnings))))
			j.Warnings = slices.DeleteFunc(j.Warnings, func(w string) bool { return slices.Contains(untrue, w) })
		}
		return j, err
	})
}

// partialOf lists what a job runs without: what it goes without itself, and what
// the jobs whose outputs it reads went without.
func partialOf(own []tabledb.Shortfall, tables []tabledb.Table) []tabledb.Shortfall {
	for _, table := range tables {
		own = withShortfalls(own, table.Partial)
	}
	return own
}

// withShortfalls keeps one entry for a site and a table, or a job that reads its own last run would gain some every night.
func withShortfalls(all, more []tabledb.Shortfall) []tabledb.Shortfall {
	for _, s := range more {
		if !slices.ContainsFunc(all, func(known tabledb.Shortfall) bool { return known.Table == s.Table && known.Site == s.Site }) {
			all = append(slices.Clip(all), tabledb.Shortfall{Table: s.Table, Site: s.Site, Why: s.Why})
		}
	}
	return all
}

// OlderThan reports whether the table was read before a waiting job's record was
// written, or from a voter that had not heard of that yet. If not, it has every
// load that began before the job's submission or retry.
func OlderThan(t tabledb.Table, j Job) bool {
	return t.Reading == nil && !t.Kept && t.ReadAt < j.revision
}

// checkPin gives ErrChanged unless a job may pin the table as it was read, and
// guards what shows that.
//
// A version that is no longer the latest will do, on two conditions. It is no
// older than the job, so it has all that was loaded before the job. And the table
// has only been added to since, so none of the version's splits can have been
// judged dead before the pin is there to hold them. Demanding the latest would let
// loads that never stop overtake the pin again and again.
func (t *txn) checkPin(j Job, table tabledb.Table) error {
	id, changed := tabledb.TableID(table.Name), fmt.Errorf("pin table %s: %w", table.Name, core.ErrChanged)
	if OlderThan(table, j) {
		kvs, err := t.Peek(tabledb.VersionPrefix + id)
		if t.Guard(tabledb.VersionPrefix+id, table.Version); err != nil || kvs[0].GetModRevision() == table.Version {
			return err
		}
		return changed
	}
	kvs, err := t.Peek(tabledb.RevisedPrefix + id)
	if err != nil {
		return err
	}
	revised := kvs[0].GetModRevision()
	if t.Guard(tabledb.RevisedPrefix+id, revised); revised > table.ReadAt {
		return changed
	}
	return nil
}
