package plan_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

var (
	randomSeed   = flag.Uint64("seed", 1, "the first world of TestRandomQueries")
	randomWorlds = flag.Uint64("worlds", 1, "how many worlds TestRandomQueries draws")
)

const queriesPerWorld = 50

// TestRandomQueries draws tables, their places, queries and the sizes that the
// planner is told, and compares every answer with plain DuckDB's.
func TestRandomQueries(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+*randomWorlds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := randomWorld(t, rand.New(rand.NewPCG(seed, 0)))
			answered := 0
			for i := range uint64(queriesPerWorld) {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
					query, ordered := g.job()
					r := w.newRun(t, seed<<16+i, one(g, int64(1), 1e3, 1e4, 1e5, 1e6, 1e8))
					if r.forgiving = true; r.verify(t, query, ordered) {
						answered++
					}
					if t.Failed() {
						t.Logf("replay: go test ./internal/plan -run '%s$' -seed %d", t.Name(), seed)
					}
				})
			}
			t.Logf("%d of %d queries had an answer; DuckDB refused the others too", answered, queriesPerWorld)
		})
	}
}

// randomTables is a script for three tables with the same columns, full of awkward values.
// Floats are multiples of a quarter, so their sums are exact in any order.
func randomTables(random *rand.Rand) string {
	var script strings.Builder
	fmt.Fprintf(&script, "CREATE MACRO draw(i, salt, n) AS (hash(i * 7919 + salt + %d) %% n)::INT;", random.IntN(1<<30))
	for n, table := range tableNames {
		keys, hot := []int{4, 20, 150}[random.IntN(3)], random.IntN(2)*4
		fmt.Fprintf(&script, `CREATE TABLE %s AS SELECT i::BIGINT AS id,
			CASE WHEN draw(i, 1, 10) < %d THEN %s ELSE nullif(draw(i, 2, %d), 3) END::INTEGER AS k,
			nullif(draw(i, 3, 7) - 2, 4)::%s AS j,
			(nullif(draw(i, 4, 41), 0) / 4 - 3)::DECIMAL(12, 2) AS m,
			[0e0, -0e0, 'nan'::DOUBLE, NULL, 1.25e0, -2.5e0, 3e0, 1e0][1 + draw(i, 5, 8)] AS f,
			['', 'a', 'A', 'ab', 'b''c', 'é', NULL, '10', '9'][1 + draw(i, 6, 9)] AS s,
			DATE '2027-01-01' + nullif(draw(i, 7, 9), 8) AS d,
			nullif(draw(i, 8, 3), 2) = 1 AS b FROM range(%d, %d) t(i);`,
			table, hot, []string{"NULL", "1"}[random.IntN(2)], keys, []string{"SMALLINT", "BIGINT"}[random.IntN(2)],
			n*10, n*10+[]int{0, 3, 12, 40, 40, 90, 90, 90}[random.IntN(8)])
	}
	return script.String()
}

func randomWorld(t *testing.T, random *rand.Rand) *world {
	script := randomTables(random)
	w := newWorld(t, 2+random.IntN(3), script)
	for _, table := range tableNames {
		site := []string{"draw(id, 9, %d)", "id // 15 %% %d", "coalesce(k, 0) %% %d", "%d - 1"}[random.IntN(4)]
		w.spread(t, table, fmt.Sprintf(site, w.sites), 1+random.IntN(2))
	}
	return w
}

var tableNames = []string{"t1", "t2", "t3"}

// A generator writes queries that have one right answer.
type generator struct {
	*rand.Rand
	names int
	ctes  []relation
}

// A kind is a family of types.
type kind int

const (
	integer kind = iota
	decimal
	float
	text
	date
	boolean
	kinds
)

type column struct {
	sql  string
	kind kind
}

type relation struct {
	sql     string
	columns []column
}

func one[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) name(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

func (g *generator) kind() kind {
	return one(g, integer, integer, integer, decimal, float, text, date, boolean)
}

func (g *generator) job() (query string, ordered bool) {
	if g.chance(20) {
		body := g.query(1, nil)
		g.ctes = []relation{{"w", body.columns}}
		query = "WITH w AS (" + body.sql + ") "
	}
	if g.chance(6) {
		return query + g.leaders(), true
	}
	body := g.query(2, nil)
	if ordered = g.chance(35); ordered {
		body.sql += g.orderBy(len(body.columns)) + one(g, "", "", " LIMIT 7", " LIMIT 3 OFFSET 2", " OFFSET 4")
	}
	return query + body.sql, ordered
}

// leaders asks for the keys with the greatest totals.
func (g *generator) leaders() string {
	from := g.from(0)
	total := one(g, "count(*)", "sum("+g.value(from.columns, one(g, integer, integer, decimal))+")")
	return fmt.Sprintf("SELECT %s AS total, %s, %s FROM %s GROUP BY 2 %s", total, g.value(from.columns, g.kind()),
		g.aggregate(from.columns, g.kind(), false), from.sql, one(g, "ORDER BY 1 DESC, 2 LIMIT 3", "HAVING total >= 10 ORDER BY 2"))
}

func (g *generator) orderBy(columns int) string {
	var terms []string
	for _, i := range g.Perm(columns) {
		terms = append(terms, fmt.Sprint(i+1, one(g, "", "", " DESC", " NULLS FIRST", " DESC NULLS FIRST")))
	}
	return " ORDER BY " + strings.Join(terms, ", ")
}

// query writes a query whose columns are of the wanted kinds, or of any.
func (g *generator) query(depth int, want []kind) relation {
	if want == nil {
		want = []kind{g.kind(), g.kind(), g.kind(), g.kind()}[g.IntN(4):]
	}
	if depth > 0 && g.chance(12) {
		left, right := g.query(depth-1, want), g.query(depth-1, want)
		op := one(g, "UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL")
		return relation{fmt.Sprintf("(%s) %s (%s)", left.sql, op, right.sql), left.columns}
	}
	from := g.from(depth)
	tail := ""
	if g.chance(60) {
		tail = " WHERE " + g.condition(from.columns, depth)
	}
	var values []string
	switch {
	case g.chance(45):
		var grouping string
		values, grouping = g.grouped(from.columns, want)
		tail += grouping
	default:
		values, tail = g.plain(from.columns, want, depth, tail)
	}
	var r relation
	for i, k := range want {
		r.columns = append(r.columns, column{g.name("c"), k})
		values[i] += " AS " + r.columns[i].sql
	}
	r.sql = "SELECT " + one(g, "", "", "", "", "DISTINCT ") + strings.Join(values, ", ") + " FROM " + from.sql + tail
	return r
}

func (g *generator) plain(scope []column, want []kind, depth int, tail string) (values []string, _ string) {
	for _, k := range want {
		switch {
		case g.chance(15):
			values = append(values, g.window(scope, k))
		case depth > 0 && g.chance(10):
			values = append(values, g.scalar(scope, k, depth))
		default:
			values = append(values, g.value(scope, k))
		}
	}
	if g.chance(8) {
		tail += fmt.Sprintf(" QUALIFY %s() OVER (PARTITION BY %s ORDER BY %s) %s",
			one(g, "rank", "dense_rank"), one(g, scope...).sql, one(g, scope...).sql, one(g, "= 1", "<= 2", "< 3", "> 1"))
	}
	return values, tail
}

func (g *generator) grouped(scope []column, want []kind) (values []string, tail string) {
	var keys []string
	for _, k := range want {
		if key := g.value(scope, k); g.chance(50) && !slices.Contains(keys, key) {
			keys, values = append(keys, key), append(values, key)
		} else {
			values = append(values, g.aggregate(scope, k, true))
		}
	}
	if list := strings.Join(keys, ", "); list != "" {
		tail = " GROUP BY " + one(g, list, list, list, list, "ALL", "ROLLUP ("+list+")", "CUBE ("+list+")", keys[0]+", ROLLUP ("+list+")")
	}
	if g.chance(20) {
		tail += " HAVING " + g.aggregate(scope, integer, true) + one(g, " > 1", " >= 3", " < 4", " = 2")
	}
	return values, tail
}

func (g *generator) table(depth int) relation {
	r := relation{one(g, tableNames...), []column{
		{"id", integer}, {"k", integer}, {"k", integer}, {"j", integer}, {"m", decimal}, {"f", float}, {"s", text}, {"d", date}, {"b", boolean}}}
	switch {
	case len(g.ctes) > 0 && g.chance(50):
		r = g.ctes[0]
	case depth > 0 && g.chance(35):
		if r = g.query(depth-1, nil); g.chance(15) {
			r.sql += g.orderBy(len(r.columns)) + " LIMIT 9"
		}
		r.sql = "(" + r.sql + ")"
	case g.chance(4):
		r = relation{"(FROM (VALUES (1, 'a'), (2, NULL), (NULL, 'ab')) v(k, s))", []column{{"k", integer}, {"s", text}}}
	}
	alias := g.name("r")
	qualified := relation{sql: r.sql + " " + alias}
	for _, c := range r.columns {
		qualified.columns = append(qualified.columns, column{alias + "." + c.sql, c.kind})
	}
	return qualified
}

func (g *generator) from(depth int) relation {
	r := g.table(depth)
	for range one(g, 0, 0, 1, 1, 1, 2) {
		right := g.table(depth)
		how := one(g, "", "", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
		on := g.equality(r.columns, right.columns)
		both := slices.Concat(r.columns, right.columns)
		if g.chance(35) {
			on += " AND " + one(g, g.equality(r.columns, right.columns), g.condition(both, 0))
		}
		if r.sql += fmt.Sprintf(" %s JOIN %s ON %s", how, right.sql, on); how != "SEMI" && how != "ANTI" {
			r.columns = both
		}
	}
	return r
}

func (g *generator) equality(left, right []column) string {
	k := one(g, right...).kind
	other := k
	if k <= float && g.chance(15) {
		other = one(g, integer, decimal, float)
	}
	return g.value(left, other) + one(g, " = ", " = ", " = ", " = ", " = ", " = ", " IS NOT DISTINCT FROM ", " < ") + g.value(right, k)
}

var constants = [kinds][]string{
	integer: {"0", "1", "2", "17", "(-1)"}, decimal: {"1.25", "0.0", "(-2.5)"}, float: {"1.25e0", "0e0", "'nan'::DOUBLE"},
	text: {"'a'", "''", "'b'"}, date: {"DATE '2027-01-03'", "DATE '2027-01-07'"}, boolean: {"true", "false"},
}

var functions = [kinds][]string{
	integer: {"(@ + 1)", "(@ % 3)", "abs(@)", "coalesce(@, 0)", "(@::BIGINT * 2)"}, decimal: {"(@ + 1)", "round(@)", "(- @)"},
	float: {"(@ * 2)", "coalesce(@, 1)"}, text: {"lower(@)", "(@ || 'x')", "@[1:1]"}, date: {"(@ + 1)"}, boolean: {"(NOT @)", "(@ IS NULL)"},
}

func (g *generator) value(scope []column, k kind) string {
	fitting := slices.DeleteFunc(slices.Clone(scope), func(c column) bool { return c.kind != k })
	switch {
	case len(fitting) == 0:
		return fmt.Sprintf("(CASE WHEN %s IS NULL THEN NULL ELSE %s END)", one(g, scope...).sql, one(g, constants[k]...))
	case g.chance(20):
		return strings.ReplaceAll(one(g, functions[k]...), "@", one(g, fitting...).sql)
	}
	return one(g, fitting...).sql
}

func (g *generator) condition(scope []column, depth int) string {
	k := one(g, scope...).kind
	x, constant := g.value(scope, k), func() string { return one(g, constants[k]...) }
	switch n := g.IntN(20); {
	case n < 4:
		return "(" + g.condition(scope, depth) + one(g, " AND ", " AND ", " OR ") + g.condition(scope, depth) + ")"
	case n < 9 && depth > 0:
		return g.test(scope, x, k, depth)
	case n < 11:
		return x + one(g, " IS NULL", " IS NOT NULL", " IS NOT NULL")
	case n < 13:
		return fmt.Sprintf(one(g, "%s IN (%s, %s)", "%s NOT IN (%s, %s)", "%s BETWEEN %s AND %s"), x, constant(), constant())
	}
	return x + one(g, " = ", " <> ", " <> ", " < ", " >= ", " >= ") + one(g, constant(), constant(), g.value(scope, k))
}

// correlated writes the FROM and WHERE of a subquery, which may read the scope.
func (g *generator) correlated(scope []column, depth int) (inner relation) {
	inner = g.table(depth - 1)
	var conds []string
	if g.chance(55) {
		conds = append(conds, g.equality(scope, inner.columns))
	}
	if k := one(g, integer, date, text); conds != nil && g.chance(25) {
		conds = append(conds, g.value(scope, k)+one(g, " <> ", " >= ", " IS DISTINCT FROM ")+g.value(inner.columns, k))
	}
	if g.chance(40) {
		conds = append(conds, g.condition(inner.columns, depth-1))
	}
	if inner.sql = " FROM " + inner.sql; conds != nil {
		inner.sql += " WHERE " + strings.Join(conds, " AND ")
	}
	return inner
}

func (g *generator) test(scope []column, x string, k kind, depth int) string {
	inner := g.correlated(scope, depth)
	switch g.IntN(4) {
	case 0:
		return one(g, "", "NOT ") + "EXISTS (SELECT 1" + inner.sql + ")"
	case 1:
		return x + one(g, " = ", " < ", " >= ") + g.scalar(scope, k, depth)
	}
	return x + one(g, " IN ", " IN ", " NOT IN ", " NOT IN ", " > ANY ", " <= ALL ") + "(SELECT " + g.value(inner.columns, k) + inner.sql + ")"
}

func (g *generator) scalar(scope []column, k kind, depth int) string {
	if k == boolean && g.chance(70) {
		return "(" + g.test(scope, g.value(scope, integer), integer, depth) + ")"
	}
	inner := g.correlated(scope, depth)
	return "(SELECT " + g.aggregate(inner.columns, k, true) + inner.sql + ")"
}

// aggregate gives only exact values, as anything may be compared or grouped later.
func (g *generator) aggregate(scope []column, k kind, fancy bool) string {
	x, other := g.value(scope, k), g.value(scope, g.kind())
	calls := []string{"min(" + x + ")", "max(" + x + ")"}
	if fancy {
		calls = append(calls, one(g, "quantile_disc("+x+", 0.3)", fmt.Sprintf("first(%s ORDER BY %s DESC, %[1]s)", x, other),
			fmt.Sprintf("last(%s ORDER BY %[1]s NULLS FIRST)", x), fmt.Sprintf("arg_max(%s, %[1]s)", x)))
	}
	switch k {
	case integer:
		calls = append(calls, "count(*)", "count("+other+")", "sum("+x+")", "count(DISTINCT "+other+")", "sum(DISTINCT "+x+")", "bit_xor("+x+")")
	case decimal:
		calls = append(calls, "sum("+x+")", "median("+x+")")
	case float:
		calls = append(calls, "avg("+g.value(scope, one(g, integer, decimal))+")", "median("+g.value(scope, integer)+")")
	case text:
		calls = append(calls, fmt.Sprintf("string_agg(%s, ',' ORDER BY %[1]s)", x))
	case boolean:
		calls = append(calls, "bool_or("+x+")", "bool_and("+x+")")
	}
	if g.chance(15) {
		return one(g, calls...) + " FILTER (WHERE " + g.condition(scope, 0) + ")"
	}
	return one(g, calls...)
}

func (g *generator) window(scope []column, k kind) string {
	over := one(g, "", "PARTITION BY "+one(g, scope...).sql, "PARTITION BY "+g.value(scope, integer),
		"PARTITION BY "+one(g, scope...).sql+", "+one(g, scope...).sql)
	order := " ORDER BY " + one(g, scope...).sql + one(g, "", " DESC")
	if k == integer && g.chance(40) {
		return one(g, "rank()", "dense_rank()") + " OVER (" + over + order + ")"
	}
	frame := one(g, "", order, order+" GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW", order+" RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP")
	return g.aggregate(scope, k, false) + " OVER (" + over + frame + ")"
}
