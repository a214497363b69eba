package plan_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

var statement = regexp.MustCompile(`(?ms)^([A-Z(].*?);( -- \w+)?$`)

func TestCasesEqualDuckDB(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("testdata/cases.sql")
	check(t, err)
	w := randomWorld(t, rand.New(rand.NewPCG(2, 2)))
	if rows, _ := w.rows("SELECT (SELECT count(*) FROM t1) >= 40 AND (SELECT count(*) FROM t2) >= 40"); rows[0][0] != "true" {
		t.Fatal("the tables are too small to tell right answers from wrong ones")
	}
	for i, found := range statement.FindAllStringSubmatch(string(script), -1) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			for _, scale := range []int64{1, 1e6} {
				r := w.newRun(t, uint64(i), scale)
				r.verify(t, found[1], strings.Contains(found[2], "ordered"))
				if r.plan == nil {
					t.Fatalf("refused: %s", found[1])
				}
				if len(r.plan.Warnings) > 0 && !strings.Contains(found[2], "whole") {
					t.Errorf("not split: %s\n%s", found[1], show(r.plan))
				}
			}
		})
	}
}

// Plain DuckDB keeps this order or not as it guesses the sizes, so it is asked for the order outright.
func TestUnsplitFilterKeepsOrder(t *testing.T) {
	t.Parallel()
	w := randomWorld(t, rand.New(rand.NewPCG(2, 2)))
	const first = "SELECT id FROM t1 ORDER BY hash(id) LIMIT 9"
	r := w.newRun(t, 1, 1)
	got, err := r.answer("SELECT * RENAME (id AS n) FROM (" + first + ") WHERE id IN (SELECT a.id FROM t1 a, t2 b)")
	check(t, err)
	if problem := differ(got, must(w.rows(first)), r.plan.Columns, true); problem != "" {
		t.Error(problem)
	}
}

// DuckDB keeps -0.0 within a scalar subquery's list only if the subquery is an aggregate without keys.
func TestScalarSubqueryKeepsNestedNegativeZero(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id, -(0e0 * range) AS f FROM range(4)")
	w.spread(t, "t", "id % 2", 1)
	for _, subquery := range []string{
		"SELECT list(f ORDER BY id) FROM t",
		"SELECT list(#2 ORDER BY id) FROM (FROM t ORDER BY id)", // which is not split
		"SELECT [f] FROM t WHERE id = 1",
	} {
		if !w.newRun(t, 1, 1).verify(t, "SELECT id, ("+subquery+") FROM t", false) {
			t.Error("plain DuckDB has no answer")
		}
	}
}

// RENAME keeps the query from being split, so the planner sees no window in it.
func TestUnsplitRowNumberKeepsNegativeZero(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id, range % 2 AS k, -(0e0 * range) AS f FROM range(8)")
	w.spread(t, "t", "id % 2", 1)
	const query = "SELECT * RENAME (id AS n) FROM (SELECT id, f::VARCHAR, signbit(f) FROM (FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) <= 2))"
	if !w.newRun(t, 1, 1).verify(t, query, false) {
		t.Error("plain DuckDB has no answer")
	}
}

// DuckDB fails on this query with an internal error if it may eliminate joins but not order them.
func TestUnsplitCorrelatedJoins(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id, range % 3 AS j, range::VARCHAR AS s, true AS b FROM range(40); CREATE TABLE u AS FROM t")
	w.spread(t, "t", "id % 2", 1)
	w.spread(t, "u", "id % 2", 1)
	const rows = `SELECT DISTINCT s FROM (FROM u WHERE b) x JOIN (SELECT DISTINCT id::BIGINT AS id FROM t) USING (id)
		FULL JOIN (SELECT DISTINCT id::INT AS id FROM u) USING (id) JOIN (SELECT DISTINCT id::INT AS id FROM t) USING (id) WHERE x.j = t.j`
	if !w.newRun(t, 1, 1).verify(t, "SELECT id FROM t WHERE s IN ("+rows+" EXCEPT ALL (FROM ("+rows+") ORDER BY ALL LIMIT 2))", false) {
		t.Error("plain DuckDB has no answer")
	}
}

func TestALimitEndsARecursion(t *testing.T) {
	tier.Slow(t)
	const counter = "WITH RECURSIVE n(n) AS (SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM n)"
	agreeOn(t, "CREATE TABLE w AS SELECT range AS k FROM range(2)",
		counter+" FROM n LIMIT 3",
		counter+", odd AS (FROM n WHERE n % 2 = 1), few AS (SELECT 2 * n AS n FROM (FROM odd) LIMIT 3 OFFSET 2) SELECT list(n) FROM few",
		counter+" SELECT k, (FROM n WHERE n * n > 50 LIMIT 1) FROM w",
		counter+" FROM w WHERE k IN (FROM n LIMIT 2)",
		counter+" SELECT n, k FROM n JOIN w ON k = n % 2 LIMIT 4",
		counter+" SELECT 0 UNION ALL FROM n LIMIT 4",
		"WITH RECURSIVE n(n) AS (SELECT max(k) FROM w UNION SELECT n + 1 FROM n), w AS (SELECT 77 AS k) SELECT n, (FROM w) FROM n LIMIT 2",
		"WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 5) SELECT k, (FROM n WHERE n = k + 1 LIMIT 1) FROM w")
}

func TestAnExistsOrALimitAboveAJoinEndsARecursion(t *testing.T) {
	tier.Slow(t)
	const counter = "WITH RECURSIVE n(n) AS (SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM n)"
	agreeOn(t, "CREATE TABLE w AS SELECT range AS k FROM range(3)",
		counter+" FROM w WHERE EXISTS (FROM n WHERE n = 5)",
		counter+" SELECT k, NOT EXISTS (SELECT 1 FROM (FROM n) WHERE n > 5) FROM w",
		counter+" SELECT EXISTS (FROM w JOIN n ON k = n)",
		counter+" SELECT EXISTS (FROM n OFFSET 9)",
		"WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 3) SELECT EXISTS (FROM n OFFSET 2), EXISTS (FROM n OFFSET 3), EXISTS (FROM n LIMIT 0)",
		counter+" SELECT n FROM w JOIN n ON k = n LIMIT 2",
		counter+" FROM w JOIN n ON k = n LIMIT 2",
		counter+" FROM w AS v(n) JOIN n USING (n) LIMIT 2",
		counter+" FROM w LEFT JOIN n ON k + 1 = n LIMIT 3",
		counter+" SELECT count(*) FROM (FROM w, n LIMIT 7)",
		counter+", paired AS (FROM w JOIN (SELECT n - 1 AS m FROM n) ON k = m) FROM paired LIMIT 3",
		"WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 2) SELECT k, EXISTS (FROM n WHERE n = k), EXISTS (FROM n WHERE n = 3) FROM w")
}

func TestNoKindOfConditionFailsOnRowsThatAJoinHasDropped(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 2, `CREATE TABLE u AS SELECT range AS k, range % 2 = 0 AS sound, if(sound, range::VARCHAR, 'x') AS val, [val] AS vals, {v: val} AS s,
			if(sound, '2024-01-03', 'no') AS day, if(sound, 1.5, 1e30)::DOUBLE AS big, if(sound, 65, -2000000000)::INT AS code, sound::INT AS one,
			if(sound, 'year', '(') AS word, if(sound, 1, 9e37)::DECIMAL(38, 0) AS wide, if(sound, 1, 1e18)::BIGINT AS far,
			if(sound, 1, 127)::TINYINT AS tiny, if(sound, 'UTC', 'nowhere') AS zone, if(sound, 't', 'x') AS flag FROM range(8);
		CREATE TABLE w AS SELECT range * 2 AS k FROM range(4); CREATE TABLE kept AS FROM u WHERE sound`)
	w.spread(t, "u", "k // 4", 1)
	w.spread(t, "w", "k // 4", 1)
	for _, condition := range []string{
		"day = DATE '2024-01-03'", "val = k", "val IN (k, 9)", "upper(val) = 2", "s.v = 2", "vals[1] = k", "vals = [k]", "s = {v: 2}",
		"big::DECIMAL(5, 1) > 1", "big::BIGINT > 1", "vals::INT[] = [4]", "code::UBIGINT > 1", "chr(code) = 'A'", "k // one > 1", "k % one = 0", "code * 2 > 0",
		"nullif(val, 2) IS NULL", "CASE val WHEN 2 THEN true END", "k < 0 OR flag", "NOT flag", "list_filter(vals, lambda v: v = 2) <> []",
		"regexp_matches('a year', word)", "date_part(word, DATE '2024-01-03') > 0", "left('abc', far) = 'a'", "wide > 0.5", "coalesce(wide, 0.5) = 1",
		"val || 'a' LIKE val || word ESCAPE '('", "round(tiny, -1) = 0", "to_days(1) / (1 / big / big) > to_days(0)",
		"TIMESTAMP '2024-01-03' AT TIME ZONE zone IS NOT NULL", "make_timestamptz(2024, 1, 3, 0, 0, 0, zone) IS NOT NULL", "strptime('2024 ' || zone, '%Y %Z') IS NOT NULL",
		"time_bucket(to_days(one), DATE '2024-01-03') IS NOT NULL", "date_trunc(if(sound, 'day', 'timezone'), DATE '2024-01-03') IS NOT NULL",
		"EXISTS (FROM w WHERE w.k = val::INT)", "NOT EXISTS (FROM w WHERE w.k > val::INT)",
	} {
		want := must(w.rows("SELECT count(*) FROM kept WHERE " + condition))
		for _, scale := range []int64{1, 1e6} {
			got, err := w.newRun(t, 1, scale).answer("WITH n AS (SELECT u.* FROM u JOIN w USING (k)) SELECT count(*) FROM n WHERE " + condition)
			if err != nil || got[0][0] != want[0][0] {
				t.Errorf("%s: got %v, %v, want %v", condition, got, err, want)
			}
		}
	}
}

func TestAConditionThatCannotFailIsTriedOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE u AS SELECT range AS k, k::INT AS n, k::VARCHAR AS s, k / 2 AS f, k::DECIMAL(5, 2) AS d, DATE '2024-01-01' + n AS day FROM range(4)")
	w.spread(t, "u", "k % 2", 1)
	made := w.newRun(t, 1, 1e6)
	made.verify(t, `SELECT count(*) FROM u JOIN (SELECT k FROM u) USING (k) WHERE n < k + 1.5 AND s IN ('1', '2') AND lower(s) NOT LIKE 'a%' AND f * 2 > d AND n::BIGINT % 2 = 0
		AND day BETWEEN '2024-01-01' AND TIMESTAMP '2025-01-01' AND year(day) = 2024 AND coalesce(n, 0) <> 9 AND CASE WHEN n > 1 THEN s END IS NOT NULL`, false)
	if shown := show(made.plan); strings.Contains(shown, "try(") {
		t.Errorf("a condition is tried twice:\n%s", shown)
	}
}

// DuckDB 2.0.0 gets some of these wrong (M250), so the answers are written out.
func TestExceptAndIntersectCompareByTheCollationOfEitherSide(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE p AS FROM (VALUES ('Ann'), ('Bo'), ('Zed')) v(name); CREATE TABLE s AS FROM (VALUES ('ANN'), ('zed'), ('cy')) v(name)")
	w.spread(t, "p", "rowid % 2", 1)
	w.spread(t, "s", "rowid % 2", 1)
	for query, want := range map[string]string{
		"FROM s EXCEPT SELECT name COLLATE NOCASE FROM p":                                                     "1",
		"FROM s INTERSECT ALL SELECT DISTINCT name COLLATE NOCASE FROM p":                                     "2",
		"FROM s EXCEPT ALL (SELECT name COLLATE NOCASE FROM p LIMIT 100)":                                     "1",
		"FROM s INTERSECT FROM (SELECT * REPLACE (name COLLATE NOCASE AS name) FROM p)":                       "2",
		"FROM s EXCEPT (SELECT name COLLATE NOCASE FROM p LIMIT 100 OFFSET 0)":                                "1",
		"(SELECT s.name || '' FROM s LIMIT 9) EXCEPT SELECT name COLLATE NOCASE FROM p ORDER BY s.name || ''": "1",
		"FROM s EXCEPT (SELECT p.name COLLATE NOCASE FROM p LIMIT 9) ORDER BY p.name COLLATE NOCASE":          "1",
		"SELECT name COLLATE NOCASE FROM s INTERSECT FROM p":                                                  "2",
		"WITH folded AS (SELECT name COLLATE NOCASE AS name FROM p) FROM (FROM s EXCEPT FROM folded)":         "1",
	} {
		if got, err := w.newRun(t, 1, 1).answer("SELECT count(*) FROM (" + query + ")"); err != nil || got[0][0] != want {
			t.Errorf("%s: got %v, %v, want %s rows", query, got, err, want)
		}
	}
}

// Plain DuckDB answers only because it does not see that the two casts are one.
func TestTryCatchesTheErrorOfAnExpressionThatIsRepeated(t *testing.T) {
	agreeOn(t, "CREATE TABLE t AS SELECT range AS k, if(k % 2 = 0, k::VARCHAR, 'x') AS s FROM range(4)",
		"SELECT try(s::INT + k), try(same::INT) FROM (SELECT *, s AS same FROM t)")
}

func TestASubqueryReadsOneItemOfAnUnnestThatIsGroupedBy(t *testing.T) {
	agreeOn(t, "CREATE TABLE t AS SELECT range AS id, [id % 2, 2] AS items FROM range(4)",
		"SELECT unnest([1, 2]) AS x, count(*), (SELECT x) FROM t GROUP BY x",
		"SELECT unnest([1, 2]) AS x, count(*), 2 IN (SELECT x) FROM t GROUP BY x",
		"SELECT unnest(items) AS x, count(*), (SELECT count(*) FROM t o WHERE o.id < x) FROM t GROUP BY x")
}

func TestAConditionDoesNotFailOnRowsThatWereDroppedBelowIt(t *testing.T) {
	tier.Slow(t)
	agreeOn(t, `CREATE TABLE u AS SELECT range % 5 AS k, if(range % 5 < 2, range::VARCHAR, 'n/a') AS val FROM range(100);
		CREATE TABLE w AS SELECT range AS k FROM range(2)`,
		"WITH numeric AS (SELECT u.* FROM u JOIN w USING (k)) SELECT count(*) FROM numeric WHERE val::INT > 5",
		"SELECT count(*) FROM (FROM u WHERE k IN (FROM w)) WHERE val::INT > 5",
		"SELECT count(*) FROM u JOIN w USING (k) WHERE val::INT > w.k",
		"SELECT count(*) FROM u WHERE val::DOUBLE IN (SELECT k::DOUBLE FROM w WHERE k > 99)",
		"SELECT val::DOUBLE NOT IN (FROM w WHERE k > 99), count(*) FROM u GROUP BY 1",
		"SELECT count(*) FROM (SELECT k FROM (FROM u WHERE k = length(val) + 1000 ORDER BY k) WHERE union_value(a := k) OFFSET 2)")
}

func TestAJoinThatAConstantRulesOutComputesNoKey(t *testing.T) {
	agreeOn(t, `CREATE TABLE u AS SELECT range AS k, if(range < 2, range::VARCHAR, 'n/a') AS val FROM range(6);
		CREATE TABLE w AS SELECT range AS k FROM range(2)`,
		"SELECT u.k, w.k FROM u LEFT JOIN w ON false AND u.val = w.k",
		"SELECT u.k, w.k FROM u RIGHT JOIN w ON u.val = w.k AND 2 IN ('9', '10')",
		"SELECT u.k, w.k FROM u FULL JOIN w ON u.k = w.k AND NULL",
		"SELECT count(*) FROM u JOIN w ON u.val = w.k AND 1 = 0 AND u.k IN (FROM w)",
		"SELECT k FROM u ANTI JOIN w ON u.k = w.k AND 1 = 0",
		"SELECT u.k, w.k FROM u LEFT JOIN w ON 1 = 1 AND u.k = w.k")
}

func TestASemiJoinThatRepeatsAnAliasIsReadAsDuckDBReadsIt(t *testing.T) {
	agreeOn(t, "CREATE TABLE u AS SELECT range AS k FROM range(3); CREATE TABLE w AS SELECT range + 2 AS k FROM range(3)",
		"SELECT k FROM u FULL JOIN w AS more USING (k) SEMI JOIN w AS more USING (k)")
}

func TestAConditionStillFailsOnRowsThatReachIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE u AS SELECT range AS k, if(range < 2, range::VARCHAR, 'n/a') AS val FROM range(4)")
	w.spread(t, "u", "k % 2", 1)
	for _, query := range []string{"SELECT count(*) FROM u JOIN (SELECT k FROM u) USING (k) WHERE val::INT > 0", "FROM u WHERE val::INT IN (SELECT k FROM u)"} {
		if _, err := w.newRun(t, 1, 1).answer(query); err == nil || !strings.Contains(err.Error(), "Conversion Error") {
			t.Errorf("%s: got %v, want the cast's error", query, err)
		}
	}
}

// DuckDB's sort is not always stable, so each query is compared with one that spells out the order of its ties.
func TestASubquerysOrderBreaksTies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id, range % 3 AS k, range % 2 AS j FROM range(24)")
	w.spread(t, "t", "id % 2", 2)
	for _, query := range []string{
		"SELECT k, id FROM sorted QUALIFY row_number() OVER (PARTITION BY k ORDER BY j@) = 1",
		"SELECT id, lag(id) OVER (ORDER BY j@), rank() OVER (ORDER BY j), sum(id) OVER (ORDER BY j) FROM sorted",
		"SELECT id, first_value(id) OVER (PARTITION BY k ORDER BY j@), sum(id) OVER (PARTITION BY k ORDER BY j@ ROWS 1 PRECEDING) FROM sorted",
		"SELECT k, list(id ORDER BY j@), first(id ORDER BY j@) FROM sorted GROUP BY k",
		"SELECT id, (SELECT id FROM sorted WHERE sorted.k = t.k ORDER BY j@ LIMIT 1) FROM t",
	} {
		query = "WITH sorted AS (FROM t ORDER BY id DESC) " + query
		r := w.newRun(t, 1, 1)
		got, err := r.answer(strings.ReplaceAll(query, "@", ""))
		check(t, err)
		if problem := differ(got, must(w.rows(strings.ReplaceAll(query, "@", ", id DESC"))), r.plan.Columns, false); problem != "" {
			t.Errorf("%s: %s", query, problem)
		}
	}
}

// M932
func TestASetOperationIsSortedByTheItemThatAnExpressionRepeats(t *testing.T) {
	const u = "CREATE TABLE u AS SELECT range AS id, range % 3 AS k FROM range(6)"
	for name, q := range map[string]string{
		"an unnest":               "(SELECT unnest([1, 2]), id FROM u) UNION (SELECT k, id FROM u) ORDER BY unnest([1, 2]), 2",
		"inside a sorted query":   "SELECT * FROM ((SELECT unnest(list_value(1, 2)), id FROM u) UNION (SELECT k, id FROM u) ORDER BY unnest(list_value(1, 2)), 2) ORDER BY COLUMNS(*) DESC",
		"an alias hides a column": "SELECT -id AS id FROM u UNION SELECT k FROM u ORDER BY -id LIMIT 2",
		"a constant":              "SELECT 1 + 1 AS c, id FROM u UNION ALL SELECT k, id FROM u ORDER BY 1 + 1, id LIMIT 3",
	} {
		t.Run(name, func(t *testing.T) { agreeOn(t, u, q) })
	}
}

// An aggregate belongs to the query whose columns it reads, and gives that query one row even if its WHERE passes none.
func TestAnAggregateInASubqueryThatNobodyReadsStillCounts(t *testing.T) {
	const u = "CREATE TABLE u AS SELECT range AS id, range % 3 AS k FROM range(6)"
	for name, q := range map[string]string{
		"EXISTS":            "SELECT id FROM u a WHERE EXISTS (SELECT (SELECT max(b.k)) FROM u b WHERE b.id = a.id + 3)",
		"NOT EXISTS":        "SELECT id FROM u a WHERE NOT EXISTS (SELECT (SELECT max(b.k)) FROM u b WHERE b.id = a.id + 3)",
		"EXISTS as a value": "SELECT id, EXISTS (SELECT (SELECT min(c.id) FROM u c WHERE c.k < max(b.k)) FROM u b WHERE b.id = a.id + 3) FROM u a",
		"order of EXISTS":   "SELECT id FROM u a WHERE EXISTS (SELECT 1 FROM u b WHERE b.id = a.id + 3 ORDER BY (SELECT max(b.k)))",
		"order of IN":       "SELECT id FROM u a WHERE k IN (SELECT 1 FROM u b WHERE b.id = a.id + 3 ORDER BY (SELECT max(b.k)))",
		"order of a scalar": "SELECT id, (SELECT 1 FROM u b WHERE b.id = a.id + 3 ORDER BY (SELECT max(b.k))) FROM u a",
		"order of LATERAL":  "SELECT id, one FROM u a, LATERAL (SELECT 1 AS one FROM u b WHERE b.id = a.id + 3 ORDER BY (SELECT max(b.k)))",
	} {
		t.Run(name, func(t *testing.T) { agreeOn(t, u, q) })
	}
}
