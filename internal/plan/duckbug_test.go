package plan_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/duckbug"
	"braid/internal/plan"
)

// A bugCase is a query, and the answer that it has by the rules of SQL.
type bugCase struct {
	zone, sql string
	// want has the rows in the order of their texts, with ; between rows and | between values.
	want string
}

// mustRefuse stands before the answer of a query that braid must refuse.
const mustRefuse = "refused: "

func joinRows(rows [][]string) string {
	texts := make([]string, len(rows))
	for i, row := range rows {
		texts[i] = strings.ReplaceAll(strings.Join(row, "|"), null, "")
	}
	slices.Sort(texts)
	return strings.Join(texts, ";")
}

// unsplit gives a query the same rows, but makes one step of it that the planner leaves to DuckDB.
func unsplit(sql string) string {
	return "WITH whole AS (" + sql + "), collated AS (SELECT 'a' COLLATE nocase) FROM whole WHERE EXISTS (FROM collated)"
}

func TestKnownBugsOfDuckDB(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, bugTables)
	for _, table := range must(w.rows("SELECT table_name FROM duckdb_tables()")) {
		w.spread(t, table[0], "rowid % 2", 1)
	}
	if len(bugCases) != len(duckbug.Known) {
		t.Errorf("there are cases for %d bugs, and %d are known", len(bugCases), len(duckbug.Known))
	}
	for _, bug := range duckbug.Known {
		t.Run(bug.Name, func(t *testing.T) {
			cases, listed := bugCases[bug.Name]
			if !listed {
				t.Fatal("this bug has no cases")
			}
			for i, c := range cases {
				if i == 0 {
					c.mustShowInDuckDB(t, bug)
				}
				c.mustBeRight(t, w, c.sql, 1e6)
				c.mustBeRight(t, w, unsplit(c.sql), 1)
			}
		})
	}
}

func (c bugCase) mustShowInDuckDB(t *testing.T, bug duckbug.Bug) {
	db := must(duck.Open("SET threads = 1; SET disabled_optimizers = 'join_order'; SET TimeZone = '" + cmp.Or(c.zone, "UTC") + "';" + bugTables))
	defer db.Close()
	rows, err := db.Texts(c.sql)
	if err != nil && !strings.Contains(err.Error(), "Unimplemented") {
		t.Errorf("DuckDB cannot run %s: %v", c.sql, err)
	} else if err == nil && joinRows(rows) == strings.TrimPrefix(c.want, mustRefuse) {
		t.Errorf("DuckDB now answers this by itself. If it has the fix %q, delete the bug and its remedy:\n%s", bug.Upstream, c.sql)
	}
}

func (c bugCase) mustBeRight(t *testing.T, w *world, sql string, scale int64) {
	t.Helper()
	r := w.newRun(t, 1, scale)
	r.zone = c.zone
	rows, err := r.answer(sql)
	if strings.HasPrefix(c.want, mustRefuse) {
		if !errors.As(err, new(*plan.Refusal)) || !strings.Contains(err.Error(), "DuckDB") {
			t.Errorf("%s\ngave %s (%v), and should be refused", sql, joinRows(rows), err)
		}
	} else if err != nil || joinRows(rows) != c.want {
		t.Errorf("%s\ngave %s (%v), want %s", sql, joinRows(rows), err, c.want)
	} else if warnings := strings.Join(r.plan.Warnings, "\n"); strings.Contains(warnings, "could not take apart") {
		t.Errorf("%s\nwas not split: %s", sql, warnings)
	}
}

// A job waits for the partitions that its filter asks for, so a rewrite must neither hide those nor leave them to DuckDB's wrong value.
func TestARewrittenFilterAsksForTheRightPartitions(t *testing.T) {
	table := plan.Table{Name: "t", Columns: []piece.Column{{Name: "ts", Type: "TIMESTAMP WITH TIME ZONE"}, {Name: "day", Type: "DATE"}, {Name: "said", Type: "VARCHAR"}}}
	for _, c := range []struct{ filter, column, want string }{
		{"ts::DATE = '2024-03-30'", "ts_day", "29 30"},
		{"ts::DATE <= '2024-03-29'", "ts_day", "28 29"},
		{"date_trunc('day', ts) = '2024-03-30'", "ts_day", "29 30"},
		{"ts::TIMESTAMP < '2024-03-29 12:00' AND said::TIMESTAMP IS NULL", "ts_day", "28 29"},
		{"date_diff('day', ts, TIMESTAMPTZ '2024-03-31') >= 2", "ts_day", "28 29"},
		{"date_trunc('hour', day) = TIMESTAMP '2024-03-30'", "day", "30"},
		{"day BETWEEN '2024-03-29' AND TIMESTAMPTZ '2024-03-01' + INTERVAL '1 month -1 second'", "day", "29 30 31"},
	} {
		march := func(days string) []string {
			return strings.Fields(strings.ReplaceAll(" "+days, " ", " "+c.column+"=2024-03-"))
		}
		answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: "FROM t WHERE " + c.filter, Now: now, TimeZone: "Asia/Tokyo", Tables: []plan.Table{table}},
			[]plan.PartitionQuestion{{Table: "t", Partitions: march("28 29 30 31"), Asked: true}})
		check(t, err)
		if len(answers[0]) == 0 || slices.ContainsFunc(answers[0], func(asked []string) bool { return !slices.Equal(asked, march(c.want)) }) {
			t.Errorf("%s asks for %v, want the days %s", c.filter, answers[0], c.want)
		}
	}
}
