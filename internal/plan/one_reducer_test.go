package plan_test

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// oneReducer has the only TPC and benchmark queries that may send rows to one reducer, with the
// reason. Giving up on a query is always right, so nothing else would notice a binder that gave up on all.
var oneReducer = map[string]string{}

// checkSplit fails if the run's plan sent rows to one reducer without leave, or left any SQL unsplit.
func (r *run) checkSplit(t *testing.T) {
	t.Helper()
	if r.plan == nil {
		return
	}
	for _, warning := range r.plan.Warnings {
		if _, reason, _ := strings.Cut(warning, "because of "); reason != oneReducer[t.Name()] {
			t.Errorf("%s", warning)
		}
	}
	if slices.ContainsFunc(r.plan.Stages, func(s piece.Stage) bool { return strings.Contains(s.Title, "cannot be split") }) {
		t.Errorf("the binder gave up on a part of the query:\n%s", show(r.plan))
	}
}

// A benchmark is the tables and jobs of one of bench's scenarios, with benchmarkShrink times fewer rows than at scale 1.
type benchmark struct {
	Name, Script string
	Jobs         map[string]string
}

const benchmarkShrink = 1e4

func benchmarks(t *testing.T) (all []benchmark) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the benchmarks are written in Python, which is not installed")
	}
	check(t, json.Unmarshal(must(exec.Command("python3", "testdata/bench_jobs.py").Output()), &all))
	return all
}

func (b benchmark) world(t *testing.T) *world {
	w := newWorld(t, 3, b.Script)
	for _, name := range must(w.rows("SELECT table_name FROM duckdb_tables() ORDER BY ALL")) {
		w.spread(t, name[0], "hash(rowid) % 3", 1)
	}
	return w
}

func TestBenchmarkJobsAreSplit(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, scenario := range benchmarks(t) {
		w := scenario.world(t)
		for name, query := range scenario.Jobs {
			t.Run(scenario.Name+"/"+name, func(t *testing.T) {
				t.Parallel()
				r := w.newRun(t, 1, benchmarkShrink)
				r.verify(t, query, false)
				r.checkSplit(t)
			})
		}
	}
}
