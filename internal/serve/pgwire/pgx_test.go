package pgwire_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/api"
	"braid/client"
	"braid/internal/lab/labtest"
)

var pgxTests = map[string]func(*testing.T, *labtest.Cluster){
	"every mode of sending a query":               everyMode,
	"values are spelled as Postgres spells them":  spelling,
	"a statement is described without a job":      describing,
	"changed columns are never misread":           changedColumns,
	"open cursors hold up nobody, and are freed":  openCursors,
	"the node outlives any query that it answers": hostileQueries,
	"a revoked token stops working mid-session":   revocation,
}

func connect(t *testing.T, c *labtest.Cluster, profilePath string) *pgx.Conn {
	profile, err := client.ReadProfile(profilePath)
	c.Must(err)
	host, port, _ := net.SplitHostPort(profile.Addresses[0])
	conn, err := pgx.Connect(c.Context(), fmt.Sprintf("host=%s port=%s user=braid sslmode=require password=%s", host, port, profile.Token))
	c.Must(err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func wantError(t *testing.T, err error, code, text string) {
	t.Helper()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != code || !strings.Contains(refusal.Message, text) {
		t.Errorf("got %v, want an error %s with %q", err, code, text)
	}
}

func jobsWith(c *labtest.Cluster, text string) (found []*api.Job) {
	jobs, err := c.At("c").Jobs(c.Context(), new(api.JobsRequest))
	c.Must(err)
	for _, job := range jobs {
		if strings.Contains(job.Sql, text) {
			found = append(found, job)
		}
	}
	return found
}

func everyMode(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		var kg int64
		var ports []string
		err := conn.QueryRow(ctx, "SELECT sum(kg), list(port ORDER BY port) FROM public.crates WHERE day >= $1 AND kg < $2 AND port <> $3",
			mode, time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC), 10, "o'hare").Scan(&kg, &ports)
		if err != nil || kg != 6 || fmt.Sprint(ports) != "[kiel riga]" {
			t.Errorf("%v: got %d, %v, %v", mode, kg, ports, err)
		}
	}
	// An error in a pipeline skips the rest of it, and no more.
	batch := new(pgx.Batch)
	batch.Queue("SELECT $1::VARCHAR::INTEGER", "x")
	batch.Queue("SET application_name = 'skipped'")
	wantError(t, conn.SendBatch(ctx, batch).Close(), "22000", "Conversion Error")
	var name string
	if err := conn.QueryRow(ctx, "SHOW application_name").Scan(&name); err != nil || name != "" {
		t.Errorf("after the error: %q, %v", name, err)
	}
}

// spellings has the text that PostgreSQL 15 writes for each expression, in the time zone Asia/Kolkata.
var spellings = [][2]string{
	{"1e6::FLOAT4", "1e+06"}, {"25::FLOAT8", "25"}, {"1e-5::FLOAT8", "1e-05"}, {"1e15::FLOAT8", "1e+15"}, {"'-Infinity'::FLOAT8", "-Infinity"},
	{"0::NUMERIC(10,2)", "0.00"}, {"-0.5::NUMERIC(1,1)", "-0.5"}, {"-0.00001::NUMERIC(10,5)", "-0.00001"}, {"100000000::NUMERIC(38,10)", "100000000.0000000000"},
	{"12345678.9012::NUMERIC(20,6)", "12345678.901200"}, {"'0001-01-01'::DATE - 1", "0001-12-31 BC"}, {"'-infinity'::DATE", "-infinity"},
	{"'1969-12-31 23:59:59.5'::TIMESTAMP", "1969-12-31 23:59:59.5"}, {"'infinity'::TIMESTAMP", "infinity"}, {"'-infinity'::TIMESTAMPTZ", "-infinity"},
	{"'2027-07-04 03:04:05.000006+00'::TIMESTAMPTZ", "2027-07-04 08:34:05.000006+05:30"}, {"'03:04:05.12'::TIME", "03:04:05.12"},
	{"INTERVAL '0 seconds'", "00:00:00"}, {"INTERVAL '1 year 2 months 3 days 4 hours'", "1 year 2 mons 3 days 04:00:00"},
	{"INTERVAL '-1 day 2 hours'", "-1 days +02:00:00"}, {"INTERVAL '1 month -1 day -1 second'", "1 mon -1 days -00:00:01"},
	{"'00000000-0000-0000-0000-0000000000ff'::UUID", "00000000-0000-0000-0000-0000000000ff"}, {`'\x00ff41'::BYTEA`, `\x00ff41`},
	{"ARRAY[1, NULL, 3]", "{1,NULL,3}"}, {"ARRAY[]::INT[]", "{}"}, {`ARRAY['a b', '', 'NULL', 'q"\', NULL]`, `{"a b","","NULL","q\"\\",NULL}`},
	{"ARRAY[INTERVAL '1 day']", `{"1 day"}`}, {"ARRAY[true]", "{t}"}, {"ARRAY[1.5::NUMERIC(3,1)]", "{1.5}"},
}

// spelling checks the text against Postgres's, and the binary form by what pgx makes of each. It does so
// for a query that stays on the node, and for a job, whose values have been through Parquet.
func spelling(t *testing.T, c *labtest.Cluster) {
	conn, ctx, types := connect(t, c, c.Profile("c")).PgConn(), c.Context(), pgtype.NewMap()
	c.Must(conn.Exec(ctx, "SET TIME ZONE 'Asia/Kolkata'").Close())
	var expressions []string
	for _, pair := range spellings {
		expressions = append(expressions, pair[0])
	}
	for _, from := range []string{"", " FROM crates WHERE port = 'riga'"} {
		sql := "SELECT " + strings.Join(expressions, ", ") + from
		text, binary := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read(), conn.ExecParams(ctx, sql, nil, nil, nil, []int16{1}).Read()
		c.Must(errors.Join(text.Err, binary.Err))
		for i, pair := range spellings {
			oid := text.FieldDescriptions[i].DataTypeOID
			respell := func(format int16, sent []byte) string {
				typ, _ := types.TypeForOID(oid)
				decoded, err := typ.Codec.DecodeValue(types, oid, format, sent)
				c.Must(err)
				if instant, ok := decoded.(time.Time); ok {
					return instant.UTC().String()
				} else if number, ok := decoded.(pgtype.Numeric); ok {
					exact, _ := number.Float64Value()
					return fmt.Sprint(exact)
				}
				return fmt.Sprintf("%+v", decoded)
			}
			if got := string(text.Rows[0][i]); got != pair[1] {
				t.Errorf("%s%s: got %s, want %s", pair[0], from, got, pair[1])
			} else if got, want := respell(1, binary.Rows[0][i]), respell(0, text.Rows[0][i]); got != want {
				t.Errorf("%s%s in binary: got %s, want %s", pair[0], from, got, want)
			}
		}
	}
}

func describing(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	d, err := conn.Prepare(ctx, "", "SELECT $1 AS described, kg + $2, date_trunc($3, day), n FROM crates JOIN by_port USING (port) WHERE day = ANY($4) AND port LIKE $5 LIMIT $6")
	c.Must(err)
	var columns []uint32
	for _, f := range d.Fields {
		columns = append(columns, f.DataTypeOID)
	}
	want := [][]uint32{{pgtype.TextOID, pgtype.Int8OID, pgtype.TextOID, pgtype.DateArrayOID, pgtype.TextOID, pgtype.Int8OID},
		{pgtype.TextOID, pgtype.Int8OID, pgtype.TimestampOID, pgtype.Int8OID}}
	if got := [][]uint32{d.ParamOIDs, columns}; !reflect.DeepEqual(got, want) {
		t.Errorf("the parameters and columns are %v, want %v", got, want)
	}
	if jobs := jobsWith(c, "AS described"); len(jobs) > 0 {
		t.Errorf("describing ran %v", jobs)
	}
	var text *string
	c.Must(conn.QueryRow(ctx, d.SQL, nil, 1, "month", []time.Time{time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)}, "k%", 5).Scan(&text, nil, nil, nil))
	_, err = conn.Prepare(ctx, "", "FROM nowhere")
	wantError(t, err, "42P01", "nowhere does not exist")
}

func changedColumns(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	var got float64
	c.Do("c", "submit", "--wait", "--name", "changing", "SELECT 1::BIGINT AS x")
	c.Must(conn.QueryRow(ctx, "FROM changing").Scan(&got))
	c.Do("c", "submit", "--wait", "--name", "changing", "SELECT 1.5::DOUBLE AS x") // whose bytes would make a good BIGINT
	wantError(t, conn.QueryRow(ctx, "FROM changing").Scan(&got), "0A000", "must not change result type")
	if c.Must(conn.QueryRow(ctx, "FROM changing").Scan(&got)); got != 1.5 {
		t.Errorf("once prepared again, it gives %v", got)
	}
}

// openCursors leaves more portals suspended than the node has processes for results.
func openCursors(t *testing.T, c *labtest.Cluster) {
	const portals = 5
	conn, ctx := connect(t, c, c.Profile("a")), c.Context() // no other test fetches at a
	c.Must(conn.PgConn().Exec(ctx, "BEGIN").Close())
	wire := conn.PgConn().Frontend()
	wire.Send(&pgproto3.Parse{Query: "SELECT n AS suspended FROM many ORDER BY n"})
	for i := range 2 * portals {
		if i < portals {
			wire.Send(&pgproto3.Bind{DestinationPortal: fmt.Sprint(i)})
		}
		wire.Send(&pgproto3.Execute{Portal: fmt.Sprint(i % portals), MaxRows: 1})
	}
	wire.Send(&pgproto3.Sync{})
	c.Must(wire.Flush())
	var got string
	for ready := false; !ready; {
		message, err := conn.PgConn().ReceiveMessage(ctx)
		c.Must(err)
		switch m := message.(type) {
		case *pgproto3.DataRow:
			got += string(m.Values[0])
		case *pgproto3.PortalSuspended:
			got += " "
		case *pgproto3.ErrorResponse:
			t.Fatal(m.Message)
		case *pgproto3.ReadyForQuery:
			ready = true
		}
	}
	if want := strings.Repeat("0 ", portals) + strings.Repeat("1 ", portals); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	c.Must(conn.Close(ctx))
	labtest.Eventually(t, func() error {
		left, _ := filepath.Glob(filepath.Join(c.Nodes("a")[0].Data, "tmp", ".braid-get-*"))
		for _, job := range jobsWith(c, "AS suspended") {
			if _, err := c.At("a").Output(ctx, job.Id); err == nil {
				left = append(left, "the output of "+job.Id)
			}
		}
		if len(left) > 0 {
			return fmt.Errorf("still there: %v", left)
		}
		return nil
	})
}

func hostileQueries(t *testing.T, c *labtest.Cluster) {
	reader := filepath.Join(t.TempDir(), "reader.yaml")
	c.Do("b", "user", "add", "reader", "--roles", "read", "--out", reader)
	conn, ctx := connect(t, c, reader), c.Context()
	secret := filepath.Join(t.TempDir(), "secret.csv")
	c.Must(os.WriteFile(secret, []byte("a\n1\n"), 0o600))
	for sql, want := range map[string]string{
		"FROM read_text('" + secret + "')":                          "may not call read_text",
		"FROM pg_class, pg_catalog.read_csv('" + secret + "')":      "may not call read_csv",
		"FROM pg_class, '" + secret + "'":                           "cannot read both",
		"FROM pg_catalog.\"" + secret + "\"":                        "does not exist",
		"FROM pg_class, duckdb_settings()":                          "may not call duckdb_settings",
		"FROM pg_class, query('FROM duckdb_settings()')":            "may not call query",
		"SELECT current_setting('temp_directory')":                  "unrecognized configuration",
		"SELECT system.main.current_setting('temp_directory')":      "cannot be called as",
		"SELECT getvariable('settings') FROM pg_class":              "may not call getvariable",
		"SELECT pg_sleep(1000) FROM pg_class":                       "volatile",
		"WITH d AS (DELETE FROM pg.pg_class RETURNING *) FROM d":    "",
		"WITH d AS (DELETE FROM pg_class RETURNING *) FROM pg_type": "may not change anything",
		"SELECT set_config('TimeZone', 'UTC', false) FROM pg_class": "use SET",
		"FROM pg_class, range(100000000)":                           "may give 8 MiB",
		// Filling the memory takes about as much CPU time as is allowed. The catalog's own test has each limit alone.
		"SELECT repeat(version(), 100000000)":                                 "on this query; simplify it (SQLSTATE 54000)",
		"SELECT version(), bit_xor(hash(range)) FROM range(1000000000000000)": "of CPU time on this query; simplify it (SQLSTATE 54000)",
		// These are too much for the node and so become jobs, which this user may not start.
		"FROM range(100000000)": "lacks the role",
		"WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL FROM r) SELECT count(*) FROM r": "lacks the role",
	} {
		if err := conn.PgConn().Exec(ctx, sql).Close(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", sql, err, want)
		}
	}
	_, err := conn.Exec(ctx, "SET statement_timeout = 200; SELECT count(*) FROM pg_type, range(1000000000000) WHERE range::VARCHAR = typname")
	wantError(t, err, "57014", "statement_timeout")

	// The catalog shows no user but this one and the outputs' owners.
	var me string
	var roles []string
	_, err = conn.Exec(ctx, "RESET ALL")
	c.Must(errors.Join(err, conn.QueryRow(ctx, "SELECT current_user, list(rolname ORDER BY rolname) FROM pg_roles").Scan(&me, &roles)))
	if me != "reader" || fmt.Sprint(roles) != "[admin braid reader]" {
		t.Errorf("%s sees %v", me, roles)
	}
}

func revocation(t *testing.T, c *labtest.Cluster) {
	profile := filepath.Join(t.TempDir(), "leaver.yaml")
	c.Do("c", "user", "add", "leaver", "--roles", "read", "--out", profile)
	conn, ctx := connect(t, c, profile), c.Context()
	c.Must(conn.PgConn().Exec(ctx, "SELECT version()").Close())
	c.Do("c", "user", "revoke", "leaver")
	labtest.Eventually(t, func() error {
		if err := conn.PgConn().Exec(ctx, "SELECT 1").Close(); err == nil || !strings.Contains(err.Error(), "revoked") {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
}
