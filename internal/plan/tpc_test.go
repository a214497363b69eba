package plan_test

import (
	"flag"
	"fmt"
	"testing"
)

var tpcScale = flag.Float64("tpc", 0, "run every TPC query at this scale factor with true sizes, and log its bytes")

func TestTPCH(t *testing.T) {
	testTPC(t, "CALL dbgen(sf = %g)", "FROM tpch_queries()", 1)
}

func TestTPCDS(t *testing.T) {
	testTPC(t, "CALL dsdgen(sf = %g)", "FROM tpcds_queries()", 4)
}

// testTPC runs one query in every so many, unless -tpc is given.
func testTPC(t *testing.T, generate, list string, every int) {
	t.Parallel()
	factor, scale := 0.01, int64(300)
	if *tpcScale > 0 {
		factor, scale, every = *tpcScale, 1, 1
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
		if i%every != 0 {
			continue
		}
		t.Run("q"+query[0], func(t *testing.T) {
			t.Parallel()
			r := w.newRun(t, uint64(i), scale)
			r.groups, r.steady = 2, *tpcScale > 0
			r.verify(t, query[1], true)
			r.report(t)
		})
	}
}
