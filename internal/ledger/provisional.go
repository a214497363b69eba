package ledger

// This file records how a job's pin becomes final, or is dropped. A site that was cut off may have loads to tell of that the pin
// could not show. So a pin is provisional until the job's sites have answered, and nobody is told of it before. See driver/owed.go.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// LateNews names the tables of which the ledger has learnt something that a job's pin may not show.
type LateNews struct {
	// Delayed have had a delayed notice that the job has not acted on. Failed have had a load fail since their pinned versions.
	Delayed, Failed []string
	// Revision is that of the newest of those notices.
	Revision int64
}

// noticesSeen is the revision up to which the job's gate is sure to have seen all delayed notices.
func (j Job) noticesSeen() int64 { return max(j.Seq, j.NoticesSeen) }

// AwaitsNoticesTo is the latest tabledb.Notice.Due that concerns a pinned job. It stays as it was when a delayed notice drops the pin,
// or a ledger that is slow to take notices would have the job start again and again.
func (j Job) AwaitsNoticesTo() int64 {
	due := j.Seq
	for _, pin := range j.Pin {
		due = max(due, pin.Version)
	}
	return cmp.Or(j.NoticesDue, due)
}

// ToldLate looks for delayed notices of some sites that concern a job, and for failed loads of any site. It goes by the ledger's revisions, so no clock matters.
func (l *Ledger) ToldLate(ctx context.Context, j Job, tables []string, sites []piece.Site) (LateNews, error) {
	pinned := map[string]int64{}
	for _, pin := range j.Pin {
		pinned[tabledb.TableID(pin.Table)] = pin.Version
	}
	var keys []string
	for _, table := range tables {
		keys = append(keys, tabledb.FailedKey(tabledb.TableID(table)))
		for _, site := range sites {
			keys = append(keys, tabledb.DelayedKey(tabledb.TableID(table), site))
		}
	}
	return view(ctx, l, func(t *txn) (news LateNews, _ error) {
		read, perTable := 0, 1+len(sites)
		for batch := range slices.Chunk(keys, kv.RecordsPerRead) {
			kvs, err := t.Peek(batch...)
			if err != nil {
				return news, err
			}
			for _, stored := range kvs {
				table, isFailure, written := tables[read/perTable], read%perTable == 0, stored.GetModRevision()
				if isFailure && written > pinned[tabledb.TableID(table)] {
					news.Failed = append(news.Failed, table)
				} else if !isFailure && tabledb.DelayedBetween(*t.CoreTxn.Txn, stored, j.noticesSeen(), j.AwaitsNoticesTo()) {
					news.Delayed, news.Revision = slices.Compact(append(news.Delayed, table)), max(news.Revision, written)
				}
				read++
			}
		}
		return news, nil
	})
}

// guardUndelayed does for a write what ToldLate does, and for all sites. It gives ErrChanged if ToldLate may have news of one of the tables.
func guardUndelayed(t *txn, j Job, tables []string) error {
	for _, table := range tables {
		prefix := tabledb.DelayedKey(tabledb.TableID(table), "")
		late, err := t.Keys(prefix, clientv3.WithMinModRev(j.noticesSeen()+1))
		if err != nil {
			return err
		} else if len(late.Kvs) > 0 {
			return fmt.Errorf("a site has told late of table %s, which may have %w", table, core.ErrChanged)
		}
		t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(prefix), "<", j.noticesSeen()+1).WithPrefix())
	}
	return nil
}

// isProvisional reports whether a pin that is being made must wait for the answers of sites. Nothing can be loaded into an output.
// A job that keeps an earlier pin has been reported as running, and must never drop its input again.
func (j Job) isProvisional() bool {
	return len(j.Kept) == 0 && !j.IsSlice() && slices.ContainsFunc(j.Pin, func(p tabledb.Pin) bool { return p.Reading == nil })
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
	// Heard has sites whose delayed notices the ledger has by now.
	Heard []piece.Site
	// NoticesSeen is the Revision of the LateNews that is the reason, if any is.
	NoticesSeen int64
	// Failure is why the work on a provisional pin has failed, if it has.
	Failure string
	// Relists says that converted rows of attached files are lost.
	Relists bool
}

// mostInquiries bounds how often a job that drops its pin asks all its sites again. After that each site's last answer stands,
// so that loads which never stop failing, or coming late, cannot keep the job from running.
const mostInquiries = 16

// StartOver is a driver's own Retry. It drops a provisional pin whole. A job whose pin was final holds on to its loaded tables
// until it is pinned again. It gives ErrFenced, so it never revives a job that was cancelled.
func (l *Ledger) StartOver(ctx context.Context, attempt piece.Owner, epoch int64, why Restart) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		if err := j.drivenBy(attempt, epoch); err != nil {
			return j, err
		}
		next, err := j.Retry(j.Driver, tabledb.Nonce(), l.Now())
		if next.Rereads, next.Relists = j.Rereads, j.Relists; why.Relists {
			next.Relists++
		}
		if next.Heard = j.hearing(why.Heard); len(why.Heard) > 0 || why.Failure != "" {
			next.Rereads++
		}
		if expected := j.Provisional && len(why.Heard) > 0; why.Warning != "" && !expected {
			next.Warnings = append(slices.Clip(j.Warnings), why.Warning)
		}
		if j.Provisional {
			next.FailedAhead = why.Failure[:min(len(why.Failure), maxReason)]
			if next.NoticesSeen = max(j.NoticesSeen, why.NoticesSeen); j.Rereads < mostInquiries {
				next.Heard = nil // it may now wait for hours, and a site may be cut off meanwhile
			}
			if len(why.Outdated) > 0 {
				next.NoticesDue = j.AwaitsNoticesTo()
			}
		} else if !j.HasOldPin() {
			next.Kept, next.Outdated = slices.DeleteFunc(slices.Clone(j.Pin), func(p tabledb.Pin) bool { return p.Reading != nil }), why.Outdated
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
func (j Job) Saw(load tabledb.Load, pin tabledb.Pin) []string {
	for _, addition := range j.Added[pin.Table] {
		if slices.ContainsFunc(addition.Loads, load.AnswersTo) {
			pin.Version = addition.Version
		}
	}
	return load.SeenBy(pin)
}
