package ledger

// This file keeps a user from being told of a write that one site's loss could take.
//
// A write is committed once most voters have it. In a cluster of two sites, one has most voters, so it
// commits alone, even while the other is cut off. If it is then lost, an output's parts are at the second
// site, but no manifest names them.
//
// So a job that finishes in such a ledger is marked Unsettled, and is reported as still running. The mark
// is taken off once a member at another site has the write. It is in the record because a site must also know, after
// a restart and with the other site gone for good, which of its outputs it may report.

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/kv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// unmarkWithin outlasts a write over a slow link. After that, the site with most voters is taken to be down.
const unmarkWithin = 5 * time.Second

// Reported is the job as users are told of it.
func (j Job) Reported() Job {
	if j.Provisional && j.State == Running {
		j.State = Waiting
	}
	if j.Unsettled {
		j.State, j.Ended, j.Output = Running, time.Time{}, Output{}
		j.Reason = "its work is done, and waits until a second site has the record of that; see `braid doctor`"
	}
	return j
}

// AwaitSecondSite returns once every write that ended before the call would outlive any one site.
func (l *Ledger) AwaitSecondSite(ctx context.Context) error {
	if !l.voters.Lopsided() {
		return nil
	}
	revision, err := view(ctx, l.current(), func(t *txn) (int64, error) {
		_, err := t.Peek(unsettledPrefix) // any key tells the revision
		return t.Revision, err
	})
	if err != nil {
		return err
	}
	return l.awaitSecondSite(ctx, revision)
}

func (l *Ledger) awaitSecondSite(ctx context.Context, revision int64) error {
	if err := l.voters.AwaitSecondSite(ctx, revision); err != nil {
		return unsettledError{err}
	}
	return nil
}

// unsettledError is an ErrUnavailable that says what has happened so far.
type unsettledError struct{ cause error }

func (e unsettledError) Error() string {
	return "the change has been made, but only one site has the record of it, and would take that with it if it were lost; " +
		"bring the other site back, or remove it, and run the command again"
}

func (e unsettledError) Unwrap() []error { return []error{ErrUnavailable, e.cause} }

// Settled waits until a job may be reported as it is, and returns it without the mark.
func (l *Ledger) Settled(ctx context.Context, j Job) (Job, error) {
	if !j.Unsettled {
		return j, nil
	}
	var err error
	if j.unsettledAt != 0 {
		err = l.awaitSecondSite(ctx, j.unsettledAt)
	} else { // it comes from the write itself, not from a read
		err = l.AwaitSecondSite(ctx)
	}
	if err != nil {
		return j, fmt.Errorf("job %s: %w", j.ID, err)
	}
	// The record is safe now, whether or not this write is made. It lets others say so without asking again.
	ctx, cancel := context.WithTimeout(ctx, unmarkWithin)
	defer cancel()
	if _, err := l.change(ctx, j.ID, func(_ *txn, j Job) (Job, error) { return j.settled(), nil }); err != nil {
		slog.Debug("ledger: record that a second site has a job", "job", j.ID, "err", err)
	}
	return j.settled(), nil
}

func (j Job) settled() Job {
	j.Unsettled, j.unsettledAt = false, 0
	return j
}

// SettleJobs calls Settled for each job that needs it, until the context ends. It is for those that nobody waits for.
func (l *Ledger) SettleJobs(ctx context.Context) {
	local := l.Local()
	local.store.Idle = true
	for ctx.Err() == nil {
		var seen int64
		jobs, err := view(ctx, local, func(t *txn) ([]Job, error) {
			listed, err := t.Keys(unsettledPrefix)
			if seen = t.Revision; err != nil {
				return nil, err
			}
			return t.jobsByID(idsOf(listed.Kvs))
		})
		for i := 0; i < len(jobs) && err == nil; i++ {
			_, err = l.Settled(ctx, jobs[i])
		}
		if err != nil || len(jobs) > 0 {
			ctxtime.Sleep(ctx, kv.RetryPause)
			continue
		}
		local.store.Watch(ctx, unsettledPrefix, seen, func(e *clientv3.Event) bool { return e.Type == mvccpb.PUT })
	}
}
