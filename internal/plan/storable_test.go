package plan_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"braid/internal/plan"
)

func TestWhatAnOutputCannotHoldIsRefusedAtOnce(t *testing.T) {
	for item, reason := range map[string]string{
		"{v: hour::VARIANT}":       "a VARIANT within another type",
		"[struct_pack()]":          "an empty struct",
		"row()":                    "an empty struct",
		"count(code) EXPORT_STATE": "an aggregate's state",
		"get_type(code)":           "a type as a value",
		"union_value(a := [union_value(b := 1)])":           "a UNION within a UNION",
		"{a: [to_days(length(code))]}::VARIANT":             "a VARIANT of an INTERVAL",
		"code::TIMESTAMP_S::VARIANT":                        "a VARIANT of an INTERVAL",
		"coalesce(NULL::VARIANT, to_days(length(code)))":    "a VARIANT of an INTERVAL",
		"1::VARIANT UNION ALL SELECT {a: code::BIT}":        "a VARIANT of an INTERVAL",
		"unnest([1::VARIANT, code::TIMETZ])":                "a VARIANT of an INTERVAL",
		"unnest([code::BIGNUM]::VARIANT[])":                 "a VARIANT of an INTERVAL",
		"if(code = 'a', hour::VARIANT, code::TIMESTAMP_MS)": "a VARIANT of an INTERVAL",
		"lag(hour::VARIANT, 1, code::TIME_NS) OVER ()":      "a VARIANT of an INTERVAL",
		"code::GEOMETRY::VARIANT":                           "a VARIANT of an INTERVAL",
		"bitstring_agg(length(code))":                       "bitstring_agg(x, least, greatest)",
	} {
		if _, err := planLogs(t, "SELECT "+item+" FROM logs"); !errors.As(err, new(*plan.Refusal)) || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %v, want a refusal for %s", item, err, reason)
		}
	}
}

func TestAVariantBesideAnIntervalIsAccepted(t *testing.T) {
	_, err := planLogs(t, `SELECT coalesce(NULL::VARIANT, {"INTERVAL": code}), to_days(length(code)), to_days(1)::VARCHAR::VARIANT,
		{v: hour, d: to_days(length(code))}::STRUCT(v VARIANT, d INTERVAL).v FROM logs`)
	check(t, err)
}

func TestAnOutputsColumnOfNullsKeepsItsType(t *testing.T) {
	made, err := planLogs(t, "SELECT NULL AS note FROM logs")
	check(t, err)
	if note := made.Columns[0]; note.Type != "INTEGER" || note.Declared != `"NULL"` {
		t.Errorf("the column is %+v", note)
	}
}

// agreeOn runs queries that DuckDB answers, over tables that lie at two sites, both as they are and as if they were large.
func agreeOn(t *testing.T, script string, queries ...string) {
	t.Parallel()
	w := newWorld(t, 2, script+"; SET threads = 1")
	for _, table := range must(w.rows("SELECT table_name FROM duckdb_tables()")) {
		w.spread(t, table[0], "rowid % 2", 2)
	}
	for _, query := range queries {
		for _, scale := range []int64{1, 1e6} {
			r := w.newRun(t, 1, scale)
			ctx, cancel := context.WithTimeout(r.ctx, 2*time.Minute) // for a query that would never end
			if r.ctx = ctx; !r.verify(t, query, false) {
				t.Errorf("DuckDB gave no answer to %s", query)
			}
			cancel()
		}
	}
}

func TestEveryMemberOfAUnionIsReadBack(t *testing.T) {
	agreeOn(t, "CREATE TABLE t AS SELECT range AS id FROM range(4)",
		"SELECT id::VARCHAR::UNION(m HUGEINT, s VARCHAR), [union_value(m := id::HUGEINT << 120)], union_value(m := [id::HUGEINT]) FROM t",
		"SELECT union_value(m := '2020-01-01'::TIMESTAMP_S), union_value(m := '2020-01-01 01:02:03.456'::TIMESTAMP_MS), union_value(m := 'POINT(1 2)'::GEOMETRY) FROM t",
		`SELECT union_value(m := ['x,''] ', NULL, 'NULL']::VARCHAR[3]), union_value(m := [0.1, 1e-300, id / 3]::DOUBLE[3]) FROM t`,
		`SELECT {a: union_value("a b" := {x: to_days(1)})}, union_value(m := row('a)', NULL::INT, id)), union_value(m := ['a'::ENUM('a')]) FROM t`)
}

func TestDistancesPassOverNullLists(t *testing.T) {
	agreeOn(t, "CREATE TABLE t AS SELECT range AS id, if(range % 3 = 1, NULL, [1, range]::DOUBLE[]) AS v, {v: v} AS s FROM range(24)",
		"SELECT list_distance(v, [1, 2]) FROM t WHERE v IS NOT NULL",
		"SELECT v <-> '[1, 2]', v.list_dot_product(s.v), count(*) FROM t GROUP BY ALL",
		`SELECT "list_inner_product(v, v)" FROM (SELECT list_inner_product(v, v) FROM t)`)
}
