package ledger

import (
	"context"
	"slices"

	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	// A page of jobs aims at pageBytes. The first has few, since a job's record can have over a megabyte of SQL.
	pageBytes, firstPage = 2 << 20, 16
	// jobBytes is about what a record has besides its SQL.
	jobBytes = 2 << 10
)

func sizeOf(j Job) int { return jobBytes + max(len(j.SQL), len(j.Query())) }

// pageAfter says how many jobs to read next, if they are like those of a page.
func pageAfter(page []Job) int {
	jobs := kv.RecordsPerRead
	for _, j := range page {
		jobs = min(jobs, pageBytes/sizeOf(j))
	}
	return max(jobs, firstPage)
}

// A JobList gives the jobs of a search a page at a time, so that a long history is never in memory at once. All are of one revision.
type JobList struct {
	from     *Ledger
	revision int64
	// older has the pages that must be read again. All have the oldest first.
	older  [][]tabledb.JobID
	newest []Job
}

// ListOf is for jobs that have been read already.
func ListOf(jobs []Job) *JobList { return &JobList{newest: jobs} }

// ListJobs is FindJobs for a search that may find many. It calls passed each time that it lets go of a page that it has searched.
func ListJobs(ctx context.Context, l *Ledger, search JobSearch, passed func()) (*JobList, error) {
	return view(ctx, l, func(t *txn) (*JobList, error) {
		list, bytes := &JobList{from: l}, 0
		err := searchJobs(t, search, func(page []Job) {
			for _, j := range page {
				if bytes += sizeOf(j); bytes > pageBytes {
					list.older, bytes = slices.Insert(list.older, 0, nil), sizeOf(j)
				}
				if len(list.older) == 0 {
					list.newest = append(list.newest, j)
				} else {
					list.older[0] = slices.Insert(list.older[0], 0, j.ID)
				}
			}
			if len(page) == 0 || len(list.older) > 0 {
				passed()
			}
		})
		slices.Reverse(list.newest)
		list.revision = t.Revision
		return list, err
	})
}

// Next gives the oldest jobs that it has not given yet, and none at the end.
func (l *JobList) Next(ctx context.Context) (page []Job, err error) {
	if len(l.older) == 0 {
		page, l.newest = l.newest, nil
		return page, nil
	}
	ids := l.older[0]
	l.older = l.older[1:]
	return view(ctx, l.from, func(t *txn) ([]Job, error) {
		t.Revision = l.revision
		return t.jobsByID(ids)
	})
}
