package plan_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/plan"
)

var (
	alwaysSliced = flag.Bool("sliced", false, "give every query of every test random slices, which all queries of its world share")
	shelves      sync.Map // by world
)

func (w *world) sharedShelf() *shelf {
	if !*alwaysSliced {
		return nil
	}
	s, _ := shelves.LoadOrStore(w, newShelf())
	return s.(*shelf)
}

// A shelf stands in for the ledger: it keeps slices by their recipes, for any later query. Each split is one unit.
type shelf struct {
	// recipeOf is slicing's, unless a bug has been planted.
	recipeOf func(*piece.Stage, int) (slicing.Recipe, string)
	// thorough slices every unit that it can, and not just some.
	thorough bool

	mu     sync.Mutex
	slices map[piece.ID][]piece.Slice
	parts  map[piece.Owner][]located
	// These count slices: all that were read, those that an earlier side had made, and those whose job failed.
	read, reused, failed int
}

func recipeOf(stage *piece.Stage, side int) (slicing.Recipe, string) {
	return slicing.RecipeOf(stage, side, "test", "day", "dt")
}

func newShelf() *shelf {
	return &shelf{recipeOf: recipeOf, slices: map[piece.ID][]piece.Slice{}, parts: map[piece.Owner][]located{}}
}

// A reading is the slices that one side reads.
type reading struct {
	stage  *piece.Stage // with the side that maps them
	covers map[string]bool
	parts  map[int][]string // by site
	stored piece.Stored     // if they are a copy's
}

func (kept reading) batches(r *run, side, site int) []kernel.Task {
	tasks := r.batches(kept.stage, side, site, kept.parts[site])
	for i := range tasks {
		tasks[i].Stored = kept.stored
	}
	return tasks
}

// slicesOf chooses among the slices on the shelf, after adding some of the units that those leave.
func (r *run) slicesOf(stage *piece.Stage, side int) reading {
	s := r.shelf
	if s == nil {
		return reading{}
	}
	recipe, why := s.recipeOf(stage, side)
	copyRecipe, stored := r.copyFor(stage, side)
	if stored != nil {
		recipe = copyRecipe
	} else if why != "" || r.copied != nil {
		return reading{}
	}
	scan, eligible := stage.Sides[side].Scan, map[piece.Unit]int64{}
	splits := slices.Concat(r.splits[scan.Table]...)
	for i, verdict := range must(plan.NewPruner(pool, scan).Judge(r.ctx, splits)) {
		if verdict.Meets&recipe.Needs == recipe.Needs {
			eligible[r.unitOf(splits[i])] = splits[i].Size
		}
	}
	old := s.choose(recipe.ID, eligible, &s.reused)
	var fresh [3][]piece.Unit
	for _, split := range splits {
		if _, ok := eligible[r.unitOf(split)]; ok && !old.covers[r.paths[split.Hash]] {
			i := r.random.IntN(len(fresh))
			fresh[i] = append(fresh[i], r.unitOf(split))
		}
	}
	for i, units := range fresh {
		if len(units) > 0 && (i > 0 || s.thorough) {
			r.makeSlice(recipe, units)
		}
	}
	kept := s.choose(recipe.ID, eligible, &s.read)
	kept.stage = new(*stage)
	if kept.stored = stored; stored == nil {
		kept.stage.Sides = slices.Clone(stage.Sides)
		kept.stage.Sides[side] = slicing.ReadSide(stage, side)
	}
	return kept
}

func (w *world) unitOf(split piece.Split) piece.Unit {
	return piece.Unit{Load: piece.Owner(w.paths[split.Hash])}
}

func (s *shelf) choose(recipe piece.ID, eligible map[piece.Unit]int64, count *int) reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := reading{covers: map[string]bool{}, parts: map[int][]string{}}
	for _, slice := range slicing.Choose(s.slices[recipe], eligible) {
		*count++
		for _, u := range slice.Units {
			kept.covers[string(u.Load)] = true
		}
		for _, part := range s.parts[slice.Attempt] {
			kept.parts[part.site] = append(kept.parts[part.site], part.path)
		}
	}
	return kept
}

// makeSlice runs a slice job, which publishes Parquet. It may fail, as on a row that the real job would skip, and then leaves no slice.
func (r *run) makeSlice(recipe slicing.Recipe, units []piece.Unit) {
	s, within := r.shelf, *r.world
	within.splits = map[string][][]piece.Split{}
	for _, splits := range r.splits[recipe.Table] {
		own := slices.DeleteFunc(slices.Clone(splits), func(split piece.Split) bool { return !slices.Contains(units, r.unitOf(split)) })
		within.splits[recipe.Table] = append(within.splits[recipe.Table], own)
	}
	job := &run{world: &within, ctx: r.ctx, pool: r.pool, random: r.random, scale: 1, groups: 2, asks: r.random.IntN(2) == 0,
		dir: must(os.MkdirTemp(within.dir, "")), mapped: map[piece.ID]*mapped{}, parts: map[piece.ID][]located{}}
	job.query.Observed = map[piece.ID]piece.Observed{}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch cause := recover().(type) {
		case nil:
			attempt := piece.Owner(fmt.Sprint(len(s.parts)))
			s.slices[recipe.ID] = append(s.slices[recipe.ID], piece.Slice{Recipe: recipe.ID, Attempt: attempt, Units: units})
			s.parts[attempt] = job.parts[recipe.Stage.ID]
		case failure:
			s.failed++
			fmt.Printf("a slice job failed: %.200v\n", cause.error)
		default:
			panic(cause)
		}
	}()
	job.mapStage(&recipe.Stage)
	job.reduceStage(&recipe.Stage, true)
}
