package plan_test

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
)

// DuckDB has only the rows before the cutoff, and the splits have all.
func TestACutoffHoldsWhereverTheTableIsRead(t *testing.T) {
	w := newWorld(t, 2, `CREATE TABLE t AS SELECT i, i % 7 AS k, CASE WHEN i % 50 > 0 THEN TIMESTAMP '2027-01-04' + to_minutes(i) END AS "the time" FROM range(600) r(i)`)
	w.spread(t, "t", "i % 2", 3)
	w.tables[0].Cutoff = piece.Cutoff{Column: "The Time", Before: "2027-01-04 05:01:00"}
	_, err := w.db.Exec(`DELETE FROM t WHERE "the time" >= '2027-01-04 05:01:00'`)
	check(t, err)
	for i, query := range []string{
		`FROM t`,
		`SELECT t.k, count(*), max(main.t.i) FROM main.t GROUP BY ALL`,
		`SELECT a, u.b FROM T u(a, b, c) WHERE c IS NULL OR a > 290`,
		`SELECT a.i, b.i FROM t a LEFT JOIN t b ON b.i = a.i + 100`,
		`SELECT i FROM t WHERE "the time" > (SELECT max("the time") - INTERVAL 5 MINUTE FROM t)`,
		`SELECT "(SELECT max(i) FROM t)" FROM (SELECT (SELECT max(i) FROM t))`,
		`WITH t AS (FROM t WHERE k = 1) SELECT count(*) FROM t UNION ALL SELECT count(*) FROM main.t`,
		`SELECT i, lead(i) OVER (ORDER BY i) FROM t`,
		`SELECT t FROM t WHERE i > 295`,
		`FROM (SELECT k, i FROM t) PIVOT (max(i) FOR k IN (1, 2))`,
		`SELECT count(*) FROM t TABLESAMPLE 100 PERCENT`,
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { w.mustAgree(t, query, false) })
	}
}
