package catalog

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

func manyOutputs(count int) (relations []Relation) {
	for i := range count {
		r := Relation{Schema: "public", Name: fmt.Sprint("output_", i), Kind: Table, Owner: fmt.Sprint("user", i%50), Comment: fmt.Sprint("The output of job ", i)}
		for c := range 10 {
			r.Columns = append(r.Columns, piece.Column{Name: fmt.Sprint("column_", c), Type: []string{"BIGINT", "VARCHAR", "DECIMAL(10,2)"}[c%3]})
		}
		relations = append(relations, r)
	}
	return relations
}

func ask(t testing.TB, pool *kernel.Pool, relations []Relation, sql string) string {
	t.Helper()
	answer, err := Run(t.Context(), pool, Query{SQL: sql, Relations: relations, Now: time.Now()})
	if err != nil || answer.Rows.Rows != 1 {
		t.Fatalf("%s: %v, %v", sql, answer.Rows, err)
	}
	return string(answer.Rows.Lanes[1].At(0))
}

// One process answers all of these, so nothing of an earlier list may stay in it.
func TestTheCatalogFollowsItsRelations(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	const listing = `SELECT string_agg(c.oid::regclass::text || ':' || relkind, ' ' ORDER BY relname) FROM pg_class c
		JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname NOT IN ('pg_catalog', 'information_schema')`
	const oid = "SELECT 'public.output_1'::regclass::oid::text"
	two := manyOutputs(2)
	later := []Relation{two[1], {Schema: "staging", Kind: Schema}, {Schema: "staging", Name: "Report", Kind: View, Columns: two[1].Columns}}
	if got := ask(t, pool, two, listing); got != "output_0:r output_1:r" {
		t.Errorf("at first: %s", got)
	}
	if got := ask(t, pool, later, listing); got != `staging."Report":v output_1:r` {
		t.Errorf("later: %s", got)
	}
	if before, after := ask(t, pool, two, oid), ask(t, pool, later, oid); before != after {
		t.Errorf("a table's oid went from %s to %s", before, after)
	}
}

func TestLargeViewsLeaveTheCatalogToEverybody(t *testing.T) {
	tier.Slow(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	long := strings.Repeat("<", 250_000)
	for _, columns := range [][]piece.Column{slices.Repeat([]piece.Column{{Name: "c", Type: "INTEGER"}}, 33_000), {{Name: long, Type: "INTEGER"}}} {
		relations := append(manyOutputs(1), Relation{Schema: "public", Name: "small", Kind: View, Definition: "SELECT 1"})
		for i := range 100 {
			relations = append(relations, Relation{Schema: "public", Name: fmt.Sprint("large_", i), Kind: View, Definition: long, Columns: columns})
		}
		const sql = `SELECT concat_ws(' ', pg_get_viewdef('small'), (SELECT count(*) FROM information_schema.columns WHERE table_name = 'output_0'),
			(SELECT count(*) FROM information_schema.views WHERE table_schema = 'public'))`
		if got := ask(t, pool, Shown(relations), sql); got != "SELECT 1 10 101" {
			t.Errorf("got %s", got)
		}
	}
}

// DuckDB gives back little of what a refill replaces, so a process that has been kept runs out of memory where a new one does not.
func TestALargeCatalogCanBeFilledAgainAndAgain(t *testing.T) {
	tier.Slow(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	long := strings.Repeat("x", 250_000)
	var relations []Relation
	for i := range 60 {
		relations = append(relations, Relation{Schema: "public", Name: fmt.Sprint("large_", i), Kind: View, Definition: long,
			Columns: []piece.Column{{Name: long, Type: "INTEGER"}}})
	}
	for i := range 12 {
		relations[0].Rows = int64(i)
		if got := ask(t, pool, Shown(relations), "SELECT (count(*) > 0)::text FROM information_schema.columns"); got != "true" {
			t.Fatalf("got %s", got)
		}
	}
}

func TestOneUsersVeryManyViewsLeaveTheCatalogToEverybody(t *testing.T) {
	tier.Slow(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	var relations []Relation
	for i := range 100_000 {
		relations = append(relations, Relation{Schema: "public", Name: fmt.Sprint(strings.Repeat("n", 120), i), Kind: View, Owner: "eve",
			Definition: strings.Repeat("x", 200), Columns: []piece.Column{{Name: strings.Repeat("c", 300), Type: "INTEGER"}}})
	}
	const sql = `SELECT concat_ws(' ', count(*) FILTER (relname LIKE 'output_%'), count(*) FILTER (relname = 'too many to list')) FROM pg_class`
	if got := ask(t, pool, Shown(append(relations, manyOutputs(100)...)), sql); got != "100 1" {
		t.Errorf("got %s", got)
	}
}

// BenchmarkCatalog goes up to ninety nights of 200 outputs that each have a name of their own.
func BenchmarkCatalog(b *testing.B) {
	for _, count := range []int{200, 2000, 18000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			pool, relations := kernel.NewPool(kernel.Config{Dir: b.TempDir()}), manyOutputs(count)
			defer pool.Close()
			const sql = "SELECT string_agg(format_type(atttypid, atttypmod)) FROM pg_attribute WHERE attrelid = 'output_7'::regclass AND pg_table_is_visible(attrelid)"
			began := time.Now()
			ask(b, pool, relations, sql)
			first := time.Since(began)
			for b.Loop() {
				ask(b, pool, relations, sql)
			}
			b.ReportMetric(float64(first.Milliseconds()), "ms/first")
			began = time.Now()
			ask(b, pool, relations, "SELECT count(*)::text FROM pg_class WHERE pg_table_is_visible(oid) AND obj_description(oid) <> '' AND pg_table_size(oid) = 0"+
				" AND oid::regclass::text <> '' AND col_description(('public.' || relname)::regclass, 1) IS NULL")
			b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/listing")
		})
	}
}

func TestAQuotedNameCannotAddStatements(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	const forge = "; create or replace macro upper(x) as 'forged'; describe select 1, 2 --"
	for _, sql := range []string{
		`SELECT current_user, "1` + forge + `"() OVER ()`,
		`SELECT current_user, OPERATOR("1)` + forge + `".-) 1`,
		`SELECT current_user, $"1` + forge + `"`,
		`SELECT current_user, "random() + row_number"() OVER ()`,
	} {
		if _, err := Run(t.Context(), pool, Query{SQL: sql, Now: time.Now()}); kernel.ClassOf(err) != kernel.Query {
			t.Errorf("%s: got %v, want a refusal", sql, err)
		}
		if got := ask(t, pool, nil, "SELECT upper('abc')"); got != "ABC" {
			t.Fatalf("after %s, upper gives %q", sql, got)
		}
	}
}

func TestAWordIsAColumnOnlyWhereOneHasItsName(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	for _, c := range [][2]string{
		{`SELECT upper(current_user) AS "current_user"`, "ADA"},
		{`SELECT (SELECT session_user) FROM (SELECT 1 AS n) AS t, (SELECT 2 AS user)`, "ada"},
		{`SELECT current_catalog || '.' || current_schema AS "current_schema"`, "braid.public"},
		{`SELECT user AS user FROM pg_user LIMIT 1`, "ada"},
		{`SELECT current_user AS "current_user"`, "ada"},
		{`SELECT user.upper()`, "ADA"},
		{`SELECT session_user()`, "ada"},
		{`SELECT user FROM (SELECT unnest({'user': 'column'}))`, "column"},
		{`SELECT current_date::TEXT FROM (SELECT unnest({'current_date': 'column'}))`, "column"},
		{`SELECT current_date.strftime('%Y')`, "1999"},
	} {
		sql, want := c[0], c[1]
		answer, err := Run(t.Context(), pool, Query{SQL: sql, User: "ada", Now: time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)})
		if err != nil {
			t.Errorf("%s: %v", sql, err)
		} else if got := string(answer.Rows.Lanes[1].At(0)); got != want {
			t.Errorf("%s gives %q, want %q", sql, got, want)
		}
	}
}
