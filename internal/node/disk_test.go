package node_test

import (
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

// These are stories of disks that are too small for all the jobs at once. The
// defaults keep them short. The sizes at which the faults were found are
//
//	go test ./internal/node -run SmallDisks -v -disk.mb 400 -disk.rollups 200 -disk.rows 600000 -disk.splits 1200
var (
	diskMB      = flag.Int64("disk.mb", 160, "the size of each node's disk in the tests of small disks")
	diskRollups = flag.Int("disk.rollups", 24, "how many rollups they submit at once")
	diskRows    = flag.Int("disk.rows", 200_000, "how many rows each site has for them")
	diskSplits  = flag.Int("disk.splits", 120, "how many splits their cheap scan reads")
)

// heavyRollup has one row of output, but scratch for each row of the table. No two have the same files.
func heavyRollup(table string, number int) string {
	return fmt.Sprintf("SELECT count(*) AS n, min(most) AS least FROM (SELECT k, max(sha256(note || '%d')) AS most FROM %s GROUP BY k)", number, table)
}

func TestSmallDisks(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.SmallDisks(t, labtest.Sites(3, 2), *diskMB))
	for i, site := range c.Sites {
		rows := fmt.Sprintf("SELECT range + %d AS k, (range * %d)::VARCHAR AS note FROM range(%d)", i*1000, i+2, *diskRows)
		if c.Load(site.Name, "t", rows); site.Name != "c" {
			c.Load(site.Name, "near", rows)
		}
		loadSplits(t, c, site, "wide", *diskSplits/len(c.Sites))
	}
	story := func(name string, tell func(*testing.T, *labtest.Cluster)) {
		t.Run(name, func(t *testing.T) { tell(t, c.For(t)) })
	}
	story("any number of rollups finish", rollupsFinish)
	story("those that wait for a dark site keep no other from finishing", rollupsPassThoseThatWait)
	story("a job that cannot fit fails and says why", aJobThatCannotFitFails)
	story("a cheap scan passes a large job", aCheapScanPassesALargeJob)
}

func submitRollups(c *labtest.Cluster, table string, count int) (jobs []*api.Job) {
	for i := range count {
		jobs = append(jobs, c.Submit(c.Sites[i%2].Name, heavyRollup(table, i)))
	}
	return jobs
}

// checkAll demands that all the jobs finish, and compares the rows of some ten of them.
func checkAll(t *testing.T, c *labtest.Cluster, jobs []*api.Job) {
	t.Helper()
	began := time.Now()
	for i, job := range jobs {
		if job = c.Wait(job); job.State != api.State_FINISHED {
			t.Fatalf("job %d is %s: %s", i, job.State.Word(), job.Reason)
		}
	}
	t.Logf("%d jobs finished in %v; %d tasks have failed so far", len(jobs), time.Since(began).Round(time.Second), logged(c, "task failed"))
	for i := 0; i < len(jobs); i += len(jobs)/10 + 1 {
		c.Check(jobs[i])
	}
}

func rollupsFinish(t *testing.T, c *labtest.Cluster) {
	checkAll(t, c, submitRollups(c, "t", *diskRollups))
}

func rollupsPassThoseThatWait(t *testing.T, c *labtest.Cluster) {
	back := c.Fault("kill: c")
	waiting := submitRollups(c, "t", *diskRollups/2)
	awaitHoldUp(t, c, "a", waiting[0], "site c has been dark for")
	checkAll(t, c, submitRollups(c, "near", *diskRollups/6))
	back()
	checkAll(t, c, waiting)
}

// Each of the job's maps fits on a disk, but together they are more than a site has.
func aJobThatCannotFitFails(t *testing.T, c *labtest.Cluster) {
	batches := *diskSplits / len(c.Sites)
	began := time.Now()
	huge := c.Submit("a", inflate(3**diskMB<<20, batches, 1))
	others := submitRollups(c, "t", 3)
	huge = c.Wait(huge)
	t.Logf("after %v: %s", time.Since(began).Round(time.Second), huge.Reason)
	wantFailure(t, huge, "does not fit on the disks at site", "needs at least", "add disk space")
	checkAll(t, c, others)
}

// inflate makes of the wide table about so many bytes of scratch at each site, that no codec can shrink.
// Until they are cut they take twice that. Hashing each row more often makes the maps slow.
func inflate(bytes int64, batches, hashings int) string {
	const rowBytes = 256
	return fmt.Sprintf(`SELECT count(*) AS n, min(h) AS least FROM (SELECT h FROM (
		SELECT unhex(sha256(repeat(id, %d)) || sha256(id || 2) || sha256(id || 3) || sha256(id || 4) || sha256(id || 5) || sha256(id || 6) || sha256(id || 7) || sha256(id || 8)) AS h
		FROM (SELECT site || v || '/' || unnest(range(%d)) || '/' AS id FROM wide WHERE first)) GROUP BY h)`, 8*hashings, bytes/int64(batches)/rowBytes)
}

// The large job has taken over half of the room when the scan is submitted, and has many slow maps to go.
func aCheapScanPassesALargeJob(t *testing.T, c *labtest.Cluster) {
	scan := func(parity int) *api.Job {
		began := time.Now()
		job := c.Submit("b", fmt.Sprintf("SELECT count(*) AS n, sum(v) AS total FROM wide WHERE v %% 2 = %d", parity))
		c.Wait(job)
		t.Logf("the scan took %v", time.Since(began).Round(100*time.Millisecond))
		return job
	}
	scan(0)
	batches := *diskSplits / len(c.Sites)
	mapping := c.Hold(crash.TaskBegun("map"))
	large := c.Submit("a", inflate(*diskMB<<20*3/4, batches, 100))
	// However late the scan comes, the large job still has its room. So a scan that waits for it never ends.
	defer c.HoldJob(large, crash.TaskBegun("combine")).Release()
	mapping.Release()
	client := c.At("a")
	labtest.Eventually(t, func() error {
		status, err := client.Status(c.Context(), large.Id)
		if err == nil && status.Job.State == api.State_FAILED {
			t.Fatal(status.Job.Reason)
		}
		if err == nil && (len(status.Stages) == 0 || slices.ContainsFunc(status.Stages[0].Sites, func(s *api.SiteProgress) bool { return s.Batches == 0 || s.BatchesMapped < s.Batches*2/3 })) {
			err = errors.New("the large job has not mapped most of its input")
		}
		return err
	})
	beside := scan(1)
	if job, err := client.Status(c.Context(), large.Id); err != nil || job.Job.State != api.State_RUNNING {
		t.Errorf("the scan waited for the large job to end: %v, %v", job.GetJob().GetState(), err)
	}
	c.Do("a", "cancel", large.Id)
	c.Check(beside)
}

// loadSplits loads files that each have the rows for a map task of their own, but few bytes.
func loadSplits(t *testing.T, c *labtest.Cluster, site scenario.Site, table string, count int) {
	folder := scenario.Folder{Site: site.Name, Table: table, Dir: filepath.Join(t.TempDir(), table)}
	var all errgroup.Group
	all.SetLimit(4)
	for i := range count {
		path := filepath.Join(folder.Dir, fmt.Sprint(i, ".parquet"))
		folder.Files = append(folder.Files, path)
		all.Go(func() error {
			return oracle.Write(path, fmt.Sprintf("SELECT '%s' AS site, %d + range // 100000 AS v, range = 0 AS first FROM range(300000)", site.Name, 3*i))
		})
	}
	c.Must(all.Wait())
	c.Do(site.Name, "load", table, folder.Dir)
	c.Data = append(c.Data, folder)
}
