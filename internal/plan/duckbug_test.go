package plan_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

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
