package driver

// This file finds the slices that a job may read.

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

// findSlicesWithin bounds each search of the nearest voter. A job goes on without the slices that it could not look up, and sends their rows again.
// So the larger its tables, the longer it waits: the voter is slowest just when a whole night's jobs begin.
func findSlicesWithin(tables []tabledb.Table) time.Duration {
	const least, most, bytesForASecond = 5 * time.Second, 2 * time.Minute, 100 << 20
	var bytes int64
	for _, table := range tables {
		for i := range table.Loads {
			bytes += table.Loads[i].Sum().Bytes
		}
	}
	return min(most, least+time.Duration(bytes/bytesForASecond)*time.Second)
}

// release is what recipes take for the versions of braid and DuckDB.
var release = sync.OnceValue(func() string { return string(mesh.VersionWith(duck.Version())) })

// A SliceFinder plans one job with the slices that there are. It reads only the nearest voter.
type SliceFinder struct {
	book   *ledger.Ledger
	pool   *kernel.Pool
	tables []tabledb.Table
	series func() []ledger.Series // of those tables
	copies *copyFinder
	within time.Duration

	mu    sync.Mutex
	dated map[string][]string // by table, as slicing.DateColumns gives them
	sides map[sideOfStage]Sliceable
}

type sideOfStage struct {
	stage piece.ID
	side  int
}

// A Sliceable is a side of a stage with its recipe, its table's pinned units and its published slices. It has no recipe if WhyNot is set.
type Sliceable struct {
	Recipe slicing.Recipe
	job.Offer
}

// FindSlices takes a job's pinned tables, with all their loads. It lists their series while the caller goes on.
func FindSlices(ctx context.Context, book *ledger.Ledger, pool *kernel.Pool, tables []tabledb.Table) *SliceFinder {
	f := &SliceFinder{book: book.Local(), pool: pool, tables: tables, within: findSlicesWithin(tables), dated: map[string][]string{}, sides: map[sideOfStage]Sliceable{}}
	f.series = sync.OnceValue(func() []ledger.Series {
		ctx, cancel := context.WithTimeout(ctx, f.within)
		defer cancel()
		all, err := ledger.SlicesOf(f.book).AllSeries(ctx)
		if err != nil {
			slog.Debug("list the series; a job goes on without slices", "err", err)
			return nil
		}
		return slices.DeleteFunc(all, func(s ledger.Series) bool { return f.Table(s.Table) == nil })
	})
	f.copies = &copyFinder{book: f.book, within: f.within, series: f.series, judge: f.judgeScan, slices: map[string][]copySlice{}, judged: map[piece.ID]job.Offer{}}
	f.copies.outputs.book, f.copies.outputs.pool, f.copies.outputs.within = book, pool, f.within
	go f.series()
	return f
}

// Table gives one of the job's pinned tables, or nil.
func (f *SliceFinder) Table(name string) *tabledb.Table {
	if i := slices.IndexFunc(f.tables, func(t tabledb.Table) bool { return sqltext.SameName(t.Name, name) }); i >= 0 {
		return &f.tables[i]
	}
	return nil
}

// Plan is plan.Make, but does without a filter or a broadcast if slices then leave much less to send.
// It gives the Forgo that it went by.
func (f *SliceFinder) Plan(ctx context.Context, q plan.Query) (*plan.Plan, []piece.Saving, error) {
	if len(f.series()) == 0 {
		p, err := plan.Make(ctx, f.pool, q)
		return p, q.Forgo, err
	}
	return plan.ForSlices(ctx, f.pool, q, func(stage *piece.Stage, side int) float64 { return f.offer(ctx, stage, side).Share() })
}

// hasOwnSeries reports whether one of the job's tables has the slices of some job's computation.
func (f *SliceFinder) hasOwnSeries() bool {
	return slices.ContainsFunc(f.series(), func(s ledger.Series) bool { return s.Copy == nil })
}

// Offers gives a stage's, by side. A small job whose sides have no series is spared the search for their reasons,
// and nobody asks for those of a table that is too small for a slice.
//
// The sides read either their own slices or their tables' copies, whichever leaves less to send. The two have different homes.
func (f *SliceFinder) Offers(ctx context.Context, stage *piece.Stage, small bool) []job.Offer {
	if small && !f.hasAnySeries([]piece.Stage{*stage}) && !f.hasCopies(ctx) && (len(stage.Sides) == 0 || !stage.LeadsByRow(0)) {
		if f.scannedBytes(stage) < waves.LeastBytes {
			return nil
		}
		return slices.Repeat([]job.Offer{{WhyNot: "the job is small, and has no slices"}}, len(stage.Sides))
	}
	var own, copied []job.Offer
	for side := range stage.Sides {
		own, copied = append(own, f.offer(ctx, stage, side)), append(copied, f.copyOffer(ctx, stage, side, true))
	}
	return job.BetterOffers(stage, own, copied)
}

// scannedBytes is the size of the tables that a stage scans.
func (f *SliceFinder) scannedBytes(stage *piece.Stage) (bytes int64) {
	for _, side := range stage.Sides {
		if side.Scan != nil && f.Table(side.Scan.Table) != nil {
			for _, h := range f.Table(side.Scan.Table).Holdings() {
				bytes += h.Bytes
			}
		}
	}
	return bytes
}

// offer judges the table's units only if the side has a series.
func (f *SliceFinder) offer(ctx context.Context, stage *piece.Stage, side int) job.Offer {
	recipe, why := f.RecipeOf(stage, side)
	if why != "" {
		return job.Offer{WhyNot: why}
	}
	at := slices.IndexFunc(f.series(), func(s ledger.Series) bool { return s.Recipe == recipe.ID })
	if at < 0 {
		return job.Offer{WhyNot: "braid has not seen this computation recur"}
	}
	found, err := f.Side(ctx, stage, side)
	switch stopped := f.series()[at].Stopped; {
	case err != nil:
		return job.Offer{WhyNot: "its slices could not be looked up: " + err.Error()}
	case stopped != "" && len(found.Slices) == 0:
		return job.Offer{WhyNot: stopped}
	}
	return found.Offer
}

// RecipeOf is slicing.RecipeOf for a side of one of the job's plans.
func (f *SliceFinder) RecipeOf(stage *piece.Stage, side int) (_ slicing.Recipe, why string) {
	if why := slicing.WhyNot(stage, side); why != "" {
		return slicing.Recipe{}, why
	}
	table := f.Table(stage.Sides[side].Scan.Table)
	// An attached table needs no exception. A listing retires a unit once a file of it changes, gains deletes or has another schema.
	if table == nil || table.IsOutput() {
		return slicing.Recipe{}, "it is an output, which has no slices, and whose parts are not divided by this stage's key"
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.dated[table.Name]; !known {
		names := map[string]bool{}
		for _, load := range table.Loads {
			for _, p := range load.Partitions {
				names[p.Name] = true
			}
		}
		f.dated[table.Name] = slicing.DateColumns(slices.Sorted(maps.Keys(names)))
	}
	return slicing.RecipeOf(stage, side, release(), f.dated[table.Name]...)
}

// Side describes a side, whether or not it has a series. Its slices are those that were there when it was first asked for.
func (f *SliceFinder) Side(ctx context.Context, stage *piece.Stage, side int) (Sliceable, error) {
	recipe, why := f.RecipeOf(stage, side)
	if why != "" {
		return Sliceable{Offer: job.Offer{WhyNot: why}}, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if s, known := f.sides[sideOfStage{stage.ID, side}]; known {
		return s, nil
	}
	offer, err := judgeUnits(ctx, f.Table(recipe.Table).Loads, plan.NewPruner(f.pool, stage.Sides[side].Scan), recipe)
	if err != nil {
		return Sliceable{}, err
	}
	if offer.Slices, err = f.published(ctx, recipe.ID, offer.Eligible); err != nil {
		return Sliceable{}, err
	}
	f.sides[sideOfStage{stage.ID, side}] = Sliceable{recipe, offer}
	return Sliceable{recipe, offer}, nil
}

// SliceableShare is how much of what a side scans, from 0 to 1, is in loads that slices could stand for.
func (f *SliceFinder) SliceableShare(ctx context.Context, stage *piece.Stage, side int) float64 {
	found, _ := f.Side(ctx, stage, side) // what cannot be judged is not sliced
	var eligible int64
	for _, bytes := range found.Eligible {
		eligible += bytes
	}
	return float64(eligible) / float64(max(found.Bytes, 1))
}

func judgeUnits(ctx context.Context, loads []tabledb.Load, filter tabledb.Filter, recipe slicing.Recipe) (offer job.Offer, err error) {
	var standIns []piece.Split
	columns := filter.Columns()
	for load := range tabledb.EachUnfolded(loads) {
		for _, p := range load.Partitions {
			standIns = append(standIns, load.StandIn(p.Name, columns))
		}
	}
	verdicts, err := filter.Judge(ctx, standIns)
	if err != nil {
		return offer, err
	}
	offer = job.NewOffer(recipe)
	for load := range tabledb.EachUnfolded(loads) {
		for _, p := range load.Partitions {
			offer.Pin(ledger.UnitOf(load, p.Name), p.Bytes, verdicts[0])
			verdicts = verdicts[1:]
		}
	}
	return offer, nil
}

// published leaves out the slices that stand for nothing which the side reads, as those of other days do.
func (f *SliceFinder) published(ctx context.Context, recipe piece.ID, eligible map[piece.Unit]int64) (found []job.Published, err error) {
	ctx, cancel := context.WithTimeout(ctx, f.within)
	defer cancel()
	all, err := ledger.SlicesOf(f.book).Of(ctx, recipe)
	if err != nil {
		return nil, err
	}
	for _, slice := range all {
		if !slice.Published() || slicing.Covered([]piece.Slice{slice.Slice}, eligible) == 0 {
			continue
		}
		manifest, err := f.book.Manifest(ctx, slice.Job)
		if err != nil { // as when it has just been dropped
			slog.Debug("read a slice's manifest; a job goes on without it", "slice", slice.Attempt, "err", err)
			continue
		}
		found = append(found, job.Published{Slice: slice.Slice, Parts: manifest.Parts})
	}
	return found, nil
}
