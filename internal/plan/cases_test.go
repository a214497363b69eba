package plan_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"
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
