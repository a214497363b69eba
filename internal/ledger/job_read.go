package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// key moves as a job ends and as its output goes, so that open jobs and outputs are each listed without the rest.
func (j Job) key() string {
	switch {
	case !j.State.Ended():
		return openPrefix + string(j.ID)
	case j.Life(j.Attempt) == Kept:
		return keptPrefix + string(j.ID)
	}
	return overPrefix + string(j.ID)
}

// jobKeys are the places where a job may be. It is in one at most. The first recordPlaces
// hold its record, and the last says that it has been forgotten.
func jobKeys(id JobID) []string {
	return []string{openPrefix + string(id), keptPrefix + string(id), overPrefix + string(id), gonePrefix + string(id)}
}

const recordPlaces = 3

// nameValue sorts by age, so that etcd can tell the newer job without a read.
func (j Job) nameValue() string {
	return Stored(namePrefix+j.Name, fmt.Appendf(nil, "%016x %s", j.Seq, j.ID))
}

func named(value []byte) JobID {
	_, id, _ := strings.Cut(string(content(value)), " ")
	return JobID(id)
}

func decodeJob(kv *mvccpb.KeyValue) (j Job, err error) {
	err = decode(kv.Value, &j)
	if j.State == Waiting {
		j.revision = kv.ModRevision
	}
	if j.Unsettled {
		j.unsettledAt = kv.ModRevision
	}
	if j.Seq == 0 {
		j.Seq = kv.CreateRevision
	}
	return j, err
}

// findJob reads and guards a job's record.
func (t *txn) findJob(id JobID) (j Job, found, expired bool, err error) {
	kvs, err := t.peek(jobKeys(id)...)
	if err != nil {
		return Job{}, false, false, err
	}
	kv := cmp.Or(kvs[:recordPlaces]...)
	if kv == nil {
		return Job{}, false, kvs[recordPlaces] != nil, nil
	}
	t.guard(string(kv.Key), kv.ModRevision)
	if j, err = decodeJob(kv); errors.Is(err, ErrUndecodable) {
		err = fmt.Errorf("job %s: %w; an administrator can remove it with `braid drop %[1]s`", id, err)
	}
	return j, true, false, err
}

func (t *txn) job(id JobID) (Job, error) {
	j, found, _, err := t.findJob(id)
	if err == nil && !found {
		err = fmt.Errorf("job %s: %w", id, ErrNotFound)
	}
	return j, err
}

func (t *txn) jobs(prefix string) ([]Job, error) {
	kvs, err := t.list(prefix)
	if err != nil {
		return nil, err
	}
	jobs, err := decodeJobs(kvs)
	slices.SortFunc(jobs, bySeq)
	return jobs, err
}

// decodeJobs is for listings. It leaves out the keys that are absent.
func decodeJobs(kvs []*mvccpb.KeyValue) (jobs []Job, err error) {
	for _, kv := range kvs {
		if kv == nil {
			continue
		}
		if j, err := decodeJob(kv); err == nil {
			jobs = append(jobs, j)
		} else if !passOver(string(kv.Key), err) {
			return nil, err
		}
	}
	return jobs, nil
}

// Job reads one job. Finished is final, so a finished job is read even when the
// ledger has no leader; it may then not show that its output was just dropped.
func (l *Ledger) Job(ctx context.Context, id JobID) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) {
		if t.doubted {
			local := *t
			local.fresh = false
			if j, err := local.job(id); err == nil && j.State == Finished {
				if j.Unsettled && l.awaitSecondSite(t.ctx, j.unsettledAt) != nil {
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
func (l *Ledger) JobToRead(ctx context.Context, id JobID) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) { return t.job(id) })
}

// Output finds the finished job whose output has the name.
func (l *Ledger) Output(ctx context.Context, name string) (Job, error) {
	return view(ctx, l, func(t *txn) (Job, error) {
		kvs, err := t.peek(namePrefix + name)
		if err != nil {
			return Job{}, err
		}
		if kvs[0] == nil {
			return Job{}, fmt.Errorf("output %q: %w", name, ErrNotFound)
		}
		return t.job(named(kvs[0].Value))
	})
}

// Story reads what a finished job's driver had to say. A large job's detail is in its manifest's file.
// If that has been dropped or is out of reach, this gives the short form.
func (l *Ledger) Story(ctx context.Context, j Job, inDetail bool) (story []byte, err error) {
	if j.State != Finished {
		return nil, fmt.Errorf("story of job %s (%s): %w", j.ID, j.State, ErrNotFound)
	}
	if j.Output.Story == (Blob{}) { // a statement that ran no query
		return nil, nil
	}
	if inDetail {
		if m, _ := l.Manifest(ctx, j); len(m.Detail) > 0 {
			return m.Detail, nil
		}
	}
	err = l.readBlob(ctx, j.Attempt, j.Output.Story, &story)
	return story, err
}

// WaitJob returns a job once it has ended and is Settled. It costs no wide-area round trip at a
// site with a voter.
func (l *Ledger) WaitJob(ctx context.Context, id JobID) (Job, error) {
	for {
		var seen int64
		j, err := view(ctx, l.Local(), func(t *txn) (Job, error) {
			j, err := t.job(id)
			seen = t.revision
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
		l.watch(ctx, openPrefix+string(id), seen, func(e *clientv3.Event) bool { return e.Type == mvccpb.DELETE })
	}
}

// Follow calls back with every job that has not ended, and then with each new
// record of any job, until the context ends. A job that it has shown is shown
// again when it ends. Records may repeat, but one job's never go back to an
// earlier epoch while it runs. The callback must not block.
//
// Before is set for the records that were there when it began.
func (l *Ledger) Follow(ctx context.Context, each func(j Job, before bool)) {
	before := true
	open := map[JobID]Job{}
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
			if err == nil && t.revision < seen {
				return nil, unanswered{fmt.Errorf("the voter is at revision %d, behind %d", t.revision, seen)}
			}
			seen = max(seen, t.revision)
			return jobs, err
		})
		if err != nil {
			slog.Debug("ledger: follow jobs", "err", err)
			pause(ctx, rewatchPause)
			continue
		}
		for _, j := range jobs {
			show(j)
		}
		before = false
		l.watch(ctx, jobPrefix, seen, func(e *clientv3.Event) bool {
			seen = e.Kv.ModRevision
			if j, err := decodeJob(e.Kv); e.Type == mvccpb.PUT && err == nil {
				show(j)
			}
			return false
		})
	}
}

// openAndEnded lists the open jobs, and those of wereOpen that have ended since.
func (t *txn) openAndEnded(wereOpen map[JobID]Job) ([]Job, error) {
	jobs, err := t.jobs(openPrefix)
	if err != nil {
		return nil, err
	}
	still := map[JobID]bool{}
	for _, j := range jobs {
		still[j.ID] = true
	}
	for id, was := range wereOpen {
		if still[id] {
			continue
		}
		j, found, _, err := t.findJob(id)
		if passOver(string(id), err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if !found {
			j, _ = was.Cancel("its record has expired", was.Now)
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}
