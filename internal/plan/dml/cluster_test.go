package dml_test

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/base/sqltext"
	"braid/internal/lab/labtest"
)

// A session runs statements on a real cluster, in a schema of its own.
type session struct {
	*labtest.Cluster
	t            *testing.T
	clients      []*client.Client
	turn         atomic.Int64
	schema, zone string
}

func newSession(t *testing.T, c *labtest.Cluster, schema string) *session {
	s := &session{Cluster: c.For(t), t: t, schema: schema, zone: "UTC"}
	s.clients = []*client.Client{s.At("a"), s.At("b"), s.At("c")}
	s.do("CREATE SCHEMA " + schema)
	return s
}

// run goes to each site in turn.
func (s *session) run(sql, requestID string) (*api.Job, error) {
	req := &api.SubmitRequest{Sql: sql, RequestId: requestID, SearchPath: []string{s.schema}, TimeZone: s.zone}
	job, err := s.clients[s.turn.Add(1)%3].Run(s.Context(), req, nil)
	if err == nil && job.State != api.State_FINISHED {
		err = errors.New(job.Reason)
	}
	return job, err
}

func (s *session) write(sql string) (count string, err error) {
	job, err := s.run(sql, "")
	return fmt.Sprint(job.GetRows()), err
}

func (s *session) do(statements ...string) {
	s.t.Helper()
	for _, sql := range statements {
		if _, err := s.run(sql, ""); err != nil {
			s.t.Fatalf("%s: %v", sql, err)
		}
	}
}

func (s *session) sql(text string) string {
	s.t.Helper()
	return s.Do("b", "sql", "--search-path", s.schema, "--time-zone", s.zone, text)
}

func (s *session) rows(query string) (cells []string) {
	for _, row := range must(csv.NewReader(strings.NewReader(s.sql(query))).ReadAll())[1:] {
		cells = append(cells, row[0])
	}
	return cells
}

func (s *session) expect(query string, want ...string) {
	s.t.Helper()
	if got := s.rows(query); !slices.Equal(got, want) {
		s.t.Errorf("%s\n got %q\nwant %q", query, got, want)
	}
}

func partitioned(statements, by []string) []string {
	if statements = slices.Clone(statements); len(by) > 0 {
		statements[0] = strings.Replace(statements[0], " AS ", " PARTITIONED BY ("+strings.Join(by, ", ")+") AS ", 1)
	}
	return statements
}

func TestOnACluster(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "loaded", "SELECT 1 AS k")
	tests := map[string]func(*session){"writers": concurrentWriters, "repeats": repeatedRequests, "refusals": refusals, "types": everyType}
	for i := range cmp.Or(*seeds, 2) {
		seed := *firstSeed + 1 + i
		tests[fmt.Sprint("seed", seed)] = func(s *session) { playSeed(s, seed) }
	}
	if *seeds > 0 {
		tests["cases"] = playCases
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newSession(t, c, name))
		})
	}
}

func playSeed(s *session, seed uint64) {
	w := newWriter(seed)
	tables := w.tables()
	s.zone = w.zone
	s.do(partitioned(tables, w.partitionedBy)...)
	s.Must(w.playMany(s.t, s, tables, 15, map[string]int{}))
}

func playCases(s *session) {
	oracle := newOracle(s.t, tables+strings.Join(definitions, ";"))
	creates, _ := sqltext.Split(tables)
	s.do(append(creates, definitions...)...)
	for i, statement := range handWritten() {
		statement.plain, statement.sql = []string{statement.sql}, strings.ReplaceAll(statement.sql, "main.", s.schema+".")
		s.do(partitioned(creates, [][]string{{"k"}, {"s"}, nil}[i%3])[0])
		must(oracle.Exec(creates[0]))
		if _, err := play(s, oracle, statement); err != nil {
			s.t.Error(err)
		}
	}
}

// Inserts all succeed, and so do updates of different partitions. Those of one partition may fail, but none that succeeds is lost.
func concurrentWriters(s *session) {
	const writers, turns = 3, 3
	s.do("CREATE TABLE t PARTITIONED BY (owner) AS SELECT unnest(['0', '1', '2', 'all']) AS owner, 0 AS n")
	var group sync.WaitGroup
	var counted atomic.Int64
	for writer := range writers {
		group.Go(func() {
			for range turns {
				for _, sql := range []string{"INSERT INTO t VALUES ('new', 1)", fmt.Sprintf("UPDATE t SET n = n + 1 WHERE owner = '%d'", writer)} {
					if _, err := s.write(sql); err != nil {
						s.t.Errorf("%s: %v", sql, err)
					}
				}
				if _, err := s.write("MERGE INTO t USING (SELECT 1 AS step) ON owner = 'all' WHEN MATCHED THEN UPDATE SET n = n + step"); err == nil {
					counted.Add(1)
				} else if !strings.Contains(err.Error(), "owner=all") {
					s.t.Errorf("a conflict must name its partition: %v", err)
				}
			}
		})
	}
	if group.Wait(); counted.Load() == 0 {
		s.t.Error("every MERGE failed")
	}
	s.expect("SELECT sum(n) FROM t GROUP BY owner ORDER BY owner", "3", "3", "3", fmt.Sprint(counted.Load()), "9")
}

func repeatedRequests(s *session) {
	s.do("CREATE TABLE t PARTITIONED BY (k) AS SELECT 1 AS k, 1 AS n")
	statements := []string{"INSERT INTO t FROM t", "INSERT OVERWRITE t PARTITION (k = 2) VALUES (5)", "UPDATE t SET n = n + 1"}
	for i, sql := range statements {
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				if job, err := s.run(sql, fmt.Sprint("repeat", i)); err != nil || job.Rows != []int64{1, 1, 3}[i] {
					s.t.Errorf("%s: %d rows, %v", sql, job.GetRows(), err)
				}
			})
		}
		group.Wait()
	}
	for i, sql := range statements {
		s.Do("a", "sql", "--search-path", s.schema, "--time-zone", s.zone, "--request-id", fmt.Sprint("repeat", i), sql)
	}
	s.expect("SELECT n FROM t ORDER BY n", "2", "2", "6")
	if listed := s.Do("a", "jobs", "--limit", "1000"); strings.Count(listed, "repeats.t") != 4 {
		s.t.Errorf("four jobs should have the table's name:\n%s", listed)
	}
}

func refusals(s *session) {
	s.do("CREATE TABLE t PARTITIONED BY (day) AS SELECT DATE '2000-01-01' AS day, 1 AS k", "CREATE VIEW v AS FROM t")
	for sql, want := range map[string]string{
		"INSERT INTO loaded VALUES (2)":        "is a loaded table",
		"UPDATE t SET k = range FROM range(2)": ambiguity,
		"DELETE FROM v":                        "is a view",
		"TRUNCATE nothing":                     "does not exist",
		"UPDATE t SET k = random()":            "volatile",
		"INSERT INTO t (k) VALUES (random())":  "volatile",
		"UPDATE t SET k = nothing":             `"nothing" not found`,
		"INSERT OVERWRITE t FROM t":            "say what to overwrite",
		"INSERT OVERWRITE t PARTITION (day = (SELECT max(day) FROM t)) VALUES (1)": "cannot be a subquery",
		"INSERT OVERWRITE t PARTITION (day = 'soon') VALUES (1)":                   "Conversion Error",
		"CREATE TABLE u PARTITIONED BY (nothing) AS FROM t":                        "not one of its columns",
	} {
		if _, err := s.write(sql); !strings.Contains(fmt.Sprint(err), want) || strings.Contains(fmt.Sprint(err), "LINE") {
			s.t.Errorf("%s\n got %v\nwant %s", sql, err, want)
		}
	}
	if plan := s.sql("EXPLAIN DELETE FROM t USING loaded WHERE t.k = loaded.k"); !strings.Contains(plan, "stage 1") {
		s.t.Errorf("no plan: %s", plan)
	}
	s.expect("SELECT k FROM t", "1")
}

// Each column is in turn kept, read by a condition and assigned.
func everyType(s *session) {
	const row = `SELECT TIMESTAMPTZ '2027-01-04 20:00+00' AS instant, 1 AS k, 2::HUGEINT AS huge, 0.1::FLOAT AS ratio, '\x00'::BLOB AS raw,
		TIMETZ '03:04:05+02' AS clock, TIMESTAMP_NS '2027-01-04 03:04:05.000000006' AS fine, 'b'::ENUM('a', 'b') AS choice, '{"a": 1}'::JSON AS doc,
		[1, 2]::INTEGER[2] AS pair, {'a': ['b']} AS detail, MAP {'a': 1.5} AS prices, '101'::BIT AS bits, union_value(n := 1) AS either`
	create := []string{"CREATE TABLE t AS " + row, "CREATE TABLE u AS FROM t"}
	oracle := newOracle(s.t, "SET TimeZone = 'Asia/Tokyo';"+strings.Join(create, ";"))
	s.zone = "Asia/Tokyo"
	s.do(partitioned(create, []string{"instant"})...)
	for _, statement := range []statement{
		{sql: "INSERT INTO t SELECT * REPLACE (2 AS k) FROM u"},
		{sql: "INSERT INTO t (k, detail) VALUES (3, {'a': ['A' COLLATE nocase]})"},
		{sql: "UPDATE t SET choice = 'a', doc = '[]', pair = [3, 4] WHERE k = 2"},
		{sql: "MERGE INTO t USING u ON t.k = u.k + 1 AND t::VARCHAR <> '' WHEN MATCHED THEN UPDATE WHEN NOT MATCHED BY SOURCE AND k = 1 THEN DELETE"},
		{sql: "DELETE FROM t WHERE detail.a[1] = 'a'"},
		{sql: "INSERT OVERWRITE t PARTITION (instant = '2027-01-05 05:00') (k) VALUES (9)",
			plain: []string{"DELETE FROM t WHERE instant IS NOT NULL", "INSERT INTO t (instant, k) VALUES ('2027-01-05 05:00', 9)"}},
		{sql: "TRUNCATE t"},
		{sql: "INSERT INTO t FROM u"},
	} {
		if outcome, err := play(s, oracle, statement); err != nil || outcome == "failed" {
			s.t.Fatalf("%s %s: %v", statement.sql, outcome, err)
		}
	}
}
