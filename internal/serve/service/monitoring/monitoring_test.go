// Package monitoring_test tries the forecast, jobs' history and stale outputs on a real cluster.
package monitoring_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/lab/labtest"
)

func submit(c *labtest.Cluster, name, sql string) *api.Job {
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Name: name, Sql: sql})
	c.Must(err)
	return job
}

// prints waits until a command has all of these in what it prints, whatever its exit code.
func prints(t *testing.T, c *labtest.Cluster, command []string, wanted ...string) {
	t.Helper()
	labtest.Eventually(t, func() error {
		var printed strings.Builder
		cmd := c.Command(c.Context(), "b", command...)
		cmd.Stdout, cmd.Stderr = &printed, &printed
		_ = cmd.Run() // the doctor fails if it finds anything
		for _, want := range wanted {
			if !strings.Contains(printed.String(), want) {
				return fmt.Errorf("%v does not print %q:\n%s", command, want, &printed)
			}
		}
		return nil
	})
}

func hasWaited(t *testing.T, c *labtest.Cluster, job, text string) {
	t.Helper()
	prints(t, c, []string{"status", job}, "s for "+text)
}

func TestMonitoring(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	t.Run("a night with a late site", func(t *testing.T) { testLateSite(t, c.For(t)) })
	t.Run("stale outputs", func(t *testing.T) { testStale(t, c.For(t)) })
}

func testLateSite(t *testing.T, c *labtest.Cluster) {
	const late, unsealed = "site c, which was late with table scans", "site c has not sealed batch=x of table scans"
	c.Do("a", "declare", "scans", "--sites", "a,b,c", "--seal-by", "batch")
	for _, site := range c.Sites {
		if c.Load(site.Name, "scans/batch=x", "SELECT range AS k, 'text' AS v FROM range(50000)"); site.Name != "c" {
			c.Do(site.Name, "seal", "scans", "batch=x")
		}
	}
	first := submit(c, "first", "SELECT k, count(*) AS n FROM scans GROUP BY k")
	second, bad := submit(c, "second", "SELECT sum(n) AS n FROM first"), submit(c, "bad", "SELECT v::INTEGER AS v FROM scans")
	submit(c, "unwanted", "SELECT max(k) AS k FROM scans")
	prints(t, c, []string{"forecast"}, "4 held jobs", "first: "+unsealed, "second: "+unsealed)
	prints(t, c, []string{"tables", "scans"}, "Late: "+unsealed)
	waits := map[string]string{"first": late, "bad": late, "unwanted": late, "second": "job " + first.Id}
	for job, text := range waits {
		hasWaited(t, c, job, text)
	}

	c.Do("b", "cancel", "unwanted")
	c.Do("c", "seal", "scans", "batch=x")
	if second, bad = c.Wait(second), c.Wait(bad); second.State != api.State_FINISHED || bad.State != api.State_FAILED {
		t.Fatal(second, bad)
	}
	for job, text := range waits {
		hasWaited(t, c, job, text)
	}
	prints(t, c, []string{"forecast"}, "no job is open")
	prints(t, c, []string{"doctor"}, "1 job failed on its last run: bad;")
	if said, _ := c.Braid(c.Context(), "b", "doctor", "--skip-jobs"); !strings.Contains(said, "quorum") || strings.Contains(said, "last run") {
		t.Errorf("without jobs, the doctor says:\n%s", said)
	}
	const history = `SELECT concat_ws(':', job_name, state, (SELECT string_agg(DISTINCT site) FROM information_schema.job_waits w WHERE w.job_id = j.job_id AND cause = 'input' AND site = 'c'),
		(SELECT bool_and(coalesce(began <= mapped AND mapped <= s.ended, false)) FROM information_schema.job_stages s WHERE s.job_id = j.job_id),
		if(state = 'finished', cpu_seconds > 0 AND link_bytes = (SELECT sum(bytes) FROM information_schema.job_links l WHERE l.job_id = j.job_id), NULL), '.') AS line
		FROM information_schema.jobs j`
	prints(t, c, []string{"sql", history}, "first:finished:c:true:true:.", "bad:failed:c:false:.", "unwanted:cancelled:c:.")

	bob := t.TempDir() + "/bob.yaml"
	c.Do("b", "user", "add", "bob", "--roles", "read", "--out", bob)
	c.Do("b", "sql", "REVOKE SELECT ON scans FROM PUBLIC")
	prints(t, c, []string{"sql", "--profile", bob, history}, "first:finished:.", "bad:failed:.", "unwanted:cancelled:.")

	for want, req := range map[string]*api.JobsRequest{
		"bad": {State: api.State_FAILED, Limit: 1}, "first": {Name: "FIRST", User: "admin"}, "": {User: "bob", State: api.State_FAILED},
	} {
		if got := listed(c, req); got != want {
			t.Errorf("%v lists %q, want %q", req, got, want)
		}
	}
}

func listed(c *labtest.Cluster, req *api.JobsRequest) string {
	jobs, err := c.At("b").Jobs(c.Context(), req)
	c.Must(err)
	var names []string
	for _, job := range jobs {
		names = append(names, strings.TrimSuffix(job.Name+job.Table+"<"+job.StaleInput, "<"))
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func testStale(t *testing.T, c *labtest.Cluster) {
	today := time.Now().UTC()
	day := func(back int) string { return today.AddDate(0, 0, -back).Format(time.DateOnly) }
	load := func(back, k int) {
		c.Load("a", "events/day="+day(back), fmt.Sprintf("SELECT %d + range AS k FROM range(10)", 100*k))
	}
	run := func(name, sql string) {
		if job := c.Wait(submit(c, name, sql)); job.State != api.State_FINISHED {
			t.Fatal(job)
		}
	}
	areStale := func(want string) {
		t.Helper()
		labtest.Eventually(t, func() error {
			if got := listed(c, &api.JobsRequest{StaleOnly: true}); got != want {
				return fmt.Errorf("the stale outputs are %q, want %q", got, want)
			}
			return nil
		})
	}
	load(3, 1)
	oneDay := fmt.Sprintf("SELECT day, k FROM events WHERE day = '%s'", day(3))
	run("one_day", oneDay)
	run("total", "SELECT sum(k) AS k FROM one_day")
	run("all_days", "SELECT sum(k) AS k FROM events")
	areStale("")
	load(2, 2)
	areStale("all_days<events")
	load(3, 3)
	areStale("all_days<events one_day<events total<events")
	prints(t, c, []string{"status", "total"}, "is stale: events has gained or lost rows")
	prints(t, c, []string{"get", "total", t.TempDir() + "/total.csv"}, "is stale: events has gained or lost rows")
	run("one_day", oneDay)
	c.Do("a", "drop", "all_days")
	areStale("total<events")

	run("", "CREATE TABLE daily PARTITIONED BY (part) AS SELECT 1 AS part, 5 AS n")
	run("part_one", "SELECT sum(n) AS n FROM daily WHERE part = 1")
	run("part_two", "SELECT sum(n) AS n FROM daily WHERE part = 2")
	run("", "INSERT INTO daily VALUES (2, 7)")
	areStale("part_two<daily total<events")
	tables, err := client.TablesWithLateSites(c.Context(), c.At("b"))
	if c.Must(err); tables[0].Sites[0].NewestPartition != "day="+day(2) || tables[0].Sites[0].LastLoad == nil {
		t.Errorf("the table is listed as %v", tables[0])
	}
	c.Do("a", "drop", "--table", "events", "--partition", "day="+day(3))
	areStale("one_day<events part_two<daily total<events")
}
