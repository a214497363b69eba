package plan_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var allRoles = flag.Bool("roles", false, "try every type in every role, and not in one each")

// oddValues are of the types that random tables lack. N is below 7 or NULL, and
// b picks between two ways to write the same value.
var oddValues = []string{
	"n::TINYINT - 3", "n::UBIGINT + 18446744073709551600::UBIGINT", "n::HUGEINT * 18446744073709551616 - 9", "n::UHUGEINT << 120",
	"(n - 3)::BIGNUM", "(n / 7)::DECIMAL(38, 30)", "[0e0, 'nan', -'nan'::DOUBLE, 'inf', '-inf', 1e-40, 1][n + 1]::FLOAT",
	"if(b, to_months(n), to_days(30 * n))", "to_months(n % 2) + to_days(-20 * n) + to_hours(-300 * (n % 3))",
	"('1' || n || ':00:00+0' || if(b, 0, n))::TIMETZ", "('01:00:00.00000000' || n)::TIME_NS", "make_timestamp_ns(n::BIGINT - 3)",
	"(DATE '1969-12-29' + n)::TIMESTAMP_S", "if(n = 0, '-infinity'::DATE, DATE '0001-01-03' - n)",
	"(DATE '2027-03-27' + n)::TIMESTAMP AT TIME ZONE 'Europe/Oslo'", "n::VARCHAR::ENUM ('6', '5', '4', '0', '1', '2', '3')",
	"md5(n::VARCHAR)::UUID", `repeat('\x00'::BLOB, n)`, "repeat(chr(n % 3), n)", "('0' || repeat('0', 2 * n))::BIT", "to_json({a: n})",
	"if(b, n::VARIANT, n::BIGINT::VARIANT)", "if(b, coalesce(n, 0)::VARCHAR::UNION(i INT, s VARCHAR), coalesce(n, 0))",
	"if(n = 0, NULL, [n % 2, nullif(n % 3, 0)][:n])", "array_value(n % 2, n)", "MAP {coalesce(n % 2, 2): nullif(n, 2)}",
	"if(n = 0, NULL, {a: nullif(n % 3, 0), b: if(b, 0e0, -0e0)})", "[[if(b, to_days(n), to_hours(24 * n))]]",
	"('POINT(' || n || ' 1)')::GEOMETRY", "NULL", "[]",
}

// roles are what a query can do with the column x of the tables a and c.
var roles = []string{
	"SELECT count(*), min(id) FROM a GROUP BY x",
	"SELECT count(*) FROM a GROUP BY ROLLUP (x, id % 2)",
	"SELECT id FROM a ORDER BY x, id",
	"SELECT id FROM a ORDER BY x DESC NULLS FIRST, id",
	"SELECT id FROM a ORDER BY x DESC, id LIMIT 9",
	"SELECT a.id, c.id FROM a FULL JOIN c ON a.x IS NOT DISTINCT FROM c.x",
	"SELECT a.id, c.id FROM a RIGHT JOIN (FROM c WHERE id::VARCHAR LIKE '%1') c USING (x)", // by way of a sieve
	"SELECT id, x IN (SELECT x FROM c WHERE id < 15 AND x IS NOT NULL) FROM a",
	"SELECT id, (SELECT count(*) FROM c WHERE c.x = a.x) FROM a",
	"SELECT count(DISTINCT x), min(x) = max(x), arg_min(id, (x, id)) FROM a",
	"SELECT id % 3, first(x ORDER BY id), arg_max(x, id) FROM a GROUP BY 1",
	"SELECT count(*) FROM a WHERE x < (SELECT quantile_disc(x, 0.6) FROM c)",
	"SELECT id, x, rank() OVER (PARTITION BY x ORDER BY id) FROM a",
	"SELECT count(*) FROM (SELECT x FROM a INTERSECT ALL SELECT x FROM c)",
}

func TestOddTypesEqualDuckDB(t *testing.T) {
	t.Parallel()
	const tables = `WITH a AS (SELECT id, @ AS x FROM (SELECT id, b, nullif(id % 8, 7)::INT AS n FROM t1)),
		c AS (SELECT id, @ AS x FROM (SELECT id, b, nullif(id % 6, 5)::INT AS n FROM t2)) `
	w := randomWorld(t, rand.New(rand.NewPCG(2, 2)))
	for i, value := range oddValues {
		for j, role := range roles {
			if j == i%len(roles) || *allRoles {
				t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
					w.mustAgree(t, strings.ReplaceAll(tables, "@", value)+role, strings.Contains(role, "FROM a ORDER BY"))
				})
			}
		}
	}
}

// The names are such as the planner and the Parquet reader use themselves, and the
// values such as a split's statistics could misstate.
func TestOddColumnsEqualDuckDB(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, `CREATE TABLE odd AS SELECT i AS input, i % 3 AS "é", i % 4 AS "É", i % 5 AS "a ""b'.?%s$1", i AS "min:input",
		i % 9 AS file_row_number, 'f' || i % 3 AS filename, ['', ' ', 'NULL', chr(0), NULL][1 + i // 12] AS blank,
		repeat('x', 47) || ['a', 'ab', 'é', 'éé', chr(0)][1 + i // 12] AS long, repeat('y', 2000) || i % 4 AS longer,
		DATE '0001-01-01' + (i::INT - 30) * 100 AS old, TIMESTAMPTZ '2027-01-01 00:00:00+05' + to_hours(i) AS zoned FROM range(60) t(i)`)
	w.spread(t, "odd", "input // 12 % 3", 2)
	for i, query := range []string{
		`FROM odd`,
		`SELECT "é", "É", filename, sum(file_row_number) FROM odd WHERE "É" = 3 AND "a ""b'.?%s$1" > 0 AND "min:input" < 50 GROUP BY ALL`,
		`SELECT input FROM odd WHERE blank IN ('', 'NULL')`,
		`SELECT input FROM odd WHERE length(blank) = 1`,
		`SELECT input FROM odd WHERE long = '` + strings.Repeat("x", 47) + `ab'`,
		`SELECT input FROM odd WHERE length(long) = 49`,
		`SELECT input FROM odd WHERE old < '0001-01-01' AND zoned >= '2027-01-02 00:00:00+09'`,
		`SELECT a.input, b.input FROM odd a FULL JOIN odd b ON a.longer = b.longer AND a.input > b.input`,
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) { w.mustAgree(t, query, false) })
	}
}

// mustAgree runs a query as if the tables were large.
func (w *world) mustAgree(t *testing.T, query string, ordered bool) {
	t.Parallel()
	if !w.newRun(t, 1, 1e6).verify(t, query, ordered) {
		t.Errorf("DuckDB gave no answer to %s", query)
	}
}
