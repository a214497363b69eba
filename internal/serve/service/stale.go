package service

// This file finds the outputs whose input has gained or lost rows since. See journal/stale-outputs.md.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan/syntax"
)

// stalePatience bounds a listing, which may plan every kept output again.
const stalePatience = 5 * time.Minute

// A staleness goes by the nearest voter. It remembers its verdicts, since many outputs may come from one job, and each takes a plan.
type staleness struct {
	service  *Service
	verdicts map[pinOfJob]bool
}

type pinOfJob struct {
	job   tabledb.JobID
	table string
}

func newStaleness(s *Service) staleness { return staleness{s, map[pinOfJob]bool{}} }

// input names a table that makes a job's output stale, if there is one.
func (st staleness) input(ctx context.Context, j ledger.Job) (name string, err error) {
	if j.Life(j.Attempt) != ledger.Kept {
		if j.State != ledger.Finished || !j.OutlivesItsFiles() {
			return "", nil
		}
		standing, err := st.standing(ctx, j.TableID())
		if !slices.ContainsFunc(standing, func(other ledger.Job) bool { return other.ID == j.ID }) {
			return "", err
		}
	}
	return st.changedInput(ctx, j)
}

// standing lists the statements whose work is still in some tables, though they may have no files.
func (st staleness) standing(ctx context.Context, tables ...tabledb.JobID) ([]ledger.Job, error) {
	return ledger.SegmentsOf(st.service.Ledger.Local()).Standing(ctx, tables, syntax.MayReadClock)
}

// candidates lists the jobs that have outputs or whose work stands, the oldest first.
func (st staleness) candidates(ctx context.Context) ([]ledger.Job, error) {
	kept, err := st.service.Ledger.KeptJobs(ctx)
	if err != nil {
		return nil, err
	}
	tables, err := ledger.SegmentsOf(st.service.Ledger.Local()).Tables(ctx)
	if err != nil {
		return nil, err
	}
	jobs, err := st.standing(ctx, tables...)
	jobs = append(jobs, kept...)
	slices.SortFunc(jobs, func(a, b ledger.Job) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.CompactFunc(jobs, func(a, b ledger.Job) bool { return a.ID == b.ID }), err
}

// changedInput is input for one of the candidates.
func (st staleness) changedInput(ctx context.Context, j ledger.Job) (name string, err error) {
	if j.Does(ledger.Compact) {
		return "", nil
	}
	if name, err = findInput(ctx, st.service.Ledger.Local(), j, st.hasOtherRows); name == "" && err == nil {
		name, err = st.writtenSince(ctx, j)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil { // without time, every partition seems to have been read
		return "", err
	}
	return name, nil
}

// hasOtherRows is the inputTest. Rows that have only expired do not count, since running the job again could not bring them back.
func (st staleness) hasOtherRows(ctx context.Context, j ledger.Job, pin tabledb.Pin, now tabledb.Table) (stale bool, err error) {
	key := pinOfJob{j.ID, pin.Table}
	if stale, known := st.verdicts[key]; known || now.Version == pin.Version {
		return stale, nil
	}
	var added []piece.Split
	seen := map[string]bool{}
	for _, load := range tabledb.UnfoldedSince(now, pin.Version) {
		if j.ReadInTail(pin.Table, load) {
			continue
		}
		for _, partition := range load.AddedSince(pin.Version) {
			if split, timed := withTimes(partitionOnly(load, partition), load, now); timed || !seen[partition] {
				seen[partition], added = true, append(added, split)
			}
		}
	}
	if stale = now.Name == "" || len(added) > 0 && st.service.mayHaveRead(ctx, j, now.Name, added); !stale {
		stale, err = st.service.wasCorrected(ctx, j, pin, now)
	}
	st.verdicts[key] = stale
	return stale, err
}

// writtenSince names a SQL table, other than the job's own, in which a statement has changed a partition that the job may have read.
func (st staleness) writtenSince(ctx context.Context, j ledger.Job) (string, error) {
	for _, pin := range j.Pin {
		table := j.Inputs[pin.Table]
		if table == "" || table == j.TableID() {
			continue
		}
		changed, all, err := ledger.PartitionsWrittenSince(ctx, st.service.Ledger.Local(), j, table)
		if err != nil || all || len(changed) > 0 && st.service.mayHaveRead(ctx, j, pin.Table, changed) {
			return pin.Table, err
		}
	}
	return "", nil
}

// outputs lists the stale ones among those that a search picks, the oldest first. One that has lost its name to a later job is left out.
func (st staleness) outputs(ctx context.Context, search ledger.JobSearch) (stale []ledger.Job, _ error) {
	jobs, err := st.candidates(ctx)
	if err != nil {
		return nil, err
	}
	names, err := st.service.Ledger.Local().Names(ctx)
	if err != nil {
		return nil, err
	}
	for _, j := range slices.Backward(jobs) {
		if j.Name != "" && !names.HeldBy(j) || !search.Where(j) || search.Limit > 0 && len(stale) == search.Limit {
			continue
		}
		if name, err := st.changedInput(ctx, j); err != nil {
			return nil, err
		} else if name != "" {
			stale = append(stale, j)
		}
	}
	slices.Reverse(stale)
	return stale, nil
}

// remark notes that a job's output is stale, or that it could not soon tell.
func (st staleness) remark(ctx context.Context, j ledger.Job, job *api.Job) {
	ctx, cancel := context.WithTimeout(ctx, definitionsPatience)
	defer cancel()
	var err error
	if job.StaleInput, err = st.input(ctx, j); err != nil {
		job.Warnings = append(job.Warnings, "braid could not tell in time whether its input has gained rows since; ask again to be sure")
	}
}
