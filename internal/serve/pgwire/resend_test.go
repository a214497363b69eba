package pgwire_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"braid/api"
	"braid/internal/lab/labtest"
)

func TestResending(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	t.Run("on one connection", func(t *testing.T) { testResendingOnOneConnection(t, c.For(t)) })
	t.Run("interrupted", func(t *testing.T) { testInterruptedResending(t, c.For(t)) })
}

func testResendingOnOneConnection(t *testing.T, c *labtest.Cluster) {
	conn, ctx := connect(t, c, c.Profile("a")), c.Context()
	send := func(message string) error { return conn.PgConn().Exec(ctx, message).Close() }
	c.Must(send("CREATE SCHEMA resent"))
	c.Must(send("CREATE TABLE resent.t AS SELECT 0 AS k LIMIT 0"))
	insert := func(want int, why string) {
		t.Helper()
		tag, err := conn.Exec(ctx, "INSERT INTO resent.t VALUES (1)")
		c.Must(err)
		var rows int
		c.Must(conn.QueryRow(ctx, "SELECT count(*) FROM resent.t").Scan(&rows))
		if rows != want || tag.String() != "INSERT 0 1" {
			t.Fatalf("%s gave %s, and the table has %d rows, want %d", why, tag, rows, want)
		}
	}
	c.Must(send("SET braid.resend_id = 'first'"))
	insert(1, "the first try")
	c.Must(send("SET braid.resend_id = 'first'"))
	insert(1, "its repeat")
	insert(2, "a further statement")
	wantError(t, send("SET braid.resend_id = 'undone'; SET work_mem = 1"), "42704", "work_mem")
	insert(3, "a statement after an error had brought the id back")
}

// The second try's time may run out at any step. It may be called cancelled only if the first try's job is.
func testInterruptedResending(t *testing.T, c *labtest.Cluster) {
	c.Do("a", "declare", "unsealed", "--sites", "a", "--seal-by", "day")
	c.Do("a", "sql", "CREATE SCHEMA interrupted")
	for id, mode := range map[string]pgx.QueryExecMode{"simple": pgx.QueryExecModeSimpleProtocol, "prepared": pgx.QueryExecModeDescribeExec} {
		conn, ctx := connect(t, c, c.Profile("a")), c.Context()
		sql := "CREATE TABLE interrupted." + id + " AS SELECT count(*) AS n FROM unsealed"
		first, err := c.At("a").Submit(ctx, &api.SubmitRequest{RequestId: api.DrawnRequestID + id + "/1", Sql: sql, SearchPath: []string{"public"}})
		c.Must(err)
		c.Must(conn.PgConn().Exec(ctx, "SET braid.resend_id = '"+id+"'; SET statement_timeout = 1").Close())
		rows, _ := conn.Query(ctx, sql, mode)
		rows.Close()
		status, err := c.At("a").Status(ctx, first.Id)
		c.Must(err)
		if status.Job.State != api.State_CANCELLED {
			wantError(t, rows.Err(), "58000", "it is not known whether")
		}
	}
}
