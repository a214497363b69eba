package ledger

// This file finds jobs without reading the whole history. Two indexes are written with the
// records that they point to, and are read by their keys alone:
//
//	named/<hash of name>/<job>           created with the job, so its revision is the job's Seq
//	ended/<time>/<outcome>/<attempt>     there while the job's last attempt has ended

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// dropped is the outcome of a finished job whose output is gone. The others are States.
const dropped State = "dropped"

func namedPrefixOf(name string) string { return namedPrefix + tabledb.TableID(name) + "/" }

func (j Job) namedKey() string { return namedPrefixOf(j.Name) + string(j.ID) }

func endedFrom(at time.Time) string { return endedPrefix + at.UTC().Format("20060102T150405") }

// endedKey is empty unless the job has ended.
func (j Job) endedKey() string {
	if j.ID == "" || !j.State.Ended() {
		return ""
	}
	outcome := j.State
	if j.Output.Dropped != "" {
		outcome = dropped
	}
	return path.Join(endedFrom(j.Ended), string(outcome), string(j.Attempt))
}

func parseEnded(stored *mvccpb.KeyValue) (outcome State, attempt piece.Owner) {
	rest, last := path.Split(string(stored.Key))
	return State(path.Base(rest)), piece.Owner(last)
}

// putJob writes a job's record and its entries in the indexes. Before is zero for a new job.
func (t *txn) putJob(before, after Job) {
	if after.IsSlice() {
		t.Put(after.key(), after)
		return
	}
	if before.ID == "" {
		t.Put(after.namedKey(), true)
	} else if before.key() != after.key() {
		t.Delete(before.key())
	}
	if was, is := before.endedKey(), after.endedKey(); was != is {
		if was != "" {
			t.Delete(was)
		}
		if is != "" {
			t.Put(is, true)
		}
	}
	if after.Unsettled {
		t.Put(core.UnsettledPrefix+string(after.ID), true)
	} else if before.Unsettled {
		t.Delete(core.UnsettledPrefix + string(after.ID))
	}
	t.Put(after.key(), after)
}

func (t *txn) deleteJob(j Job) {
	t.Delete(readPrefix + string(j.ID))
	t.Delete(j.key())
	t.Delete(j.namedKey())
	t.Delete(core.UnsettledPrefix + string(j.ID))
	t.Delete(j.endedKey())
}

// jobsByID reads the jobs that exist, in the order given.
func (t *txn) jobsByID(ids []tabledb.JobID) (jobs []Job, err error) {
	for batch := range slices.Chunk(ids, kv.RecordsPerRead) {
		var keys []string
		for _, id := range batch {
			keys = append(keys, jobKeys(id)[:recordPlaces]...)
		}
		kvs, err := t.Peek(keys...)
		if err != nil {
			return nil, err
		}
		found, err := decodeJobs(kvs, kv.PassOver)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, found...)
	}
	return jobs, nil
}

func idsOf(kvs []*mvccpb.KeyValue) []tabledb.JobID {
	ids := make([]tabledb.JobID, len(kvs))
	for i, stored := range kvs {
		ids[i] = tabledb.JobID(path.Base(string(stored.Key)))
	}
	return ids
}

func bySeq(a, b Job) int { return cmp.Compare(a.Seq, b.Seq) }

// A JobSearch picks jobs. Its zero value picks all.
type JobSearch struct {
	// Name picks the jobs whose names are equal to it in lower case.
	Name string
	// Where is tried on the jobs from the newest back, until Limit have passed.
	Where func(Job) bool
	Limit int
}

// FindJobs lists the newest jobs that a search picks, the oldest of them first. It reads no
// job from before those, so a search that finds its Limit costs the same on any night.
func (l *Ledger) FindJobs(ctx context.Context, search JobSearch) ([]Job, error) {
	return view(ctx, l, func(t *txn) (found []Job, err error) {
		if err := searchJobs(t, search, func(page []Job) { found = append(found, page...) }); err != nil {
			return nil, err
		}
		slices.Reverse(found)
		return found, nil
	})
}

// searchJobs reads a page of jobs at a time, from the newest back, and passes on those that the search picks.
func searchJobs(t *txn, search JobSearch, use func([]Job)) error {
	prefix := namedPrefix
	if search.Name != "" {
		prefix = namedPrefixOf(search.Name)
	}
	newestFirst, before, left := clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortDescend), int64(0), cmp.Or(search.Limit, math.MaxInt)
	for keys, atOnce := search.Limit, firstPage; ; keys *= 4 {
		listed, err := t.Keys(prefix, newestFirst, clientv3.WithLimit(int64(keys)), clientv3.WithMaxCreateRev(before))
		if err != nil {
			return err
		}
		for ids := idsOf(listed.Kvs); len(ids) > 0; {
			n := min(len(ids), atOnce)
			page, err := t.jobsByID(ids[:n])
			if err != nil {
				return err
			}
			ids, atOnce = ids[n:], pageAfter(page)
			page = slices.DeleteFunc(page, func(j Job) bool { return search.Where != nil && !search.Where(j) })
			use(page[:min(len(page), left)])
			if left -= len(page); left <= 0 {
				return nil
			}
		}
		if !listed.More {
			return nil
		}
		before = listed.Kvs[len(listed.Kvs)-1].CreateRevision - 1
	}
}

// OpenJobs lists the jobs that are waiting or running, the oldest first.
func (l *Ledger) OpenJobs(ctx context.Context) ([]Job, error) {
	return view(ctx, l, func(t *txn) ([]Job, error) { return t.openJobs(kv.PassOver) })
}

// RecentJobs lists the jobs that are open or have ended since a time. It also gives the revision
// to ask with next time, and then lists only the jobs whose records were written after that.
// Begin with 0.
func (l *Ledger) RecentJobs(ctx context.Context, since time.Time, revision int64) (jobs []Job, next int64, err error) {
	jobs, err = view(ctx, l, func(t *txn) ([]Job, error) {
		written := clientv3.WithMinModRev(revision + 1)
		open, err := t.Keys(openPrefix, written)
		if err != nil {
			return nil, err
		}
		ended, err := t.endings(endedFrom(since), clientv3.GetPrefixRangeEnd(endedPrefix), written)
		if err != nil {
			return nil, err
		}
		next = t.Revision
		return t.jobsByID(append(idsOf(open.Kvs), jobsThatEnded(ended)...))
	})
	if err != nil {
		return nil, revision, err
	}
	return jobs, max(revision, next), nil
}

func (t *txn) endings(from, to string, opts ...clientv3.OpOption) ([]*mvccpb.KeyValue, error) {
	found, err := t.Fetch(t.Reading(from, append(opts, clientv3.WithRange(to), clientv3.WithKeysOnly())...))
	if err != nil {
		return nil, err
	}
	return found[0].Kvs, nil
}

func jobsThatEnded(endings []*mvccpb.KeyValue) []tabledb.JobID {
	ids := make([]tabledb.JobID, len(endings))
	for i, stored := range endings {
		_, attempt := parseEnded(stored)
		ids[i], _ = tabledb.JobOf(attempt)
	}
	return ids
}

// JobsWithoutOutput lists the jobs that ended before a time, and have no output.
func (l *Ledger) JobsWithoutOutput(ctx context.Context, endedBefore time.Time) ([]Job, error) {
	return view(ctx, l, func(t *txn) ([]Job, error) {
		ended, err := t.endings(endedPrefix, endedFrom(endedBefore))
		if err != nil {
			return nil, err
		}
		return t.jobsByID(jobsThatEnded(slices.DeleteFunc(ended, func(stored *mvccpb.KeyValue) bool {
			outcome, _ := parseEnded(stored)
			return outcome == Finished
		})))
	})
}

// A digest is something that is worked out from a mirror, and again only when that has changed.
type digest[T, D any] struct {
	latch  core.Latch
	mirror *core.Mirror[T]
	work   func(*core.Mirror[T]) D
	value  D
}

func (d *digest[T, D]) read(t *txn) (value D, err error) {
	if err := d.latch.Lock(t.Ctx); err != nil {
		return value, err
	}
	defer d.latch.Unlock()
	changed, err := d.mirror.Sync(t.CoreTxn)
	if err != nil {
		return value, err
	}
	if changed {
		d.value = d.work(d.mirror)
	}
	return d.value, nil
}

type keptJobs struct {
	jobs []Job
	// unread is why some record is not among them, if one is not.
	unread error
}

func newKeptJobs() *digest[Job, keptJobs] {
	return &digest[Job, keptJobs]{latch: core.NewLatch(), mirror: core.NewListing(keptPrefix, decodeJob), work: func(m *core.Mirror[Job]) (kept keptJobs) {
		for _, r := range m.Records {
			kept.unread = cmp.Or(kept.unread, r.LeftOut)
		}
		kept.jobs = m.Sorted(func(a, b *Job) int { return cmp.Compare(a.Seq, b.Seq) })
		return kept
	}}
}

// KeptJobs lists the jobs that have an output, the oldest first. It reads only the records
// that have changed since this node last asked. Callers share the slice, and must not change it.
func (l *Ledger) KeptJobs(ctx context.Context) ([]Job, error) {
	kept, err := view(ctx, l, l.kept.read)
	return kept.jobs, err
}
