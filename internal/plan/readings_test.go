package plan_test

import (
	"errors"
	"strings"
	"testing"

	"braid/internal/lab/tier"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// Each query is written with a word as a name, and with CLOCK or USER where it means the reading.
func TestWordsAreColumnsWhereDuckDBTakesThemSo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 2, `CREATE TABLE t AS SELECT range AS id, DATE '2020-01-01' + range::INT AS day FROM range(6);
		CREATE TABLE stamps AS SELECT range AS id, 7 AS "current_date", 'ada' AS "user" FROM range(2)`)
	w.spread(t, "t", "id % 2", 1)
	w.spread(t, "stamps", "id % 2", 1)
	written := strings.NewReplacer("CLOCK", "current_date", "USER", "user")
	meant := strings.NewReplacer("CLOCK", "(DATE '2027-01-04'::DATE)", "USER", "('')")
	for _, query := range []string{
		"SELECT max(current_date - previous) FROM (SELECT day AS current_date, lag(day) OVER (ORDER BY id) AS previous FROM t)",
		`WITH p AS (SELECT DATE '2020-01-02' AS "current_date") SELECT count(*) FROM t, p WHERE day = "current_date"`,
		"SELECT id, day + INTERVAL 9 HOUR AS localtime FROM t ORDER BY localtime DESC LIMIT 1",
		"SELECT current_date FROM t AS renamed(id, current_date)",
		`SELECT current_date FROM (SELECT * RENAME (day AS "current_date") FROM t)`,
		`SELECT current_date FROM (SELECT unnest({"current_date": day}) FROM t)`,
		"SELECT user, current_date, count(*) FROM stamps GROUP BY user, current_date",
		"SELECT CLOCK - day FROM t UNION ALL SELECT current_date + 1 FROM stamps",
		"SELECT CLOCK::VARCHAR, 'current_date', id FROM t WHERE id < 3",
		"SELECT CLOCK, date_trunc('month', CLOCK), count(*) FROM t WHERE day < CLOCK GROUP BY CLOCK",
		"SELECT id, current_date FROM t LEFT JOIN (SELECT id, CLOCK FROM t WHERE id < 2) q(id, current_date) USING (id)",
		"SELECT (SELECT CLOCK), current_date FROM stamps",
		"SELECT CLOCK.strftime('%Y-%m-%d'), USER.upper() FROM t",
		"SELECT user.upper(), current_date.abs() FROM stamps",
		"SELECT USER FROM t UNION ALL SELECT user FROM stamps",
	} {
		r := w.newRun(t, 1, 1)
		got, err := r.answer(written.Replace(query))
		if err != nil {
			t.Errorf("%s: %v", query, err)
		} else if problem := differ(got, must(w.rows(meant.Replace(query))), r.plan.Columns, false); problem != "" {
			t.Errorf("%s: %s", query, problem)
		}
	}
}

func TestReadingsKeepTheirColumnsNames(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, "CREATE TABLE t AS SELECT 1 AS id")
	w.spread(t, "t", "0", 1)
	if !w.newRun(t, 1, 1).verify(t, "SELECT name FROM (UNPIVOT (SELECT current_date, today() + 1, current_date - id FROM t) ON COLUMNS(*))", false) {
		t.Error("plain DuckDB has no answer")
	}
}

func TestAJobKnowsItsUser(t *testing.T) {
	q := overLogs("SELECT count(*) FROM logs WHERE code IN (current_user, session_user(), current_database())")
	q.User = "ada"
	made, err := plan.Make(t.Context(), pool, q)
	check(t, err)
	if text := show(made); strings.Contains(text, "_user") || !strings.Contains(text, "'ada'") || !strings.Contains(text, "'braid'") {
		t.Errorf("the plan is\n%s", text)
	}
	if _, err := planLogs(t, "FROM logs WHERE code = current_schema"); !errors.As(err, new(*plan.Refusal)) {
		t.Errorf("current_schema: got %v, want a refusal", err)
	}
}

// The printer stands for one with a flaw that nobody has found yet.
func TestPrintedSQLIsCheckedAgain(t *testing.T) {
	t.Parallel()
	o := startOracle("")
	defer o.stop()
	tree := must(syntax.Parse(o.ask, "SELECT 1 FROM t"))
	for _, text := range []string{"SELECT 1; CREATE MACRO f() AS 1", "SELECT random() FROM t", "FROM t, duckdb_settings()", "FROM t, other"} {
		flawed := func(sql string, args ...string) ([][]string, error) {
			if strings.Contains(sql, "json_deserialize_sql") {
				return [][]string{{text}}, nil
			}
			return o.ask(sql, args...)
		}
		if _, err := syntax.Print(flawed, tree); !errors.As(err, new(*plan.Refusal)) {
			t.Errorf("%s: got %v, want a refusal", text, err)
		}
	}
	if _, err := planLogs(t, `SELECT "random() + row_number"() OVER () FROM public.logs`); !errors.As(err, new(*plan.Refusal)) {
		t.Errorf("a call within a name: got %v, want a refusal", err)
	}
}
