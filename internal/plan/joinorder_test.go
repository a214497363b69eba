package plan_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

// Joined in a good order, these queries never have more rows than the 300,000 shipments.
// A bad order first pairs every place with every other in its country (5,000 million
// rows) or anywhere (10,000 million). If DuckDB builds a hash table of those pairs it
// spills, and if it streams them it does hundreds of times the work.
func TestJoinOrderKeepsIntermediateResultsSmall(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, `
		CREATE TABLE place AS SELECT range AS id, range % 2 AS country FROM range(100000);
		CREATE TABLE ship AS SELECT range AS id, (hash(range) % 100000)::BIGINT AS src, (hash(-range) % 100000)::BIGINT AS dst FROM range(300000)`)
	w.spread(t, "place", "id % 3", 1)
	w.spread(t, "ship", "0", 1)
	const (
		joins  = " FROM ship JOIN place a ON src = a.id JOIN place b ON dst = b.id WHERE a.country = b.country"
		commas = " FROM place a, place b, ship WHERE src = a.id AND dst = b.id"
		totals = "SELECT count(*), sum(ship.id + a.id + b.id)"
		// The planner leaves a query with a LIMIT in percent to DuckDB, joins and all.
		unsplit = " LIMIT 100%"
	)
	// The yardstick of work makes the same joins, and has no third equality to begin with.
	yardstick := w.newRun(t, 1, 1)
	yardstick.steady = true
	yardstick.verify(t, totals+commas, false)
	for _, c := range []struct {
		name, sql string
		// uncounted tables have no statistics, as an earlier job's output has none.
		uncounted []string
		unsplit   bool
	}{
		{name: "joins", sql: totals + joins},
		{name: "commas", sql: totals + commas + " AND a.country = b.country"},
		{name: "joins, no statistics of places", sql: totals + joins, uncounted: []string{"place"}},
		{name: "commas, no statistics", sql: totals + commas + " AND a.country = b.country", uncounted: []string{"place", "ship"}},
		{name: "unsplit joins", sql: totals + joins + unsplit, unsplit: true},
		{name: "unsplit commas", sql: totals + commas + unsplit, unsplit: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := w.withoutStatistics(c.uncounted).newRun(t, 1, 1)
			r.steady = true
			r.forbidSpilling(t)
			r.verify(t, c.sql, false)
			if r.cpu > 10*yardstick.cpu {
				t.Errorf("its tasks used %v of CPU, and those of the yardstick %v", r.cpu, yardstick.cpu)
			}
			if unsplit := r.plan != nil && len(r.plan.Warnings) > 0; unsplit != c.unsplit {
				t.Errorf("unsplit is %v, want %v:\n%s", unsplit, c.unsplit, show(r.plan))
			}
		})
	}
}

func (w world) withoutStatistics(names []string) *world {
	w.tables = slices.Clone(w.tables)
	for i, table := range w.tables {
		if slices.Contains(names, table.Name) {
			w.tables[i].Sites = nil
			for _, site := range table.Sites {
				w.tables[i].Sites = append(w.tables[i].Sites, plan.SiteStats{Site: site.Site, Rows: site.Rows, Bytes: site.Bytes})
			}
		}
	}
	return &w
}

// forbidSpilling gives the run a small slot of its own, and stops it if DuckDB spills.
func (r *run) forbidSpilling(t *testing.T) {
	dir := t.TempDir()
	r.pool = kernel.NewPool(kernel.Config{Memory: 256 << 20, Dir: dir})
	t.Cleanup(r.pool.Close)
	ctx, stop := context.WithCancelCause(r.ctx)
	r.ctx = ctx
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if spilled, _ := filepath.Glob(filepath.Join(dir, "*", "spill", "*")); len(spilled) > 0 {
				stop(errors.New("a task spilled"))
			}
		}
	}()
}
