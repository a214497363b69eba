package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

var sumsFirst = []piece.Saving{piece.FullSums, piece.TimeFilters, piece.Sieves, piece.Bars, piece.LateColumns}

// In parcels one row of each load has a clock that says 1970, and the weights at depot 9 overflow when they are doubled.
const parcels = `CREATE TABLE parcels AS SELECT i AS id, DATE '2027-01-01' + (i // 600)::INT AS day, md5((i % 1500)::VARCHAR) AS k, (i % 10)::INT AS depot,
	if(depot = 9, 2000000000, nullif(i % 97, 3))::INT AS kg, if(i % 600 < 2, TIMESTAMP '1970-01-01', day + to_minutes(i % 600)) AS seen,
	seen::TIMESTAMPTZ AS seen_utc FROM range(2400) t(i);
	CREATE TABLE depots AS SELECT (i % 9)::INT AS depot, i % 3 AS region FROM range(11) t(i);
	CREATE TABLE calendar AS SELECT DATE '2027-01-01' + i::INT AS d FROM range(9) t(i);`

func parcelsWorld(t *testing.T) *world {
	w := newWorld(t, 2, parcels)
	w.loadDays(t, "parcels")
	w.spread(t, "depots", "0", 1)
	w.spread(t, "calendar", "1", 1)
	return w
}

const week = "day BETWEEN $day::DATE - 2 AND $day"

// sumsFirstJobs would each have no slices, or other ones each night, if their sums came last.
var sumsFirstJobs = map[string]string{
	"a filter of an aggregate": "SELECT k, sum(kg) FILTER (day = $day), count(*) FILTER (day < $day), avg(kg) FROM parcels WHERE " + week + " GROUP BY k",
	"a CASE":                   "SELECT k, sum(CASE WHEN day = $day THEN kg ELSE 0 END), max(if(seen >= $day, depot, NULL)) FROM parcels WHERE " + week + " GROUP BY k",
	"the date as a key":        "SELECT $day::DATE AS night, k, $day::DATE - day AS age, count(*) FROM parcels WHERE " + week + " GROUP BY ALL",
	"a small join":             "SELECT k, region, sum(kg * 2), min(kg) FROM parcels JOIN depots USING (depot) WHERE " + week + " GROUP BY ALL",
	"an outer join":            "SELECT k, region, count(*) FROM parcels LEFT JOIN depots USING (depot) WHERE " + week + " GROUP BY ALL",
	"two joins":                "SELECT k, sum(kg) FILTER (region = 1) FROM parcels JOIN depots USING (depot) JOIN calendar ON d = day WHERE d BETWEEN $day::DATE - 2 AND $day GROUP BY k",
	"a subquery":               "SELECT k, max(kg) FROM parcels WHERE day <= $day AND day >= (SELECT max(d) - 2 FROM calendar WHERE d <= $day) GROUP BY k",
	"wrong clocks":             "SELECT k, sum(kg) FROM parcels WHERE " + week + " AND seen >= $day::DATE - 2 AND seen < $day::DATE + 1 GROUP BY k",
	"instants":                 "SELECT k, sum(kg) FROM parcels WHERE seen_utc >= $day::TIMESTAMPTZ - INTERVAL 2 DAY AND seen_utc < $day::DATE + 1 GROUP BY k",
	"the dates of a time":      "SELECT k, sum(kg) FROM parcels WHERE seen::DATE BETWEEN $day::DATE - 2 AND $day GROUP BY k",
}

func TestSumsThatComeFirstAreReadOnTheNextNight(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := parcelsWorld(t)
	for name, job := range sumsFirstJobs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := thoroughShelf()
			s.recipeOf = func(stage *piece.Stage, side int) (recipe slicing.Recipe, why string) {
				if recipe, why = recipeOf(stage, side); recipe.Table != "parcels" {
					return recipe, "it is small"
				}
				return recipe, why
			}
			for _, day := range []string{"'2027-01-03'", "'2027-01-04'"} {
				r := w.sliced(t, s)
				r.scale, r.forgo = 100, sumsFirst
				r.verify(t, strings.ReplaceAll(job, "$day", day), false)
			}
			if s.reused == 0 {
				t.Error("the second night read none of the first night's slices")
			}
		})
	}
}

func TestASumThatComesFirstFailsOnlyIfTheQueryWould(t *testing.T) {
	t.Parallel()
	w := parcelsWorld(t)
	for sql, fails := range map[string]bool{
		"SELECT k, sum(kg * 2) FROM parcels JOIN depots USING (depot) GROUP BY k":                     false,
		"SELECT k, sum(kg * 2) FROM parcels LEFT JOIN depots USING (depot) GROUP BY k, region":        true,
		"SELECT k, sum(CASE WHEN day > '2027-02-01' THEN kg * 2 ELSE kg END) FROM parcels GROUP BY k": false,
		"SELECT k, sum(CASE WHEN day > '2027-01-03' THEN kg * 2 ELSE kg END) FROM parcels GROUP BY k": true,
		"SELECT k, sum(CASE WHEN day > '2026-01-03' THEN kg ELSE kg * 2 END) FROM parcels GROUP BY k": false,
	} {
		r := w.newRun(t, 1, 100)
		r.forgo = sumsFirst
		if _, err := r.answer(sql); (err != nil) != fails || fails && !strings.Contains(err.Error(), "Overflow in multiplication") {
			t.Errorf("%s\ngave the error %v", sql, err)
		}
		r = w.newRun(t, 1, 100)
		r.forgo = sumsFirst
		if r.verify(t, sql, false); !strings.Contains(show(r.plan), "try(") {
			t.Errorf("its sums do not come first:\n%s", show(r.plan))
		}
	}
}

func TestAJobSumsFirstOnlyForItsSlices(t *testing.T) {
	t.Parallel()
	w := parcelsWorld(t)
	tables := slices.Concat(intermixed(scaled(w.tables[:1], 1e4)), w.tables[1:])
	for name, job := range sumsFirstJobs {
		for _, share := range []float64{0, 0.9} {
			q := plan.Query{SQL: strings.ReplaceAll(job, "$day", "'2027-01-03'"), Now: now, Tables: tables}
			q.Forgo = []piece.Saving{piece.Findings} // or this first plan would only wait for the calendar
			p, forgo, err := plan.ForSlices(t.Context(), pool, q, func(stage *piece.Stage, side int) float64 {
				if slices.ContainsFunc(stage.Sides[side].Scan.Terms, func(term piece.Term) bool { return strings.Contains(term.SQL, "seen") }) {
					return 0 // every load has a row from 1970
				}
				return share
			})
			check(t, err)
			if slices.ContainsFunc(forgo, func(s piece.Saving) bool { return slices.Contains(sumsFirst[:2], s) }) != (share > 0) {
				t.Errorf("%s: with %g in slices it forgoes %v\n%s", name, share, forgo, show(p))
			}
		}
	}
}

// The first table is far the largest, so that the joins with the others come after its sums.
func TestRandomQueriesThatSumFirst(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+max(*randomWorlds/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 2, randomTables(rand.New(rand.NewPCG(seed, 0)))+
				"INSERT INTO t1 SELECT * EXCLUDE (n) REPLACE (id + 1000 * n AS id, (k + n % 3)::INT AS k) FROM (FROM t2 UNION ALL FROM t3 UNION ALL FROM t1), range(1, 12) r(n);"+
				"CREATE OR REPLACE TABLE t1 AS SELECT *, d + to_hours(id % 30) AS ts, ts::TIMESTAMPTZ AS tz FROM t1;")
			for _, table := range tableNames {
				w.spread(t, table, "id % 2", 1)
			}
			for i := range uint64(60) {
				g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
				r := w.newRun(t, seed<<16+i, one(g, int64(1), 1e4, 1e6))
				r.forgiving, r.forgo = true, sumsFirst
				r.verify(t, g.summedJob(), false)
			}
		})
	}
}

// summedJob draws an aggregate of t1 that has joins and dates in it.
func (g *generator) summedJob() string {
	when := func() string {
		return one(g, "a.d = '2027-01-03'", "a.d + 1 > DATE '2027-01-05'", "a.ts >= DATE '2027-01-04'", "a.ts < '2027-01-06 00:00:00'",
			"a.ts >= '2027-01-02 12:00'", "a.ts::DATE IN ('2027-01-02', '2027-01-07')", "a.b", "o.b",
			"a.tz >= '2027-01-04'", "a.tz < '2027-01-05 09:00+09'", "a.tz >= '2027-01-03 00:00+02'", "a.tz::DATE = '2027-01-03'", "o.j < a.j", "a.f > 0", "o.s = a.s")
	}
	value := func() string {
		return one(g, "a.j", "a.m", "a.f", "a.j * a.k", "a.m * 3", "a.id // 7", "length(a.s)", "0", "NULL::INT", "coalesce(a.k, -1)", "o.j")
	}
	aggregate := func() string {
		arg := one(g, value(), value(), fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", when(), value(), value()))
		call := one(g, "sum(?)", "count(?)", "min(?)", "max(?)", "avg(?)", "count(*)", "arg_max(?, a.id)", "approx_count_distinct(?) > 0")
		if call = strings.Replace(call, "?", arg, 1); strings.HasSuffix(call, ")") && !strings.HasPrefix(call, "arg_max") {
			call += one(g, "", " FILTER ("+when()+")")
		}
		return strings.Replace(call, "arg_max("+arg, "arg_max("+one(g, "a.s", "a.m"), 1)
	}
	join := one(g, "JOIN t2 o ON o.k = a.k", "LEFT JOIN t2 o ON o.j = a.j AND "+when(), "JOIN t3 o ON o.d = a.d", "JOIN t3 o ON o.k = a.j + 1",
		", (SELECT max(j) AS j, bool_or(b) AS b, min(s) AS s FROM t2) o")
	where := one(g, "true", when(), when()+" AND "+when(), "a.s IN (SELECT s FROM t3)", "NOT EXISTS (FROM t3 WHERE t3.k = a.k)", "a.j NOT IN (SELECT j FROM t2 WHERE b)")
	return fmt.Sprintf("SELECT %s AS k1, %s AS k2, %s AS v1, %s AS v2 FROM t1 a %s WHERE %s GROUP BY k1, k2",
		one(g, "a.k", "a.s", "a.id % 50", "a.m"), one(g, "o.s", "a.b", "a.d - DATE '2027-01-02'", "o.j + a.j", "a.f"), aggregate(), aggregate(), join, where)
}
