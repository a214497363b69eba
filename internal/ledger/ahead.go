package ledger

// This file lets work begin beside the write that submits its job.
//
// That write names the attempt, and applies only if the input is still as it was read. So the attempt is either recorded with
// the very pin that was worked on, or never. In the second case rule 6 still wants the ledger's word before a file is deleted.
// If the job is recorded with another attempt, its record says that this one is dead. Otherwise Disown does.

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// disownedKey is forgotten with the answers of calls, long after every site has looked.
func disownedKey(attempt piece.Owner) string {
	return core.AnsweredPrefix + "disowned/" + string(attempt)
}

// originMark ends the name of each attempt that may begin ahead of its record. No nonce has its first character.
func originMark(l *Ledger) string {
	origin := l.Voters.OriginID()
	return "0" + hex.EncodeToString(origin[:4])
}

// WasSubmittedTo reports whether only this ledger can have recorded an attempt, so that whoever finds its files may Disown it.
// Any other attempt that the ledger has not heard of may be an output that a restore has forgotten.
func WasSubmittedTo(l *Ledger, attempt piece.Owner) bool {
	_, isAttempt := tabledb.JobOf(attempt)
	return isAttempt && strings.HasSuffix(string(attempt), originMark(l))
}

// Disown makes an attempt dead for good, unless its job has been recorded, or may have been before a restore.
// A submission that is still on its way gets another attempt.
func Disown(ctx context.Context, l *Ledger, attempt piece.Owner) error {
	if fate, err := l.Fate(ctx, attempt); err != nil || fate.Life != Unknown || !WasSubmittedTo(l, attempt) {
		return err
	}
	id, _ := tabledb.JobOf(attempt)
	return l.update(ctx, func(t *txn) error {
		absent := []core.Premise{{Key: disownedKey(attempt), Sets: true}}
		for _, key := range jobKeys(id) {
			absent = append(absent, core.Premise{Key: key})
		}
		hold, err := premisesHold(t, absent)
		if hold {
			guardPremises(t, absent)
		}
		return err
	})
}

// lifeWithoutJob is that of an attempt whose job has no record.
func lifeWithoutJob(t *txn, attempt piece.Owner) (Life, error) {
	if disowned, err := t.Get(disownedKey(attempt), new(bool)); !disowned || err != nil {
		return Unknown, err
	}
	return Dead, nil
}

// pinning gives the guards and writes that pin a new job in the write that records it. It gives nil if an output is not there to be pinned.
func pinning(ctx context.Context, l *Ledger, job *Job, tables []tabledb.Table) (*kv.Txn, error) {
	for name := range job.Inputs {
		if !slices.ContainsFunc(tables, func(t tabledb.Table) bool { return t.Name == name && t.IsOutput() }) {
			return nil, nil
		}
	}
	pin, err := view(ctx, l.Local(), func(t *txn) (*kv.Txn, error) {
		t.Guard(disownedKey(job.Attempt), 0)
		for _, table := range tables {
			if !table.IsOutput() {
				t.GuardTables([]tabledb.Table{table})
			} else if err := pinOutput(t, *job, table); err != nil {
				return nil, err
			}
		}
		base, err := baseVersion(t, Job{Spec: job.Spec, Pin: tabledb.PinsOf(tables)})
		if job.BaseVersion = base; err != nil {
			return nil, err
		}
		regions, err := regionsOf(t, tabledb.PinsOf(tables))
		job.Regions = regions
		return t.Txn, err
	})
	if errors.Is(err, core.ErrChanged) {
		return nil, nil
	}
	return pin, err
}
