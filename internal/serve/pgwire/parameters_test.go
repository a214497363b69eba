package pgwire_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/lab/labtest"
)

func TestParametersKeepTheirMeaning(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Do("a", "sql", `CREATE TABLE t AS SELECT 6 AS qty, 18446744073709551615::UBIGINT AS id, 'HAM' AS depot, 1.5 AS price,
		'0.123456789012345678901234567891'::DECIMAL(38, 30) AS rate, '2027-01-04 01:02:03.123456789'::TIMESTAMP_NS AS seen, seen::TIMESTAMPTZ_NS AS instant`)
	for name, test := range map[string]func(*testing.T, *labtest.Cluster, *pgx.Conn){
		"whole numbers and NULLs": wholeNumbersAndNulls, "text or a list": textOrLists, "sent again": preparedAndSentAgain, "a column is widened": widenedColumns,
	} {
		t.Run(name, func(t *testing.T) { test(t, c.For(t), connect(t, c, c.Profile("a"))) })
	}
}

func wholeNumbersAndNulls(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for _, test := range []struct {
		item  string
		value any
		want  string
	}{
		{"sum(qty) // $1", 4, "1"}, {"id // $1", 2, "9223372036854775807"}, {"sum(qty) * $1", 1.5, "9.0"}, {"id > $1", -1, "true"}, {"id + $1", -1, "18446744073709551614"},
		{"coalesce($1, rate)", nil, "0.123456789012345678901234567891"}, {"coalesce($1, sum(qty))", nil, "6"}, {"coalesce($1, price)", nil, "1.5"},
		{"extract(hour FROM seen) >= $1", 1.5, "false"}, {"round(qty) BETWEEN $1 AND 9", 6.5, "false"}, {"floor(qty) > $1", 5.5, "true"}, {"extract(day FROM seen) // $1", 3, "1"},
		{"seen::TIMESTAMP + $1", time.Hour, "2027-01-04 02:02:03.123457"}, {"instant > $1", time.Unix(0, 0), "true"},
		{"coalesce($1, seen)", nil, "2027-01-04 01:02:03.123456789"},
	} {
		var got string
		if err := conn.QueryRow(c.Context(), "SELECT ("+test.item+")::VARCHAR, "+test.item+" FROM t", test.value).Scan(&got, nil); err != nil || got != test.want {
			t.Errorf("%s with %v gives %s and %v, want %s", test.item, test.value, got, err, test.want)
		}
	}
	var sameYear, later bool // only the first parameter must stay an integer
	const twoUses = "SELECT extract(year FROM seen) = $1 AND seen >= make_date($1, 1, 3), extract(hour FROM seen) >= $2 FROM t"
	if err := conn.QueryRow(c.Context(), twoUses, 2027, 1.5).Scan(&sameYear, &later); err != nil || !sameYear || later {
		t.Errorf("%s gives %t, %t and %v", twoUses, sameYear, later, err)
	}
	declared := conn.PgConn().ExecParams(c.Context(), "SELECT coalesce($1, price) FROM t", [][]byte{nil}, []uint32{pgtype.NumericOID}, nil, nil).Read()
	if c.Must(declared.Err); string(declared.Rows[0][0]) != "1.5" {
		t.Errorf("beside a NULL of the type numeric, 1.5 is %s", declared.Rows[0][0])
	}
}

func widenedColumns(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	const query = "SELECT count(*) FROM widened WHERE k >= $1"
	var count int
	mustSend(c, conn, "CREATE TABLE widened AS SELECT 1 AS k")
	_, err := conn.Exec(c.Context(), "INSERT INTO widened SELECT $1", 2)
	c.Must(err)
	c.Must(conn.QueryRow(c.Context(), query, 2).Scan(&count))
	c.Do("a", "sql", "CREATE OR REPLACE TABLE widened AS SELECT k::DOUBLE AS k FROM widened")
	wantError(t, conn.QueryRow(c.Context(), query, 2.5).Scan(&count), "0A000", "cached plan")
	if c.Must(conn.QueryRow(c.Context(), query, 2.5).Scan(&count)); count != 0 {
		t.Errorf("%d of 1 and 2 are at least 2.5", count)
	}
}

func textOrLists(t *testing.T, c *labtest.Cluster, conn *pgx.Conn) {
	for query, want := range map[string]string{
		"SELECT contains($1, depot) FROM t": "", "SELECT len($1)": "", "SELECT ($1)[1]": "", "SELECT len(coalesce($1, NULL))": "", "DELETE FROM t WHERE contains($1, depot)": "",
		"WITH given AS (SELECT $1 AS depots) SELECT contains(depots, depot) FROM t, given": "",
		"SELECT len($1::text)": "10", "SELECT len($1::text[])": "2", "SELECT $1": "{HAM2,LOS}", "SELECT contains(depot, $1) FROM t": "f", "SELECT depot || $1 FROM t": "HAM{HAM2,LOS}",
	} {
		got := conn.PgConn().ExecParams(c.Context(), query, [][]byte{[]byte("{HAM2,LOS}")}, nil, nil, nil).Read()
		if t.Log(query); want == "" {
			wantError(t, got.Err, "0A000", "$1::text[]")
		} else if got.Err != nil || string(got.Rows[0][0]) != want {
			t.Errorf("got %s and %v, want %s", got.Rows, got.Err, want)
		}
	}
}

func preparedAndSentAgain(t *testing.T, c *labtest.Cluster, first *pgx.Conn) {
	const insert = "INSERT INTO events VALUES ($1, $2)"
	row := [][]byte{[]byte("2027-01-04"), nil}
	mustSend(c, first, "CREATE TABLE events AS SELECT DATE '2027-01-01' AS day, '' AS note LIMIT 0", "SET braid.resend_id = 'once'")
	_, err := first.PgConn().Prepare(c.Context(), "add", insert, nil)
	c.Must(err)
	c.Must(first.PgConn().ExecPrepared(c.Context(), "add", row, nil, nil).Read().Err)
	second := connect(t, c, c.Profile("a"))
	resend := func(row [][]byte) error {
		mustSend(c, second, "SET braid.resend_id = 'once'")
		return second.PgConn().ExecParams(c.Context(), insert, row, nil, nil, nil).Read().Err
	}
	c.Must(resend(row))
	wantError(t, resend([][]byte{[]byte("2027-01-05"), nil}), "42000", "other SQL or parameters")
	if rows := mustSend(c, second, "SELECT count(*) FROM events"); rows != "1" {
		t.Errorf("the table has %s rows", rows)
	}
}
