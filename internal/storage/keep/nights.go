package keep

// This file keeps the input of the nights that a statement, or a job which reads its own last output, has yet to repeat.
//
// Such a job may read another of its folder. That one goes on while the first is stuck, and each night's output takes the name from
// the last. A finished job cannot be run again, so those nights could never be repeated once their outputs had been dropped.

import (
	"context"
	"path"
	"slices"
	"time"

	"braid/internal/base/sqltext"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A nightsInput is the output of one name in one submission of a folder, whose request ids are NIGHT/NAME.
type nightsInput struct{ night, name string }

func inputOf(j ledger.Job) nightsInput {
	return nightsInput{path.Dir(j.RequestID), sqltext.Fold(j.Name)}
}

// neededAgain lists the input of one name's unfinished nights. It is given the name's jobs since its last output, the oldest first.
func neededAgain(jobs []ledger.Job) (needed []nightsInput) {
	var requests []string
	var reads []string
	for _, j := range jobs {
		if j.BuildsOn() == "" {
			continue
		}
		if reads = append(reads, j.Tables...); j.State != ledger.Finished {
			requests = append(requests, j.RequestID)
		}
	}
	if len(jobs) > 0 {
		requests = append(requests, jobs[len(jobs)-1].Outstanding...)
	}
	for _, request := range requests {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(reads))) {
			if night := path.Dir(request); night != "." {
				needed = append(needed, nightsInput{night, name})
			}
		}
	}
	return needed
}

// spareRetried takes those out of some superseded outputs that a folder's failed statement reads.
func spareRetried(ctx context.Context, from *ledger.Ledger, ids []tabledb.JobID, kept []ledger.Job) ([]tabledb.JobID, error) {
	var since time.Time
	for _, j := range kept {
		if (since.IsZero() || j.Now.Before(since)) && slices.Contains(ids, j.ID) {
			since = j.Now
		}
	}
	if since.IsZero() {
		return ids, nil
	}
	needed, err := ledger.Nights{Ledger: from}.NeededByRetries(ctx, since.Add(-time.Hour)) // the sites' clocks differ by far less
	return slices.DeleteFunc(ids, func(id tabledb.JobID) bool { return needed[id] }), err
}

// spareNeeded takes those out of some superseded outputs that a night still needs. They expire by age like any other.
func spareNeeded(ctx context.Context, from *ledger.Ledger, ids []tabledb.JobID, kept []ledger.Job, names ledger.Names) ([]tabledb.JobID, error) {
	ids, err := spareRetried(ctx, from, ids, kept)
	if err != nil {
		return nil, err
	}
	isOfFolder := func(j ledger.Job) bool { return inputOf(j).night != "." && slices.Contains(ids, j.ID) }
	if !slices.ContainsFunc(kept, isOfFolder) {
		return ids, nil
	}
	var needed []nightsInput
	for _, holder := range kept {
		if !names.HeldBy(holder) {
			continue
		}
		jobs, err := from.FindJobs(ctx, ledger.JobSearch{Name: holder.Name, Limit: 1})
		if err == nil && len(jobs) > 0 && jobs[0].ID != holder.ID {
			jobs, err = from.FindJobs(ctx, ledger.JobSearch{Name: holder.Name, Where: func(j ledger.Job) bool { return j.Seq >= holder.Seq }})
		}
		if err != nil {
			return nil, err
		}
		needed = append(needed, neededAgain(jobs)...)
	}
	for _, j := range kept {
		if slices.Contains(needed, inputOf(j)) {
			ids = slices.DeleteFunc(ids, func(id tabledb.JobID) bool { return id == j.ID })
		}
	}
	return ids, nil
}
