package pgwire_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/rogpeppe/go-internal/testscript"

	"braid/internal/lab/labtest"
)

// TestDefinitions has a cluster of its own, since TestClients expects to list all that there is.
func TestDefinitions(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "shipments", "FROM (VALUES ('HAM-LOS', 200::BIGINT, DATE '2027-01-04'), ('HAM-OSA', 80, '2027-01-04')) t(route, kg, day)")
	c.Load("b", "shipments", "SELECT 'LOS-OSA' AS route, 120::BIGINT AS kg, DATE '2027-01-04' AS day")
	adapter, err := filepath.Abs("../../adapters/dbt-braid")
	c.Must(err)
	for script, tool := range map[string]string{"dbt": "dbt", "statements": "psql"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			labtest.Tool(t, tool)
			testscript.Run(t, testscript.Params{
				Files: []string{"testdata/definitions/" + script + ".txtar"}, Deadline: time.Now().Add(2 * labtest.Patience),
				Setup: func(env *testscript.Env) error {
					env.Vars = append(env.Vars, environment(t, c)...)
					env.Vars = append(env.Vars, "HOME="+env.WorkDir, "PYTHONPATH="+adapter, "PYTHONDONTWRITEBYTECODE=1", "AT_A="+c.Profile("a"))
					return os.CopyFS(filepath.Join(env.WorkDir, "project"), os.DirFS("../../examples/dbt"))
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
			})
		})
	}
	t.Run("pgx", func(t *testing.T) {
		t.Parallel()
		testDefinitionsInPgx(t, c.For(t))
	})
}

// Statements are described before they run, and parameters' types are inferred through views and macros.
func testDefinitionsInPgx(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	define := func(sql string, values ...any) {
		_, err := conn.Exec(ctx, sql, append([]any{pgx.QueryExecModeDescribeExec}, values...)...)
		c.Must(err)
	}
	define("CREATE SCHEMA px")
	define("CREATE TABLE px.t AS SELECT range AS kg FROM range($1::BIGINT)", 10)
	define("CREATE MACRO px.half(n) AS n // 2")
	define("CREATE VIEW px.v AS SELECT kg FROM px.t")
	for sql, want := range map[string]string{
		"SELECT px.half(sum(kg))::TEXT FROM braid.px.v WHERE kg >= $1": "8",
		"SELECT px.half($1::INTEGER)::TEXT":                            "4",
		"EXPLAIN FROM px.v WHERE kg > $1":                              "stage 1",
	} {
		var got string
		if err := conn.QueryRow(ctx, sql, 8).Scan(&got); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %q, %v", sql, got, err)
		}
	}
	define("DROP TABLE px.t")
	_, err := conn.Exec(ctx, "FROM px.v")
	wantError(t, err, "42P01", "in view px.v")
}
