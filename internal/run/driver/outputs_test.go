package driver_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/ledger"
)

// A chain runs statements that read each other's rows. It keeps a query for each name, by which DuckDB checks them.
type chain struct {
	copied
	models []string
}

// run demands that a statement reads these copies, given as table.key.
func (c *chain) run(name, sql, reads string) *api.Job {
	c.t.Helper()
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Name: name, Sql: sql})
	c.Must(err)
	if job = c.Wait(job); job.State != api.State_FINISHED {
		c.t.Fatalf("%s\nis %s: %s", sql, job.State.Word(), job.Reason)
	}
	if read := strings.Join(c.copiesOf(job), " "); read != reads {
		c.t.Errorf("%s\nread the copies %q, not %q:\n%s", sql, read, reads, c.Do("b", "explain", job.Id))
	}
	return job
}

// model says which rows a name has from now on. The query may read the name's earlier rows.
func (c *chain) model(name, rows string) { c.models = append(c.models, name+" AS ("+rows+")") }

// query runs one, checks its rows, and lets later ones read those by a name.
func (c *chain) query(name, sql, reads string) *api.Job {
	c.t.Helper()
	job, dir, whole := c.run(name, sql, reads), filepath.Join(c.t.TempDir(), "rows"), sql
	c.Do("c", "get", job.Id, dir)
	for i := range c.models {
		whole = fmt.Sprintf("WITH %s FROM (%s)", c.models[len(c.models)-1-i], whole)
	}
	if err := oracle.Check(c.Data, whole, dir, oracle.AnyOrder); err != nil {
		c.t.Errorf("%s\n%v", sql, err)
	}
	if name != "" {
		c.model(name, sql)
	}
	return job
}

// sendsLittle demands that a job's second copies were differences.
func (c *chain) sendsLittle(job *api.Job) {
	c.t.Helper()
	status, err := c.At("a").Status(c.Context(), job.Id)
	c.Must(err)
	if status.LinkBytes > job.Bytes/4 {
		c.t.Errorf("it sent %d bytes for an output of %d:\n%s", status.LinkBytes, job.Bytes, c.Do("a", "explain", job.Id))
	}
}

func startChain(t *testing.T) *chain {
	c := &chain{copied: copied{labtest.Start(t, labtest.Sites(3, 1)), t}}
	c.Do("a", "policy", "--slices", "off")
	for day := 1; day <= 3; day++ {
		c.loadDay("scans", day, scans)
	}
	return c
}

func TestAnOutputIsReadAsACopyOfItself(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	c.query("parcels", "SELECT parcel, day, count(*) AS n, max(note) AS note FROM scans GROUP BY parcel, day", "")
	c.query("noted", "SELECT note, parcel AS id, n FROM parcels WHERE note > '1'", "parcels.parcel")
	c.query("totals", "SELECT id, sum(n) AS n, min(note) AS note FROM noted GROUP BY id", "noted.id")
	c.query("joined", "SELECT id, t.n, p.note, t.note AS least FROM totals t FULL JOIN parcels p ON id = parcel", "totals.id parcels.parcel")
	c.query("", "SELECT note, count(*) FROM parcels GROUP BY note", "")
	c.query("", "SELECT id, count(*), max(note) FROM (FROM noted UNION ALL FROM noted WHERE n > 1) GROUP BY id", "noted.id noted.id")

	c.query("falling", "SELECT parcel, note FROM scans ORDER BY parcel DESC", "")
	c.query("", "SELECT parcel, max(note) FROM falling GROUP BY parcel", "")
}

func TestASQLTableIsReadAsACopyOfItself(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	const days, all = "SELECT parcel, max(note) AS note, day FROM scans WHERE day %s GROUP BY parcel, day", "SELECT parcel, list(note ORDER BY note) FROM t GROUP BY parcel"
	c.run("", "CREATE TABLE t PARTITIONED BY (day) AS "+fmt.Sprintf(days, "< '2027-01-03'"), "")
	c.run("", "INSERT INTO t "+fmt.Sprintf(days, "= '2027-01-03'"), "")
	c.run("", "INSERT INTO t VALUES (7, 'by hand', '2027-01-03')", "")
	c.model("t", fmt.Sprintf(days, "IS NOT NULL")+" UNION ALL SELECT 7, 'by hand', DATE '2027-01-03'")
	c.query("", all, "t.parcel")
	c.query("", "SELECT parcel, max(note) FROM t WHERE day = '2027-01-03' GROUP BY parcel", "t.parcel")

	// The first statement's files stay, and their rows of this day are masked.
	const again = "SELECT parcel, min(note) AS note, DATE '2027-01-01' AS day FROM scans GROUP BY parcel"
	c.run("", "INSERT OVERWRITE t PARTITION (day) "+again, "")
	c.model("t", "FROM t WHERE day > '2027-01-01' UNION ALL "+again)
	c.query("", all, "t.parcel")
}

func TestAMergedTableStaysDivided(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	const day = "SELECT parcel, max(note) AS note FROM scans WHERE day = '2027-01-0%d' GROUP BY parcel"
	c.run("", "CREATE TABLE t AS "+fmt.Sprintf(day, 1), "")
	c.model("t", fmt.Sprintf(day, 1))
	c.query("news", fmt.Sprintf(day, 2), "")
	// This is the form that dbt writes. Its files also have markers, which readers must mask.
	c.Do("a", "sql", `MERGE INTO t USING news ON t.parcel = news.parcel WHEN MATCHED AND news.parcel % 100 = 0 THEN DELETE
		WHEN MATCHED THEN UPDATE SET parcel = news.parcel, note = news.note WHEN NOT MATCHED THEN INSERT VALUES (news.parcel, news.note)`)
	c.model("t", `SELECT parcel, coalesce(news.note, old.note) AS note FROM t old FULL JOIN news USING (parcel)
		WHERE old.note IS NULL OR news.note IS NULL OR parcel % 100 > 0`)
	c.query("", "SELECT parcel, count(*), max(note) FROM t GROUP BY parcel", "t.parcel")
}

func TestAStagingTableIsMadeAtTheHomesOfItsInput(t *testing.T) {
	t.Parallel()
	c := &chain{copied: copied{labtest.StartShaped(t, labtest.Sites(3, 1), 20, 10), t}}
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.loadDay("scans", 1, scans)
	c.awaitCopy("scans", "parcel")
	const staged = "SELECT note, parcel, kg + 1 AS kg FROM scans WHERE kg > 10"
	c.sendsLittle(c.query("staged", staged, "scans.parcel"))
	c.Load("b", "classes", "SELECT range::INTEGER AS class, 'class ' || range AS name FROM range(50)")
	c.sendsLittle(c.query("", "SELECT parcel, md5(name || note) FROM (SELECT parcel, max(note) AS note FROM staged GROUP BY parcel) "+
		"JOIN classes ON class = parcel % 50", "staged.parcel"))
	c.run("", "CREATE TABLE t AS SELECT '' AS note, 0::BIGINT AS parcel, 0 AS kg WHERE false", "")
	c.run("", "INSERT INTO t "+staged, "scans.parcel")
	c.model("t", staged)
	c.query("", "SELECT parcel, sum(kg), max(t.note || s.note) FROM t JOIN staged s USING (parcel, kg) GROUP BY parcel", "t.parcel staged.parcel")
}

// The table is filled before there is a copy, by an insert that leaves its rows where they lie.
func TestAStateTableMovesToTheHomesOfItsKeysCopy(t *testing.T) {
	t.Parallel()
	c := &chain{copied: copied{labtest.StartShaped(t, labtest.Sites(3, 1), 5, 10), t}}
	rows := func(seed int) string {
		return fmt.Sprintf("SELECT (3 * range + %d)::BIGINT AS parcel, md5(range || '-%d') AS note FROM range(%d, %d)", seed%3, seed, 1000*seed, 1000*seed+20000)
	}
	const day = "SELECT parcel, note FROM scans WHERE day = '2027-01-0%d'"
	merge := func(n int) {
		c.Do("a", "sql", "MERGE INTO t USING ("+fmt.Sprintf(day, n)+`) news ON t.parcel = news.parcel WHEN MATCHED THEN UPDATE SET note = greatest(t.note, news.note)
			WHEN NOT MATCHED THEN INSERT VALUES (news.parcel, news.note) WHEN NOT MATCHED BY SOURCE AND t.note < '1' THEN DELETE`)
		c.model("t", "SELECT parcel, greatest(news.note, old.note) AS note FROM t old FULL JOIN ("+fmt.Sprintf(day, n)+
			") news USING (parcel) WHERE news.note IS NOT NULL OR old.note >= '1'")
	}
	c.loadDay("scans", 1, rows)
	c.run("", "CREATE TABLE t AS SELECT 0::BIGINT AS parcel, '' AS note WHERE false", "")
	c.run("", "INSERT INTO t "+fmt.Sprintf(day, 1), "")
	c.model("t", fmt.Sprintf(day, 1))
	c.loadDay("scans", 2, rows)
	merge(2)
	labtest.Eventually(t, func() error { // A load that came before braid had noted the MERGE would count as one that it has read.
		if said, _ := c.Braid(c.Context(), "a", "doctor"); !strings.Contains(said, "a copy of scans by parcel would spare") {
			return fmt.Errorf("the MERGE is not noted:\n%s", said)
		}
		return nil
	})

	c.Do("a", "policy", "--replaced", "6h") // which holds back any other compaction
	c.loadDay("scans", 3, rows)
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.awaitCopy("scans WHERE day = '2027-01-03'", "parcel")
	labtest.Eventually(t, func() error { // t is read as a copy of itself even before it has moved, so explain does not tell
		jobs, err := c.At("a").Jobs(c.Context(), &api.JobsRequest{})
		if c.Must(err); !slices.ContainsFunc(jobs, func(j *api.Job) bool { return j.Statement == "COMPACT" && j.State == api.State_FINISHED }) {
			return fmt.Errorf("t has not moved:\n%s", c.Do("a", "jobs"))
		}
		return nil
	})
	c.awaitCopy("t", "parcel")
	c.sendsLittle(c.query("", "SELECT parcel, t.note AS old, s.note FROM t JOIN ("+fmt.Sprintf(day, 3)+") s USING (parcel)", "t.parcel scans.parcel"))
	merge(3)
	c.query("", "SELECT parcel, count(*), max(note) FROM t GROUP BY parcel", "t.parcel")
}

func TestAStagingJobWithoutACopyReadsItsSlices(t *testing.T) {
	t.Parallel()
	s := startSliced(t)
	s.loadDays("scans", 1, 2, 3)
	const staged = "SELECT parcel, note, kg + 1 AS kg FROM scans WHERE kg > 10"
	s.await(append(s.begin(staged, 1, piece.AtHome), s.begin(staged, 2, piece.AtHome)...), ledger.Finished)
	c := &chain{copied: copied{s.Cluster, t}}
	s.check(c.query("staged", staged, ""), 2)
	c.query("", "SELECT parcel, sum(kg), max(note) FROM staged GROUP BY parcel", "staged.parcel")
}

// The copy lacks the older days, which only the value of the subquery rules out.
func TestAnIncrementalModelIsMadeAtTheHomesOfItsNewRows(t *testing.T) {
	t.Parallel()
	c := &chain{copied: copied{labtest.Start(t, labtest.Sites(3, 1)), t}}
	for day := 1; day <= 4; day++ {
		c.loadDay("scans", day, scans)
	}
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	labtest.Eventually(t, func() error {
		text := c.Do("a", "explain", "SELECT parcel, max(note) FROM scans WHERE day = '2027-01-04' GROUP BY parcel")
		if !strings.Contains(text, "reads the copy of") || strings.Contains(text, "scans the rest") {
			return fmt.Errorf("the last day is not all copied:\n%s", text)
		}
		return nil
	})
	c.query("mark", "SELECT DATE '2027-01-03' AS day", "")
	c.query("", "SELECT parcel, kg, note FROM scans WHERE day > (SELECT max(day) FROM mark)", "scans.parcel")
}
