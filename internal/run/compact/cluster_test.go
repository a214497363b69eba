package compact_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/lab/labtest"
)

// A twin keeps the table daily both on a real cluster and in DuckDB.
type twin struct {
	*labtest.Cluster
	t  *testing.T
	db *duck.DB
}

func start(t *testing.T, sites int) twin {
	t.Parallel()
	c := twin{Cluster: labtest.Start(t, labtest.Sites(sites, 1)), t: t}
	var err error
	c.db, err = duck.Open("SET TimeZone = 'UTC'")
	c.Must(err)
	t.Cleanup(c.db.Close)
	return c
}

// rowsOf has some rows for each of the days from first to last.
func rowsOf(first, last, salt int) string {
	return fmt.Sprintf("SELECT DATE '2027-01-01' + d::INTEGER AS day, 100 * d + i AS id, md5((i + %d)::VARCHAR) AS note FROM range(%d, %d) a(d), range(20) b(i)",
		salt, first, last+1)
}

func (c twin) run(site piece.Site, sql string) *api.Job {
	c.t.Helper()
	job := c.Wait(c.Submit(site, sql))
	if job.State != api.State_FINISHED {
		c.t.Fatalf("%s: %s", sql, job.Reason)
	}
	return job
}

func (c twin) both(site piece.Site, sql string) *api.Job {
	c.t.Helper()
	c.Must(c.db.Exec(strings.Replace(sql, "PARTITIONED BY (day)", "", 1)))
	return c.run(site, sql)
}

func (c twin) overwrite(site piece.Site, query string) *api.Job {
	c.t.Helper()
	c.Must(c.db.Exec(fmt.Sprintf("DELETE FROM daily USING (%s) q WHERE daily.day IS NOT DISTINCT FROM q.day; INSERT INTO daily %[1]s", query)))
	return c.run(site, "INSERT OVERWRITE daily PARTITION (day) "+query)
}

// grow gives the table segments of every kind, from all of some sites: plain, with replaced days, with markers, with small and large vectors, and one file twice.
func (c twin) grow(sites ...piece.Site) {
	c.both(sites[0], "CREATE TABLE daily PARTITIONED BY (day) AS "+rowsOf(0, 29, 0))
	for i, site := range sites {
		c.both(site, "INSERT INTO daily "+rowsOf(30, 31, 0))
		c.overwrite(site, rowsOf(i, i, 1))
		c.both(site, fmt.Sprintf("DELETE FROM daily WHERE id = %d", 1000+100*i))
	}
	c.both(sites[0], "INSERT INTO daily SELECT DATE '2027-03-01' + range::INTEGER % 2, -range, 'n' || range FROM range(1, 60000)")
	c.both(sites[len(sites)-1], "UPDATE daily SET note = note || '!' WHERE id % 23 = -1")
	c.both(sites[len(sites)/2], "DELETE FROM daily WHERE id % 23 = -2 OR id = 3001")
}

// check reads the table by a job, directly, and as a download.
func (c twin) check(site piece.Site, table string) {
	c.t.Helper()
	for _, query := range []string{
		"SELECT count(*) || ':' || coalesce(sum(hash(day, id, note)), 0) FROM daily",
		"SELECT id || note FROM daily WHERE day = '2027-01-02' OR day IS NULL",
		"SELECT id || note FROM daily WHERE id BETWEEN 1000 AND 1003",
		"SELECT id || note FROM daily WHERE day = '1999-01-01'",
		"SELECT count(*) FROM daily a JOIN daily b USING (note) WHERE a.day = '2027-01-01' AND b.day >= '2027-01-31'",
	} {
		want, err := c.db.Texts(query)
		c.Must(err)
		got := strings.Split(strings.TrimSpace(c.Do(site, "sql", strings.ReplaceAll(query, "daily", table))), "\n")[1:]
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(slices.Concat(want...)))) {
			c.t.Fatalf("%s\n got %q\nwant %q", query, got, want)
		}
	}
	dir := filepath.Join(c.t.TempDir(), "rows")
	c.Do(site, "get", table, dir)
	differing, err := c.db.Texts(fmt.Sprintf("(FROM '%s/*.parquet' EXCEPT ALL FROM daily) UNION ALL (FROM daily EXCEPT ALL FROM '%[1]s/*.parquet')", dir))
	if c.Must(err); len(differing) > 0 {
		c.t.Fatalf("the download differs in %q", differing)
	}
}

// holders lists the sites that have files of some attempts.
func (c twin) holders(attempts ...string) (sites []piece.Site) {
	for _, node := range c.Nodes("") {
		for _, attempt := range attempts {
			if files, _ := filepath.Glob(filepath.Join(node.Data, "store", "kept", attempt+"*", "*")); len(files) > 0 {
				sites = append(sites, node.Name.Site())
			}
		}
	}
	return slices.Compact(sites)
}

func (c twin) awaitFreed(attempts ...string) {
	c.t.Helper()
	c.Do("a", "policy", "--replaced", "1s", "--unnamed", "1s")
	defer c.Do("a", "policy", "--unnamed", "1h")
	labtest.Eventually(c.t, func() error {
		if sites := c.holders(attempts...); len(sites) > 0 {
			return fmt.Errorf("%v still have files of %v", sites, attempts)
		}
		return nil
	})
}

func TestSmallAndOverwrittenSegmentsAreCompactedAndFreed(t *testing.T) {
	c := start(t, 3)
	first := c.both("a", "CREATE TABLE daily PARTITIONED BY (day) AS "+rowsOf(0, 19, 0))
	if len(c.holders(first.Attempt)) < 2 {
		t.Fatal("the test does not see the table's files")
	}
	var small []string
	for day := 20; day < 55; day++ {
		small = append(small, c.both("b", "INSERT INTO daily "+rowsOf(day, day, 0)).Attempt)
	}
	once := []string{"sql", "--request-id", "once", "INSERT INTO daily " + rowsOf(55, 55, 0)}
	c.Do("a", once...)
	c.Must(c.db.Exec(once[3]))
	c.awaitFreed(append(small, first.Attempt)...)
	c.Do("b", once...)
	if _, err := c.Braid(c.Context(), "a", "drop", "daily"); err == nil {
		t.Fatal("a table was dropped as an output")
	}
	c.check("c", "daily")

	many := c.overwrite("c", rowsOf(0, 9, 1))
	c.overwrite("a", rowsOf(0, 4, 2))
	c.awaitFreed(many.Attempt)
	c.run("a", "ALTER TABLE daily RENAME TO renamed")
	c.check("b", "renamed")

	// Everything else expires, and so would the record of the job that created the table.
	plain := c.run("a", "SELECT 1")
	c.Do("a", "policy", "--outputs", "1s", "--unnamed", "1s", "--history", "1s")
	labtest.Eventually(t, func() error {
		if strings.Contains(c.Do("a", "jobs"), plain.Id) {
			return fmt.Errorf("job %s has not expired", plain.Id)
		}
		return nil
	})
	c.Do("a", "policy", "--outputs", "1h", "--unnamed", "1h", "--history", "1h")
	c.check("a", "renamed")
	c.run("a", "DROP TABLE renamed")
	c.awaitFreed("job-")
}

func TestAnEmptiedTableKeepsItsColumnsAndNullIsAPartition(t *testing.T) {
	c := start(t, 1)
	c.both("a", "CREATE TABLE daily PARTITIONED BY (day) AS "+rowsOf(0, -1, 0))
	c.check("a", "daily")
	c.both("a", "INSERT INTO daily "+rowsOf(0, 1, 0)+" UNION ALL SELECT NULL, 1, 'old'")
	c.overwrite("a", "SELECT NULL::DATE AS day, 2, 'new'")
	c.check("a", "daily")
	c.both("a", "DELETE FROM daily WHERE id >= 0")
	c.check("a", "daily")
}

func TestATableSurvivesADrain(t *testing.T) {
	c := start(t, 3)
	c.grow("c", "a", "b")
	c.Do("a", "drain", "c", "--to", "b")
	c.Do("a", "remove", "c")
	c.MayCrash = true // a node that has been removed stops
	c.check("a", "daily")
	c.overwrite("b", rowsOf(2, 3, 5))
	c.check("b", "daily")
}

func TestATableSurvivesALostSite(t *testing.T) {
	c := start(t, 3)
	c.grow("a", "b", "c")
	c.Must(c.Nodes("a")[0].Kill()) // at which every segment that it holds would be read
	c.check("b", "daily")
	c.both("c", "UPDATE daily SET note = 'changed' WHERE id % 7 = 0")
	c.check("c", "daily")
}

func TestAReaderMovesToTheOtherCopiesOfSegmentsThatASiteHasLost(t *testing.T) {
	c := start(t, 3)
	c.grow("a", "b", "c")
	c.Fault("wipe: a")()
	c.check("b", "daily")
}

func TestATableSurvivesARestore(t *testing.T) {
	c := start(t, 3)
	c.grow("a", "b", "c")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Do("b", "backup", backup)
	c.run("a", "INSERT INTO daily "+rowsOf(1, 1, 9)) // which the backup does not have
	for _, node := range c.Nodes("") {
		c.Must(node.Kill())
		c.Must(os.RemoveAll(filepath.Join(node.Data, "ledger")))
	}
	c.Do("c", "restore", backup, "--config", c.Nodes("c")[0].Config())
	for _, node := range c.Nodes("") {
		c.Must(node.Restart())
	}
	c.check("a", "daily")
	c.overwrite("b", rowsOf(1, 2, 7))
	c.check("c", "daily")
}

func TestEachOddValueIsAPartitionOfItsOwn(t *testing.T) {
	c := start(t, 1)
	for _, values := range [][]string{
		{"'NULL'", "NULL", "''", "'%4EULL'", "'a/day=b'", "'a b'", "'a+b'", "'it''s é'", "'a' || chr(0)", "repeat('x', 60) || 1", "repeat('x', 60) || 2"},
		{"TIMESTAMPTZ '2027-10-31 02:30:00+02'", "TIMESTAMPTZ '2027-10-31 02:30:00+01'", "TIMESTAMPTZ 'infinity'", "TIMESTAMPTZ '0044-03-15 (BC) 12:00:00+00'"},
	} {
		c.both("a", "CREATE OR REPLACE TABLE daily PARTITIONED BY (day) AS SELECT unnest(["+strings.Join(values, ", ")+"]) AS day, -1 AS id")
		for i, value := range values {
			c.Do("a", "sql", "--time-zone", "Europe/Berlin", fmt.Sprintf("INSERT OVERWRITE daily PARTITION (day = %s) SELECT %d", value, i))
			test := " = " + value
			if value == "NULL" {
				test = " IS NULL"
			}
			if got := c.Do("a", "sql", "SELECT id FROM daily WHERE day"+test); strings.TrimSpace(got) != fmt.Sprint("id\n", i) {
				t.Errorf("%s has %q", value, got)
			}
			if got := c.Do("a", "sql", "--time-zone", "Asia/Tokyo", "SELECT id FROM daily"); len(strings.Fields(got)) != 1+len(values) {
				t.Errorf("after %s the table has %q", value, got)
			}
		}
	}
}

func TestAQuerySkipsSegmentsByPartitionAndByBounds(t *testing.T) {
	c := start(t, 1)
	c.both("a", "CREATE TABLE daily PARTITIONED BY (day) AS "+rowsOf(0, 9, 0))
	c.overwrite("a", rowsOf(5, 5, 1))
	c.both("a", "INSERT INTO daily "+rowsOf(10, 10, 0))
	lost := c.both("a", "INSERT INTO daily "+rowsOf(11, 11, 0))
	files, _ := filepath.Glob(filepath.Join(c.Nodes("a")[0].Data, "store", "kept", lost.Attempt, "*"))
	c.Must(os.Chmod(files[0], 0o600))
	c.Must(os.Truncate(files[0], 0)) // so that a job which did not skip it could not finish
	for _, filter := range []string{"day = '2027-01-06'", "id BETWEEN 1000 AND 1050"} {
		var parts atomic.Int64
		count := func(_ context.Context, f client.Fetched) (int64, error) { return parts.Add(1), nil }
		stream, err := client.Streaming[int64]{Client: c.At("a"), Convert: count}.Query(c.Context(), &api.SubmitRequest{Sql: "FROM daily WHERE " + filter})
		for c.Must(err); err == nil; {
			_, err = stream.Next(c.Context())
		}
		stream.Close()
		if rows := c.Do("a", "sql", "SELECT count(*) AS n FROM daily WHERE "+filter); err != io.EOF || parts.Load() != 1 || strings.TrimSpace(rows) != "n\n20" {
			t.Errorf("%s: a direct read took %d parts (%v), and a job gave %q", filter, parts.Load(), err, rows)
		}
	}
}
