package pgwire_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"braid/internal/lab/labtest"
)

// TestUploads has a cluster of its own, since it makes tables that the other clients would list.
func TestUploads(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "crates", "FROM (VALUES ('kiel', 1::BIGINT, DATE '2027-01-04'), ('riga', 4, '2027-01-05'), ('kiel', 2, '2027-01-05')) t(port, kg, day)")
	for _, way := range []string{"psycopg", "psycopg2", "adbc", "copy"} {
		t.Run(way, func(t *testing.T) {
			run(t, c, labtest.Python(t, "pandas", "polars", "sqlalchemy", "psycopg", "psycopg2", "adbc_driver_postgresql"), "-B", "testdata/with_uploads.py", way)
		})
	}
	t.Run("ibis", func(t *testing.T) { run(t, c, labtest.Python(t, "ibis", "psycopg"), "-B", "testdata/with_ibis.py") })
	t.Run("transactions", func(t *testing.T) { testTransactions(t, c.For(t)) })
	t.Run("values", func(t *testing.T) { testHeldValues(t, c.For(t)) })
	t.Run("closed", func(t *testing.T) { testUploadToAClosedTable(t, c.For(t)) })
}

// testTransactions gives each one's statements, the error that it must meet, and the rows that t must have afterwards.
func testTransactions(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	for _, story := range [][3]string{
		{"CREATE TABLE t (k INT); INSERT INTO t VALUES (1); INSERT INTO public.T (K) SELECT max(kg) FROM crates; COMMIT", "", "1 4"},
		{"DROP TABLE t; CREATE TABLE t (k INT); INSERT INTO t VALUES (2); ROLLBACK", "", "1 4"},
		{"INSERT INTO t VALUES (2); SELECT error('no'); COMMIT", "one of its statements failed", "1 4"},
		{"SELECT error('no'); TRUNCATE t; COMMIT", "an earlier statement", "1 4"},
		{"INSERT INTO t VALUES (2); FROM t; ROLLBACK", "could not see", "1 4"},
		{"TRUNCATE t; INSERT INTO t FROM t; COMMIT", "could not see", "1 4"},
		{"DROP TABLE t; CREATE TABLE t AS FROM t; COMMIT", "could not see", "1 4"},
		{"INSERT INTO t VALUES (2); CREATE TABLE u (k INT); COMMIT", "cannot follow", "1 4"},
		{"CREATE TABLE u (k INT); DROP TABLE t; COMMIT", "does something else too", "1 4"},
		{"INSERT INTO t VALUES (2); SAVEPOINT s; INSERT INTO t VALUES (3); ROLLBACK TO s; COMMIT", "cannot undo a part", "1 4"},
		{"CREATE TABLE t (k INT); COMMIT", "already exists", "1 4"},
		{"INSERT INTO crates VALUES (1); COMMIT", "cannot change a loaded table", "1 4"},
		{"SET TRANSACTION READ ONLY; INSERT INTO t VALUES (2); COMMIT", "read_only", "1 4"},
		{"INSERT INTO t VALUES (2); SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES (3); COMMIT", "one time zone", "1 4"},
		{"INSERT INTO t SELECT hour(TIMESTAMPTZ '2027-01-04 09:00+00'); SET LOCAL TimeZone = 'Asia/Tokyo'; COMMIT", "", "1 4 9"},
		{"SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; CREATE TABLE IF NOT EXISTS t (k INT); INSERT INTO t VALUES (2); COMMIT", "", "1 2 4 9"},
		{"DELETE FROM t; INSERT INTO t VALUES (5), (6); COMMIT", "", "5 6"},
		{"DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT min(kg) AS k FROM crates; INSERT INTO t VALUES (7); COMMIT", "", "1 7"},
	} {
		var complaints, got string
		for sql := range strings.SplitSeq("BEGIN; "+story[0], "; ") {
			if _, err := conn.Exec(ctx, sql); err != nil {
				complaints += err.Error()
			}
		}
		c.Must(conn.QueryRow(ctx, "SELECT string_agg(k, ' ' ORDER BY k) FROM t").Scan(&got))
		if got != story[2] || !strings.Contains(complaints, story[1]) || story[1] == "" && complaints != "" {
			t.Errorf("%s: t has %q, after %q; want %q, after %q", story[0], got, complaints, story[2], story[1])
		}
	}

	tx, err := conn.Begin(ctx)
	c.Must(err)
	_, err = tx.Exec(ctx, "CREATE TABLE bound (k BIGINT, note TEXT)")
	c.Must(err)
	_, err = tx.Exec(ctx, "INSERT INTO bound VALUES ($1, $2)", 8, "eight") // pgx asks for the parameters' types, of a table that only this transaction has
	c.Must(err)
	c.Must(tx.Commit(ctx))
	_, err = conn.CopyFrom(ctx, pgx.Identifier{"bound"}, []string{"note", "k"}, pgx.CopyFromRows([][]any{{"nine", 9}}))
	c.Must(err)
	var got string
	if c.Must(conn.QueryRow(ctx, "SELECT string_agg(k || note, ' ' ORDER BY k) FROM bound").Scan(&got)); got != "8eight 9nine" {
		t.Errorf("bound has %q", got)
	}
}

// testHeldValues compares the values of a transaction, which are kept as text, with those that DuckDB makes of the same INSERT.
func testHeldValues(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	const columns = "(n BIGINT, x DOUBLE, price DECIMAL(9, 2), note TEXT, seen TIMESTAMP, instant TIMESTAMPTZ, raw BYTEA, nested STRUCT(a TEXT, b DOUBLE[]))"
	const rows = ` VALUES
		(2.5, 0.1::REAL, 1.005, 007, '2027-01-04 03:00+02'::TIMESTAMPTZ, '2027-01-04 03:00', '\x00ff'::bytea, {'a': 'x'', b: "', 'b': [0.1, NULL]}),
		(2.5e0, 1e300, 1.26::DECIMAL(3, 1), true, '2027-01-04 03:00'::DATE, '2027-01-04 03:00+02'::TIMESTAMP, 'ab', {'a': 'NULL', 'b': []}),
		(NULL::INT IS NULL, (2.6::INT)::DOUBLE, (-3), 'a' || 'b', DEFAULT, '2027-01-04 03:00:00.5+02'::timestamptz, NULL, NULL),
		(('5'::INTEGER)::BIGINT, '-Infinity'::float, 1.5::DECIMAL(2,1), ('a::b)')::VARCHAR, 'infinity', NULL::TEXT, '', NULL),
		(1 + 2, /* c */ 4, 1_000, E'a\tb' , NULL, NULL, NULL, NULL)`
	for _, sql := range []string{
		"SET TimeZone = 'Asia/Tokyo'", "CREATE TABLE direct " + columns, "INSERT INTO direct" + rows,
		"BEGIN; CREATE TABLE held " + columns + "; INSERT INTO held" + rows + "; COMMIT",
	} {
		_, err := conn.Exec(ctx, sql)
		c.Must(err)
	}
	var direct, held string
	c.Must(conn.QueryRow(ctx, "SELECT (SELECT list_sort(list(direct::TEXT))::TEXT FROM direct), (SELECT list_sort(list(held::TEXT))::TEXT FROM held)").Scan(&direct, &held))
	if held != direct {
		t.Errorf("in a transaction: %s\nby itself: %s", held, direct)
	}
}

// testUploadToAClosedTable sends more rows than one job's SQL can have, which no other user may see on their way.
func testUploadToAClosedTable(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	upload := func(before string) error {
		_, err := conn.Exec(ctx, "BEGIN; "+before+"INSERT INTO hidden VALUES "+strings.Repeat(fmt.Sprintf("('%s'), ", strings.Repeat("secret", 20_000)), 3)+"(''); COMMIT")
		return err
	}
	c.Do("c", "sql", "REVOKE SELECT ON FUTURE TABLE hidden FROM PUBLIC")
	c.Must(upload("CREATE TABLE hidden (note TEXT); "))
	c.Must(upload(""))
	profile := t.TempDir() + "/ada.yaml"
	c.Do("c", "user", "add", "ada", "--roles", "submit", "--out", profile)
	if own, others := c.Do("c", "jobs", "--json"), c.Do("c", "jobs", "--json", "--profile", profile); !strings.Contains(own, "secret") || strings.Contains(others, "secret") {
		t.Errorf("the rows are in their owner's list of jobs: %v; in another's: %v", strings.Contains(own, "secret"), strings.Contains(others, "secret"))
	}
}

// BenchmarkUpload prints the time of pandas.to_sql by each driver.
func BenchmarkUpload(b *testing.B) {
	c := labtest.Start(b, labtest.Sites(3, 1))
	fmt.Print(run(b, c, labtest.Python(b, "pandas", "sqlalchemy", "adbc_driver_postgresql"), "-B", "testdata/measure_uploads.py", "100000"))
}
