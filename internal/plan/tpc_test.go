package plan_test

import (
	"flag"
	"fmt"
	"testing"

	"braid/internal/lab/tier"
)

var tpcScale = flag.Float64("tpc", 0, "run the TPC queries at this scale factor with true sizes, and log its bytes")

func TestTPCH(t *testing.T) {
	testTPC(t, "CALL dbgen(sf = %g)", "FROM tpch_queries()")
}

func TestTPCDS(t *testing.T) {
	tier.Slow(t)
	testTPC(t, "CALL dsdgen(sf = %g)", "FROM tpcds_queries()")
}

// testTPC runs every query over small tables, which the planner is told are large.
func testTPC(t *testing.T, generate, list string) {
	t.Parallel()
	factor, scale := 0.01, int64(300)
	if *tpcScale > 0 {
		factor, scale = *tpcScale, 1
	}
	w := newWorld(t, 3, fmt.Sprintf(generate, factor))
	names, err := w.rows("SELECT table_name FROM duckdb_tables() ORDER BY ALL")
	check(t, err)
	for _, name := range names {
		w.spread(t, name[0], "[0, 0, 0, 0, 0, 0, 1, 1, 1, 2][1 + (hash(rowid, '"+name[0]+"') % 10)::INT]", 1)
	}
	queries, err := w.rows(list)
	check(t, err)
	for i, query := range queries {
		t.Run("q"+query[0], func(t *testing.T) {
			t.Parallel()
			r := w.newRun(t, uint64(i), scale)
			r.groups, r.steady = 2, *tpcScale > 0
			r.verify(t, query[1], true)
			r.checkSplit(t)
			r.report(t)
		})
	}
}
