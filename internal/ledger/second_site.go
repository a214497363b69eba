package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
)

// Reported is the job as users are told of it.
func (j Job) Reported() Job {
	if j.Asking && j.State == Running {
		j.State = Waiting
	}
	if j.Unsettled {
		j.State, j.Ended, j.Output = Running, time.Time{}, Output{}
		j.Reason = "its work is done, and waits until a second site has the record of that; see `braid doctor`"
	}
	return j
}

// Settled waits until a job may be reported as it is, and returns it without the mark.
func (l *Ledger) Settled(ctx context.Context, j Job) (Job, error) {
	if !j.Unsettled {
		return j, nil
	}
	var err error
	if j.unsettledAt != 0 {
		err = l.AwaitSecondSiteAt(ctx, j.unsettledAt)
	} else { // it comes from the write itself, not from a read
		err = l.AwaitSecondSite(ctx)
	}
	if err != nil {
		return j, fmt.Errorf("job %s: %w", j.ID, err)
	}
	// The record is safe now, whether or not this write is made. It lets others say so without asking again.
	ctx, cancel := context.WithTimeout(ctx, core.UnmarkWithin)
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
	local.Store.Idle = true
	for ctx.Err() == nil {
		var seen int64
		jobs, err := view(ctx, local, func(t *txn) ([]Job, error) {
			listed, err := t.Keys(core.UnsettledPrefix)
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
		local.Store.Watch(ctx, core.UnsettledPrefix, seen, func(e *clientv3.Event) bool { return e.Type == mvccpb.PUT })
	}
}
