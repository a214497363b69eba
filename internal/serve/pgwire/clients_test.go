package pgwire_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"braid/client"
	"braid/internal/lab/labtest"
)

// everyType has a column of each type that clients get, and a row of NULLs.
const everyType = `SELECT true AS yes, 7::SMALLINT AS small, -2199023255552 AS big, -1.25::DECIMAL(10,2) AS price, 0.1::DOUBLE AS ratio, 'it''s' AS note,
	'\x00\xFF'::BLOB AS raw, DATE '2027-01-04' AS day, TIME '03:04:05' AS clock, TIMESTAMP '2027-01-04 03:04:05.000006' AS seen,
	TIMESTAMPTZ '2027-01-04 20:00+00' AS instant, '00000000-0000-0000-0000-000000000005'::UUID AS id, [1, NULL] AS sizes, {'a': 'b'} AS detail
	UNION ALL BY NAME SELECT NULL AS yes`

// TestClients runs each real client against one cluster. The rows lie at sites a and b, and the clients connect at c.
func TestClients(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "crates", "FROM (VALUES ('kiel', 1::BIGINT, DATE '2027-01-04'), ('riga', 4, '2027-01-05')) t(port, kg, day)")
	c.Load("b", "crates", "SELECT 'kiel' AS port, 2::BIGINT AS kg, DATE '2027-01-05' AS day")
	c.Load("a", "every_type", everyType)
	c.Load("b", "many", "SELECT range AS n FROM range(100000)")
	c.Do("a", "declare", "pending", "--sites", "a", "--seal-by", "day") // a job on it waits for ever
	c.Do("c", "submit", "--wait", "--name", "by_port", "SELECT port, count(*) AS n FROM crates GROUP BY port")

	for script, modules := range map[string]string{
		"psycopg3": "psycopg", "psycopg2": "psycopg2", "asyncpg": "asyncpg", "adbc": "adbc_driver_postgresql pyarrow",
		"sqlalchemy": "sqlalchemy psycopg psycopg2", "frames": "pandas polars connectorx sqlalchemy psycopg adbc_driver_postgresql pyarrow",
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			run(t, c, labtest.Python(t, strings.Fields(modules)...), "-B", "testdata/with_"+script+".py")
		})
	}
	t.Run("jdbc", func(t *testing.T) {
		t.Parallel()
		run(t, c, labtest.Tool(t, "java"), "-Duser.timezone=Asia/Tokyo", "-cp", labtest.Tool(t, "postgresql.jar"), "testdata/WithJdbc.java")
	})
	t.Run("psql", func(t *testing.T) {
		t.Parallel()
		labtest.Tool(t, "psql")
		testscript.Run(t, testscript.Params{
			Dir: "testdata", Deadline: time.Now().Add(2 * labtest.Patience),
			Setup: func(env *testscript.Env) error { env.Vars = append(env.Vars, environment(t, c)...); return nil },
			Cmds:  map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
		})
	})
	for name, test := range pgxTests {
		t.Run("pgx/"+name, func(t *testing.T) {
			t.Parallel()
			test(t, c.For(t))
		})
	}
}

// environment is that of a user at site c, who has braid on the PATH.
func environment(t testing.TB, c *labtest.Cluster) []string {
	path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	return append([]string{"PATH=" + path, client.ProfileEnv + "=" + c.Profile("c")}, labtest.Env...)
}

// run starts a client as a user would, with `braid env`, and demands that it ends by printing "ok".
func run(t testing.TB, c *labtest.Cluster, command ...string) string {
	cmd := exec.CommandContext(c.For(t).Context(), labtest.Program(t), append([]string{"env", "--"}, command...)...)
	cmd.Env = append(os.Environ(), environment(t, c)...)
	printed, err := cmd.CombinedOutput()
	if err != nil || !strings.HasSuffix(string(printed), "ok\n") {
		t.Errorf("%v\n%s", err, printed)
	}
	return string(printed)
}

// exits is `exits CODE COMMAND...`.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
}

// BenchmarkFetch prints each client's speed of fetching, and the time of queries that stay on the node.
func BenchmarkFetch(b *testing.B) {
	c := labtest.Start(b, labtest.Sites(3, 1))
	c.Load("a", "t", "SELECT range AS id, md5(range::TEXT) AS text, range / 7 AS kg FROM range(5000000)")
	fmt.Print(run(b, c, labtest.Python(b, "adbc_driver_postgresql", "psycopg"), "testdata/measure.py"))
}
