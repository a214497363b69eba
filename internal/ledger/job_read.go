package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// key moves as a job ends and as its output goes, so that open jobs and outputs are each listed without the rest.
func (j Job) key() string {
	switch {
	case j.IsSlice():
		return sliceJobPrefix + string(j.ID)
	case !j.State.Ended():
		return openPrefix + string(j.ID)
	case j.Life(j.Attempt) == Kept:
		return keptPrefix + string(j.ID)
	}
	return overPrefix + string(j.ID)
}

// jobKeys are the places where a job may be. It is in one at most. The first recordPlaces
// hold its record, and the last says that it has been forgotten.
func jobKeys(id tabledb.JobID) []string {
	return []string{openPrefix + string(id), keptPrefix + string(id), overPrefix + string(id), tabledb.GonePrefix + string(id)}
}

const recordPlaces = 3

func decodeJob(stored *mvccpb.KeyValue) (j Job, err error) {
	if err = kv.Decode(stored.Value, &j); errors.Is(err, core.ErrUndecodable) {
		return Job{}, fmt.Errorf("job %s: %w; an administrator can remove it with `braid drop %[1]s`", path.Base(string(stored.Key)), err)
	}
	if j.FourLimits != [4]int64{} {
		copy(j.Limits[:], j.FourLimits[:])
		clear(j.FourLimits[:])
	}
	if j.State == Waiting {
		j.revision = stored.ModRevision
	}
	if j.Unsettled {
		j.unsettledAt = stored.ModRevision
	}
	if j.Seq == 0 {
		j.Seq = stored.CreateRevision
	}
	return j, err
}

// findJob reads and guards a job's record.
func (t *txn) findJob(id tabledb.JobID) (j Job, found, expired bool, err error) {
	if id.IsSlice() {
		return findSliceJob(t, id)
	}
	kvs, err := t.Peek(jobKeys(id)...)
	if err != nil {
		return Job{}, false, false, err
	}
	return jobAmong(t, kvs)
}

// jobAmong is findJob for one who has read the jobKeys.
func jobAmong(t *txn, kvs []*mvccpb.KeyValue) (j Job, found, expired bool, err error) {
	stored := cmp.Or(kvs[:recordPlaces]...)
	if stored == nil {
		return Job{}, false, kvs[recordPlaces] != nil, nil
	}
	t.Guard(string(stored.Key), stored.ModRevision)
	j, err = decodeJob(stored)
	return j, true, false, err
}

func (t *txn) job(id tabledb.JobID) (Job, error) {
	j, found, _, err := t.findJob(id)
	if err == nil && !found {
		err = fmt.Errorf("job %s: %w", id, core.ErrNotFound)
	}
	return j, err
}

// openJobs lists the jobs that are waiting or running. Whoever deletes what no job reads must give passOverNone.
func (t *txn) openJobs(excused func(key string, err error) bool) ([]Job, error) {
	kvs, err := t.List(openPrefix)
	if err != nil {
		return nil, err
	}
	jobs, err := decodeJobs(kvs, excused)
	slices.SortFunc(jobs, bySeq)
	return jobs, err
}

// decodeJobs is for listings. It leaves out the keys that are absent.
func decodeJobs(kvs []*mvccpb.KeyValue, excused func(key string, err error) bool) (jobs []Job, err error) {
	for _, stored := range kvs {
		if stored == nil {
			continue
		}
		if j, err := decodeJob(stored); err == nil {
			jobs = append(jobs, j)
		} else if !excused(string(stored.Key), err) {
			return nil, err
		}
	}
	return jobs, nil
}

// Job reads one job. Finished is final, so a finished job is read even when the
// ledger has no leader; it may then not show that its output was just dropped.
func (l *Ledger) Job(ctx context.Context, id tabledb.JobID) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) {
		if t.Doubted {
			local := wrap(l, t.Txn.Local())
			if j, err := local.job(id); err == nil && j.State == Finished {
				if j.Unsettled && l.AwaitSecondSiteAt(t.Ctx, j.unsettledAt) != nil {
					return j, nil
				}
				return j.settled(), nil // the site that would take the mark off may be lost
			}
		}
		return t.job(id)
	})
}

// Jobs lists all jobs that have not expired, the oldest first. It reads the whole history, so
// what is done often uses OpenJobs, KeptJobs, RecentJobs or FindJobs.
func (l *Ledger) Jobs(ctx context.Context) ([]Job, error) { return l.FindJobs(ctx, JobSearch{}) }

// JobToRead reads a job in order to give out its output, and so must know of any drop.
func (l *Ledger) JobToRead(ctx context.Context, id tabledb.JobID) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) { return t.job(id) })
}

// FinalStatus reads what a finished job's driver had to say. A large job's detail is in its manifest's file.
// If that has been dropped or is out of reach, this gives the short form.
func (l *Ledger) FinalStatus(ctx context.Context, j Job, inDetail bool) (finalStatus []byte, err error) {
	if j.State != Finished {
		return nil, fmt.Errorf("story of job %s (%s): %w", j.ID, j.State, core.ErrNotFound)
	}
	if j.Output.FinalStatus == (core.Blob{}) { // a statement that ran no query
		return nil, nil
	}
	if inDetail {
		if m, _ := l.Manifest(ctx, j); len(m.Detail) > 0 {
			return m.Detail, nil
		}
	}
	err = l.ReadBlob(ctx, j.Attempt, j.Output.FinalStatus, &finalStatus)
	return finalStatus, err
}

// WaitJob returns a job once it has ended and is Settled. It costs no wide-area round trip at a
// site with a voter.
func (l *Ledger) WaitJob(ctx context.Context, id tabledb.JobID) (Job, error) {
	for {
		var seen int64
		j, err := view(ctx, l.Local(), func(t *txn) (Job, error) {
			j, err := t.job(id)
			seen = t.Revision
			return j, err
		})
		if err == nil && j.State.Ended() && j.State != Finished {
			j, err = l.Job(ctx, id) // this voter may not have heard of a retry yet
		}
		if err != nil {
			return j, err
		}
		if j.State.Ended() {
			return l.Settled(ctx, j)
		}
		// The end that wakes it may be an earlier attempt's, so the job is read again.
		l.Store.Watch(ctx, j.key(), seen, func(e *clientv3.Event) bool { return e.Type == mvccpb.DELETE || j.IsSlice() })
	}
}

// Follow calls back with every job that has not ended, and then with each new
// record of any job, even a slice's, until the context ends. A job that it has shown is shown
// again when it ends. Records may repeat, but one job's never go back to an
// earlier epoch while it runs. The callback must not block.
//
// Before is set for the records that were there when it began.
func (l *Ledger) Follow(ctx context.Context, each func(j Job, before bool)) {
	before := true
	open := map[tabledb.JobID]Job{}
	show := func(j Job) {
		if was, ok := open[j.ID]; ok && j.Epoch < was.Epoch {
			return
		}
		open[j.ID] = j
		if j.State.Ended() {
			delete(open, j.ID)
		}
		each(j, before)
	}
	var seen int64
	for ctx.Err() == nil {
		jobs, err := view(ctx, l.Local(), func(t *txn) ([]Job, error) {
			jobs, err := t.openAndEnded(open)
			if err == nil && t.Revision < seen {
				return nil, kv.Unanswered{Err: fmt.Errorf("the voter is at revision %d, behind %d", t.Revision, seen)}
			}
			seen = max(seen, t.Revision)
			return jobs, err
		})
		if err != nil {
			slog.Debug("ledger: follow jobs", "err", err)
			ctxtime.Sleep(ctx, kv.RewatchPause)
			continue
		}
		for _, j := range jobs {
			show(j)
		}
		before = false
		l.Store.Watch(ctx, jobPrefix, seen, func(e *clientv3.Event) bool {
			seen = e.Kv.ModRevision
			if j, err := decodeJob(e.Kv); e.Type == mvccpb.PUT && err == nil {
				show(j)
			} else if was := open[tabledb.JobID(path.Base(string(e.Kv.Key)))]; e.Type == mvccpb.DELETE && was.IsSlice() {
				show(was.forgotten())
			}
			return false
		})
	}
}

// forgotten stands for the last record of an open job, which has been deleted.
func (j Job) forgotten() Job {
	j, _ = j.Cancel("its record has expired", j.Now)
	return j
}

// openAndEnded lists the open jobs, and those of wereOpen that have ended since.
func (t *txn) openAndEnded(wereOpen map[tabledb.JobID]Job) ([]Job, error) {
	jobs, err := t.openJobs(kv.PassOver)
	if err != nil {
		return nil, err
	}
	hidden, err := openSliceJobs(t)
	if err != nil {
		return nil, err
	}
	jobs = append(jobs, hidden...)
	still := map[tabledb.JobID]bool{}
	for _, j := range jobs {
		still[j.ID] = true
	}
	for id, was := range wereOpen {
		if still[id] {
			continue
		}
		j, found, _, err := t.findJob(id)
		if kv.PassOver(string(id), err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if !found {
			j = was.forgotten()
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}
