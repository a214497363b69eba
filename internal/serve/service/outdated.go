package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
	"braid/internal/run/driver"
)

// remarkPatience bounds the search for replaced input where it only adds a warning. A
// download must not wait long for that, least of all at a site that is cut off.
const remarkPatience = 2 * time.Second

// definitionsPatience is longer, since expanding a query may have to start a child process.
const definitionsPatience = 5 * time.Second

// relistPatience bounds a repeated submission's wait for a site to list its files. It must leave most of surveyFor.
const relistPatience = 5 * time.Second

// describeRepeat gives the job that a request id has found, with what has changed since.
// Its submitter would otherwise take it for a fresh run that holds its name.
func (s *Service) describeRepeat(ctx context.Context, j ledger.Job, repeat ledger.Spec) (_ *api.Job, err error) {
	job := jobOf(j)
	j = withoutOwnOutput(j)
	searching, cancel := context.WithTimeout(ctx, surveyFor)
	defer cancel()
	if job.ReplacedInput, err = findInput(searching, s.Ledger, j, s.wasReplaced); err != nil {
		return nil, err
	}
	if job.RemovedInput, err = findInput(searching, s.Ledger, j, s.wasRemoved); err != nil {
		return nil, err
	}
	if job.ReplacedInput+job.RemovedInput == "" {
		if job.RemovedInput, err = s.findRedefined(searching, j, repeat.Inputs, anyChange); err != nil {
			return nil, err
		}
	}
	if job.ReplacedInput+job.RemovedInput != "" && !strings.HasPrefix(repeat.RequestID, api.DrawnRequestID) { // which is only sent again for a lost answer
		if err := s.refuseIfCorrected(ctx, j, repeat); err != nil {
			return nil, err
		}
	}
	if job.ChangedInput, err = findInput(searching, s.Ledger, j, hasChanged); job.ChangedInput == "" && err == nil {
		job.ChangedInput, err = ledger.SegmentsOf(s.Ledger).WrittenSince(searching, j)
	}
	if err != nil || j.Name == "" {
		return job, err
	}
	jobs, err := s.Ledger.FindJobs(searching, ledger.JobSearch{Name: j.Name, Limit: 2, Where: func(other ledger.Job) bool { return other.IsNamed(j.Name) }})
	later := slices.DeleteFunc(jobs, func(other ledger.Job) bool { return other.Seq <= j.Seq })
	switch {
	case err != nil || len(later) == 0:
	case len(later) == 1 && later[0].Repeats == j.ID && job.ReplacedInput+job.RemovedInput == "":
		// A mistaken repeat of this very request has been put right. Any other refusal may be a later night's.
		err = ledger.WithdrawRefusal(searching, s.Ledger, later[0].Attempt)
	default:
		job.NameTakenBy = string(later[len(later)-1].ID)
	}
	return job, err
}

// refuseIfCorrected records a repeat that now means another query, or whose rows have been corrected, as one with other SQL is recorded.
func (s *Service) refuseIfCorrected(ctx context.Context, j ledger.Job, repeat ledger.Spec) error {
	searching, cancel := context.WithTimeout(ctx, surveyFor)
	defer cancel()
	name, err := s.findRedefined(searching, j, repeat.Inputs, otherQuery)
	if name == "" && err == nil {
		name, err = findInputBy(searching, s.Ledger, j, s.wasCorrected, otherQuery)
	}
	if name == "" || err != nil {
		return err
	}
	return s.recordRefusal(ctx, repeat, j, true, fmt.Errorf("it repeated the request of job %s, and %s has been changed or dropped since; use a new request id", j.ID, name))
}

// A scrutiny says which changes count, to the names that a job's SQL has.
type scrutiny bool

const (
	anyChange scrutiny = false
	// otherQuery passes over what a sound night does itself, so that running it again does not take its outputs' names from
	// them: a name that now means nothing, a table that was made again, and a name that has gone to a job which was made from this job's output.
	otherQuery scrutiny = true
)

// comesFrom reports whether another job's output went into a job's. Jobs that have been forgotten are passed over.
func comesFrom(ctx context.Context, from *ledger.Ledger, j, source ledger.Job) (bool, error) {
	ids := slices.Collect(maps.Values(j.Inputs))
	for i := 0; i < len(ids) && !slices.Contains(ids, source.ID); i++ {
		input, err := from.Job(ctx, ids[i])
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return false, err
		}
		for _, id := range input.Inputs {
			if input.Seq > source.Seq && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return slices.Contains(ids, source.ID), nil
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

// remarkOnDefinitions tells whoever fetches a name that its job read a view which has been corrected since, or rows that have been dropped.
func (s *Service) remarkOnDefinitions(ctx context.Context, j ledger.Job, job *api.Job) {
	ctx, cancel := context.WithTimeout(ctx, definitionsPatience)
	defer cancel()
	if name, err := s.findChangedDefinitions(ctx, s.Ledger.Local(), j, anyChange); err != nil {
		job.Warnings = append(job.Warnings, "braid could not tell in time whether the views that it read have changed since; ask again to be sure")
	} else if name != "" {
		job.Warnings = append(job.Warnings, "it read "+name+", which has been changed or dropped since; for the new rows, submit it again under a new request id")
	} else if table, err := findInput(ctx, s.Ledger.Local(), j, s.hasLostRows); err != nil || ctx.Err() != nil {
		job.Warnings = append(job.Warnings, "braid could not tell in time whether rows that it read have been dropped since; ask again to be sure")
	} else if table != "" {
		job.Warnings = append(job.Warnings, "it read rows of "+table+" that have been dropped or changed since; for an answer without them, submit it again under a new request id")
	}
}

// remarksOnInputs tells a query what it would be told if it fetched the names that it reads. It passes over the inputs that are
// given by their ids, which are the jobs of its own folder and created tables.
func (s *Service) remarksOnInputs(ctx context.Context, inputs, given map[string]tabledb.JobID) (warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, definitionsPatience)
	defer cancel()
	for name, id := range inputs {
		if given[name] != "" {
			continue
		}
		j, err := s.Ledger.Local().Job(ctx, id)
		if err != nil || j.State != ledger.Finished {
			continue
		}
		var remarks api.Job
		s.remarkOnDefinitions(ctx, j, &remarks)
		for _, remark := range remarks.Warnings {
			warnings = append(warnings, "its input "+name+" may be out of date: "+remark)
		}
	}
	return warnings
}

// An inputTest compares the version of a table that a job pinned with the table as it is now.
type inputTest func(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (bool, error)

// findInput names a table that passes the test, among those that the job read itself or through other
// jobs' outputs. The test gets a table without a name for one that is gone. Jobs that have been forgotten are
// passed over. A created table passes any test once it has been replaced, unless by the very job that read it, or by one
// through which those rows came.
func findInput(ctx context.Context, from *ledger.Ledger, j ledger.Job, test inputTest) (name string, err error) {
	return findInputBy(ctx, from, j, test, anyChange)
}

// findInputBy is findInput, which may pass over the created tables that were made again.
func findInputBy(ctx context.Context, from *ledger.Ledger, j ledger.Job, test inputTest, counts scrutiny) (name string, err error) {
	jobs, through := []ledger.Job{j}, [][]tabledb.JobID{{j.ID}}
	for i := 0; i < len(jobs); i++ {
		for _, pin := range inputsOf(jobs[i]) {
			id, isOutput := jobs[i].Inputs[syntax.Fold(pin.Table)]
			var passes bool
			if !isOutput {
				var table tabledb.Table
				if table, err = from.Table(ctx, pin.Table); errors.Is(err, core.ErrNotFound) {
					table, err = tabledb.Table{}, nil
				}
				if err == nil {
					passes, err = test(ctx, jobs[i], pin, table)
				}
			} else if jobOf(jobs[i]).Table != pin.Table {
				if counts == anyChange {
					passes, err = tableWasReplaced(ctx, from, jobs[i], syntax.Fold(pin.Table), through[i])
				}
				// Once a table has been written to, what its creator read says little of the rows that the job has read.
				if !passes && err == nil && !pin.IsOfWrittenTable() && !slices.ContainsFunc(jobs, func(seen ledger.Job) bool { return seen.ID == id }) {
					var input ledger.Job
					input, err = from.Job(ctx, id)
					jobs, through = append(jobs, input), append(through, append(slices.Clip(through[i]), id))
				}
			}
			if passes {
				return pin.Table, nil
			} else if err != nil && !errors.Is(err, core.ErrNotFound) {
				return "", err
			}
		}
	}
	return "", nil
}

// inputsOf is a job's pin. One that has none yet is still bound to the outputs that it will read.
func inputsOf(j ledger.Job) []tabledb.Pin {
	if len(j.Pin) > 0 {
		return j.Pin
	}
	return each(slices.Sorted(maps.Keys(j.Inputs)), func(name string) tabledb.Pin { return tabledb.Pin{Table: name} })
}

// givesRows reports whether a job has an output, or is on its way to one.
func givesRows(j ledger.Job) bool { return j.State == ledger.Finished || !j.State.Ended() }

// tableWasReplaced reports whether a name that a job read is a created table's, which another job than the given ones has made since.
func tableWasReplaced(ctx context.Context, from *ledger.Ledger, reader ledger.Job, name string, except []tabledb.JobID) (bool, error) {
	i := slices.IndexFunc(reader.Uses, func(use ledger.Use) bool { return !use.Key.Macro && use.Key.String() == name })
	if i < 0 || !givesRows(reader) || makes(reader, reader.Uses[i].Key) {
		return false, nil
	}
	now, err := from.Definitions().Find(ctx, reader.Uses[i].Key)
	return err == nil && now[0].Job != "" && now[0].Job != reader.Inputs[name] && !slices.Contains(except, now[0].Job), err
}

func makes(j ledger.Job, table ddl.Key) bool { return j.Creates != nil && j.Creates.Found.Key == table }

// findRedefined names something that a job's SQL would not find as it did: a view or macro that has changed, a created
// table that is gone, or a name that a later job has taken. Changes to the views of the jobs whose outputs it read count too.
func (s *Service) findRedefined(ctx context.Context, j ledger.Job, given map[string]tabledb.JobID, counts scrutiny) (name string, err error) {
	if j.Statement != "" && j.Creates == nil {
		return "", nil
	}
	// That goes for a job that has failed too, since it may be retried, and would then read the same outputs.
	if name, err := s.findTakenName(ctx, j, given, counts); name != "" || err != nil {
		return name, err
	}
	return s.findChangedDefinitions(ctx, s.Ledger, j, counts)
}

// findTakenName finds a name that no longer means the output which a job reads by it.
func (s *Service) findTakenName(ctx context.Context, j ledger.Job, given map[string]tabledb.JobID, counts scrutiny) (name string, err error) {
	for _, name := range jobsReadBy(j) {
		if _, isGiven := given[name]; isGiven || name == syntax.Fold(j.Name) {
			continue
		}
		newest, found, err := newestNamed(ctx, s.Ledger, name, anyJob)
		if err != nil {
			return "", err
		} else if found && newest.ID != j.Inputs[name] {
			if counts == anyChange {
				return name, nil
			} else if isOwn, err := comesFrom(ctx, s.Ledger, newest, j); !isOwn || err != nil {
				return name, err
			}
		}
		if isTable, err := isTableOrView(ctx, s.Ledger, name); err != nil {
			return "", err
		} else if isTable { // since the output was dropped
			return name, nil
		}
	}
	return "", nil
}

// findChangedDefinitions is findChangedDefinition for a job, and for all whose outputs went into it.
func (s *Service) findChangedDefinitions(ctx context.Context, from *ledger.Ledger, j ledger.Job, counts scrutiny) (name string, err error) {
	jobs := []ledger.Job{j}
	for i := 0; i < len(jobs); i++ {
		if name, err := s.findChangedDefinition(ctx, from, jobs[i], counts); name != "" || err != nil {
			return name, err
		}
		for _, name := range jobsReadBy(jobs[i]) {
			id := jobs[i].Inputs[name]
			if name == syntax.Fold(jobs[i].Name) || slices.ContainsFunc(jobs, func(seen ledger.Job) bool { return seen.ID == id }) {
				continue
			}
			if input, err := from.Job(ctx, id); err == nil {
				jobs = append(jobs, input)
			} else if !errors.Is(err, core.ErrNotFound) {
				return "", err
			}
		}
	}
	return "", nil
}

// jobsReadBy lists the names by which a job reads other jobs' outputs, without those of created tables.
func jobsReadBy(j ledger.Job) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(j.Inputs)), func(name string) bool {
		return slices.ContainsFunc(j.Uses, func(use ledger.Use) bool { return !use.Key.Macro && use.Key.String() == name })
	})
}

// findChangedDefinition expands a job's SQL again, and compares. So a view that was created again
// just as it was is no change, and a new one that comes earlier on the search path is.
func (s *Service) findChangedDefinition(ctx context.Context, from *ledger.Ledger, j ledger.Job, counts scrutiny) (name string, err error) {
	if len(j.Uses)+len(j.SearchPath) == 0 { // it reads only loaded tables and jobs
		return "", nil
	}
	now := ledger.Spec{User: j.User, SQL: j.SQL, SearchPath: j.SearchPath, Conditions: j.Conditions}
	if statement, _ := ddl.Parse(j.SQL); statement != nil {
		now.Expanded = statement.Query
	}
	err = (&preparer{Service: s, from: from}).expand(ctx, &now, nil)
	if err != nil && !isRefusal(err) {
		return "", err
	} else if err != nil && counts == otherQuery {
		return "", nil
	}
	rewritten := err != nil || now.Query() != j.Query()
	for _, use := range slices.Concat(j.Uses, now.Uses) {
		if makes(j, use.Key) || slices.Contains(j.Uses, use) && slices.Contains(now.Uses, use) {
			continue
		}
		table := use.Key.String()
		isKnown := func(other ledger.Use) bool { return other.Key == use.Key }
		if counts == otherQuery && !slices.ContainsFunc(now.Uses, isKnown) {
			if taken, err := isLoadedOrJob(ctx, from, use.Key.Name); err != nil {
				return "", err
			} else if !taken || use.Key.Macro {
				continue
			}
		}
		replaced := counts == anyChange && !use.Key.Macro && now.Inputs[table] != j.Inputs[table]
		if rewritten || replaced || !slices.ContainsFunc(j.Uses, isKnown) || !slices.ContainsFunc(now.Uses, isKnown) {
			return table, nil
		}
	}
	return "", nil
}

// hasChanged also counts changes to partitions that the job did not read. A table with grants also gets a new version when loads
// that the job has read are published or folded.
func hasChanged(_ context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (bool, error) {
	if j.State != ledger.Finished || now.Version == pin.Version {
		return false, nil
	}
	isNew := func(load tabledb.Load) bool {
		return (load.FirstVersion() > pin.Version || len(load.AddedSince(pin.Version)) > 0) && !j.ReadInTail(pin.Table, load)
	}
	return len(pin.Published) == 0 || len(now.Attachments) > 0 || !tabledb.OnlyGrewSince(now, pin.Version) || slices.ContainsFunc(tabledb.UnfoldedSince(now, pin.Version), isNew), nil
}

// wasRemoved is hasLostRows once attached files have been listed, for no other job may have done that.
func (s *Service) wasRemoved(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (_ bool, err error) {
	if !givesRows(j) {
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
	return s.hasLostRows(ctx, j, pin, now)
}

// hasLostRows goes by the names of partitions alone.
func (s *Service) hasLostRows(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (bool, error) {
	if now.Name == "" {
		return true, nil
	}
	partitions, all := now.RemovedSince(pin.Version).Partitions()
	return all || s.mayHaveReadAny(ctx, j, now, partitions), nil
}

// wasCorrected reports whether rows that a job read were replaced, or dropped from a table that goes on. Any `braid drop` counts.
// Retention, and an attached table's loss of its oldest dates, are how a table ages, and the output could not be made again.
// So they do not count, and nor does another kind of loss whose partitions are no longer known.
func (s *Service) wasCorrected(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (bool, error) {
	if replaced, err := s.wasReplaced(ctx, j, pin, now); replaced || err != nil {
		return replaced, err
	}
	removals := now.RemovedSince(pin.Version)
	dropped, all := removals.Dropped().Partitions()
	removed, _ := removals.Partitions()
	_, removed = now.AgedOut(removed)
	return all || s.mayHaveReadAny(ctx, j, now, slices.Concat(dropped, removed)), nil
}

func (s *Service) mayHaveReadAny(ctx context.Context, j ledger.Job, table tabledb.Table, partitions []string) bool {
	return len(partitions) > 0 && s.mayHaveRead(ctx, j, table.Name, each(partitions, func(name string) piece.Split { return plan.PartitionAsSplit(name, table.Columns) }))
}

// wasReplaced knows of replaced rows for as long as they can be brought back. After that they count as removed.
func (s *Service) wasReplaced(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (bool, error) {
	if j.State != ledger.Finished && j.State != ledger.Running || now.Name == "" {
		return false, nil
	}
	replaced := slices.DeleteFunc(slices.Clone(now.Replaced), func(load tabledb.Load) bool { return len(j.Saw(load, pin)) == 0 })
	return s.readReplaced(ctx, j, now.Name, replaced), nil
}
