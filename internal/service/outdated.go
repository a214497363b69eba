package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"braid/api"
	"braid/internal/driver"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// remarkPatience bounds the search for replaced input where it only adds a warning. A
// download must not wait long for that, least of all at a site that is cut off.
const remarkPatience = 2 * time.Second

// relistPatience bounds a repeated submission's wait for a site to list its files. It must leave most of surveyFor.
const relistPatience = 5 * time.Second

// describeRepeat gives the job that a request id has found, with what has changed since.
// Its submitter would otherwise take it for a fresh run that holds its name.
func (s *Service) describeRepeat(ctx context.Context, j ledger.Job) (_ *api.Job, err error) {
	job := jobOf(j)
	searching, cancel := context.WithTimeout(ctx, surveyFor)
	defer cancel()
	if job.ReplacedInput, err = findInput(searching, s.Ledger, j, s.wasReplaced); err != nil {
		return nil, err
	}
	if job.RemovedInput, err = findInput(searching, s.Ledger, j, s.wasRemoved); err != nil {
		return nil, err
	}
	if job.ChangedInput, err = findInput(searching, s.Ledger, j, hasChanged); err != nil || j.Name == "" {
		return job, err
	}
	jobs, err := s.Ledger.FindJobs(searching, ledger.JobSearch{Name: j.Name, Limit: 2, Where: func(other ledger.Job) bool { return syntax.Fold(other.Name) == syntax.Fold(j.Name) }})
	later := slices.DeleteFunc(jobs, func(other ledger.Job) bool { return other.Seq <= j.Seq })
	switch {
	case err != nil || len(later) == 0:
	case len(later) == 1 && later[0].Refused && later[0].User == j.User:
		// The mistake that was refused has been undone, and the user asks for this job again.
		err = s.Ledger.Forget(searching, later[0].Attempt)
	default:
		job.NameTakenBy = string(later[len(later)-1].ID)
	}
	return job, err
}

func (s *Service) newestOfName(ctx context.Context, name string) (ledger.Job, error) {
	return s.findWhere(ctx, name, func(other string) bool { return syntax.Fold(other) == syntax.Fold(name) })
}

// remarkOnInput notes that a job read replaced rows, or that the nearest voter could not soon tell.
func (s *Service) remarkOnInput(ctx context.Context, j ledger.Job, job *api.Job) {
	ctx, cancel := context.WithTimeout(ctx, remarkPatience)
	defer cancel()
	if table, err := findInput(ctx, s.Ledger.Local(), j, s.wasReplaced); err == nil && ctx.Err() == nil {
		job.ReplacedInput = table
	} else {
		job.Warnings = append(job.Warnings, "the ledger did not tell in time whether rows that it read have been replaced since; ask again to be sure")
	}
}

// An inputTest compares the version of a table that a job pinned with the table as it is now.
type inputTest func(ctx context.Context, j ledger.Job, pin ledger.Pin, now ledger.Table) (bool, error)

// findInput names a table that passes the test, among those that the job read itself or through
// other jobs' outputs. Tables and jobs that have been dropped are passed over. A created table
// passes any test once it has been replaced, unless by the very job that read it.
func findInput(ctx context.Context, from *ledger.Ledger, j ledger.Job, test inputTest) (name string, err error) {
	jobs := []ledger.Job{j}
	for i := 0; i < len(jobs); i++ {
		for _, pin := range jobs[i].Pin {
			id, isOutput := jobs[i].Inputs[syntax.Fold(pin.Table)]
			var passes bool
			if !isOutput {
				var table ledger.Table
				if table, err = from.Table(ctx, pin.Table); err == nil {
					passes, err = test(ctx, jobs[i], pin, table)
				}
			} else if !slices.ContainsFunc(jobs, func(seen ledger.Job) bool { return seen.ID == id }) && jobOf(jobs[i]).Table != pin.Table {
				var input ledger.Job
				if input, err = from.Job(ctx, id); err == nil && input.Creates != nil && jobs[i].State == ledger.Finished {
					passes, err = tableWasReplaced(ctx, from, input)
				}
				jobs = append(jobs, input)
			}
			if passes {
				return pin.Table, nil
			} else if err != nil && !errors.Is(err, ledger.ErrNotFound) {
				return "", err
			}
		}
	}
	return "", nil
}

// tableWasReplaced reports whether a later job has made the table that this one made.
func tableWasReplaced(ctx context.Context, from *ledger.Ledger, j ledger.Job) (bool, error) {
	now, err := from.Definitions().Find(ctx, j.Creates.Found.Key)
	return err == nil && now[0].Job != "" && now[0].Job != j.ID, err
}

// hasChanged also counts changes to partitions that the job did not read.
func hasChanged(_ context.Context, j ledger.Job, pin ledger.Pin, now ledger.Table) (bool, error) {
	return j.State == ledger.Finished && now.Version != pin.Version, nil
}

// wasRemoved goes by the names of partitions alone. Attached files are listed first, for no other job may have done that.
func (s *Service) wasRemoved(ctx context.Context, j ledger.Job, pin ledger.Pin, now ledger.Table) (_ bool, err error) {
	if j.State != ledger.Finished {
		return false, nil
	}
	if len(now.Attachments) > 0 {
		listing, cancel := context.WithTimeout(ctx, relistPatience)
		defer cancel()
		driver.Relist(listing, s.Mesh, now)
		if now, err = s.Ledger.Table(ctx, now.Name); err != nil {
			return false, err
		}
	}
	partitions, all := now.RemovedSince(pin.Version)
	return all || len(partitions) > 0 && s.mayHaveRead(ctx, j, now.Name, each(partitions, plan.PartitionAsSplit)), nil
}

// wasReplaced knows of replaced rows for as long as they can be brought back.
func (s *Service) wasReplaced(ctx context.Context, j ledger.Job, pin ledger.Pin, now ledger.Table) (bool, error) {
	if j.State != ledger.Finished && j.State != ledger.Running {
		return false, nil
	}
	replaced := slices.DeleteFunc(slices.Clone(now.Replaced), func(load ledger.Load) bool { return len(load.SeenBy(pin)) == 0 })
	return s.readReplaced(ctx, j, now.Name, replaced), nil
}
