package pgwire_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"braid/internal/lab/labtest"
)

var (
	postgres    = flag.String("postgres", "", "the connection string of a real Postgres, with which the model of its transactions is then compared")
	firstScript = flag.Uint64("first-script", 1, "the seed of the first random transaction")
	scriptCount = flag.Uint64("scripts", 150, "how many random transactions to play")
)

// A postgresModel is what Postgres does with the statements of randomScript, on a table t of one column.
type postgresModel struct {
	committed, rows []int
	open, failed    bool
	savepoints      []modelSavepoint
}

type modelSavepoint struct {
	name string
	rows []int
}

const failing = "SELECT 'no number'::INTEGER"

// run reports whether the statement succeeds.
func (m *postgresModel) run(sql string) (ok bool) {
	name, k := sql[strings.LastIndex(sql, " ")+1:], 0
	latest := -1
	for i, s := range m.savepoints {
		if s.name == name {
			latest = i
		}
	}
	switch _, noRow := fmt.Sscanf(sql, "INSERT INTO t VALUES (%d)", &k); {
	case sql == "BEGIN":
		m.open, m.rows = true, m.committed
	case sql == "COMMIT" || sql == "ROLLBACK":
		if sql == "COMMIT" && !m.failed {
			m.committed = m.rows
		}
		*m = postgresModel{committed: m.committed}
	case strings.HasPrefix(sql, "ROLLBACK TO") && latest >= 0:
		m.rows, m.savepoints, m.failed = m.savepoints[latest].rows, m.savepoints[:latest+1], false
	case m.failed, sql == failing, strings.Contains(sql, "), ("), strings.HasPrefix(sql, "R") && latest < 0:
		m.failed = true
		return false
	case strings.HasPrefix(sql, "RELEASE"):
		m.savepoints = m.savepoints[:latest]
	case strings.HasPrefix(sql, "SAVEPOINT"):
		m.savepoints = append(m.savepoints, modelSavepoint{name, m.rows})
	case noRow == nil:
		m.rows = append(slices.Clip(m.rows), k)
	case !strings.HasPrefix(sql, "SELECT"):
		m.rows = nil
	}
	return true
}

// randomScript is one transaction. Its rows rise from a number, so that each is known again.
func randomScript(r *rand.Rand, next *int) []string {
	script := []string{"BEGIN"}
	for range 3 + r.IntN(8) {
		*next++
		row, name := fmt.Sprintf("INSERT INTO t VALUES (%d)", *next), string("aab"[r.IntN(3)])
		choices := []string{
			row, row, row, row, row + ", (1, 2)", "DELETE FROM t", "TRUNCATE t", "DROP TABLE t; CREATE TABLE t (k INTEGER)", failing,
			"SAVEPOINT " + name, "SAVEPOINT " + name, "SAVEPOINT " + name, "SAVEPOINT " + name + "; ROLLBACK TO " + name,
			"ROLLBACK TO " + name, "ROLLBACK TO " + name, "RELEASE " + name, "SELECT count(*) FROM t", "SELECT rows_of_t()",
		}
		script = append(script, choices[r.IntN(len(choices))])
	}
	return append(script, []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[r.IntN(4)])
}

// playScripts lets a server refuse any statement, which Postgres is then taken to have failed at. What it accepts must have
// Postgres's effect. It counts the transactions that changed the table, and the statements that only the server refused.
func playScripts(ctx context.Context, t *testing.T, conn *pgx.Conn) (changes, refusals int) {
	model, next := new(postgresModel), 0
	for seed := *firstScript; seed < *firstScript+*scriptCount; seed++ {
		script, before := randomScript(rand.New(rand.NewPCG(seed, 0)), &next), model.committed
		for _, message := range script {
			results, err := conn.PgConn().Exec(ctx, message).ReadAll()
			for i, sql := range strings.Split(message, "; ") {
				if i >= len(results) || results[i].Err != nil {
					if trial := *model; trial.run(sql) {
						refusals++
					}
					model.run(map[bool]string{true: "ROLLBACK", false: failing}[sql == "COMMIT"])
					break
				}
				isQuery, hasFailed := strings.HasPrefix(sql, "SELECT"), model.failed // after a failure, braid still answers queries
				if !model.run(sql) && !isQuery {
					t.Fatalf("-first-script %d: %q: %s succeeded, and fails in Postgres (%v)", seed, script, sql, err)
				} else if isQuery && !hasFailed && string(results[i].Rows[0][0]) != fmt.Sprint(len(model.rows)) {
					t.Fatalf("-first-script %d: %q: %s gave %s, want %d", seed, script, sql, results[i].Rows[0][0], len(model.rows))
				}
			}
			if want := map[[2]bool]byte{{}: 'I', {true}: 'T', {true, true}: 'E'}[[2]bool{model.open, model.failed}]; conn.PgConn().TxStatus() != want {
				t.Fatalf("-first-script %d: %q: the status after %s is %c, want %c", seed, script, message, conn.PgConn().TxStatus(), want)
			}
		}
		rows, _ := conn.Query(ctx, "SELECT k FROM t ORDER BY k", pgx.QueryExecModeSimpleProtocol)
		if got, err := pgx.CollectRows(rows, pgx.RowTo[int]); err != nil || !slices.Equal(got, model.committed) {
			t.Fatalf("-first-script %d: %q: t has %v, %v; want %v", seed, script, got, err, model.committed)
		} else if !slices.Equal(got, before) {
			changes++
		}
	}
	return changes, refusals
}

func TestTheModelOfTransactionsIsPostgress(t *testing.T) {
	if *postgres == "" {
		t.Skip("it needs -postgres")
	}
	conn, err := pgx.Connect(t.Context(), *postgres)
	if err == nil {
		defer conn.Close(t.Context())
		_, err = conn.Exec(t.Context(), `CREATE SCHEMA braid_model; SET search_path = braid_model; CREATE TABLE t (k INTEGER);
			CREATE FUNCTION rows_of_t() RETURNS BIGINT LANGUAGE SQL AS 'SELECT count(*) FROM t'`)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Exec(t.Context(), "DROP SCHEMA braid_model CASCADE")
	if _, refusals := playScripts(t.Context(), t, conn); refusals > 0 {
		t.Errorf("Postgres refused %d statements that the model accepts", refusals)
	}
}

func TestTransactions(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(2, 1))
	for name, test := range map[string]func(*testing.T, *labtest.Cluster, *pgx.Conn, *pgx.Conn){
		"random": testRandomTransactions, "replaced": testATableChangesBeforeCommit, "values": testValuesThatTextWouldChange,
		"copy": testCopyAsPostgresReadsIt, "temporary": testATemporaryTableIsItsOwners,
	} {
		t.Run(name, func(t *testing.T) {
			c := c.For(t)
			test(t, c, connect(t, c, c.Profile("a")), connect(t, c, c.Profile("b")))
		})
	}
}

// execAll sends each statement by itself, and gives the first error.
func execAll(ctx context.Context, conn *pgx.Conn, script string) (first error) {
	for sql := range strings.SplitSeq(script, "; ") {
		if _, err := conn.Exec(ctx, sql); first == nil {
			first = err
		}
	}
	return first
}

func wantText(t *testing.T, conn *pgx.Conn, query, want string) {
	t.Helper()
	var got string
	if err := conn.QueryRow(t.Context(), query, pgx.QueryExecModeSimpleProtocol).Scan(&got); err != nil || got != want {
		t.Errorf("%s: got %q, %v; want %q", query, got, err, want)
	}
}

func testRandomTransactions(t *testing.T, c *labtest.Cluster, conn, _ *pgx.Conn) {
	c.Must(execAll(t.Context(), conn, "CREATE TABLE t (k INTEGER); CREATE MACRO rows_of_t() AS (SELECT count(*) FROM t)"))
	if changes, _ := playScripts(t.Context(), t, conn); changes < int(*scriptCount)/20 {
		t.Errorf("only %d transactions changed the table", changes)
	}
}

func testATableChangesBeforeCommit(t *testing.T, c *labtest.Cluster, conn, other *pgx.Conn) {
	ctx := c.Context()
	const replace, shadow = "CREATE OR REPLACE TABLE p AS SELECT 9 AS price, 8 AS kg", "CREATE TABLE front.p AS SELECT 9 AS price, 8 AS kg"
	c.Must(execAll(ctx, conn, "CREATE SCHEMA front; SET search_path = front, public"))
	for _, story := range [][2]string{
		{"INSERT INTO p (kg, price) VALUES (1, 100)", replace}, {"INSERT INTO p SELECT 1, 100", replace}, {"TRUNCATE p", replace},
		{"DROP TABLE p", replace}, {"DROP TABLE p; CREATE TABLE public.p (k INT)", replace}, {"DELETE FROM p", shadow},
		{"DROP TABLE IF EXISTS front.p", shadow},
	} {
		c.Must(execAll(ctx, other, "DROP TABLE IF EXISTS front.p; CREATE OR REPLACE TABLE p (kg INT, price INT)"))
		c.Must(execAll(ctx, conn, "BEGIN; "+story[0]))
		c.Must(execAll(ctx, other, story[1]))
		if err := execAll(ctx, conn, "COMMIT"); !strings.Contains(fmt.Sprint(err), "others have created, dropped or replaced") {
			t.Errorf("%q: COMMIT gave %v", story, err)
		}
		wantText(t, conn, "SELECT string_agg(price || ' ' || kg) FROM p", "9 8")
	}
	wantError(t, execAll(ctx, conn, "CREATE TEMP TABLE p AS SELECT 7 AS kg; BEGIN; DELETE FROM p; DISCARD TEMP; COMMIT"), "25001", "DISCARD")
	wantText(t, conn, "SELECT (SELECT sum(kg) FROM p) || ' ' || (SELECT sum(kg) FROM front.p)", "7 8")
}

func testValuesThatTextWouldChange(t *testing.T, c *labtest.Cluster, conn, _ *pgx.Conn) {
	for _, v := range [][2]string{
		{"VARIANT", "42"}, {"VARIANT", "{'kg': 7}"}, {"UNION(n INTEGER, s VARCHAR)", "42"}, {"UNION(n INTEGER, s VARCHAR)[]", "[7]"},
		{"JSON[]", "['1'::JSON, NULL]"},
	} {
		c.Must(execAll(c.Context(), conn, "CREATE OR REPLACE TABLE odd (v "+v[0]+")"))
		wantError(t, execAll(c.Context(), conn, "BEGIN; INSERT INTO odd VALUES ("+v[1]+"); COMMIT"), "22000", "unchanged")
		wantText(t, conn, "SELECT count(*) FROM odd", "0")
	}
	c.Must(execAll(c.Context(), conn, `BEGIN; CREATE TABLE kept (v JSON[]); INSERT INTO kept VALUES (['"1"'::JSON, '{"a": 1}']); COMMIT`))
	wantText(t, conn, "SELECT to_json(v) FROM kept", `["1",{"a":1}]`)
}

func testCopyAsPostgresReadsIt(t *testing.T, c *labtest.Cluster, conn, _ *pgx.Conn) {
	for _, story := range []struct{ typ, options, data, want string }{
		{"TEXT", "(FORMAT csv, HEADER)", "v\ra\r\"b\nc\"\r", "a,b\nc"},
		{"TEXT", "", "a\rb\\r\rc", "a,b\r,c"},
		{"TEXT", "", "a\r\nb\\\r\n\\.\n\n", "a,b\r"},
		{"TEXT", "CSV", "a\nb\rc\n", "lone carriage returns"},
		{"TEXT", "CSV", "a\n\\.\nb\n", "go on after"},
		{"DATE", "", "01/02/27\n", "ambiguous date"},
		{"DATE[]", "", "{2027-01-02,01-02-27}\n", "ambiguous date"},
		{"TIMESTAMPTZ", "", "2027-07-05 10:00:00 BST\n", "is ambiguous"},
		{"TIMESTAMPTZ", "", "2027-07-05 10:00:00 UTC+2\n", "is ambiguous"},
		{"TIMESTAMPTZ", "", "2027-07-05 10:00:00 Europe/London\n2027-07-05T09:00:01Z\n", "2027-07-05 09:00:00+00,2027-07-05 09:00:01+00"},
		{"NUMERIC[]", "", "{1,0.0000000001}\n", "would be rounded"},
	} {
		c.Must(execAll(c.Context(), conn, "CREATE OR REPLACE TABLE copied (v "+story.typ+")"))
		if _, err := conn.PgConn().CopyFrom(c.Context(), strings.NewReader(story.data), "COPY copied FROM STDIN "+story.options); err == nil {
			wantText(t, conn, "SELECT string_agg(v::TEXT ORDER BY v) FROM copied", story.want)
		} else if !strings.Contains(err.Error(), story.want) {
			t.Errorf("%q: got %v, want %q", story.data, err, story.want)
		}
	}
}

func testATemporaryTableIsItsOwners(t *testing.T, c *labtest.Cluster, _, _ *pgx.Conn) {
	ctx, profiles := c.Context(), map[string]string{}
	for _, user := range []string{"ada", "bob"} {
		profiles[user] = t.TempDir() + "/user.yaml"
		c.Do("a", "user", "add", user, "--roles", "submit", "--out", profiles[user])
	}
	ada, bob := connect(t, c, profiles["ada"]), connect(t, c, profiles["bob"])
	rows := strings.Repeat(fmt.Sprintf("('%s'), ", strings.Repeat("secret", 20_000)), 3) // more than one job's SQL can have
	c.Must(execAll(ctx, ada, "CREATE TEMP TABLE own (note TEXT); BEGIN; INSERT INTO own VALUES "+rows+"(''); COMMIT; "+
		"CREATE TEMP VIEW shown AS SELECT 'secret' AS note; CREATE TABLE counted AS SELECT count(*) AS n FROM own"))
	var schema string
	c.Must(ada.QueryRow(ctx, "SELECT table_schema FROM information_schema.tables WHERE table_name = 'own'").Scan(&schema))
	wantText(t, ada, "SELECT string_agg(table_name ORDER BY 1) FROM information_schema.tables WHERE table_name LIKE 'upload%' OR table_name = 'own'", "own")

	for _, sql := range []string{"FROM " + schema + ".own", "FROM " + schema + ".shown", "CREATE TABLE taken AS FROM " + schema + ".own"} {
		wantError(t, execAll(ctx, bob, sql), "42501", "another user's temporary")
	}
	wantText(t, bob, "FROM counted", "4")
	c.Must(execAll(ctx, ada, "DISCARD TEMP"))
	for user, profile := range profiles {
		if sees := strings.Contains(c.Do("a", "jobs", "--json", "--profile", profile), "secret"); sees != (user == "ada") {
			t.Errorf("the rows are in %s's list of jobs: %v", user, sees)
		}
	}
}
