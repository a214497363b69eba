package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

// A pythonCluster runs functions.
type pythonCluster struct {
	*labtest.Cluster
	t *testing.T
}

func startPython(t *testing.T, sites []scenario.Site) pythonCluster {
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Programs: true, Env: labtest.UV(t)})
	needPrograms(t, c, "a")
	return pythonCluster{c, t}
}

func (c pythonCluster) run(name string, test func(c pythonCluster)) {
	c.t.Run(name, func(t *testing.T) { test(pythonCluster{c.For(t), t}) })
}

// file writes one, and gives its path.
func (c pythonCluster) file(name, content string) string {
	path := filepath.Join(c.t.TempDir(), name)
	c.Must(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// define makes or replaces a function whose handler is f.
func (c pythonCluster) define(signature, options, code string) {
	c.t.Helper()
	c.Do("a", "sql", fmt.Sprintf("CREATE OR REPLACE FUNCTION %s LANGUAGE PYTHON WITH (handler = 'f'%s) AS $$\n%s\n$$", signature, options, code))
}

// rows gives a query's as CSV, with spaces between them and no header.
func (c pythonCluster) rows(site piece.Site, sql string) string {
	c.t.Helper()
	printed, err := c.Command(c.Context(), site, "sql", sql).Output()
	if err != nil {
		_, err = c.Braid(c.Context(), site, "sql", sql)
		c.t.Fatalf("%s\n%v", sql, err)
	}
	return strings.Join(strings.Split(strings.TrimSpace(string(printed)), "\n")[1:], " ")
}

func (c pythonCluster) gives(sql, want string) {
	c.t.Helper()
	if got := c.rows("b", sql); got != want {
		c.t.Errorf("%s\ngives %s, want %s", sql, got, want)
	}
}

func (c pythonCluster) refuses(pattern string, args ...string) {
	c.t.Helper()
	if printed, err := c.Braid(c.Context(), "b", args...); err == nil || !regexp.MustCompile("(?s)"+pattern).MatchString(err.Error()) {
		c.t.Errorf("%s\nprinted %q and gave %v, want an error like %s", args, printed, err, pattern)
	}
}

// matchesTwin demands the rows that DuckDB gives where each call of twice is SQL.
func (c pythonCluster) matchesTwin(job *api.Job) {
	c.t.Helper()
	ended := c.Wait(job)
	c.CheckAs(ended, strings.ReplaceAll(ended.Sql, "twice(", "multiply(2::BIGINT, "))
}

const twice = "import pyarrow.compute as pc\ndef f(x): return pc.multiply(x, 2)"

func TestPythonFunctions(t *testing.T) {
	t.Parallel()
	c := startPython(t, labtest.Sites(3, 1))
	for i, site := range []piece.Site{"a", "b"} {
		c.Load(site, "t", fmt.Sprintf("SELECT range AS id, range %% 7 AS k, CASE WHEN range %% 10 > 0 THEN range %% 100 END AS v FROM range(%d, %d)", 5000*i, 5000*i+5000))
	}
	c.Do("a", "environment", "add", "default", "--file", c.file("rate.txt", "3"), "--file", c.file("helper.py", "OFFSET = 10"))
	c.define("twice(x BIGINT) RETURNS BIGINT", "", twice)
	c.define("toss(x BIGINT) RETURNS DOUBLE", "", "import random\ndef f(x): return [random.random() for _ in x]")
	c.run("in every clause", testPythonInEveryClause)
	c.run("batches", testPythonBatches)
	c.run("types", testPythonTypes)
	c.run("definitions", testPythonDefinitions)
	c.run("statements", testPythonInStatements)
	c.run("failures", testPythonFailures)
	c.run("rights", testPythonRights)
	c.run("clients", testPythonClients)
	c.run("dbt", testPythonInDbt)
	c.run("rerun", testAFunctionThatVariesNeverMixesTwoRuns)
	c.run("drain", testAnEnvironmentOutlivesADrainButNotItsName)
}

func testPythonInEveryClause(c pythonCluster) {
	for _, sql := range []string{
		`SELECT twice(k) AS g, avg(twice(v)) AS m, twice(count(*)) AS n, twice(4) AS c FROM t WHERE twice(id) > 100 GROUP BY twice(k) HAVING twice(count(v)) > 5`,
		`SELECT a.k, count(*) AS n FROM t a, t b WHERE twice(a.id) = b.id AND twice(a.k + b.k) > 6 GROUP BY a.k`,
		`SELECT a.id, b.id AS other, rank() OVER (PARTITION BY twice(a.k) ORDER BY twice(a.id)) AS r, list_transform([a.k], lambda e: twice(e)) AS l
			FROM t a LEFT JOIN t b ON a.id = b.id AND twice(a.v) > b.k WHERE a.id IN (SELECT twice(id) FROM t) ORDER BY twice(a.id) DESC LIMIT 5`,
	} {
		c.matchesTwin(c.Submit("c", sql))
	}
}

func testPythonBatches(c pythonCluster) {
	c.define("batch(x BIGINT) RETURNS STRUCT(size INT, process VARCHAR)", "", "import os\nME = os.urandom(8).hex()\ndef f(x): return [{'size': len(x), 'process': ME}] * len(x)")
	// Each site has 50 such rows, which lie in three of DuckDB's chunks.
	c.gives("SELECT count(*), min(batch(id).size) FROM t WHERE v = 1", "100,50")
	c.gives("SELECT count(batch(id)) FROM t WHERE v * k = 1001", "0")
	// Each site's one slot maps the table twice, and runs the function's code once.
	c.gives("SELECT count(DISTINCT process) FROM (SELECT batch(id).process FROM t UNION ALL SELECT batch(k).process FROM t) p(process)", "2")
}

func testPythonTypes(c pythonCluster) {
	const all = `STRUCT(b BOOLEAN, u UBIGINT, h HUGEINT, f FLOAT, d DECIMAL(9,2), s VARCHAR, y BLOB, id UUID, j JSON, day DATE, t TIME, ` +
		`ts TIMESTAMP, tz TIMESTAMPTZ, i INTERVAL, l INT[], a DOUBLE[2], m MAP(VARCHAR, INT))`
	const value = `row(true, 18446744073709551615, -5, 1.5, 1.25, 'longer than twelve bytes, é', 'a', '550e8400-e29b-41d4-a716-446655440000', '[1]', '2027-01-04', ` +
		`'01:02:03', '2027-01-04 05:06:07.008', '2027-01-04 05:06:07+09', '1 month 2 days 3 seconds', [1, NULL], [1, 2], map(['a'], [1]))::` + all
	c.define("same(x "+all+") RETURNS "+all, "", "def f(x): return x")
	c.define("width(s VARCHAR, pad INT DEFAULT 100) RETURNS INT RETURNS NULL ON NULL INPUT", "", "def f(s, pad): return [len(a) + b for a, b in zip(s.to_pylist(), pad.to_pylist())]")
	c.define("filled(x INT) RETURNS INT", "", `
		import helper
		RATE = int(open("rate.txt").read())
		def f(x):
		    print("this must not pass for an answer")
		    return [helper.OFFSET + RATE * (v or 0) for v in x.to_pylist()]`)
	c.gives(`SELECT count(*) FILTER (same(x) IS NOT DISTINCT FROM x), count(width(v::VARCHAR)), max(width(pad := 1, s := 'abc')), min(filled(v)), max(filled(v))
		FROM (SELECT v, CASE WHEN k > 0 THEN `+value+` END AS x FROM t)`, "10000,9000,4,10,307")
}

func testPythonDefinitions(c pythonCluster) {
	const rest = " LANGUAGE PYTHON AS 'def g(x): return x'"
	for sql, refusal := range map[string]string{
		"CREATE FUNCTION twice(x INT) RETURNS INT" + rest:                               "already exists",
		"CREATE FUNCTION sum(x INT) RETURNS INT" + rest:                                 "one of DuckDB's functions",
		"CREATE FUNCTION h(x INT) RETURNS INT" + rest:                                   "has no handler named h",
		"CREATE FUNCTION g(x BIT) RETURNS INT" + rest:                                   "cannot take or return BIT",
		"CREATE FUNCTION g(x INT) RETURNS INT WITH (environment = 'nowhere')" + rest:    "there is no environment nowhere",
		"CREATE FUNCTION g(x INT) RETURNS INT LANGUAGE PYTHON AS $$def g(x) return x$$": "is not valid Python.*line 1.*SyntaxError",
		"SELECT twice(1, 2)": "wrong arguments",
		"SELECT " + piece.PythonFunction{Handler: "f", Source: twice}.Call("BIGINT", []string{"1"}): "may not call",
	} {
		c.refuses(refusal, "sql", sql)
	}
	c.Do("a", "sql", "CREATE FUNCTION IF NOT EXISTS twice(x INT) RETURNS INT"+rest)

	// The second query has the same text over the same splits, and the nodes remember its first maps.
	const sum = "SELECT sum(n) FROM changing"
	c.define("change(x BIGINT) RETURNS BIGINT DETERMINISTIC", "", twice)
	c.Do("a", "sql", "CREATE MACRO changed(x) AS change(x)")
	c.Do("a", "sql", "CREATE VIEW changing AS SELECT changed(k) AS n FROM t")
	c.gives(sum, "59988")
	c.define("change(x BIGINT) RETURNS BIGINT DETERMINISTIC", "", "def f(x): return x")
	c.gives(sum, "29994")
	c.Do("a", "sql", "DROP FUNCTION change")
	c.refuses("change does not exist", "sql", sum)

	const tossed = "SELECT min(r) > 0.5, sum(r) FROM (SELECT toss(id) AS r FROM t WHERE r > 0.5)"
	if first, second := c.rows("a", tossed), c.rows("a", tossed); first == second || !strings.HasPrefix(first, "true,") {
		c.t.Errorf("two jobs of a function that varies gave %s and %s", first, second)
	}
}

func testPythonInStatements(c pythonCluster) {
	c.Do("a", "sql", "CREATE TABLE scores PARTITIONED BY (k) AS SELECT id, twice(id) AS n, k FROM t WHERE id < 4")
	c.Do("a", "sql", `MERGE INTO scores USING (FROM t WHERE id BETWEEN 2 AND 5) s ON scores.id = s.id
		WHEN MATCHED AND twice(s.id) = 6 THEN DELETE WHEN MATCHED THEN UPDATE SET n = twice(n) WHEN NOT MATCHED THEN INSERT VALUES (s.id, twice(s.id), s.k)`)
	c.Do("a", "sql", "DELETE FROM scores WHERE twice(k) = 0")
	c.gives("SELECT id, n FROM scores ORDER BY id", "1,2 2,8 4,8 5,10")
	c.gives("SELECT twice(n) FROM scores WHERE id = 5", "20") // which would be a direct read

	// If a clause's condition were tried again for each column, some rows would be updated with the other clause's NULL.
	c.Do("a", "sql", "CREATE TABLE drawn_lots AS SELECT id, 1 AS n FROM t WHERE id < 200")
	c.Do("a", "sql", `MERGE INTO drawn_lots USING (FROM t WHERE id < 200) s ON drawn_lots.id = s.id
		WHEN MATCHED AND toss(s.id) < 0.5 THEN DELETE WHEN MATCHED THEN UPDATE SET n = 2 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 3)`)
	c.gives("SELECT DISTINCT n FROM drawn_lots", "2")
}

func testPythonFailures(c pythonCluster) {
	c.define("bad(x BIGINT, how VARCHAR) RETURNS BIGINT", "", `
import os, struct, sys
def f(x, how):
    how, here = how[0].as_py(), 9000 in x.to_pylist()
    if not here: return x
    if how == "raises": return 1 // 0
    if how == "exits": print("goodbye", flush=True); os._exit(3)
    if how == "fills": return [bytearray(b"x") * (64 << 20) for _ in range(1000)]
    if how == "short": return x[1:]
    if how == "fraction": return [0.5] * len(x)
    if how == "garbles": os.write(4, struct.pack("<II", 0, 16) + b"\xff" * 4 + b"\x00\x00\x00\x70" + bytes(8)); return x`)
	c.define("hangs(x BIGINT) RETURNS BIGINT", ", hang_after = '2s'", "import time\ndef f(x):\n  while True: print('.'); time.sleep(0.1)")
	beside := c.Submit("c", "SELECT k, sum(twice(v)) AS n FROM t GROUP BY k")
	for how, reason := range map[string]string{
		"raises":   `failed:\nTraceback.*"<function bad>", line 7, in f\n.*1 // 0.*ZeroDivisionError`,
		"exits":    "ended with exit status 3.*goodbye",
		"fills":    `(took more than \d+ MiB of memory|failed.*MemoryError)`,
		"short":    `returned \d+ values for \d+ rows`,
		"fraction": "returned values that do not fit its type",
		"garbles":  "returned an array that is not valid",
	} {
		c.refuses("at site b, on node b/0, the Python function bad "+reason, "sql", "SELECT sum(bad(id, '"+how+"')) FROM t")
	}
	c.refuses("the Python function hangs gave no answer for 2s", "sql", "SELECT hangs(1)")
	c.matchesTwin(beside)
}

func testPythonRights(c pythonCluster) {
	c.Do("a", "declare", "people", "--stay-in", "a,b", "--columns", "email")
	c.Load("a", "people", "SELECT 1 AS id, 'ada@example.org' AS email")
	c.define("remember(s VARCHAR) RETURNS VARCHAR", "", `
seen = []
def f(s):
    seen.extend(s.to_pylist())
    assert "fail" not in seen[-1], seen
    return ["+".join(seen)] * len(s)`)
	c.gives("SELECT remember(email) FROM people", "ada@example.org")
	if got := c.rows("c", "SELECT remember(id::VARCHAR) FROM people"); got != "1" {
		c.t.Errorf("a function gave %s, and so kept what another job had shown it", got)
	}
	if printed, err := c.Braid(c.Context(), "c", "sql", "SELECT remember(email) FROM people"); err == nil {
		c.t.Errorf("a site outside the region read %s", printed)
	}
	if _, err := c.Braid(c.Context(), "a", "sql", "SELECT remember(email || 'fail') FROM people"); err == nil || strings.Contains(err.Error(), "ada@") || !strings.Contains(err.Error(), "log of node a/0") {
		c.t.Errorf("a traceback with a restricted value gave %v", err)
	}

	profile := filepath.Join(c.t.TempDir(), "eve.yaml")
	c.Do("b", "user", "add", "eve", "--out", profile)
	c.Do("a", "sql", "CREATE TABLE remembered AS SELECT remember(id::VARCHAR) AS s FROM people")
	c.Do("a", "sql", "REVOKE SELECT ON people FROM PUBLIC")
	for _, sql := range []string{"SELECT twice(id) FROM people", "FROM remembered"} {
		c.refuses("eve may not read", "sql", "--profile", profile, sql)
	}
	c.refuses("the name twice is admin's", "sql", "--profile", profile, "CREATE OR REPLACE FUNCTION twice(x INT) RETURNS INT LANGUAGE PYTHON AS 'def twice(x): return x'")
	c.refuses("only an administrator", "environment", "remove", "default", "--force", "--profile", profile)
}

func testPythonClients(c pythonCluster) {
	const script = `
import os, psycopg, adbc_driver_flightsql.dbapi as flight
with psycopg.connect(autocommit=True) as pg:
    pg.execute("CREATE FUNCTION shout(s VARCHAR) RETURNS VARCHAR LANGUAGE PYTHON AS $code$\ndef shout(s):\n  return [v.upper() + ';$1' for v in s.to_pylist()]\n$code$")
    print(pg.execute("SELECT shout('a')").fetchall(), pg.execute("SELECT sum(twice(k + %s))::INT FROM t WHERE id < %s", (1, 2)).fetchall())
options = {"adbc.flight.sql.client_option.tls_root_certs": open(os.environ["PGSSLROOTCERT"]).read(), "adbc.flight.sql.client_option.tls_override_hostname": "SERVER",
    "adbc.flight.sql.authorization_header": "Bearer " + os.environ["PGPASSWORD"]}
with flight.connect("grpc+tls://%s:%s" % (os.environ.get("PGHOSTADDR", os.environ["PGHOST"]).split(",")[0], os.environ["PGPORT"].split(",")[0]), db_kwargs=options, autocommit=True) as db, db.cursor() as cursor:
    cursor.execute("SELECT shout('b'), twice(max(id)) FROM t")
    print(cursor.fetchall())
`
	python := labtest.Python(c.t, "psycopg", "adbc_driver_flightsql")
	const want = "[('A;$1',)] [(6,)]\n[('B;$1', 19998)]"
	if got := c.Do("c", "env", "--", python, "-c", strings.Replace(script, "SERVER", pki.ServerName, 1)); strings.TrimSpace(got) != want {
		c.t.Errorf("got %s, want %s", got, want)
	}
}

func testPythonInDbt(c pythonCluster) {
	dbt, dir := labtest.Tool(c.t, "dbt"), c.t.TempDir()
	adapter, err := filepath.Abs("../../adapters/dbt-braid")
	c.Must(errors.Join(err, os.CopyFS(dir, fstest.MapFS{
		"dbt_project.yml":     {Data: []byte("{name: shop, profile: shop}")},
		"profiles.yml":        {Data: []byte("shop: {target: here, outputs: {here: {type: braid, schema: shop}}}")},
		"functions/thrice.py": {Data: []byte("def f(x):\n    return [int('3') * v for v in x.to_pylist()]\n")},
		"functions/thrice.yml": {Data: []byte(`functions: [{name: thrice, arguments: [{name: x, data_type: bigint}], returns: {data_type: bigint},
  config: {entry_point: f, runtime_version: "3.11", volatility: deterministic, meta: {environment: default}}}]`)},
		"models/sixfold.sql": {Data: []byte("{{ config(materialized='table') }} select sum({{ function('thrice') }}(twice(k))) as n from public.t")},
	})))
	c.Do("c", "env", "--", "env", "-C", dir, "PYTHONPATH="+adapter, "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", "HOME="+dir, dbt, "build")
	c.gives("SELECT n::BIGINT FROM shop.sixfold", "179964")
}
