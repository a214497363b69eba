package pgwire_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/lab/labtest"
)

// TestClientsGetWhatPostgresWouldGiveOrAnError has a cluster of its own, since it makes tables.
func TestClientsGetWhatPostgresWouldGiveOrAnError(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Load("a", "crates", `SELECT 3 AS kg, 0.25::DECIMAL(10, 2) AS price, '2.50' AS version, '\x00\xFF'::BLOB AS raw, 'ACME' || chr(160) || 'GmbH' AS owner`)
	for name, test := range map[string]func(*testing.T, *labtest.Cluster, *pgx.Conn){
		"a statement that is cancelled has changed nothing":      cancelledStatements,
		"a read-only session changes nothing":                    readOnlySessions,
		"a message is a transaction for its settings":            localSettings,
		"a prepared statement never mislabels its columns":       relabelledColumns,
		"a value without a type is not rounded":                  untypedValues,
		"nor is it by way of a column or a macro":                indirectValues,
		"nor by a cast to numeric, nor to microseconds":          castValues,
		"a result's values are those of its own types":           convertedValues,
		"nested JSON is valid, and keeps its numbers":            nestedJSON,
		"a string is not rounded beside a decimal of 38 digits":  wideDecimals,
		"a value keeps its spaces":                               unusualSpaces,
		"a cursor that has lost rows to an error gives no other": interruptedCursors,
	} {
		t.Run(name, func(t *testing.T) { test(t, c.For(t), connect(t, c, c.Profile("a"))) })
	}
}

func TestOneUserHoldsOnlySoMuchOfANode(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	reader := filepath.Join(t.TempDir(), "reader.yaml")
	c.Do("a", "user", "add", "reader", "--roles", "read", "--out", reader)
	conn := connect(t, c, reader)
	_, err := send(c, conn, "SET application_name = "+strings.Repeat("+", 600_000))
	wantError(t, err, "22023", "at most 256 bytes")
	var greedy *pgx.Conn
	for cursors := 0; ; cursors++ {
		if cursors%32 == 0 {
			greedy = connect(t, c, reader)
		}
		if _, err = send(c, greedy, fmt.Sprintf("DECLARE c%d CURSOR WITH HOLD FOR SELECT repeat('x', 7000000 + %[1]d)", cursors)); err != nil || cursors == 90 {
			break
		}
	}
	wantError(t, err, "54000", "hold over 512 MiB")
	const another = "DECLARE another CURSOR WITH HOLD FOR SELECT 1"
	mustSend(c, connect(t, c, c.Profile("a")), another)
	mustSend(c, greedy, "CLOSE ALL")
	mustSend(c, conn, another)
}

func TestAQuerysJobEndsWithItsConnection(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Do("a", "declare", "pending", "--sites", "a", "--seal-by", "day") // a job on it waits for ever
	const query = "SELECT count(*) FROM pending"
	for _, messages := range [][]pgproto3.FrontendMessage{
		{&pgproto3.Query{String: query}},
		{&pgproto3.Parse{Query: query}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}},
	} {
		conn := connect(t, c, c.Profile("a")).PgConn()
		for _, message := range messages {
			conn.Frontend().Send(message)
		}
		c.Must(conn.Frontend().Flush())
		awaitJobs := func(waiting int) {
			labtest.Eventually(t, func() error {
				if jobs := c.Do("a", "jobs"); strings.Count(jobs, " waiting ") != waiting {
					return fmt.Errorf("the jobs are:\n%s", jobs)
				}
				return nil
			})
		}
		awaitJobs(1)
		c.Must(conn.Close(c.Context())) // which sends Terminate first
		awaitJobs(0)
	}
}

func TestARevokedUsersCursorGivesNoMoreRows(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	reader := filepath.Join(t.TempDir(), "reader.yaml")
	c.Do("a", "user", "add", "reader", "--roles", "read", "--out", reader)
	conn := connect(t, c, reader)
	mustSend(c, conn, "DECLARE names CURSOR WITH HOLD FOR SELECT relname FROM pg_class", "FETCH 1 FROM names")
	c.Do("a", "user", "revoke", "reader")
	labtest.Eventually(t, func() error {
		if _, err := send(c, conn, "SELECT 1"); err == nil {
			return errors.New("the token still works")
		}
		return nil
	})
	_, err := send(c, conn, "FETCH 1 FROM names")
	wantError(t, err, "42501", "revoked")
}

// send gives the first value of the last row that one message brings.
func send(c *labtest.Cluster, conn *pgx.Conn, message string) (value string, err error) {
	results, err := conn.PgConn().Exec(c.Context(), message).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
	return value, err
}

func mustSend(c *labtest.Cluster, conn *pgx.Conn, messages ...string) (value string) {
	for _, message := range messages {
		var err error
		value, err = send(c, conn, message)
		c.Must(err)
	}
	return value
}

func cancelledStatements(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	mustSend(c, conn, "CREATE VIEW hasty AS SELECT 1", "SET statement_timeout = 1")
	_, said := send(c, conn, "DROP VIEW hasty")
	mustSend(c, conn, "RESET ALL")
	if _, err := send(c, conn, "FROM hasty"); (said == nil) == (err == nil) {
		t.Errorf("the drop gave %v, and reading the view then %v", said, err)
	}
}

func readOnlySessions(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const change = "CREATE OR REPLACE VIEW guarded AS SELECT 1"
	mustSend(c, conn, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY")
	_, err := send(c, conn, change)
	wantError(t, err, "25006", "read_only is on")
	mustSend(c, conn, "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", change)
	for _, guard := range []string{"SET TRANSACTION READ ONLY", "SET transaction_read_only = on", "SET LOCAL default_transaction_read_only = on"} {
		_, err := send(c, conn, guard+"; "+change)
		wantError(t, err, "25006", "read_only is on")
	}
	mustSend(c, conn, "SET TRANSACTION READ ONLY", change)
}

func localSettings(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for _, step := range [][2]string{
		{"SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT TIMESTAMPTZ '2027-01-04 20:00+00'::DATE FROM crates", "2027-01-05"},
		{"SHOW TIME ZONE", "UTC"},
		{"SELECT set_config('TimeZone', 'Asia/Tokyo', true); SHOW TIME ZONE", "Asia/Tokyo"},
		{"SELECT set_config('TimeZone', 'Asia/Tokyo', 't')", "Asia/Tokyo"},
		{"SHOW TIME ZONE", "UTC"},
		{"SET LOCAL TIME ZONE 'Asia/Tokyo'; COMMIT; SHOW TIME ZONE", "UTC"},
		{"SET TIME ZONE 'Asia/Tokyo'; BEGIN; ROLLBACK; SHOW TIME ZONE", "UTC"},
		{"SET TIME ZONE 'Asia/Tokyo'; SELECT nothing", ""},
		{"SHOW TIME ZONE", "UTC"},
		{"SET TIME ZONE 'Asia/Dubai'; SET LOCAL TIME ZONE 'Asia/Tokyo'", ""},
		{"SHOW TIME ZONE", "Asia/Dubai"},
	} {
		if got, err := send(c, conn, step[0]); got != step[1] {
			t.Errorf("%s: got %q, %v, want %q", step[0], got, err, step[1])
		}
	}
}

// runPrepared runs a statement without asking for its columns, as asyncpg does. It gives the code of any error.
func runPrepared(c *labtest.Cluster, conn *pgx.Conn, name string, values ...[]byte) (code string) {
	wire := conn.PgConn().Frontend()
	wire.Send(&pgproto3.Bind{PreparedStatement: name, Parameters: values})
	wire.Send(&pgproto3.Execute{})
	wire.Send(&pgproto3.Sync{})
	c.Must(wire.Flush())
	for {
		message, err := conn.PgConn().ReceiveMessage(c.Context())
		c.Must(err)
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			code = m.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func relabelledColumns(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const first = "100 AS revenue, 7 AS cost, 1.5 AS rate"
	mustSend(c, conn, "CREATE TABLE report AS SELECT "+first)
	// The last three have names or widths that only a run settles.
	_, err := conn.PgConn().Prepare(c.Context(), "report", "SELECT *, cost + $1, rate * $1, now()::DATE FROM report", []uint32{pgtype.Int4OID})
	c.Must(err)
	for columns, want := range map[string]string{
		first:                                     "",
		"7 AS cost, 100 AS revenue, 1.5 AS rate":  "0A000",
		"100 AS profit, 7 AS cost, 1.5 AS rate":   "0A000",
		"100 AS revenue, 7 AS cost, 1.25 AS rate": "0A000",
	} {
		mustSend(c, conn, "CREATE OR REPLACE TABLE report AS SELECT "+columns)
		if got := runPrepared(c, conn, "report", []byte("1")); got != want {
			t.Errorf("with the columns %s: got the error %q, want %q", columns, got, want)
		}
	}
}

func untypedValues(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const refused = -1
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeDescribeExec} {
		for _, test := range []struct {
			condition string
			value     any
			want      int
		}{
			{"kg > $1", "2.5", refused}, {"kg IN (1, $1)", "2.6", refused}, {"kg BETWEEN 0 AND $1", "25e-1", refused}, {"kg = $1", "3.0", 1},
			{"price >= $1", 0.251, 0}, {"price = $1", "0.25", 1}, {"$1 <= coalesce(price, 0)", "0.251", 0},
			{"price >= $1::numeric", "0.2501", 0}, {"price >= CAST($1 AS decimal)", 0.2501, 0}, {"price >= $1::numeric(9, 2)", "0.2501", 1},
			{"kg IN (VALUES (1), ('2.6')) OR price >= '0.251' AND $1", true, 0}, {"price >= E'0.251' AND $1", true, 0}, {"price >= $$0.251$$ AND $1", true, 0},
			{"version = $1 AND INTERVAL '1.5' SECOND > INTERVAL 0 SECOND", "2.50", 1}, {"raw = $1", []byte{0, 255}, 1},
		} {
			got := refused
			err := conn.QueryRow(c.Context(), "SELECT count(*) FROM crates WHERE "+test.condition, mode, test.value).Scan(&got)
			if got != test.want {
				t.Errorf("%v: %s with %v: got %d, %v", mode, test.condition, test.value, got, err)
			} else if got == refused {
				wantError(t, err, "22000", "not a whole number")
			}
		}
	}
	// JDBC's setString gives the type varchar.
	typed := conn.PgConn().ExecParams(c.Context(), "FROM crates WHERE kg > $1", [][]byte{[]byte("2.5")}, []uint32{pgtype.VarcharOID}, nil, nil).Read()
	wantError(t, typed.Err, "22000", "not a whole number")
	_, err := send(c, conn, "CREATE TABLE heavy (kg) AS SELECT kg FROM crates WHERE kg > '2.5'")
	wantError(t, err, "22000", "not a whole number")
	if got := mustSend(c, conn, "CREATE VIEW dear AS FROM crates WHERE price >= '0.251' OR version <> '2.50'", "SELECT count(*) FROM dear"); got != "0" {
		t.Errorf("a view counts %s rows that cost 0.251 or more", got)
	}
	if got, err := send(c, conn, "SELECT count(*) FROM crates WHERE price >= '0.25_1'"); err == nil && got != "0" {
		t.Errorf("%s rows cost 0.25_1 or more", got)
	}
}

func indirectValues(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	mustSend(c, conn, "CREATE MACRO weighs(w) AS w = '2.6'", "CREATE MACRO same(a, b) AS a = b", "CREATE MACRO weighing() AS TABLE FROM crates WHERE weighs(kg)")
	for _, query := range []string{
		"FROM crates JOIN (VALUES ('2.6')) v(x) ON kg = x", "WITH v AS (SELECT '2.6' AS x) FROM crates, v WHERE x = kg",
		"FROM crates WHERE kg IN (VALUES " + strings.Repeat("(1), ('2.6'), ", 40) + "(0))", "FROM crates JOIN (SELECT '0.251' AS price) USING (price)",
		"FROM crates WHERE weighs(kg)", "SELECT 1 WHERE weighs(3)", "FROM weighing()", "FROM crates WHERE same(kg, '2.6')", "FROM crates WHERE kg = '2.6'::int",
		"FROM crates WHERE kg = trim('2.6')", "FROM crates WHERE kg = '2.6'::text", "FROM crates WHERE [kg] = '[2.6]'",
		"FROM crates, unnest(string_split('1,2.6', ',')) v(x) WHERE kg = x", "SELECT 1 FROM (VALUES ('2.6')) v(x) WHERE x = 3",
		"FROM crates JOIN (VALUES ('2.6')) v(x) ON kg = x WHERE kg < 1e400", "FROM crates WHERE {'a': kg} = '{a: 2.6}'", `FROM crates WHERE kg = ('{"a":2.6}'->>'a')`,
		"CREATE VIEW near AS FROM crates JOIN (VALUES ('2.6')) v(x) ON kg = x",
	} {
		if got, err := send(c, conn, query); err == nil || !strings.Contains(err.Error(), "SQLSTATE 22000") {
			t.Errorf("%.100s: got %q, %v", query, got, err)
		}
	}
	for _, query := range []string{
		"FROM crates JOIN (VALUES ('2.50')) v(x) ON version = x", "FROM crates JOIN (VALUES ('3')) v(x) ON kg = x",
		"FROM crates JOIN (VALUES ('2.6')) v(x) ON kg > x::DOUBLE AND kg = version::INT", "FROM crates WHERE version IN (VALUES " + strings.Repeat("('2.50'), ", 40) + "('0'))",
		"FROM crates WHERE version = '2.50' AND kg = '3' AND price = '0.251'::DECIMAL(9, 2)",
		"FROM crates WHERE version IN ('2.50', '1.5') AND version <> '1.2' AND version NOT LIKE '1.2' AND kg::DOUBLE BETWEEN '2.5' AND '3.5' AND kg::TEXT = 3",
		"SELECT 3 FROM pg_class WHERE oid = 'crates'::regclass AND relname <> lower('9.6')",
	} {
		if got, err := send(c, conn, query); got != "3" {
			t.Errorf("%.100s: got %q, %v", query, got, err)
		}
	}
	if _, err := send(c, conn, "FROM crates WHERE version = '2.50' AND wieght > 1"); err == nil || !strings.Contains(err.Error(), "wieght") {
		t.Errorf("a misspelt column gave %v", err)
	}
}

func castValues(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for value, want := range map[string]string{
		"0.2514::numeric": "0.2514", "CAST( -0.0003 AS NUMERIC)": "-0.0003", "(1E-7)::decimal": "0.0000001", "CAST(CAST(.25145 AS double precision) AS numeric)": "0.25145",
		"ARRAY[1, 0.2514, NULL]::numeric[]": "{1.0000,0.2514,NULL}", "coalesce(NULL, '0.2514')::text::numeric": "0.2514", "1 + (0.2514)::double precision::numeric": "1.2514",
		"[0.2514]::numeric[]::numeric[]": "{0.2514}", "CAST(0.2514::numeric AS numeric)": "0.2514",
		"0.2514::numeric(9, 2)": "0.25", "0.00001 * 0 + 2::numeric": "2.00000", "0.2514 AS numeric": "0.2514",
		"numeric '0.2514'": "0.2514", "0.2514::dec": "0.2514", `0.2514::PG_CATALOG."numeric"`: "0.2514", "CAST((SELECT 0.2514) AS numeric)": "0.2514",
		"CASE WHEN true THEN 0.2514 ELSE 0 END::numeric": "0.2514", "(0.2514)::numeric": "0.2514", "(100.0 * crates.kg / 8)::numeric": "37.500",
	} {
		if got, err := send(c, conn, "SELECT "+value+" FROM crates"); got != want {
			t.Errorf("%s: got %s, %v, want %s", value, got, err, want)
		}
	}
	for _, computed := range []string{"price * 0.0001", "25.14 / 100", "2514 / 10000", "0.01 * 0.01", "sqrt(0.5)", "CASE WHEN kg > 0 THEN 0.2514 END", "0.5::numeric / kg"} {
		for _, statement := range []string{"", "CREATE VIEW rounded AS "} {
			_, err := send(c, conn, statement+"SELECT ("+computed+")::numeric FROM crates")
			wantError(t, err, "0A000", "state a width")
		}
	}
	if got, err := send(c, conn, "SELECT 1e-50::numeric"); err == nil {
		t.Errorf("a value that no decimal holds became %s", got)
	}
	const rates = "WITH rates AS (SELECT 0.2514 AS rate, '2027-01-04 12:00:00.123456789'::TIMESTAMP_NS AS seen, seen::TIME_NS AS clock, TIMESTAMP '9999-12-31' AS due) "
	for _, test := range []struct {
		condition, value string
		oid              uint32
	}{
		{"rate = ANY($1::numeric[])", "{1,0.2514}", pgtype.NumericArrayOID}, {"rate = ANY($1::numeric[])", "{0.2514}", 0},
		{"rate IN (SELECT unnest(CAST($1 AS numeric[])))", "{0.2514}", pgtype.Float8ArrayOID},
		{"seen = $1", "2027-01-04 12:00:00.123456789Z", 0}, {"seen = ANY($1)", `{"2027-01-04 12:00:00.123456789"}`, 0}, {"clock = $1", "12:00:00.123456789+00", 0},
		{"due < $1", "9999-12-31 23:59:59.999999999Z", 0},
	} {
		got := conn.PgConn().ExecParams(c.Context(), rates+"SELECT 1 FROM rates WHERE "+test.condition, [][]byte{[]byte(test.value)}, []uint32{test.oid}, nil, nil).Read()
		if len(got.Rows) != 1 {
			t.Errorf("%s with %s: got %d rows, %v", test.condition, test.value, len(got.Rows), got.Err)
		}
	}
}

func convertedValues(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const moment = "'2026-12-31 23:59:59.9999996'"
	for _, from := range []string{"", " FROM crates"} {
		for column, want := range map[string]string{
			"union_value(n := 1)::UNION(n INTEGER, s VARCHAR)":   "1",
			"{'total': 1::HUGEINT << 126 | (1::HUGEINT << 125)}": `{"total":127605887595351923798765477786913079296}`,
			moment + "::TIMESTAMP_NS":                            "2026-12-31 23:59:59.999999",
			"[" + moment + "::TIMESTAMP_NS, NULL]":               `{"2026-12-31 23:59:59.999999",NULL}`,
			"'23:59:59.9999996'::TIME_NS":                        "23:59:59.999999",
		} {
			if got, err := send(c, conn, "SELECT "+column+from); got != want {
				t.Errorf("%s%s: got %s, %v, want %s", column, from, got, err, want)
			}
		}
	}
}

func nestedJSON(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const long = "12345678901234567890.12"
	for _, from := range []string{"", " FROM crates"} {
		for column, want := range map[string]string{
			"{'j': @}":                             `{"j":@}`,
			"MAP {'j': [@]}":                       `{"j":[@]}`,
			"[@, NULL, '\"a\"', '[1,\n 2]']":       `[@,null,"a",[1,2]]`,
			"{'x': '-inf'::DOUBLE, 'NaN': 'NaN'}":  `{"x":"-Infinity","NaN":"NaN"}`,
			"[[1.5::DOUBLE, 'nan'::DOUBLE], NULL]": `[[1.5,"NaN"],null]`,
			"'[1,  2]'::JSON":                      "[1,  2]",
		} {
			// The other columns and rows are there to be confused with it.
			column = strings.ReplaceAll(column, "@", "'"+long+"'::JSON")
			result := conn.PgConn().ExecParams(c.Context(), "SELECT [1], INTERVAL 1 DAY, CASE WHEN n > 1 THEN "+column+" END FROM (SELECT unnest([1, 2, 3]) AS n"+from+") ORDER BY n", nil, nil, nil, nil).Read()
			if want = strings.ReplaceAll(want, "@", long); len(result.Rows) != 3 || result.Rows[0][2] != nil || string(result.Rows[1][2]) != want || string(result.Rows[2][2]) != want {
				t.Errorf("%s%s: got %s, %v, want %s", column, from, result.Rows, result.Err, want)
			}
		}
	}
}

func wideDecimals(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for _, condition := range []string{
		"sum(price) = ANY(['0.251'::DECIMAL(3,3)])", "greatest(sum(price), '0.251') = 0.25", "coalesce(sum(price) FILTER (WHERE kg < 0), '0.251') = 0.25",
		"CASE WHEN count(*) = 0 THEN sum(price) ELSE '0.251' END = 0.25", "list_contains([sum(price)], '0.251')",
	} {
		if got, err := send(c, conn, "SELECT 1 FROM crates HAVING "+condition); got != "" || err != nil && !strings.Contains(err.Error(), "would be rounded") {
			t.Errorf("%s: got %q, %v", condition, got, err)
		}
	}
	for _, query := range []string{
		"SELECT 1 FROM crates HAVING sum(price) < @", "SELECT 1 FROM crates HAVING greatest(max(price), @) = @", "SELECT 1 FROM crates HAVING sum(price) = @::DECIMAL(9,2)",
		"SELECT 1 FROM crates HAVING greatest(sum(price), '0.250') = 0.25", "SELECT 1 FROM crates HAVING sum(price * @) BETWEEN 0 AND @", "SELECT 1 FROM crates HAVING sum(price) NOT IN (@, 1)",
		"SELECT 1 FROM crates WHERE price < @ AND kg < 'inf'::DOUBLE QUALIFY sum(price) OVER () < @", "SELECT 1 FROM crates HAVING round(sum(price) / @, 2) > 0",
		"WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r WHERE n > @) FROM r", "SELECT n FROM (SELECT kg FROM crates WHERE price < @) PIVOT (count(*) FOR kg IN (3 AS n))",
		"SELECT 1 FROM pg_class WHERE relname = 'crates' AND oid > @", "SELECT 1 FROM crates, range(1), unnest([1]) WHERE price < @ AND now() > '2000-01-01'",
	} {
		if got, err := send(c, conn, strings.ReplaceAll(query, "@", "'0.251'::DECIMAL(3,3)")); got != "1" {
			t.Errorf("%s: got %q, %v", query, got, err)
		}
	}
}

func unusualSpaces(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		for _, before := range []string{"/* the owner's rows */", `, E'it\'s'`} {
			rows, _ := conn.Query(c.Context(), "SELECT 1"+before+" FROM crates WHERE owner = $1", mode, "ACME\u00a0GmbH")
			if found, err := pgx.CollectRows(rows, pgx.RowToMap); len(found) != 1 {
				t.Errorf("%v: after %s: got %v, %v", mode, before, found, err)
			}
		}
	}
}

func interruptedCursors(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	mustSend(c, conn, "DECLARE numbers CURSOR WITH HOLD FOR SELECT range FROM crates, range(2000000) ORDER BY 1", "FETCH 2 FROM numbers")
	mustSend(c, conn, "SET statement_timeout = 5")
	_, err := send(c, conn, "FETCH ALL FROM numbers")
	wantError(t, err, "57014", "statement_timeout")
	mustSend(c, conn, "RESET ALL")
	if got, err := send(c, conn, "FETCH 1 FROM numbers"); err == nil && got != "2" {
		t.Errorf("after the rows 0 and 1 and an error, it gave %q", got)
	}
}
