package driver

// This file gives package slicer what it learns from.

import (
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/permit"
	"braid/internal/decide/waves"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// Finished describes a job that this office has published.
type Finished struct {
	Job ledger.Job
	// Sent is what its sites said that they had put on the links.
	Sent int64
	// Input is the stored bytes of a slice's units.
	Input int64
	// LinksBind says that the cluster's links are scarcer than its processors, and ReadSlices that the job read some.
	LinksBind, ReadSlices bool
	// Query, with all that was observed, and Slices are set unless the job made a slice.
	Query  plan.Query
	Stages []piece.Stage
	// Held has the bytes of all sites' pieces, by stage. Query has those only of stages that the planner was asked about again.
	Held   map[piece.ID]int64
	Slices *SliceFinder
}

// finished gives the call to make once the job is published. It runs within use.
func (a *attempt) finished() (tell func()) {
	f := Finished{Job: a.record, Sent: a.driver.Traffic().Total(), Input: a.input, Query: a.query, Slices: a.slices}
	f.Query.Observed, f.Query.Forgo = a.driver.Observed(), a.config.Forgone(a.term.atlas.Rules)
	f.Stages, f.LinksBind, f.Held = a.stages, job.LinksBind(a.term.atlas), map[piece.ID]int64{}
	for _, stage := range a.driver.Status(false).Stages {
		f.ReadSlices = f.ReadSlices || slices.ContainsFunc(stage.Reuse, func(side job.Reuse) bool { return side.Slices > 0 })
		for _, site := range stage.Sites {
			f.Held[stage.ID] += site.Held
		}
	}
	return func() {
		matters := f.Job.IsSlice() || f.Slices != nil && f.Query.Program == nil && (f.Sent >= waves.LeastBytes || f.ReadSlices || f.Slices.hasAnySeries(f.Stages))
		if matters && a.term.Finished != nil {
			a.term.Finished(f)
		}
	}
}

// Waiting lists the jobs that this office drives, and that have no pin yet. LinksBind is as in a Finished.
func (o *Supervisor) Waiting() (jobs []ledger.Job, linksBind bool) {
	t := o.term.Load()
	if t == nil {
		return nil, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.cases {
		if e.attempt != nil && e.record.State == ledger.Waiting {
			jobs = append(jobs, e.record)
		}
	}
	return jobs, job.LinksBind(t.atlas)
}

// Series lists those of the job's tables, as they were when it began.
func (f *SliceFinder) Series() []ledger.Series { return f.series() }

// Scanned gives an offer without slices, whose eligible units are those that a scan reads.
func (f *SliceFinder) Scanned(ctx context.Context, scan *piece.Scan) (job.Offer, error) {
	return f.copies.units(ctx, scan)
}

// HasSeries reports whether a side's recipe had a series when the job began.
func (f *SliceFinder) HasSeries(stage *piece.Stage, side int) bool {
	if len(f.series()) == 0 {
		return false
	}
	recipe, _ := f.RecipeOf(stage, side)
	return slices.ContainsFunc(f.series(), func(s ledger.Series) bool { return s.Recipe == recipe.ID })
}

// HasRecipe reports whether one of some stages' sides has it.
func (f *SliceFinder) HasRecipe(stages []piece.Stage, id piece.ID) bool {
	return hasSide(stages, func(stage *piece.Stage, side int) bool {
		recipe, _ := f.RecipeOf(stage, side)
		return recipe.ID == id
	})
}

func (f *SliceFinder) hasAnySeries(stages []piece.Stage) bool { return hasSide(stages, f.HasSeries) }

func hasSide(stages []piece.Stage, passes func(stage *piece.Stage, side int) bool) bool {
	for i := range stages {
		for side := range stages[i].Sides {
			if passes(&stages[i], side) {
				return true
			}
		}
	}
	return false
}

// PlanAhead gives what a job would be planned from if it pinned these tables. The finder is nil if the job reads no slices.
func PlanAhead(ctx context.Context, book *ledger.Ledger, pool *kernel.Pool, rules permit.Rules, spec ledger.Spec, tables []tabledb.Table) (*SliceFinder, plan.Query, error) {
	config, query := job.Config{Holders: holdersOf(tables)}, Query(spec, tables)
	if err := config.Place(spec.Placement); err != nil || config.Unsliced || spec.Program != (core.Blob{}) {
		return nil, query, err
	}
	regions, err := ledger.ResidencyOf(book.Local()).OfInputs(ctx, tables)
	if err != nil {
		return nil, query, err
	}
	query.Forgo, query.Regions = config.Forgone(rules), regions
	first, err := plan.Make(ctx, pool, query)
	if err != nil {
		return nil, query, err
	}
	narrowed, err := Narrow(ctx, pool, first.Stages, tables)
	if err != nil {
		return nil, query, err
	}
	finder := FindSlices(ctx, book, pool, tables)
	query.Tables = finder.WithCopies(ctx, Query(spec, narrowed).Tables, first.Stages)
	return finder, query, nil
}
