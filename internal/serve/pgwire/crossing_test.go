package pgwire_test

import (
	"io"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/lab/labtest"
)

func TestAValueCrossesTheWireWholeOrTheStatementFails(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Load("a", "sea_legs", `SELECT 'HAM' AS port, 0.0014::DOUBLE AS rate, 1.2346::DOUBLE AS kg, TIMESTAMPTZ '2026-12-01 15:00:00+00' AS seen`)
	for name, test := range map[string]func(*testing.T, *labtest.Cluster, *pgx.Conn){
		"a binary COPY has the types that were described": binaryCopies,
		"what Postgres's tools write keeps its meaning":   postgresForms,
		"so do their dates and times":                     postgresTimes,
		"text is not cut at a NUL":                        textWithANul,
	} {
		t.Run(name, func(t *testing.T) { test(t, c.For(t), connect(t, c, c.Profile("a"))) })
	}
}

func binaryCopies(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	copyAfter := func(change string) error {
		_, err := conn.PgConn().Prepare(c.Context(), "", "FROM  weights;", nil)
		c.Must(err)
		mustSend(c, conn, "CREATE OR REPLACE TABLE weights AS SELECT "+change)
		_, err = conn.PgConn().CopyTo(c.Context(), io.Discard, "COPY (FROM weights) TO STDOUT (FORMAT binary)")
		return err
	}
	mustSend(c, conn, "CREATE TABLE weights AS SELECT 10::BIGINT AS kg, 1::BIGINT AS n")
	c.Must(copyAfter("20::BIGINT AS kg, 1::BIGINT AS n"))
	wantError(t, copyAfter("1::BIGINT AS n, 20::BIGINT AS kg"), "0A000", "must not change result type")
	wantError(t, copyAfter("1::BIGINT AS n, 2.5::DOUBLE AS kg"), "0A000", "must not change result type")
	c.Must(copyAfter("1::BIGINT AS n, 3.5::DOUBLE AS kg"))
}

func postgresForms(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for sql, want := range map[string]string{
		"port = ANY('{}') FROM sea_legs": "f", "port <> ALL('{}') FROM sea_legs": "t", `port = ANY('{"HAM",NULL}'::text[]) FROM sea_legs`: "t",
		"'{007,1}'::text[] FROM sea_legs": "{007,1}", "'{}'::json FROM sea_legs": "{}", "round(2.675::REAL::numeric, 2) FROM sea_legs": "2.68",
		"round(100 / CAST(nullif(rate, 0) AS NUMERIC)) FROM sea_legs": "71429", "rate::numeric / 2 FROM sea_legs": "0.0007",
		"round(kg::numeric, 2) FROM sea_legs": "1.23", "round(CAST(kg AS numeric), 4) FROM sea_legs": "1.2346",
		`count(*) FROM pg_class WHERE relname LIKE 'sea\_legs'`: "1", `count(*) FROM pg_class WHERE relname = 'sea_legs' AND relname NOT ILIKE 'SEA\_%'`: "0",
	} {
		if got, err := send(c, conn, "SELECT "+sql); got != want {
			t.Errorf("%s: got %s, %v, want %s", sql, got, err, want)
		}
	}
	_, err := conn.Exec(c.Context(), "FROM sea_legs WHERE port IN $1", "{HAM}")
	wantError(t, err, "42601", "= ANY($1)")
}

func postgresTimes(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	ask := func(condition, value string, oid uint32) (int, error) {
		got := conn.PgConn().ExecParams(c.Context(), "FROM sea_legs WHERE "+condition, [][]byte{[]byte(value)}, []uint32{oid}, nil, nil).Read()
		return len(got.Rows), got.Err
	}
	for _, test := range []struct {
		condition, value string
		oid              uint32
	}{
		{"seen = $1", "2026-12-02 +09", 0}, {"seen > $1", "4001-01-01 BC +09", 0}, {"seen > $1", "4001-01-01 00:00:00+09:18:59 BC", 0},
		{"seen > $1", "4001-01-01 00:00:00 BC", pgtype.TimestampOID}, {"seen + $1 = '2026-11-30 17:00:00+00'", "-1 days +02:00:00", pgtype.IntervalOID},
	} {
		if rows, err := ask(test.condition, test.value, test.oid); rows != 1 {
			t.Errorf("%s with %s: got %d rows, %v", test.condition, test.value, rows, err)
		}
	}
	_, err := ask("seen::TIMESTAMP = $1", "2026-12-01 03:00:00 PM", 0)
	wantError(t, err, "22000", "24-hour clock")
}

func textWithANul(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const query = "SELECT 'not' || chr(0) || port AS note FROM sea_legs"
	_, err := send(c, conn, query)
	wantError(t, err, "22021", "column note has a NUL")
	if got := conn.PgConn().ExecParams(c.Context(), query, nil, nil, nil, []int16{pgtype.BinaryFormatCode}).Read(); got.Err != nil || string(got.Rows[0][0]) != "not\x00HAM" {
		t.Errorf("in binary it is %q, %v", got.Rows, got.Err)
	}
}
