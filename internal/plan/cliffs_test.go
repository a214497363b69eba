package plan_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

// The night's tables are never larger in this test, but the planner is told that they are, and that each
// stage has seen as much more. So a plan that is as good at every size does the same work at every size.
func TestNoJobHasACliffUpToFullSize(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// Ten times the data may cost twelve times the work.
	const mostGrowth = 1.2
	all := benchmarks(t)
	night := all[slices.IndexFunc(all, func(b benchmark) bool { return b.Name == "night" })]
	w := night.world(t)
	for name, query := range night.Jobs {
		// These have as many groups at any size, but a run enlarges all that it sees.
		if strings.HasPrefix(name, "small") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var before *run
			for _, scale := range []int64{1, 14, 140, 1400, 8400} {
				r := w.newRun(t, 1, scale*benchmarkShrink)
				r.steady = true
				r.verify(t, query, false)
				r.checkSplit(t)
				t.Logf("scale %d: work %.0f, %d bytes sent, in %q", scale, r.work(), r.sent, r.steps)
				if before != nil && r.work() > mostGrowth*before.work() {
					t.Errorf("the work for the same rows grew from %.0f in %q to %.0f in %q, at scale %d", before.work(), before.steps, r.work(), r.steps, scale)
				}
				before = r
			}
		})
	}
}

// work estimates what a run's plans would cost at their size, divided by its scale. The unit is a row that
// is shuffled. Stages that were mapped and then dropped count too, unless
// that was for a hot key, which a driver sees in the first batches.
func (r *run) work() (work float64) {
	// To scan a row, or to put one of a broadcast into a task's hash table, takes about a tenth as long.
	const scanCost, buildCost, rowsPerTask = 0.1, 0.1, 500e3
	for id, m := range r.mapped {
		if r.parts[id] == nil && slices.ContainsFunc(r.query.Observed[id].Sides, piece.ObservedSide.Skewed) {
			continue
		}
		for i, side := range m.stage.Sides {
			read := float64(r.inputRows(side))
			work += scanCost*read + float64(r.query.Observed[id].Sides[i].Rows)
			for _, whole := range side.Wholes {
				if r.mapped[whole].stage.Filter == nil {
					work += buildCost * float64(r.query.Observed[whole].Rows) * read / rowsPerTask
				}
			}
		}
	}
	return work / float64(r.scale)
}

func (r *run) inputRows(side piece.Side) (rows int64) {
	if side.Scan == nil {
		return r.query.Observed[side.From].Rows
	}
	for _, split := range slices.Concat(r.splits[side.Scan.Table]...) {
		rows += split.Rows * r.scale
	}
	return rows
}

// Sorting must pick the very values that DuckDB's quantiles do, and round between them as they do, in
// groups of every size from none to a few hundred. As text, not even a float may be a bit out.
func TestQuantilesBySortingEqualDuckDB(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, `CREATE TABLE t AS SELECT range AS id, floor(pow(400, hash(range) % 1000 / 1000))::INT AS k,
		CASE WHEN id % 7 > 0 THEN (hash(-range) % 2000001)::BIGINT - 1000000 END AS n FROM range(3000)`)
	w.spread(t, "t", "id % 3", 1)
	for _, value := range []string{
		"n", "n % 3", "n::HUGEINT * 1234567890123456789012", "(n / 100)::DECIMAL(12, 2)", "(n / 7)::DECIMAL(38, 20)", "n / 7", "(n / 7)::FLOAT",
		"[n / 3, 'inf', '-inf', 'nan', 1][1 + abs(n) % 5]", "make_timestamp(n * 1000000007)", "DATE '2027-01-04' + (n // 1000)::INT", "n::VARCHAR",
	} {
		calls := []string{"median(x)", "quantile_disc(x, 0.3)", "quantile(x, 7e-1)", "quantile_disc(x, [0, 0.55, 1]) FILTER (id % 2 = 0)"}
		if value != "n::VARCHAR" {
			calls = append(calls, "quantile_cont(x, 0.33)", "quantile_cont(x, 1)", "quantile_cont(x, [0.999, 0.1, 0])")
		}
		// Many groups are exchanged as they are, one is bracketed first, and a window leaves them together.
		for _, rows := range []string{"FROM (@) GROUP BY k", "FROM (@)", "FROM (@ QUALIFY rank() OVER (PARTITION BY k ORDER BY id) > 1) GROUP BY k"} {
			query := "SELECT count(*), " + strings.Join(calls, "::VARCHAR, ") + "::VARCHAR " + strings.Replace(rows, "@", "SELECT id, k, "+value+" AS x FROM t", 1)
			t.Run(value, func(t *testing.T) {
				t.Parallel()
				r := w.newRun(t, 1, 1e5)
				if !r.verify(t, query, false) || !slices.Contains(r.plan.Rules, "quantile-by-sorting") {
					t.Errorf("no answer by sorting to %s", query)
				}
			})
		}
	}
}

// One key has 72 MB of values, and a slot has 64 MB for DuckDB.
func TestOneKeyNeedNotFitInMemory(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id, (range % 1000 = 0)::INT AS k FROM range(900000)")
	w.spread(t, "t", "id % 2", 4)
	small := kernel.NewPool(kernel.Config{Slots: 1, Memory: 128 << 20, Dir: t.TempDir()})
	defer small.Close()
	try := func(call string, scale int64) (*run, string) {
		r := w.newRun(t, 1, scale)
		r.pool, r.steady = small, true
		return r, "SELECT k, " + call + " FROM (SELECT *, repeat(hex(hash(id)), 4) AS x FROM t) GROUP BY k"
	}
	const notBracketed = "median(x) FILTER (id > 5)"
	for _, call := range []string{"quantile_disc(x, 0.9)", notBracketed} {
		r, query := try(call, 100)
		r.verify(t, query, false)
	}
	// Told their true number, the planner leaves the values to DuckDB. So they are not just few enough.
	r, query := try(notBracketed, 1)
	if _, err := r.answer(query); kernel.ClassOf(err) != kernel.Memory {
		t.Errorf("without sorting: got %v, want too little memory", err)
	}
}
