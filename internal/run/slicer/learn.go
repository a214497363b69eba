package slicer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

const (
	// usuallyKept is the share of a job's rows that are expected to be in slices when it runs.
	usuallyKept = 0.9
	// mostGrowth is how many times a job's traffic one side may be, in a plan that does without a filter so as to have slices.
	mostGrowth = 3
)

// A side is one of a job's that is worth a series.
type side struct {
	driver.Sliceable
	family piece.ID
	clock  string
	// table has all the units of its table, and read those that slices could stand for.
	table, read []waves.Unit
	// sent is its share of the job's traffic.
	sent int64
}

// learn adds a finished job's run to the series of its sides.
func (s *Slicer) learn(ctx context.Context, policy keep.Policy, f driver.Finished) error {
	if f.Job.IsSlice() {
		return s.settleCharge(ctx, policy, f)
	}
	if f.Job.Does(ledger.Compact) {
		return nil
	}
	s.noteUse(ctx, f)
	sides, err := s.sidesOf(ctx, f.Slices, f.Query, f.Sent, f.Held)
	if err != nil {
		return err
	}
	before, err := s.leaveOldSeries(ctx, f, sides)
	for _, side := range sides {
		run := waves.Run{
			Job: string(f.Job.ID), Name: nameOf(f.Job), Unbound: !f.LinksBind, Submitted: f.Job.Now, Ended: s.Ledger.Now(), Read: side.read,
			Version: f.Slices.Table(side.Recipe.Table).Version, Ready: slicing.Covered(side.Fitting(), side.Eligible), Sent: side.sent,
		}
		slog.Debug("a job read a series", "job", f.Job.ID, "name", run.Name, "recipe", side.Recipe.ID, "input", side.Bytes, "ready", run.Ready, "sent", run.Sent)
		earlier := before[tabledb.TableID(side.Recipe.Table)]
		err = errors.Join(err, s.record(ctx, f.Job, side, func(h waves.History) waves.History { return h.Inheriting(earlier).With(run) }))
	}
	return err
}

// leaveOldSeries is for a job that has been edited. It takes the job from the series of its old SQL, which would otherwise
// get slices for some nights more, and returns what was known of it there, by table.
func (s *Slicer) leaveOldSeries(ctx context.Context, f driver.Finished, sides []side) (before map[string]waves.Demand, err error) {
	name, before := nameOf(f.Job), map[string]waves.Demand{}
	for _, series := range f.Slices.Series() {
		d, known := historyOf(series).Named(name)
		inTable := func(one side) bool { return sqltext.SameName(one.Recipe.Table, series.Table) }
		inSeries := func(one side) bool { return one.Recipe.ID == series.Recipe }
		if !known || !slices.ContainsFunc(sides, inTable) || slices.ContainsFunc(sides, inSeries) || f.Slices.HasRecipe(f.Stages, series.Recipe) {
			continue
		}
		before[tabledb.TableID(series.Table)] = d
		failed := s.change(ctx, series.Recipe, func(h waves.History) waves.History {
			return h.Without(func(d waves.Demand) bool { return d.Name == name })
		})
		if !errors.Is(failed, core.ErrNotFound) {
			err = errors.Join(err, failed)
		}
	}
	return before, err
}

// nameOf is the name of a job's output or table.
func nameOf(j ledger.Job) string {
	if j.Creates != nil {
		return j.Creates.Schema + "." + j.Creates.Name
	}
	return j.Name
}

// sidesOf finds the plan that a job would take if it had slices, and gives those of its sides that have a series or deserve one.
// Sent is the job's traffic, or 0 if it has not run. Held is as in a Finished.
func (s *Slicer) sidesOf(ctx context.Context, finder *driver.SliceFinder, q plan.Query, sent int64, held map[piece.ID]int64) (sides []side, _ error) {
	if sent == 0 {
		usual, err := plan.Make(ctx, s.Pool, q)
		if err != nil {
			return nil, err
		}
		sent = planBytes(q, usual)
	}
	p, _, err := plan.ForSlices(ctx, s.Pool, q, func(stage *piece.Stage, i int) float64 {
		if sideBytes(q, stage, i) > mostGrowth*sent && !finder.HasSeries(stage, i) {
			return 0
		}
		return min(usuallyKept, finder.SliceableShare(ctx, stage, i))
	})
	if err != nil {
		return nil, err
	}
	for n := range p.Stages {
		stage := &p.Stages[n]
		if s.isCopied(ctx, finder, func(i int) int64 { return heldBytes(q, held, stage, i) }, stage) {
			if err := s.removeSeries(ctx, finder, stage); err != nil {
				return nil, err
			}
			continue
		}
		for i := range stage.Sides {
			share := int64(float64(sent) * float64(sideBytes(q, stage, i)) / float64(planBytes(q, p)))
			if share < 2*waves.LeastBytes && !finder.HasSeries(stage, i) {
				continue
			}
			found, err := finder.Side(ctx, stage, i)
			if err != nil {
				return nil, err
			} else if found.WhyNot != "" {
				continue
			}
			one := side{Sliceable: found, family: familyOf(finder, stage), clock: clockOf(stage.Sides[i].Scan, found.Recipe.Needs), sent: share}
			one.table = unitsOf(*finder.Table(found.Recipe.Table), one.clock)
			one.read = slices.DeleteFunc(slices.Clone(one.table), func(u waves.Unit) bool { return found.Eligible[u.Unit] == 0 })
			if len(one.read) > 0 {
				sides = append(sides, one)
			}
		}
	}
	return sides, nil
}

// removeSeries ends those of a stage's sides, which would otherwise go on for some nights.
func (s *Slicer) removeSeries(ctx context.Context, finder *driver.SliceFinder, stage *piece.Stage) (err error) {
	for i := range stage.Sides {
		if recipe, _ := finder.RecipeOf(stage, i); finder.HasSeries(stage, i) {
			err = errors.Join(err, ledger.SlicesOf(s.Ledger).Remove(ctx, recipe.ID))
		}
	}
	return err
}

// sideBytes is the size of a side's pieces as it was observed, or else as it is guessed.
func sideBytes(q plan.Query, stage *piece.Stage, i int) int64 {
	if seen := q.Observed[stage.ID].Sides; i < len(seen) {
		return seen[i].Bytes
	}
	return stage.SideBytes[i]
}

// heldBytes is sideBytes for a stage that has run. Its size is observed only if it has several sides, or other stages depend on it.
func heldBytes(q plan.Query, held map[piece.ID]int64, stage *piece.Stage, i int) int64 {
	if size, ran := held[stage.ID]; ran && len(stage.Sides) == 1 {
		return size
	}
	return sideBytes(q, stage, i)
}

func planBytes(q plan.Query, p *plan.Plan) (sum int64) {
	for n, stage := range p.Stages {
		for i := range stage.Sides {
			sum += sideBytes(q, &p.Stages[n], i)
		}
	}
	return max(sum, 1)
}

// familyOf is the same for all the sides of a stage, so that equal keys have the same homes.
func familyOf(finder *driver.SliceFinder, stage *piece.Stage) piece.ID {
	var recipes []piece.ID
	for i := range stage.Sides {
		if recipe, why := finder.RecipeOf(stage, i); why == "" {
			recipes = append(recipes, recipe.ID)
		}
	}
	return slices.MinFunc(recipes, func(a, b piece.ID) int { return bytes.Compare(a[:], b[:]) })
}

// record changes the history of a side's series, which it registers if need be. The change may be applied twice.
func (s *Slicer) record(ctx context.Context, j ledger.Job, side side, change func(waves.History) waves.History) error {
	stage, err := driver.SeriesPlan(side.Recipe)
	if err != nil {
		return err
	}
	book, now := ledger.SlicesOf(s.Ledger), s.Ledger.Now()
	update := func(series *ledger.Series) {
		series.LastRead = now
		note(series, now, func(h waves.History) waves.History {
			h = change(h)
			h.Clock = side.clock
			return h
		})
		if series.Stopped == "" { // most jobs never recur, and a plan is large
			series.Plan = stage
		}
	}
	if _, err := book.Update(ctx, side.Recipe.ID, update); !errors.Is(err, core.ErrNotFound) {
		return err
	}
	series := ledger.Series{Recipe: side.Recipe.ID, Table: side.Recipe.Table, User: j.User, Family: side.family}
	update(&series)
	stored, err := book.Register(ctx, series)
	if err == nil && !bytes.Equal(stored.Notes, series.Notes) { // another job has just registered it
		_, err = book.Update(ctx, side.Recipe.ID, update)
	}
	return err
}
