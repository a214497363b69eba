package plan_test

import "testing"

// DuckDB drops a bare LIMIT above an input that it wrongly takes to be small, as a reducer's few
// partial results lead it to. Any three rows are right here, so the test counts them.
func TestLimitHoldsAboveFewPartialResults(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, "CREATE TABLE t AS SELECT range AS id, range % 2 AS j FROM range(40)")
	w.spread(t, "t", "0", 1)
	for _, query := range []string{
		"SELECT j, j + 1 FROM t GROUP BY GROUPING SETS ((), (j), (j, j + 1), (j + 1)) LIMIT 3",
		"WITH w AS (SELECT j, id FROM t OFFSET 2) FROM w WHERE j = (SELECT max(j) FROM w) LIMIT 3",
		// RENAME leaves these two to DuckDB whole.
		"WITH w AS (SELECT DISTINCT j FROM t) SELECT * RENAME (id AS n) FROM t WHERE j = (SELECT max(j) FROM w) LIMIT 3",
		"SELECT * RENAME (id AS n) FROM t, (SELECT max(j) AS m FROM t) WHERE j = m LIMIT 3",
	} {
		r := w.newRun(t, 1, 1)
		rows, err := r.answer(query)
		check(t, err)
		if len(rows) != 3 {
			t.Errorf("%d rows, want 3, for %s\n%s", len(rows), query, show(r.plan))
		}
	}
}
