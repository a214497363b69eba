package ledger

// This file records how a job's pin becomes final, or is dropped. A site that was cut off may have loads to tell of that the pin
// could not show. So a pin is provisional until the job's sites have answered, and nobody is told of it before. See driver/owed.go.

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// delayedKey is written with every delayed notice of a site's. Only its revision counts.
func delayedKey(table string, site piece.Site) string {
	return delayedPrefix + table + "/" + string(site)
}

// noteDelay follows the recording of a delayed notice, even of one that said nothing new: its command, or a repeat of that, may have
// overtaken it, and have brought rows that a job should have waited for. It neither writes nor guards the table, or
// a backlog of notices and the table's loaders would keep undoing each other's writes.
func (l *Ledger) noteDelay(ctx context.Context, n Notice) error {
	id := tableID(n.Table)
	if version, err := l.versionOf(ctx, id); err != nil || version == 0 {
		return err
	}
	return l.update(ctx, func(t *txn) error {
		t.Put(delayedKey(id, n.Loader.Site()), true)
		return nil
	})
}

// ToldLate lists those of a job's tables of which any of some sites has delivered a delayed notice since the job was submitted.
// It goes by the ledger's revisions, so no clock matters.
func (l *Ledger) ToldLate(ctx context.Context, j Job, tables []string, sites []piece.Site) ([]string, error) {
	var keys []string
	for _, table := range tables {
		for _, site := range sites {
			keys = append(keys, delayedKey(tableID(table), site))
		}
	}
	return view(ctx, l, func(t *txn) (late []string, _ error) {
		read := 0
		for batch := range slices.Chunk(keys, kv.RecordsPerRead) {
			kvs, err := t.Peek(batch...)
			if err != nil {
				return nil, err
			}
			for _, stored := range kvs {
				if stored.GetModRevision() > j.Seq {
					late = append(late, tables[read/len(sites)])
				}
				read++
			}
		}
		return slices.Compact(late), nil
	})
}

// guardUndelayed does for a write what ToldLate does, and for all sites. It gives ErrChanged if any has told late of one of the tables.
func guardUndelayed(t *txn, j Job, tables []string) error {
	for _, table := range tables {
		prefix := delayedKey(tableID(table), "")
		late, err := t.Keys(prefix, clientv3.WithMinModRev(j.Seq+1))
		if err != nil {
			return err
		} else if len(late.Kvs) > 0 {
			return fmt.Errorf("a site has told late of table %s, which may have %w", table, ErrChanged)
		}
		t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", j.Seq+1).WithPrefix())
	}
	return nil
}

// isProvisional reports whether a pin that is being made must wait for the answers of sites. Nothing can be loaded into an output.
// A job that keeps an earlier pin has been reported as running, and must never drop its input again.
func (j Job) isProvisional() bool {
	return len(j.Kept) == 0 && !j.IsSlice() && slices.ContainsFunc(j.Pin, func(p Pin) bool { return p.Reading == nil })
}

func (j Job) hearing(sites []piece.Site) []piece.Site {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.Heard, sites))))
}

// Hear adds to a running attempt's Heard. Final says that the job waits for no other site, and makes its pin final.
func (l *Ledger) Hear(ctx context.Context, attempt piece.Owner, epoch int64, sites []piece.Site, final bool) error {
	_, err := l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		err := j.drivenBy(attempt, epoch)
		if err == nil && j.State == Running {
			if j.Heard = j.hearing(sites); final {
				j.Provisional, j.FailedAhead = false, ""
			}
		}
		return j, err
	})
	return err
}

// A Restart is a driver's reason to start a job again.
type Restart struct {
	// Warning is for the user. It is left out if a site's answer drops a provisional pin, which is no trouble.
	Warning string
	// Outdated names the tables whose pinned versions will not do.
	Outdated []string
	// Heard has sites whose delayed notices the ledger has by now. None of them starts the job again.
	Heard []piece.Site
	// Failure is why the work on a provisional pin has failed, if it has.
	Failure string
}

// StartOver is a driver's own Retry. It drops a provisional pin whole. A job whose pin was final holds on to its loaded tables
// until it is pinned again. It gives ErrFenced, so it never revives a job that was cancelled.
func (l *Ledger) StartOver(ctx context.Context, attempt piece.Owner, epoch int64, why Restart) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		if err := j.drivenBy(attempt, epoch); err != nil {
			return j, err
		}
		next, err := j.Retry(j.Driver, nonce(), l.Now())
		if next.Heard = j.hearing(why.Heard); len(why.Heard) > 0 || why.Failure != "" {
			next.Rereads++
		}
		if expected := j.Provisional && len(why.Heard) > 0; why.Warning != "" && !expected {
			next.Warnings = append(slices.Clip(j.Warnings), why.Warning)
		}
		if j.Provisional {
			next.FailedAhead = why.Failure[:min(len(why.Failure), maxReason)]
		} else if !j.HasOldPin() {
			next.Kept, next.Outdated = slices.DeleteFunc(slices.Clone(j.Pin), func(p Pin) bool { return p.Reading != nil }), why.Outdated
		}
		return next, err
	})
}

// HasOldPin reports whether an open job's pin depends on fields that are no longer written. Its driver must drop that pin.
func (j Job) HasOldPin() bool { return len(j.Added)+len(j.Owed)+len(j.Clocks) > 0 }

// An Addition names loads that a job read besides the version that it had pinned, as a later version had them. See Job.Added.
type Addition struct {
	Version int64         `cbor:"Version"`
	Loads   []piece.Owner `cbor:"Loads,omitempty"`
}

// Saw lists those of a replaced load's partitions that the job had in one of its pins.
func (j Job) Saw(load Load, pin Pin) []string {
	for _, addition := range j.Added[pin.Table] {
		if slices.ContainsFunc(addition.Loads, load.AnswersTo) {
			pin.Version = addition.Version
		}
	}
	return load.SeenBy(pin)
}
