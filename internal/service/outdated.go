package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"braid/api"
	"braid/internal/ledger"
	"braid/internal/plan/syntax"
)

// remarkPatience bounds the search for replaced input where it only adds a warning. A
// download must not wait long for that, least of all at a site that is cut off.
const remarkPatience = 2 * time.Second

// describeRepeat gives the job that a request id has found, with what has changed since.
// Its submitter would otherwise take it for a fresh run that holds its name.
func (s *Service) describeRepeat(ctx context.Context, j ledger.Job) (_ *api.Job, err error) {
	job := jobOf(j)
	searching, cancel := context.WithTimeout(ctx, surveyFor)
	defer cancel()
	if job.ReplacedInput, err = s.replacedInput(searching, s.Ledger, j, map[ledger.JobID]bool{}); err != nil || j.Name == "" {
		return job, err
	}
	newest, err := s.newestOfName(ctx, j.Name)
	if err == nil && newest.ID != j.ID {
		job.NameTakenBy = string(newest.ID)
	}
	return job, err
}

func (s *Service) newestOfName(ctx context.Context, name string) (ledger.Job, error) {
	return s.findWhere(ctx, name, func(other string) bool { return syntax.Fold(other) == syntax.Fold(name) })
}

// remarkOnInput notes that a job read replaced rows, if the nearest voter can soon tell.
func (s *Service) remarkOnInput(ctx context.Context, j ledger.Job, job *api.Job) {
	ctx, cancel := context.WithTimeout(ctx, remarkPatience)
	defer cancel()
	if table, err := s.replacedInput(ctx, s.Ledger.Local(), j, map[ledger.JobID]bool{}); err == nil && ctx.Err() == nil {
		job.ReplacedInput = table
	}
}

// replacedInput names a table of which the job, or one whose output it read, read rows
// that have been replaced since. It knows of them for as long as they can be brought back.
func (s *Service) replacedInput(ctx context.Context, from *ledger.Ledger, j ledger.Job, visited map[ledger.JobID]bool) (table string, err error) {
	if visited[j.ID] || j.State != ledger.Finished && j.State != ledger.Running {
		return "", nil
	}
	visited[j.ID] = true
	for _, pin := range j.Pin {
		if id, isOutput := j.Inputs[syntax.Fold(pin.Table)]; isOutput {
			var input ledger.Job
			if input, err = from.Job(ctx, id); err == nil {
				table, err = s.replacedInput(ctx, from, input, visited)
			}
		} else {
			table, err = s.replacedTable(ctx, from, j, pin)
		}
		if table != "" || err != nil && !errors.Is(err, ledger.ErrNotFound) { // it may have been dropped
			return table, err
		}
	}
	return "", nil
}

// replacedTable gives the pinned table's name if the job read replaced rows of it.
func (s *Service) replacedTable(ctx context.Context, from *ledger.Ledger, j ledger.Job, pin ledger.Pin) (string, error) {
	table, err := from.Table(ctx, pin.Table)
	if err != nil {
		return "", err
	}
	replaced := slices.DeleteFunc(slices.Clone(table.Replaced), func(load ledger.Load) bool { return len(load.SeenBy(pin)) == 0 })
	standIns, err := s.standIns(ctx, replaced)
	if err != nil || !s.readReplaced(ctx, j, table.Name, replaced, standIns) {
		return "", err
	}
	return table.Name, nil
}
