package plan_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
	"braid/internal/kernel"
	"braid/internal/plan"
)

// A run does a job's tasks in one process, as the driver would have them done,
// with batches, groups and merges left to chance.
type run struct {
	*world
	ctx    context.Context
	pool   *kernel.Pool // for its tasks
	random *rand.Rand
	// scale multiplies every size that the planner is told, so that small tables
	// get the plans of large ones.
	scale int64
	// unbounded hides the least value of each column whose greatest scale hides. Otherwise its ranges seem to follow the sites.
	unbounded bool
	// groups is the most groups that a stage is cut into.
	groups int
	// forgiving accepts DuckDB's answer without its optimizer too. Random queries
	// find a fault in that about once in five thousand.
	forgiving bool
	// steady leaves nothing to chance: a split is a batch, and groups are even.
	steady bool
	forgo  []piece.Saving
	rate   int64
	// asks sends pieces by outlines wherever the plan allows it, and pruned counts those that lost values on the way.
	asks   bool
	pruned int
	// shelf, if set, has the slices that the run may read, and takes those that it makes.
	shelf *shelf
	// copied has the columns by which each table is copied. The planner is told of them, and the shelf keeps the copies.
	copied  map[string][]string
	zone    string
	regions map[string]piece.Regions
	// done, if set, is shown each task and what it wrote.
	done func(kernel.Task, kernel.Result)

	dir    string
	query  plan.Query
	mapped map[piece.ID]*mapped
	parts  map[piece.ID][]located

	plan  *plan.Plan
	steps []string      // the titles of the stages that were mapped, in order
	sent  int64         // bytes between sites, without the output's second copy
	cpu   time.Duration // of all tasks
	// reduced, if set, is shown each group of the last stage: its pieces, the largest first, and its part.
	reduced func(stage *piece.Stage, pieces []string, part string)
	undone  int // stages that were reduced, and then left out of the plan
}

type located struct {
	site int
	path string
}

type mapped struct {
	stage   *piece.Stage
	files   [][]string // by site
	keys    []piece.Key
	bytes   int64
	sent    int64
	samples []sample.Share
}

// A failure carries a task's error out of a run.
type failure struct{ error }

func must[T any](value T, err error) T {
	if err != nil {
		panic(failure{err})
	}
	return value
}

func (w *world) newRun(t testing.TB, seed uint64, scale int64) *run {
	return &run{world: w, ctx: t.Context(), pool: pool, random: rand.New(rand.NewPCG(seed, 1)), scale: scale, groups: 3, shelf: w.sharedShelf(),
		mapped: map[piece.ID]*mapped{}, parts: map[piece.ID][]located{}}
}

// verify runs a query and compares it with plain DuckDB, errors included.
func (r *run) verify(t testing.TB, query string, ordered bool) (answered bool) {
	t.Helper()
	want, wantErr := r.rows(piece.WithPythonNames(query))
	got, err := r.answer(query)
	against := func(want [][]string, wantErr error) string {
		switch {
		case (err == nil) != (wantErr == nil):
			return fmt.Sprintf("got error %v, want error %v", err, wantErr)
		case err == nil:
			return differ(got, want, r.plan.Columns, ordered)
		}
		return ""
	}
	problem := against(want, wantErr)
	if problem != "" && err == nil && r.forgiving && against(r.unoptimized(query)) == "" {
		t.Logf("DuckDB's optimizer changes its own answer (%s), and braid gives the unoptimized one:\n%s", problem, query)
		return true
	}
	if problem == "" && r.plan != nil && strings.Contains(fmt.Sprint(r.plan.Warnings), "could not take apart") {
		problem = "the planner made a plan that DuckDB refused"
	}
	if problem != "" {
		t.Errorf("at scale %d: %s\n%s\n\n%s", r.scale, problem, query, show(r.plan))
	}
	return wantErr == nil
}

func (r *run) answer(query string) (rows [][]string, err error) {
	err = r.play(query, func(parts []string) error {
		return pool.Read(r.ctx, parts, r.plan.Columns, func(cells []*string) error {
			row := make([]string, len(cells))
			for i, cell := range cells {
				row[i] = *cmp.Or(cell, new(null))
			}
			rows = append(rows, row)
			return nil
		})
	})
	return rows, err
}

// play runs a query, and lends its output.
func (r *run) play(query string, use func(parts []string) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			f, ok := cause.(failure)
			if !ok {
				panic(fmt.Sprintf("%v\nin %s", cause, query))
			}
			err = f.error
		}
	}()
	r.dir = must(os.MkdirTemp(r.world.dir, ""))
	defer os.RemoveAll(r.dir)
	r.query = plan.Query{SQL: query, Now: now, Tables: scaled(r.tables, r.scale), Observed: map[piece.ID]piece.Observed{}, Forgo: r.forgo, TimeZone: r.zone}
	r.query.Regions, r.query.Rate = r.regions, r.rate
	r.tellOfCopies()
	if r.unbounded && r.scale > 1 {
		hideLeast(r.query.Tables)
	}
	for r.step() {
	}
	r.undone = len(r.parts) - len(r.plan.Stages)
	return use(paths(r.parts[r.plan.Stages[len(r.plan.Stages)-1].ID]))
}

// step plans again, and maps or reduces one of the stages that are ready.
func (r *run) step() bool {
	r.plan = must(plan.Make(r.ctx, pool, r.query))
	record(r.query, r.plan)
	var ready []*piece.Stage
	for i, stage := range r.plan.Stages {
		waits := slices.ContainsFunc(before(stage), func(id piece.ID) bool { return r.parts[id] == nil })
		if r.parts[stage.ID] == nil && !waits {
			ready = append(ready, &r.plan.Stages[i])
		}
	}
	if len(ready) == 0 {
		return false
	}
	if stage := ready[r.random.IntN(len(ready))]; r.mapped[stage.ID] == nil {
		r.mapStage(stage)
	} else {
		r.reduceStage(stage, stage == &r.plan.Stages[len(r.plan.Stages)-1])
	}
	return true
}

func before(stage piece.Stage) []piece.ID {
	ids := slices.Clone(stage.Wholes)
	for _, side := range stage.Sides {
		if ids = append(ids, side.Wholes...); side.Scan == nil {
			ids = append(ids, side.From)
		}
	}
	return ids
}

func (r *run) do(task kernel.Task) kernel.Result {
	task.Stage = withoutPython(task.Stage)
	task.Dir, task.Wholes = must(os.MkdirTemp(r.dir, "")), map[piece.ID][]string{}
	for _, id := range before(*task.Stage) {
		task.Wholes[id] = paths(r.parts[id])
	}
	if task.Op == kernel.Map && task.Batch%2 == 0 && task.Stage.UngroupedOf(task.Side) != nil { // so that both ways of grouping meet
		u := *task.Stage.UngroupedOf(task.Side)
		task.Stage, task.Rows, u.Keys = new(*task.Stage), 1<<30, 1<<30
		task.Stage.Ungrouped = []piece.Ungrouped{u}
	}
	result, err := r.pool.Run(r.ctx, task)
	must(result, cmp.Or(context.Cause(r.ctx), err))
	if r.cpu += result.CPU; r.done != nil {
		r.done(task, result)
	}
	return result
}

func (r *run) inputs(side piece.Side, site int) (files []string) {
	if side.Scan == nil {
		return paths(slices.DeleteFunc(slices.Clone(r.parts[side.From]), func(p located) bool { return p.site != site }))
	}
	for _, split := range must(plan.Prune(r.ctx, pool, side.Scan, r.splits[side.Scan.Table][site])) {
		files = append(files, r.paths[split.Hash])
	}
	return files
}

func (r *run) batches(stage *piece.Stage, side, site int, inputs []string) (tasks []kernel.Task) {
	for len(inputs) > 0 {
		n := 1 + r.random.IntN(len(inputs))
		if r.steady && stage.Sides[side].Scan != nil {
			n = 1
		}
		tasks, inputs = append(tasks, kernel.Task{Op: kernel.Map, Stage: stage, Side: side, Share: site, Batch: len(tasks), Inputs: inputs[:n]}), inputs[n:]
	}
	return tasks
}

func (r *run) mapStage(stage *piece.Stage) {
	m, seen := &mapped{stage: stage, files: make([][]string, r.sites), samples: make([]sample.Share, r.sites)}, piece.Observed{}
	for i, side := range stage.Sides {
		sum, weights := piece.ObservedSide{}, map[string]int64{}
		kept := r.slicesOf(stage, i)
		for site := range r.sites {
			var files []sample.File
			rest := slices.DeleteFunc(r.inputs(side, site), func(path string) bool { return kept.covers[path] })
			for _, task := range append(r.batches(stage, i, site, rest), kept.batches(r, i, site)...) {
				result := r.do(task)
				m.files[site] = append(m.files[site], result.Outputs[0].Path)
				sum.Rows, sum.Bytes = sum.Rows+result.Outputs[0].Rows*r.scale, sum.Bytes+result.Tight*r.scale
				m.bytes += result.Tight
				files = append(files, sample.File{Rows: result.Outputs[0].Rows, Bytes: result.Tight, Marks: result.Sample})
				for _, mark := range result.Sample {
					weights[string(mark.Key)] += mark.Rows * r.scale
				}
				r.copyWholes(side.Wholes, site)
			}
			m.samples[site] = append(m.samples[site], sample.Merge(files, side.Combine != "", len(stage.Sides)))
		}
		for _, key := range slices.Sorted(maps.Keys(weights)) {
			if m.keys = append(m.keys, piece.Key(key)); weights[key] > sum.Rows/10 && len(side.Key) > 0 {
				sum.Hot = append(sum.Hot, piece.Mark{Key: piece.Key(key), Side: i, Rows: weights[key]})
			}
		}
		if stage.Single && side.Combine != "" && sum.Rows <= 8*r.scale { // a total is one row at any scale
			sum.Rows, sum.Bytes = sum.Rows/r.scale, sum.Bytes/r.scale
		}
		seen.Sides = append(seen.Sides, sum)
	}
	if r.steady && r.scale == 1 {
		seen.Sides = sample.Observe(len(stage.Sides), m.samples)
	}
	r.mapped[stage.ID], r.query.Observed[stage.ID] = m, seen
	r.steps = append(r.steps, stage.Title)
}

// copyWholes counts the bytes that bring wholes to a site, once for each site.
func (r *run) copyWholes(wholes []piece.ID, site int) {
	for _, id := range wholes {
		for _, part := range r.parts[id] {
			if mark := fmt.Sprint(part.path, ".at", site); part.site != site && os.Mkdir(mark, 0o700) == nil {
				r.sent += sizeOf(part.path)
			}
		}
	}
}

func (r *run) reduceStage(stage *piece.Stage, last bool) {
	m, seen := r.mapped[stage.ID], r.query.Observed[stage.ID]
	var bounds piece.Bounds
	for i := 1; i < r.groups && !stage.Single && len(m.keys) > 0 && (i < 3 || int64(i)<<15 < m.bytes); i++ {
		bounds = append(bounds, m.keys[r.random.IntN(len(m.keys))])
	}
	if r.steady && !stage.Single {
		bounds = sample.Cut(m.samples, sample.Groups(m.bytes))
	}
	slices.SortFunc(bounds, func(a, b piece.Key) int { return bytes.Compare(a, b) })
	bounds = slices.CompactFunc(bounds, func(a, b piece.Key) bool { return bytes.Equal(a, b) })
	groups := make([][]located, len(bounds)+1)
	for site, files := range m.files {
		if len(files) > 0 {
			for g, out := range r.do(kernel.Task{Op: kernel.Combine, Stage: stage, Inputs: files, Bounds: bounds}).Outputs {
				groups[g] = append(groups[g], located{site, out.Path})
			}
		}
	}
	for _, pieces := range groups {
		site, inputs := r.gather(stage, pieces)
		r.copyWholes(stage.Wholes, site)
		result := r.do(kernel.Task{Op: kernel.Reduce, Stage: stage, Inputs: inputs, Publish: last})
		out := result.Outputs[0]
		if result.Summary != "" {
			seen.Summaries = append(seen.Summaries, result.Summary)
		}
		if last && r.reduced != nil {
			r.reduced(stage, inputs, out.Path)
		}
		r.parts[stage.ID] = append(r.parts[stage.ID], located{site, out.Path})
		seen.Reduced, seen.Rows, seen.Bytes = true, seen.Rows+out.Rows*r.scale, seen.Bytes+sizeOf(out.Path)*r.scale
	}
	r.query.Observed[stage.ID] = seen
}

// gather brings a group to the site that has most of it. Now and then some of
// its pieces are merged on the way.
func (r *run) gather(stage *piece.Stage, pieces []located) (site int, inputs []string) {
	if len(pieces) == 0 {
		return 0, nil
	}
	slices.SortStableFunc(pieces, func(a, b located) int { return cmp.Compare(sizeOf(b.path), sizeOf(a.path)) })
	for _, p := range pieces[1:] {
		r.sent += sizeOf(p.path)
		r.mapped[stage.ID].sent += sizeOf(p.path)
	}
	if inputs = paths(pieces); r.asks && len(stage.Extremes) > 0 {
		inputs = append(inputs[:1], r.ask(stage, inputs[1:], inputs[:1])...)
	}
	if n := r.random.IntN(2 * len(inputs)); n > 1 && n <= len(inputs) && !r.steady {
		inputs = append(inputs[n:], r.do(kernel.Task{Op: kernel.Combine, Stage: stage, Inputs: inputs[:n]}).Outputs[0].Path)
	}
	return pieces[0].site, inputs
}

func paths(files []located) (all []string) {
	for _, f := range files {
		all = append(all, f.path)
	}
	return all
}

// scaled makes tables look larger. Columns with many values get more of them.
func scaled(tables []plan.Table, scale int64) []plan.Table {
	tables = slices.Clone(tables)
	for i := range tables {
		tables[i].Sites = slices.Clone(tables[i].Sites)
		for j, site := range tables[i].Sites {
			site.Stats = slices.Clone(site.Stats)
			for k, s := range site.Stats {
				if site.Stats[k].Bytes *= scale; s.Distinct > site.Rows/20 && scale > 1 {
					site.Stats[k].Distinct, site.Stats[k].Max = s.Distinct*scale, ""
				}
			}
			site.Rows, site.Bytes = site.Rows*scale, site.Bytes*scale
			tables[i].Sites[j] = site
		}
	}
	return tables
}

func hideLeast(scaled []plan.Table) {
	for _, table := range scaled {
		for _, site := range table.Sites {
			for i := range site.Stats {
				if site.Stats[i].Max == "" {
					site.Stats[i].Min = ""
				}
			}
		}
	}
}

// show writes a plan out in full, with stages by their numbers.
func show(p *plan.Plan) string {
	if p == nil {
		return "no plan"
	}
	var text strings.Builder
	var numbers []string
	for i, stage := range p.Stages {
		numbers = append(numbers, stage.ID.String(), fmt.Sprint(i+1))
		fmt.Fprintf(&text, "stage %d: %s\n", i+1, stage.Title)
		for j, side := range stage.Sides {
			from := "stage " + side.From.String()
			if side.Scan != nil {
				from = side.Scan.Table
			}
			var key []string
			for _, term := range side.Key {
				key = append(key, term.Expr+map[bool]string{true: " DESC"}[term.Descending])
			}
			fmt.Fprintf(&text, "  side%d: from %s, key %v\n    map: %s\n", j, from, key, side.Map)
			if side.Combine != "" {
				fmt.Fprintf(&text, "    combine: %s\n", side.Combine)
			}
		}
		fmt.Fprintf(&text, "  reduce: %s\n", stage.Reduce)
	}
	for _, warning := range p.Warnings {
		fmt.Fprintf(&text, "warning: %s\n", warning)
	}
	return strings.NewReplacer(numbers...).Replace(text.String())
}
