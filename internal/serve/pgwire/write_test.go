package pgwire_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"braid/internal/lab/labtest"
)

func testWritesInPgx(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("c")), c.Context()
	exec := func(want, sql string, values ...any) {
		t.Helper()
		if tag, err := conn.Exec(ctx, sql, values...); err != nil || tag.String() != want {
			t.Fatalf("%s %v: got %q, %v; want %s", sql, values, tag, err, want)
		}
	}
	expect := func(want string) {
		t.Helper()
		var got string
		c.Must(conn.QueryRow(ctx, "SELECT coalesce(string_agg(concat_ws(' ', day, k, price, raw), ', ' ORDER BY k), '') FROM writes.t").Scan(&got))
		if got != want {
			t.Fatalf("the table has %q, want %q", got, want)
		}
	}
	exec("CREATE SCHEMA", "CREATE SCHEMA writes")
	exec("CREATE TABLE", "CREATE TABLE writes.t PARTITIONED BY (day) AS SELECT NULL::DATE AS day, 0 AS k, 0::DECIMAL(9,2) AS price, ''::BLOB AS raw LIMIT 0")
	day := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		exec("INSERT 0 2", "INSERT INTO writes.t VALUES ($1, $2, $3, $4), ($1, 3, DEFAULT, NULL)", mode, day, 2, 1.25, []byte{0, 255})
		exec("UPDATE 1", "UPDATE writes.t SET price = $1 WHERE day = $2 AND k > 2", mode, 7, day)
		exec("INSERT 0 1", "INSERT OVERWRITE writes.t PARTITION (day = $1) (k) VALUES ($2)", mode, day.AddDate(0, 0, 1), 4)
		exec("MERGE 2", `MERGE INTO writes.t USING range(4, 6) ON k = range
			WHEN MATCHED THEN UPDATE SET price = $1 WHEN NOT MATCHED THEN INSERT (k, day) VALUES (range, $2)`, mode, 8, nil)
		expect(`2027-01-04 2 1.25 \x00\xFF, 2027-01-04 3 7.00, 2027-01-05 4 8.00, 5`)
		exec("DELETE 4", "DELETE FROM braid.writes.t WHERE writes.t.k <> $1", mode, 0)
	}

	exec("BEGIN", "BEGIN")
	exec("INSERT 0 1", "INSERT INTO writes.t (k) VALUES (1)")
	_, err := conn.Exec(ctx, "UPDATE writes.t SET k = 2")
	wantError(t, err, "25001", "UPDATE cannot run inside a transaction block")
	exec("ROLLBACK", "ROLLBACK")
	_, err = conn.Exec(ctx, "INSERT INTO writes.t (k) VALUES (1); SELECT error('later')")
	wantError(t, err, "25001", "must be the last statement")
	_, err = conn.Exec(ctx, "INSERT INTO writes.t (k) VALUES (1) RETURNING k")
	wantError(t, err, "0A000", "RETURNING is not supported")
	_, err = conn.Exec(ctx, "DELETE FROM writes.t WHERE k <= '2.5'") // which DuckDB would take for 3
	wantError(t, err, "22000", "not a whole number")
	expect("")

	batch := new(pgx.Batch)
	for _, text := range []string{"1", "no number", "3"} {
		batch.Queue("INSERT INTO writes.t (k) VALUES ($1::TEXT)", text)
	}
	if err := conn.SendBatch(ctx, batch).Close(); !strings.Contains(fmt.Sprint(err), "not rolled back: 1 took effect") {
		t.Errorf("a batch's error must say what stays: %v", err)
	}
	expect("1")
	exec("TRUNCATE TABLE", "TRUNCATE writes.t")
	expect("")
}
