package plan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
	"braid/internal/plan/rel"
)

var logs = plan.Table{Name: "logs", Columns: []piece.Column{
	{Name: "day", Type: "DATE"}, {Name: "hour", Type: "BIGINT"}, {Name: "code", Type: "VARCHAR"}, {Name: "load", Type: "DOUBLE"}}}

func planLogs(t *testing.T, sql string) (*plan.Plan, error) {
	return plan.Make(t.Context(), pool, plan.Query{SQL: sql, Now: now, Tables: []plan.Table{logs}})
}

func TestRefusals(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT day\nFORM logs":           "Parser Error: syntax error at or near \"logs\"\n\nLINE 2: FORM logs\n             ^",
		"SELECT day,\n  dya FROM logs":    "LINE 2:   dya FROM logs\n          ^",
		"SELECT code, count(*) FROM logs": "must appear in the GROUP BY clause",
		"":                                "0 statements",
		"SELECT 1; SELECT 2":              "2 statements",
		"COPY logs TO 'x'":                "COPY is not supported",
		"/* x */ create or replace temp view v AS SELECT 1":                    "CREATE OR REPLACE TEMP VIEW is not supported; keep a query's rows",
		"GRANT ALL ON logs TO ada":                                             "GRANT is not supported",
		"PIVOT logs ON code":                                                   "lists its values with IN",
		"FROM other.public.logs":                                               "no schema",
		"SET threads = 9":                                                      "SET is not supported",
		"DESCRIBE logs":                                                        "one SELECT",
		"WITH d AS (DELETE FROM logs RETURNING *) FROM d":                      "may not change anything",
		"FROM '/etc/passwd'":                                                   "does not exist",
		"FROM duckdb_tables":                                                   "does not exist",
		"FROM information_schema.tables":                                       "no schema",
		"SELECT (FROM system.main.READ_TEXT('x'))":                             "may not call read_text()",
		"FROM query('FROM duckdb_settings()')":                                 "may not call query()",
		"SELECT current_setting('temp_directory')":                             "may not call current_setting()",
		"SELECT braid_share()":                                                 "may not call braid_share()",
		"FROM logs ORDER BY Random()":                                          "random() is volatile",
		"SELECT to_json(struct_pack(hour % 2)) FROM logs GROUP BY hour % 2":    "write struct_pack(name := value)",
		"SELECT struct_pack(GROUPING(hour)) FROM logs GROUP BY hour":           "write struct_pack(name := value)",
		"SELECT alias((SELECT max(hour) FROM logs) + 1)":                       "give it one with AS",
		"(SELECT DISTINCT day FROM logs LIMIT 5) ORDER BY code":                "may name only that query's columns",
		"SELECT union_value(a := {b: [union_value(c := day)]}) AS u FROM logs": `cast column "u" to VARCHAR or JSON`,
		"SELECT $1":                             "no parameters",
		"FROM (WITH x AS (SELECT 1) FROM x), x": "name x does not exist",
	} {
		_, err := planLogs(t, sql)
		if !errors.As(err, new(*plan.Refusal)) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a refusal with %q", sql, err, want)
		}
	}
}

// The planner's lists of functions are written out, for speed. This notices
// when a new DuckDB has more.
func TestFunctionListsMatchDuckDB(t *testing.T) {
	w := newWorld(t, 1, "")
	functions, err := w.rows(`SELECT DISTINCT function_name, function_type FROM duckdb_functions()
		WHERE function_type = 'aggregate' OR stability = 'VOLATILE' AND function_name <> 'error'`)
	check(t, err)
	for _, f := range functions {
		if f[1] == "aggregate" && !rel.Aggregators[f[0]] {
			t.Errorf("%s is not known as an aggregate", f[0])
		}
		if _, err := plan.Tables(t.Context(), pool, "SELECT "+f[0]+"()"); f[1] != "aggregate" && err == nil {
			t.Errorf("%s is volatile, and not refused", f[0])
		}
	}
}

func TestShortQueryCannotAskForEndlessPlanning(t *testing.T) {
	sql := "WITH c0 AS (SELECT hour FROM logs)"
	for i := range 14 {
		sql += fmt.Sprintf(", c%d AS MATERIALIZED (FROM c%d UNION ALL FROM c%[2]d)", i+1, i)
	}
	p, err := planLogs(t, sql+" SELECT count(*) FROM c14")
	check(t, err)
	if len(p.Stages) != 1 || len(p.Stages[0].Sides) != 1 || !strings.Contains(p.Warnings[0], "too many tables") {
		t.Errorf("got %s, want the table read once, and a warning", show(p))
	}
}

func TestTablesLeavesOutWithEntries(t *testing.T) {
	got, err := plan.Tables(t.Context(), pool, `WITH a AS (FROM A), b AS (FROM a, c) SELECT (FROM "D") FROM b, range(3)`)
	if want := []string{"a", "c", "d"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestClockIsFixed(t *testing.T) {
	w := randomWorld(t, rand.New(rand.NewPCG(2, 2)))
	got, err := w.newRun(t, 1, 1).answer(`SELECT DISTINCT now(), current_timestamp, current_date, today(), localtimestamp, localtime,
		current_time, ago('1 day'), age(TIMESTAMP '2027-01-01'), age(ago('2 days')::DATE), (SELECT get_current_timestamp()) FROM t1`)
	check(t, err)
	const instant = "2027-01-04 23:30:00"
	want := []string{instant + "+00", instant + "+00", "2027-01-04", "2027-01-04", instant, "23:30:00",
		"23:30:00+00", "2027-01-03 23:30:00+00", "3 days", "2 days", instant + "+00"}
	if len(got) != 1 || !slices.Equal(got[0], want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOutputHasDuckDBsNamesAndTypes(t *testing.T) {
	p, err := planLogs(t, "SELECT Code, code, sum(hour), avg(load) AS mean, sum(load) > 1 AS busy FROM logs GROUP BY ALL HAVING busy")
	check(t, err)
	want := []piece.Column{{Name: "code", Type: "VARCHAR"}, {Name: "code_1", Type: "VARCHAR"}, {Name: `sum("hour")`, Type: "HUGEINT"},
		{Name: "mean", Type: "DOUBLE", Loose: true}, {Name: "busy", Type: "BOOLEAN"}} // HAVING reads it, so runs must agree
	if got := p.Stages[len(p.Stages)-1].Columns; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPrune(t *testing.T) {
	split := func(name, day, low, high string, nulls int64) piece.Split {
		return piece.Split{Partition: name, Rows: 10, Stats: []piece.Stats{{Column: "day", Min: day, Max: day},
			{Column: "hour", Min: low, Max: high, Nulls: nulls}, {Column: "code", Min: "10", Max: "9"}, {Column: "load", Min: "0", Max: "1"}}}
	}
	splits := []piece.Split{split("a", "2027-01-03", "0", "9", 0), split("b", "2027-01-04", "10", "23", 1),
		split("c", "2027-01-04", "", "", 10), {Partition: "d", Rows: 10}}
	for filter, want := range map[string]string{
		"day = current_date":                       "bcd",
		"dayname(day) = 'Sunday'":                  "ad",
		"hour > 9":                                 "bd",
		"9.5 > hour":                               "ad",
		"hour BETWEEN 24 AND 30":                   "d",
		"hour IN (3, 40) OR day > '2027-01-03'":    "abcd",
		"hour IS NULL":                             "abcd",
		"hour IS NOT NULL AND day <> '2027-01-03'": "bd",
		"code > 'a'":                               "d",
		"code = 50":                                "abcd",
		"load > 5":                                 "abcd",
	} {
		p, err := planLogs(t, "SELECT count(*) FROM logs WHERE "+filter)
		check(t, err)
		kept, err := plan.Prune(t.Context(), pool, p.Stages[0].Sides[0].Scan, splits)
		check(t, err)
		if got := strings.Join(rel.Each(kept, func(s piece.Split) string { return s.Partition }), ""); got != want {
			t.Errorf("%s: kept %s, want %s", filter, got, want)
		}
	}
}

func TestPruneSaysWhichTermsEveryRowMeets(t *testing.T) {
	hours := func(low, high string, nulls int64) piece.Split {
		return piece.Split{Rows: 10, Stats: []piece.Stats{{Column: "hour", Min: low, Max: high, Nulls: nulls}, {Column: "load", Min: "0", Max: "1"}}}
	}
	splits := []piece.Split{hours("0", "9", 0), hours("5", "9", 0), hours("5", "10", 0), hours("5", "9", 1), {Rows: 10}}
	for filter, want := range map[string][]uint64{
		"hour >= 5 AND hour < 10": {2, 3, 1, 0, 0},
		"hour BETWEEN 5 AND 9":    {0, 1, 0, 0, 0},
		"hour IN (0, 5, 9)":       {0, 0, 0, 0, 0},
		"hour <> 7 AND hour >= 0": {1, 1, 1, 0, 0},
		"load < 5 AND hour > 4":   {0, 1, 1, 0, 0}, // statistics do not show NaN
	} {
		p, err := planLogs(t, "SELECT count(*) FROM logs WHERE "+filter)
		check(t, err)
		kept, err := plan.Prune(t.Context(), pool, p.Stages[0].Sides[0].Scan, splits)
		check(t, err)
		if got := rel.Each(kept, func(s piece.Split) uint64 { return s.Meets }); !slices.Equal(got, want) {
			t.Errorf("%s: the splits meet %v, want %v", filter, got, want)
		}
	}
}

func TestPartitionsThatNeedSeals(t *testing.T) {
	for _, c := range []struct{ sql, by, begun, want string }{
		{"FROM logs", "day", "day=2027-01-02 day=2027-01-03", "day=2027-01-02 day=2027-01-03"},
		{"FROM logs WHERE day = current_date", "day", "day=2027-01-03", "day=2027-01-04"},
		{"FROM logs WHERE day IN ('2027-01-01', '2027-01-02') AND hour > 3", "day", "", "day=2027-01-01 day=2027-01-02"},
		{"FROM logs WHERE day > '2027-01-01' AND day < '2027-01-04'", "day", "", "day=2027-01-02 day=2027-01-03"},
		{"FROM logs WHERE day >= '2027-01-03'", "day", "day=2027-01-02 day=2027-01-05", "day=2027-01-05"},
		{"FROM logs WHERE day = '2027-01-01' OR hour = 1", "day", "day=2027-01-02", "day=2027-01-01 day=2027-01-02"},
		{"FROM logs a, logs b WHERE a.day = '2027-01-01' AND a.day = b.day", "day", "day=2027-01-02", "day=2027-01-01"},
		{"FROM logs WHERE day = '2027-01-02' AND hour = 1", "day hour", "day=2027-01-02/hour=01 day=2027-01-02/hour=02", "day=2027-01-02/hour=01"},
		{"FROM logs WHERE day = '2027-01-03'", "day code", "day=2027-01-02/code=eu", "day=2027-01-03/code=eu"},
	} {
		asked := plan.PartitionQuestion{Table: "logs", Partitions: strings.Fields(c.begun), Naming: strings.Fields(c.by)}
		answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: c.sql, Now: now, Tables: []plan.Table{logs}}, []plan.PartitionQuestion{asked})
		check(t, err)
		if got := slices.Compact(slices.Sorted(slices.Values(slices.Concat(answers[0]...)))); strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v; want %s", c.sql, got, c.want)
		}
	}
}

func TestTablesAreInTheSchemaPublic(t *testing.T) {
	want := must(planLogs(t, "SELECT code, hour FROM logs WHERE hour > 1"))
	for _, sql := range []string{
		"SELECT code, logs.hour FROM public.logs WHERE public.logs.hour > 1",
		`SELECT braid.public.logs.code, hour FROM "braid"."PUBLIC".logs WHERE hour > 1`,
		"WITH logs AS (SELECT 1) SELECT code, hour FROM public.logs WHERE hour > 1",
	} {
		got, err := planLogs(t, sql)
		if check(t, err); show(got) != show(want) {
			t.Errorf("%s has the plan\n%s", sql, show(got))
		}
	}
}

// Berlin's clocks went from 02:00 to 03:00 that night, so DuckDB reads 02:30 as 03:30.
func TestPruneAllowsForAChangeOfClocks(t *testing.T) {
	table := plan.Table{Name: "t", Columns: []piece.Column{{Name: "seen", Type: "TIMESTAMP"}}}
	p, err := plan.Make(t.Context(), pool, plan.Query{Now: now, TimeZone: "Europe/Berlin", Tables: []plan.Table{table},
		SQL: "FROM t WHERE seen > TIMESTAMPTZ '2027-03-28 03:20'"})
	check(t, err)
	between := func(low, high string) piece.Split {
		return piece.Split{Rows: 2, Stats: []piece.Stats{{Column: "seen", Min: low, Max: high}}}
	}
	kept, err := plan.Prune(t.Context(), pool, p.Stages[0].Sides[0].Scan,
		[]piece.Split{between("2027-03-20 00:00:00", "2027-03-26 00:00:00"), between("2027-03-28 02:30:00", "2027-03-28 03:10:00")})
	if check(t, err); len(kept) != 1 || kept[0].Stats[0].Min != "2027-03-28 02:30:00" {
		t.Errorf("kept %v, want only the split of that night", kept)
	}
}

func TestALimitThatWasAParameterIsStillSplit(t *testing.T) {
	want := must(planLogs(t, "FROM logs ORDER BY hour LIMIT 10 OFFSET 5"))
	got := must(planLogs(t, "FROM logs ORDER BY hour LIMIT ('10'::BIGINT) OFFSET ('5'::INTEGER)::INTEGER"))
	if show(got) != show(want) {
		t.Errorf("the plan is\n%s", show(got))
	}
}

func TestATableThatWouldLoseACollationIsRefused(t *testing.T) {
	for items, refused := range map[string]bool{
		"code COLLATE NOCASE":                    true,
		"{n: 1, codes: [code COLLATE NOCASE]}":   true,
		"map([hour], [code COLLATE NOCASE])":     true,
		"union_value(s := code COLLATE NOCASE)":  true,
		"(1, code COLLATE NOCASE)":               true,
		"code::VARCHAR(collation := 'nocase')":   true,
		"code COLLATE NOCASE = 'a', {s: [code]}": false,
	} {
		q := overLogs("SELECT " + items + " FROM logs")
		q.MakesTable = true
		if _, err := plan.Make(t.Context(), pool, q); (err != nil) != refused || refused && !strings.Contains(err.Error(), "collation") {
			t.Errorf("%s: got %v, want it refused: %v", items, err, refused)
		}
	}
}
