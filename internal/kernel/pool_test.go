package kernel

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/fair"
)

func TestMain(m *testing.M) {
	RunChildIfAsked()
	os.Exit(m.Run())
}

func newPool(t testing.TB, config Config) *Pool {
	config.Dir = t.TempDir()
	p := NewPool(config)
	t.Cleanup(p.Close)
	return p
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(t testing.TB, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %.2000s\nwant %.2000s", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func query(ctx context.Context, p *Pool, script, sql string, args ...string) (rows [][]string, err error) {
	err = p.Session(ctx, func(s *Session) error {
		if err = s.Exec(ctx, script); err == nil {
			rows, err = s.Query(ctx, sql, args...)
		}
		return err
	})
	return rows, err
}

func TestSessionGivesTextAndForgets(t *testing.T) {
	p := newPool(t, Config{})
	rows, err := query(t.Context(), p, "CREATE TABLE t AS SELECT 1.50 AS a", "SELECT a, NULL, [a], $1::VARCHAR, current_setting('TimeZone') FROM t", "it's")
	check(t, err)
	equal(t, rows, [][]string{{"1.50", "", "[1.50]", "it's", "UTC"}})
	rows, err = query(t.Context(), p, "CREATE TABLE t (b INT)", "DESCRIBE t")
	check(t, err)
	equal(t, rows[0][:2], []string{"b", "INTEGER"})
}

// Opening an instance costs more than most plans do.
func TestASessionIsEmptiedAndNotOpenedAgain(t *testing.T) {
	const script = `CREATE VIEW v AS SELECT 1; CREATE TEMP TABLE t (a INT); CREATE MACRO m() AS 1; CREATE TEMP MACRO now() AS 1;
		CREATE SCHEMA s; CREATE TYPE mood AS ENUM ('a'); SET TimeZone = 'Asia/Tokyo'; SET VARIABLE x = 1; BEGIN; CREATE TABLE open (a INT)`
	w := &worker{memory: DefaultSlotMemory}
	check(t, w.needSession())
	first, db := w.session, Database{w}
	defer func() { w.session.Close() }()
	for range 3 {
		rows, err := db.Query(`SELECT current_setting('TimeZone'), getvariable('x'), typeof(now()), current_database(), current_schema(),
			(SELECT count(*) FROM duckdb_databases() WHERE NOT internal), current_setting('enable_external_access')`)
		check(t, err)
		equal(t, rows, [][]string{{"UTC", "", "TIMESTAMP WITH TIME ZONE", "memory", "main", "1", "false"}})
		check(t, db.Exec(script)) // which fails if any of its names is taken
		_, err = db.Query("SELECT 'a'::INT")
		equal(t, ClassOf(err), Query)
		if w.renewSession(); w.session != first {
			t.Fatal("another instance was opened")
		}
	}
}

func TestSessionReachesNoFileOrSetting(t *testing.T) {
	p := newPool(t, Config{})
	for _, sql := range []string{"FROM read_text('/etc/passwd')", "COPY (SELECT 1) TO 'x.csv'", "SET threads = 9", "ATTACH 'x.db'"} {
		if _, err := query(t.Context(), p, "SELECT 1", sql); ClassOf(err) != Query {
			t.Errorf("%s: got %v, want a refusal", sql, err)
		}
	}
}

func TestOneUsersSessionsLeaveRoomForAnothers(t *testing.T) {
	p := newPool(t, Config{})
	ann, cancel := context.WithCancel(fair.For(t.Context(), "ann", 0))
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	var open atomic.Int32
	for range 100 {
		sessions.Go(func() { _ = p.Session(ann, func(*Session) error { open.Add(1); <-ann.Done(); return nil }) })
	}
	eventually(t, "ann has every session", func() bool { return open.Load() == maxSessions })
	bob, cancel := context.WithTimeout(fair.For(t.Context(), "bob", 0), time.Minute)
	defer cancel()
	_, err := query(bob, p, "SELECT 1", "SELECT 1")
	check(t, err)
}
