package pgwire_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/rogpeppe/go-internal/testscript"

	"braid/api"
	"braid/internal/lab/labtest"
)

// TestDefinitions has a cluster of its own, since TestClients expects to list all that there is.
func TestDefinitions(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "shipments", "FROM (VALUES ('HAM-LOS', 200::BIGINT, DATE '2027-01-04'), ('HAM-OSA', 80, '2027-01-04')) t(route, kg, day)")
	c.Load("b", "shipments", "SELECT 'LOS-OSA' AS route, 120::BIGINT AS kg, DATE '2027-01-04' AS day")
	adapter, err := filepath.Abs("../../../adapters/dbt-braid")
	c.Must(err)
	for script, tool := range map[string]string{"dbt": "dbt", "statements": "psql", "circles": "psql"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			labtest.Tool(t, tool)
			testscript.Run(t, testscript.Params{
				Files: []string{"testdata/definitions/" + script + ".txtar"}, Deadline: time.Now().Add(2 * labtest.Patience),
				Setup: func(env *testscript.Env) error {
					env.Vars = append(env.Vars, environment(t, c)...)
					env.Vars = append(env.Vars, "HOME="+env.WorkDir, "PYTHONPATH="+adapter, "PYTHONDONTWRITEBYTECODE=1", "AT_A="+c.Profile("a"))
					return os.CopyFS(filepath.Join(env.WorkDir, "project"), os.DirFS("../../../examples/dbt"))
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
			})
		})
	}
	t.Run("pgx", func(t *testing.T) {
		t.Parallel()
		testDefinitionsInPgx(t, c.For(t))
	})
	t.Run("writes", func(t *testing.T) {
		t.Parallel()
		testWritesInPgx(t, c.For(t))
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

// A CREATE TABLE outlives its connection, so a model that failed with its node would replace its table all the same, and without its hooks.
func TestADbtModelFollowsItsJobWhenItsNodeDies(t *testing.T) {
	dbt := labtest.Tool(t, "dbt")
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Do("a", "declare", "scans", "--sites", "a", "--seal-by", "batch")
	cmd := dbtRun(t, c, dbt, map[string]string{
		"batch=1/0.csv": "kg\n5\n",
		"models/total.sql": `{{ config(materialized='table', pre_hook="set time zone 'Asia/Tokyo'",
			post_hook="create table checked as select kg, hour(timestamptz '2027-01-04 00:00+00') from {{ this }}") }} select sum(kg) as kg from scans`,
	})
	c.Do("a", "load", "scans", filepath.Join(cmd.Dir, "batch=1"))
	var printed bytes.Buffer
	cmd.Stdout, cmd.Stderr = &printed, &printed
	c.Must(cmd.Start())
	labtest.Eventually(t, func() error {
		if jobs := c.Do("a", "jobs"); !strings.Contains(jobs, " waiting ") {
			return fmt.Errorf("the jobs are:\n%s", jobs)
		}
		return nil
	})
	c.Fault("kill: c")()
	c.Do("a", "seal", "scans", "batch=1")
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &printed)
	}
	jobs, err := c.At("a").Jobs(c.Context(), &api.JobsRequest{})
	c.Must(err)
	if runs := slices.DeleteFunc(jobs, func(job *api.Job) bool { return !strings.HasPrefix(job.Table, "total") }); len(runs) != 1 {
		t.Errorf("the model was run as %v, want once", runs)
	}
	if got := c.Do("a", "sql", "FROM checked"); !strings.HasSuffix(got, "\n5,9\n") {
		t.Errorf("the post-hook saw %q, want the new rows in the pre-hook's time zone", got)
	}
}

// dbtRun gives the command that runs a project of some files at site c.
func dbtRun(t *testing.T, c *labtest.Cluster, dbt string, files map[string]string) *exec.Cmd {
	project := t.TempDir()
	files["dbt_project.yml"] = "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n"
	files["profiles.yml"] = "p:\n  target: night\n  outputs:\n    night: {type: braid}\n"
	for name, text := range files {
		c.Must(os.MkdirAll(filepath.Dir(filepath.Join(project, name)), 0o700))
		c.Must(os.WriteFile(filepath.Join(project, name), []byte(text), 0o600))
	}
	adapter, err := filepath.Abs("../../../adapters/dbt-braid")
	c.Must(err)
	cmd := exec.CommandContext(t.Context(), labtest.Program(t), "env", "--", dbt, "run")
	cmd.Dir = project
	cmd.Env = slices.Concat(os.Environ(), environment(t, c), []string{"HOME=" + project, "PYTHONPATH=" + adapter, "PYTHONDONTWRITEBYTECODE=1", "PYTHONUNBUFFERED=1"})
	return cmd
}

// The loop in the second hook gives time for the kill. If that comes late all the same, the outcome must be no different.
func TestADbtModelWaitsForANodeThatDiesBetweenItsStatements(t *testing.T) {
	dbt := labtest.Tool(t, "dbt")
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Do("a", "sql", "CREATE TABLE total AS SELECT 10 AS kg")
	cmd := dbtRun(t, c, dbt, map[string]string{
		"macros/pause.sql": `{% macro pause() %}{% if execute %}{{ log('pausing', info=True) }}
			{% for i in range(300) %}{% for j in range(100000) %}{% endfor %}{% endfor %}{% endif %}{% endmacro %}`,
		"models/total.sql": `{{ config(materialized='table', post_hook=["set time zone 'Asia/Tokyo'",
			"{{ pause() }} select error('rejected at ' || hour(timestamptz '2027-01-04 00:00+00')) from {{ this }}"]) }} select -5 as kg`,
	})
	out, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	var printed strings.Builder
	lines := bufio.NewScanner(io.TeeReader(out, &printed))
	readUntil := func(text string) {
		for lines.Scan() && !strings.Contains(lines.Text(), text) {
		}
	}
	readUntil("pausing")
	restart := c.Fault("kill: c")
	readUntil("has lost its node")
	restart()
	readUntil("Done.")
	if err := cmd.Wait(); err == nil || !strings.Contains(printed.String(), "rejected at 9") {
		t.Errorf("got %v, want the second hook's error in the first one's time zone:\n%s", err, &printed)
	}
	if got := c.Do("a", "sql", "FROM total"); !strings.HasSuffix(got, "\n10\n") {
		t.Errorf("the model has %q, want its old row", got)
	}
}
