package node_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// unlucky is in the SQL of each job that meets a planted bug.
const unlucky = "unlucky"

func plant(c *labtest.Cluster, bug crash.Bug, place string) (remove func()) {
	c.Must(bug.Plant(c.CrashDir(), place, unlucky))
	return func() { c.Must(bug.Remove(c.CrashDir(), place)) }
}

func deaths(c *labtest.Cluster) (count int) {
	for _, n := range c.Nodes("") {
		count += len(n.Crashes())
	}
	return count
}

// The cluster fails this test if any node dies.
func TestAQueryThatBreaksThePlannerFailsAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "b", "c")
	const huge = "repeat(repeat('x', 60000), 60000)"

	// These cannot be planned until their table has columns, so their drivers find out.
	c.Do("a", "declare", "z", "--sites", "a", "--seal-by", "part")
	repeated := c.Submit("a", "SELECT count(*) AS n FROM z x JOIN z y USING (k, k)")
	greedy := c.Submit("b", "SELECT count(*) FROM z, range(length("+huge+"))")
	greedyFilter := c.Submit("c", "SELECT count(*) FROM z WHERE part::VARCHAR = "+huge)
	c.Load("a", "z/part=1", "SELECT range % 10 AS k FROM range(100)")
	c.Do("a", "seal", "z", "part=1")
	c.Check(repeated)
	wantFailure(t, c.Wait(greedy), "the planner ran out of memory")
	wantFailure(t, c.Wait(greedyFilter), "the planner ran out of memory")

	// This filter is first evaluated by each site, to prune its splits.
	wantFailure(t, c.Wait(c.Submit("a", "SELECT count(*) FROM t WHERE note = "+huge)), "the planner ran out of memory")

	const sql = "SELECT n, count(*) AS unlucky FROM (SELECT k, count(*) AS n FROM t GROUP BY k) GROUP BY n"
	for place, bug := range map[string]crash.Bug{"plan.Tables": crash.Panic, "plan.Make": crash.StackOverflow} {
		remove := plant(c, bug, place)
		for _, verb := range []string{"submit", "explain"} {
			if _, err := c.Braid(c.Context(), "a", verb, sql+" -- "+place); err == nil || !strings.Contains(err.Error(), "the planner crashed") {
				t.Errorf("%s with a %s in %s gave %v", verb, bug, place, err)
			}
		}
		remove()
	}

	// A job is planned again when a stage before its last has run, which waits for site c.
	back := c.Fault("pause: c")
	replanned, good := c.Submit("a", sql), c.Submit("a", rollup)
	awaitHoldUp(t, c, "a", replanned, "site c")
	remove := plant(c, crash.Panic, "plan.Make")
	back()
	wantFailure(t, c.Wait(replanned), "the planner crashed (panic: a planted bug)")
	c.Check(good)
	remove()
	c.Do("a", "retry", replanned.Id)
	c.Check(replanned)
}

func TestAJobThatKeepsCrashingItsDriverFails(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.MayCrash, c.MayPanic = true, true
	loadRows(c, "t", "a", "b", "c")

	remove := plant(c, crash.Panic, "job.Driver")
	bad, good := c.Submit("a", rollup+" -- "+unlucky), c.Submit("a", rollup)
	wantFailure(t, c.Wait(bad), "its driver crashed 3 times", "panic: a planted bug")
	c.Check(good)
	if n := deaths(c); n > 0 {
		t.Fatalf("%d nodes died of a panic that could be recovered from", n)
	}
	remove()

	remove = plant(c, crash.StackOverflow, "job.Driver")
	c.Do("a", "retry", bad.Id)
	good = c.Submit("b", rollup)
	wantFailure(t, c.Wait(bad), "its driver crashed 3 times", "stack overflow")
	c.Check(good)
	if n := deaths(c); n < 3 {
		t.Errorf("the job failed after %d deaths: a retry must begin its count anew", n)
	}
	remove()
}

// The cluster fails this test if any node dies.
func TestAJobThatKeepsCrashingALeadFailsAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1))
	c.MayPanic = true
	loadRows(c, "t", "a", "b")
	loadRows(c, unlucky, "a", "b")
	defer plant(c, crash.Panic, "lead.Ordered")()
	bad, good := c.Submit("a", "SELECT k, count(*) FROM "+unlucky+" GROUP BY k"), c.Submit("b", rollup)
	wantFailure(t, c.Wait(bad), "keeps crashing the lead", "panic: a planted bug")
	c.Check(good)
}

// Each driver is stopped while it is at work on the job, which a loop keeps it at.
func TestDriversThatAreKilledOrPausedAreNotHeldAgainstAJob(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.MayCrash = true
	loadRows(c, "t", "a", "b", "c")
	remove := plant(c, crash.EndlessLoop, "job.Driver")
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: rollup + " -- " + unlucky})
	c.Must(err)
	nextDriver := func() (driver *cluster.Node) {
		labtest.Eventually(t, func() error {
			for _, driver = range c.Nodes("") {
				if crash.EndlessLoop.Struck(c.CrashDir(), "job.Driver", driver.PID()) {
					return nil
				}
			}
			return fmt.Errorf("no node drives job %s", job.Id)
		})
		return driver
	}
	for range 3 {
		c.Fault("kill: " + string(nextDriver().Name))()
	}
	for range 3 { // this makes the runtime write a report
		driver := nextDriver()
		pid := driver.PID()
		c.Must(syscall.Kill(pid, syscall.SIGQUIT))
		labtest.Eventually(t, func() error {
			if driver.PID() == pid {
				return fmt.Errorf("%s has not ended", driver.Name)
			}
			return nil
		})
	}
	paused := nextDriver()
	resume := c.Fault("pause: " + string(paused.Name))
	remove()
	other := c.Nodes("")[0]
	if other == paused {
		other = c.Nodes("")[1]
	}
	awaitHoldUp(t, c, other.Name.Site(), job, "site "+string(paused.Name.Site())+" has been dark")
	resume()
	c.Fault("kill: " + string(paused.Name))() // it is still in the loop
	c.Check(job)
}
