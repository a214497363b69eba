package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

// events has four days, of which each of two sites loads each by itself.
const events = `CREATE TABLE events AS SELECT i AS id, DATE '2027-01-01' + (i // 24)::INT AS day, day::VARCHAR AS dt, day + to_hours(i % 24) AS seen,
	seen::TIMESTAMPTZ AS instant, (i % 5)::INT AS k, (i * 7 % 11)::INT AS kg, ['a', 'A', 'b'][1 + i % 3] AS s, (i / 4)::DOUBLE AS f,
	{k_6: i, kg_7: -i} AS nest FROM range(96) t(i);`

func eventsWorld(t *testing.T) *world {
	w := newWorld(t, 2, events)
	w.loadDays(t, "events")
	return w
}

func (w *world) loadDays(t *testing.T, table string) { w.loadPeriods(t, table, "day", "id") }

// loadPeriods gives each site a load for each period. A number's remainder picks a row's site.
func (w *world) loadPeriods(t *testing.T, table, period, number string) {
	w.tables, w.splits[table] = append(w.tables, w.describe(t, table)), make([][]piece.Split, w.sites)
	for site := range w.sites {
		for _, value := range must(w.rows("SELECT DISTINCT " + period + " FROM " + table + " ORDER BY 1")) {
			w.load(t, table, site, fmt.Sprintf("%s = '%s' AND %s %% %d = %d", period, value[0], number, w.sites, site))
		}
		last := &w.tables[len(w.tables)-1]
		last.Sites = append(last.Sites, plan.Summarize(piece.Site(fmt.Sprint("site", site)), w.splits[table][site]))
	}
}

func (w *world) load(t *testing.T, table string, site int, where string) {
	w.splits[table][site] = append(w.splits[table][site], w.convert(t, "FROM "+table+" WHERE "+where, w.describe(t, table).Columns)...)
}

// sliced is a run that uses a shelf, and plans as if the tables were large.
func (w *world) sliced(t *testing.T, s *shelf) *run {
	r := w.newRun(t, 1, 1e6)
	r.shelf, r.groups, r.forgo = s, 2, piece.Broadcasts
	return r
}

func thoroughShelf() *shelf {
	s := newShelf()
	s.thorough = true
	return s
}

func (w *world) recipes(t *testing.T, query string) (ids []piece.ID) {
	made, err := plan.Make(t.Context(), pool, plan.Query{SQL: query, Now: now, Tables: scaled(w.tables, 1e6), Forgo: piece.Broadcasts})
	check(t, err)
	eachRecipe(made, func(_ *piece.Stage, _ int, id piece.ID) { ids = append(ids, id) })
	return ids
}

func TestJobsThatComputeTheSameShareARecipe(t *testing.T) {
	t.Parallel()
	w := eventsWorld(t)
	const rollup = "SELECT k, sum(f) AS total FROM events WHERE kg > 5%s GROUP BY k"
	plain := fmt.Sprintf(rollup, "")
	alike := []string{
		plain + " HAVING total > 3",
		plain + " ORDER BY total DESC LIMIT 3",
		"SELECT total * 2 AS twice, -k FROM (" + plain + ")",
		"SELECT id, max(f) FROM events GROUP BY id UNION ALL " + plain,
	}
	for _, when := range []string{
		"day = '2027-01-02'", "day BETWEEN '2027-01-01' AND '2027-01-03'", "day > current_date - 7", "day IN ('2027-01-01', '2027-01-04')",
		"dt = '2027-01-02'", "dt LIKE '2027-01%'", "starts_with(dt, '2027')", "dt::DATE >= '2027-01-02'", "seen::DATE = '2027-01-02'",
		"seen >= '2027-01-02' AND seen < '2027-01-03'", "instant > now() - INTERVAL 2 DAY", "(day = '2027-01-01' OR day = '2027-01-03')", "month(day) = 1",
		"id >= epoch_ms(DATE '2027-01-02')", "id BETWEEN 1798761600000 AND 1798847999999", "id < 1798761600",
	} {
		alike = append(alike, fmt.Sprintf(rollup, " AND "+when))
	}
	want := w.recipes(t, plain)[0]
	for _, query := range alike {
		if !slices.Contains(w.recipes(t, query), want) {
			t.Errorf("has another recipe: %s", query)
		}
	}
}

// Each query runs for one date and then for another, on the slices of all before it.
func TestATermIsLeftOutOnlyWhereItFiltersTheScan(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w, s := eventsWorld(t), thoroughShelf()
	for _, query := range []string{
		"SELECT k, count(*) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, count(*) FROM events WHERE NOT day >= @ GROUP BY k",
		"SELECT k, count(*) FROM events WHERE day >= @ OR kg > 5 GROUP BY k",
		"SELECT k, count(*) FROM events WHERE day IN (@, '2027-01-01') GROUP BY k",
		"SELECT k, count(*) FROM events WHERE seen::DATE = @ GROUP BY k",
		"SELECT k, count(*) FROM events WHERE seen >= @::DATE + INTERVAL 5 HOUR GROUP BY k",
		"SELECT k, count(*) FROM events WHERE seen <> @::DATE + INTERVAL 5 HOUR GROUP BY k",
		"SELECT k, count(*) FROM events WHERE hour(seen) NOT BETWEEN 3 AND day(@::DATE) + 5 GROUP BY k",
		"SELECT k, count(*) FROM events WHERE (day >= @) BETWEEN (kg > 5) AND (day >= @) AND day >= @ GROUP BY k",
		"SELECT k, count(*) FROM events WHERE CASE WHEN kg > 2 AND day >= @ AND k > 1 THEN false ELSE true END GROUP BY k",
		"SELECT k, count(*) FILTER (day >= @) FROM events GROUP BY k",
		"SELECT day >= @, day, count(*) FROM events WHERE day >= @ GROUP BY ALL",
		"SELECT k, max(s || $$ FROM input) WHERE (day_2 >= @)$$) FROM events WHERE day >= @ GROUP BY k",
		"SELECT count(*) FROM events WHERE dt >= @",
		"SELECT a.id, b.id FROM events a LEFT JOIN events b ON a.id = b.id + 30 AND a.day >= @",
		"SELECT a.id, b.id FROM events a LEFT JOIN events b ON a.id = b.id + 30 AND b.day >= @",
		"SELECT a.id, b.id FROM events a FULL JOIN events b ON a.id = b.id + 30 AND b.day >= @ WHERE a.day >= @ OR a.day IS NULL",
		"SELECT n, count(*) FROM events LEFT JOIN (VALUES (1), (2)) v(n) ON n = k AND day >= @ GROUP BY n",
		"SELECT id, day FROM events QUALIFY row_number() OVER (PARTITION BY kg ORDER BY id) <= 4 AND day >= @",
		"SELECT id FROM events WHERE day >= @ ORDER BY kg, id LIMIT 5",
		"SELECT count(*) FROM events WHERE day >= @ GROUP BY s",
		"SELECT count(*) FROM events WHERE day >= @ GROUP BY s COLLATE NOCASE",
		"SELECT count(*) FROM events WHERE day >= @ GROUP BY s COLLATE NOACCENT",
		"SELECT k, arg_max(s, id, 2) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, arg_max(s, id, 5) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, count(*) FROM events WHERE day >= @ AND s COLLATE NOCASE = 'a' GROUP BY k",
		// These spell fields and parameters as the planner spells columns.
		"SELECT k, sum(nest.k_6), sum(kg) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, max(to_json({k_6: kg})::VARCHAR), max(struct_pack(kg_7 := k)::VARCHAR) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, max(row(kg)::STRUCT(kg_7 INT)::VARCHAR), max(list_transform([kg], lambda k_6: k_6 + 1)) FROM events WHERE day >= @ GROUP BY k",
		"SELECT k, max(j) FROM events, unnest([{k_6: 1}::VARCHAR]) v(j) WHERE day >= @ GROUP BY k",
	} {
		before := s.read
		for _, day := range []string{"'2027-01-02'", "'2027-01-03'"} {
			if !w.sliced(t, s).verify(t, strings.ReplaceAll(query, "@", day), false) {
				t.Errorf("DuckDB has no answer to %s", query)
			}
		}
		if s.read == before {
			t.Errorf("read no slice: %s", query)
		}
	}
}

// extremeValues has, for each type that a slice may hold, values that Parquet or a cast on the way could change.
var extremeValues = map[string]string{
	"BOOLEAN": "true|false", "TINYINT": "-128|127", "UTINYINT": "255", "SMALLINT": "-32768", "USMALLINT": "65535", "INTEGER": "-2147483648|2147483647",
	"UINTEGER": "4294967295", "BIGINT": "-9223372036854775808|9223372036854775807", "UBIGINT": "18446744073709551615",
	"HUGEINT":   "9007199254740993|-99999999999999999999999999999999999999",
	"HUGEINT[]": "[170141183460469231731687303715884105727, NULL]|[-170141183460469231731687303715884105728]|[]",
	"UHUGEINT":  "340282366920938463463374607431768211455|1", "DECIMAL(38,10)": "-9999999999999999999999999999.9999999999", "DECIMAL(4,1)": "-999.9",
	"FLOAT": "0.0|-0.0|nan|-nan|inf|1e-45", "DOUBLE": "0.0|-0.0|nan|-nan|-inf|5e-324|0.1",
	"VARCHAR": "| |NULL|é", "BLOB": `|\x00|\xFF`, "JSON": `{"b": 1,  "a": 1.0}|null`, "UUID": "ffffffff-ffff-ffff-ffff-ffffffffffff|00000000-0000-0000-0000-000000000000",
	"DATE": "infinity|-infinity|0001-01-01 (BC)", "TIME": "24:00:00|00:00:00.000001", "TIMESTAMP": "infinity|-infinity|294246-12-31 23:59:59.999999",
	"TIMESTAMP_NS": "infinity|1969-12-31 23:59:59.999999999", "TIMESTAMPTZ": "-infinity|2027-03-28 02:30:00+01",
	"INTERVAL":                        "1 month -30 days|24 hours|1 day|-1 microsecond|2147483647 months|-2147483648 days|9223372036854775807 microseconds|-9223372036854775807 microseconds",
	"STRUCT(v HUGEINT, k DOUBLE)":     "{v: NULL, k: NULL}|{v: 9007199254740993, k: -0.0}|{v: 1, k: 0.0}|{v: 1, k: nan}|{v: 1, k: -nan}",
	"STRUCT(v STRUCT(w INTEGER[]))":   "{v: NULL}|{v: {w: NULL}}|{v: {w: []}}|{v: {w: [NULL]}}",
	"MAP(VARCHAR, STRUCT(a HUGEINT))": "{}|{b={a: 1}, a=NULL}",
}

func TestASliceKeepsEveryValueExactly(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 1, "CREATE TABLE t AS SELECT range AS id FROM range(3000)") // enough for Parquet to use a dictionary
	w.spread(t, "t", "0", 1)
	for typ, values := range extremeValues {
		t.Run(typ, func(t *testing.T) {
			value := fmt.Sprintf("string_split('%s', '|')[1 + id %% 9]::%s", values, typ)
			for _, key := range []string{"id // 20", "x"} {
				s := thoroughShelf()
				query := "SELECT id, lag(x, 0) OVER (PARTITION BY " + key + ")::VARCHAR FROM (SELECT id, " + value + " AS x FROM t)"
				if answered := w.sliced(t, s).verify(t, query, false); !answered || s.read == 0 {
					t.Errorf("answered: %v, from %d slices", answered, s.read)
				}
			}
		})
	}
}

func TestRandomQueriesWithRandomSlices(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+*randomWorlds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, s := newWorld(t, 2, randomTables(rand.New(rand.NewPCG(seed, 0)))), newShelf()
			for _, table := range tableNames {
				must(w.db.Exec(fmt.Sprintf("CREATE TABLE all_%s AS SELECT *, DATE '2027-01-01' + draw(id, 10, 3) AS day FROM %[1]s", table)))
				w.loadDays(t, "all_"+table)
			}
			for i := range uint64(15) {
				g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1000))}
				query, ordered := g.job()
				scale, forgo := one(g, int64(1), 1e4, 1e6), one(g, nil, piece.Broadcasts)
				for night, when := range []string{"day <= '2027-01-02'", one(g, "day >= '2027-01-02'", "day IN ('2027-01-01', '2027-01-03')", "day < '2028-01-01'")} {
					r := w.newRun(t, seed<<16+2*i+uint64(night), scale)
					r.shelf, r.forgiving, r.forgo = s, true, forgo
					r.verify(t, within(when, query), ordered)
				}
			}
			t.Logf("%d slices were read, %d of them made for an earlier side; %d slice jobs failed", s.read, s.reused, s.failed)
			if s.reused == 0 && len(w.paths) > 0 {
				t.Error("no slice was read twice")
			}
		})
	}
}

// within has a random query read only some days of its tables.
func within(when, query string) string {
	var views []string
	for _, table := range tableNames {
		views = append(views, fmt.Sprintf("%s AS NOT MATERIALIZED (SELECT * EXCLUDE (day) FROM all_%[1]s WHERE %s)", table, when))
	}
	if rest, has := strings.CutPrefix(query, "WITH "); has {
		query = ", " + rest
	}
	return "WITH " + strings.Join(views, ", ") + " " + query
}

func TestTPCHWithRandomSlices(t *testing.T) {
	tier.Slow(t)
	w, s := newWorld(t, 2, "CALL dbgen(sf = 0.003)"), newShelf()
	t.Parallel() // not before, since dbgen crashes beside TestTPCH's
	for _, name := range []string{"customer", "nation", "part", "partsupp", "region", "supplier"} {
		w.spread(t, name, "rowid % 2", 1)
	}
	// A slice needs a load that lies within the query's window, which is often a quarter.
	w.loadPeriods(t, "lineitem", "date_trunc('quarter', l_shipdate)", "l_orderkey")
	w.loadPeriods(t, "orders", "year(o_orderdate)", "o_custkey")
	for i, query := range must(w.rows("FROM tpch_queries()")) {
		r := w.newRun(t, uint64(i), 1000)
		r.shelf, r.groups, r.forgo = s, 2, piece.Broadcasts
		before := s.read
		if r.verify(t, query[1], true); s.read == before {
			t.Errorf("query %s read no slice", query[0])
		}
	}
}

// intermixed forgets the least values of scaled tables, or each key would seem to lie at one site.
func intermixed(tables []plan.Table) []plan.Table {
	for _, table := range tables {
		for _, site := range table.Sites {
			for i := range site.Stats {
				site.Stats[i].Min = ""
			}
		}
	}
	return tables
}

func TestAPlanForgoesSavingsOnlyIfSlicesLeaveLess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, `CREATE TABLE facts AS SELECT range AS id, range % 50 AS item, hash(range) % 3000 AS shelf, md5(range::VARCHAR) AS note FROM range(6000);
		CREATE TABLE picks AS SELECT range AS id, range % 20 AS batch, md5(range::VARCHAR) AS receipt FROM range(6000)`)
	w.spread(t, "facts", "id % 3", 1)
	w.spread(t, "picks", "id // 7 % 3", 1)
	tables := intermixed(scaled(w.tables, 1e4))
	const sifted = "SELECT max(note || receipt) FROM facts RIGHT JOIN (FROM picks WHERE id < 600) USING (id)"
	const barred = "SELECT shelf, count(*) AS n, max(note) FROM facts GROUP BY shelf ORDER BY n DESC LIMIT 5"
	for _, c := range []struct {
		query, rule string
		kept        float64
		stays       bool
	}{
		{sifted, "semi-join-filter", 0, true}, {sifted, "semi-join-filter", 0.5, true}, {sifted, "semi-join-filter", 0.99, false},
		{barred, "top-k-threshold", 0.5, true}, {barred, "top-k-threshold", 1, false},
	} {
		q := plan.Query{SQL: c.query, Tables: tables}
		chosen, forgo, err := plan.ForSlices(t.Context(), pool, q, func(*piece.Stage, int) float64 { return c.kept })
		check(t, err)
		if slices.Contains(chosen.Rules, c.rule) != c.stays || c.kept == 0 && len(forgo) > 0 {
			t.Errorf("with %g in slices, the plan has the rules %v and forgoes %v: %s", c.kept, chosen.Rules, forgo, c.query)
		}
		if q.Forgo = forgo; show(must(plan.Make(t.Context(), pool, q))) != show(chosen) {
			t.Errorf("forgoing %v gives another plan: %s", forgo, c.query)
		}
	}
}

// A stage that is taken for small gets no key, and so another recipe than the one that it ends with.
func TestAFilterThatAllOfADaysRowsMeetDoesNotShrinkTheGuess(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, events+"DELETE FROM events WHERE day <> '2027-01-02'")
	w.loadDays(t, "events")
	guess := func(when string) int64 {
		q := plan.Query{SQL: "SELECT id, max(s) FROM events WHERE " + when + " GROUP BY id", Tables: w.tables}
		return must(plan.Make(t.Context(), pool, q)).Stages[0].Bytes
	}
	for _, when := range []string{"day = '2027-01-02'", "dt = '2027-01-02'", "day BETWEEN '2027-01-02' AND '2027-01-09'"} {
		if got, want := guess(when), guess("true"); got != want {
			t.Errorf("with %s the guess is %d bytes, want %d", when, got, want)
		}
	}
}
