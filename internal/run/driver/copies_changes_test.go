package driver_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

var (
	copiesSeed  = flag.Uint64("copies-seed", 1, "draws the rows and the jobs of TestCopiesGiveEachRowOnceAsTheirTableChanges")
	copiesDraws = flag.Int("copies-draws", 2, "how many jobs it draws after each change")
)

// unevenScans has a hot key, NULL keys, and rows that come twice.
func unevenScans(seed int) string {
	return fmt.Sprintf(`SELECT CASE WHEN parcel %% 7 = 0 THEN 77 WHEN parcel %% 50 > 0 THEN parcel END AS parcel, kg, note,
		TIMESTAMPTZ '2027-01-01 00:00:00Z' + to_minutes(kg * 2) AS seen FROM (%s), range(2) WHERE range = 0 OR kg < 20`, scans(seed+1000*int(*copiesSeed)))
}

// drawJob gives a job that divides scans by parcel.
func drawJob(random *rand.Rand) string {
	one := func(of ...string) string { return of[random.IntN(len(of))] }
	rows := fmt.Sprintf("(FROM scans WHERE %s)", one("true", "day = '2027-01-02'", "kg % 3 > 0", "parcel IS NULL OR parcel < 20000", "seen >= '2027-01-01 09:30:00Z'"))
	return fmt.Sprintf(one(
		"SELECT parcel, count(*), sum(kg), max(note) FROM %s GROUP BY parcel",
		"SELECT kg // 500 AS heavy, day, parcel, min(note) FROM %s GROUP BY ALL",
		"SELECT DISTINCT note, parcel FROM %s",
		"SELECT parcel, note, sum(kg) OVER (PARTITION BY parcel ORDER BY note) FROM %s",
		"SELECT parcel, name, count(DISTINCT note) FROM %s JOIN classes ON class = kg %% 60 GROUP BY ALL",
		"SELECT parcel, s.note, b.note FROM %s s "+one("JOIN", "LEFT JOIN", "FULL JOIN")+" bookings b USING (parcel)",
		"SELECT parcel, note FROM %s s "+one("SEMI", "ANTI")+" JOIN bookings USING (parcel)",
	), rows)
}

func TestCopiesGiveEachRowOnceAsTheirTableChanges(t *testing.T) {
	t.Parallel()
	c, random := copied{labtest.Start(t, labtest.Sites(3, 1)), t}, rand.New(rand.NewPCG(*copiesSeed, 0))
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.loadDay("scans", 1, unevenScans)
	c.awaitCopy("scans", "parcel")
	c.loadDay("scans", 2, unevenScans)
	c.Load("b", "classes", "SELECT range::INTEGER AS class, 'class ' || range AS name FROM range(50)")
	c.Load("c", "bookings", "SELECT range * 2 + 1 AS parcel, md5(range::VARCHAR) AS note FROM range(40000)")
	c.awaitCopy("scans", "parcel")
	c.Do("a", "policy", "--slice-bytes-per-day", "1B") // so the copy stays as it is
	const all = "SELECT day, * EXCLUDE (day), count(*) OVER (PARTITION BY parcel) FROM scans"
	after := func(change string, reads bool) {
		c.run("after "+change, func(c copied) {
			if read := c.copiesRead(c.Submit("b", all)); reads && len(read) == 0 {
				c.t.Errorf("no copy was read:\n%s", c.Do("a", "explain", all))
			}
			for range *copiesDraws {
				c.Check(c.Submit("a", drawJob(random)))
			}
		})
	}
	c.run("in another time zone", func(c copied) {
		const sql = "SELECT parcel, %s::DATE AS local, max(note) FROM scans GROUP BY ALL"
		c.answersAs(&api.SubmitRequest{Sql: fmt.Sprintf(sql, "seen"), TimeZone: "Asia/Tokyo"}, fmt.Sprintf(sql, "timezone('Asia/Tokyo', seen)"))
	})
	c.Load("a", "scans/day=2027-01-01", unevenScans(50))
	after("a late load", true)
	replaced := c.Data[4] // the second day at b
	c.Must(os.Remove(replaced.Files[0]))
	c.Must(oracle.Write(replaced.Files[0], unevenScans(51)))
	c.Do(replaced.Site, "load", "--replace", "scans", filepath.Clean(replaced.Dir))
	after("a replaced load", true)
	c.Load("c", "scans/day=2027-01-02", "SELECT *, kg + 1 AS added FROM ("+unevenScans(52)+")")
	after("an added column", true)
	// A third load of that day at c would keep the day open, and jobs on it would wait.
	c.Load("a", "scans/day=2027-01-02", "SELECT * REPLACE (kg + 0.5::DOUBLE AS kg) FROM ("+unevenScans(53)+")")
	after("a widened column", false) // its copy may be dropped at any moment
	c.Do("a", "policy", "--slice-bytes-per-day", "default")
	c.Do("a", "drop", "--table", "scans", "--column", "added")
	c.run("after a dropped column", func(c copied) {
		const sql = "SELECT parcel, sum(kg), max(note) FROM scans WHERE day = '2027-01-02' GROUP BY parcel"
		c.Check(c.Submit("a", sql))
		c.awaitCopy("(FROM scans WHERE day = '2027-01-02')", "parcel")
		c.reads(sql, "scans.parcel")
	})
}

// answersAs demands that a job reads a copy, and has the rows that DuckDB gives for other SQL.
func (c copied) answersAs(request *api.SubmitRequest, sql string) {
	job, err := c.At("a").Submit(c.Context(), request)
	c.Must(err)
	out, err := c.At("a").FindOutput(c.Context(), &api.OutputRequest{Job: c.Wait(job).Id})
	c.Must(err)
	dir := filepath.Join(c.t.TempDir(), "output")
	c.Must(c.At("a").Save(c.Context(), out, dir))
	c.Must(oracle.Check(c.Data, sql, dir, oracle.AnyOrder))
	if text := c.Do("a", "explain", job.Id); !strings.Contains(text, "reads the copy") {
		c.t.Errorf("it read no copy:\n%s", text)
	}
}

func TestAnOutputIsCopiedAsADifferenceFromItsTablesCopy(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(3, 1)
	c := copied{labtest.StartWith(t, cluster.Config{Sites: sites, Links: scenario.FullMesh(sites, 8, 10), Env: []string{"BRAID_LOG=debug,json"}}), t}
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.loadDay("scans", 1, scans)
	c.Load("b", "classes", "SELECT range::INTEGER AS class, 'class ' || range AS name FROM range(50)")
	c.awaitCopy("scans", "parcel")
	c.Do("a", "policy", "--slice-bytes-per-day", "1B")
	c.loadDay("scans", 1, func(seed int) string { return scans(seed) + " LIMIT 500" })
	for name, sql := range map[string]string{
		"a window":           "SELECT parcel, note, lag(kg) OVER (PARTITION BY parcel ORDER BY note) FROM scans WHERE kg > 99",
		"behind a broadcast": "SELECT parcel, name, sum(kg), max(note) FROM scans JOIN classes ON class = kg % 60 GROUP BY ALL",
	} {
		c.run(name, func(c copied) {
			job, logs := c.Submit("a", sql), sliced{Cluster: c.Cluster}
			c.Check(job)
			packed, rebuilt, output := logs.wrote(job, "pack", ""), logs.wrote(job, "unpack", ""), logs.wrote(job, "reduce", "")
			if copied := packed + max(output-rebuilt, 0); output == 0 || 100*copied > 12*output {
				c.t.Errorf("of an output of %d bytes, %d were copied as %d:\n%s", output, rebuilt, packed, c.Do("a", "explain", job.Id))
			}
		})
	}
}
