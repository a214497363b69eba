package node_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// submitAsASiteGoesDark submits the job "second", and waits until its status matches a pattern. The driver's node stops as the
// job is recorded, and goes on when the other site is dark. So it has not noticed that when it pins the job.
func submitAsASiteGoesDark(t *testing.T, c *labtest.Cluster, traps string, driver, dark piece.Site, sql, until string) {
	stopBirths(c, c.Nodes(string(dark))[0]) // a small job begins as it is recorded, and the site must not map its part before it is paused
	trap, err := crash.JobSubmitted.Arm(traps, syscall.SIGSTOP)
	c.Must(err)
	submit := c.Command(c.Context(), driver, "submit", "--name", "second", sql)
	c.Must(c.Within(driver, submit.Start))
	labtest.Eventually(t, func() error {
		if trap.Armed() {
			return errors.New("the job has not been submitted")
		}
		return nil
	})
	c.Fault("pause: " + string(dark) + "/0")
	stopped := trap.Disarm()
	labtest.Eventually(t, func() error { // again and again, since it may not have stopped yet
		c.Must(syscall.Kill(stopped, syscall.SIGCONT))
		status, err := c.Braid(c.Context(), driver, "status", "second", "--patience", "2s")
		if !regexp.MustCompile(until).MatchString(status) {
			return fmt.Errorf("%s%w", status, err)
		}
		return nil
	})
	c.Must(submit.Wait())
}

func TestAJobReadsAnOutputsOtherCopyWhenItsSiteGoesDark(t *testing.T) {
	t.Parallel()
	traps := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{crash.DirEnv + "=" + traps}})
	c.Load("b", "t", "SELECT range AS n FROM range(100)")
	c.Do("b", "submit", "--name", "first", "--wait", "SELECT sum(n) AS total FROM t")
	output, err := c.At("a").Output(c.Context(), "first")
	c.Must(err)
	dark, driver := piece.Site(output.Parts[0].Sites[0]), piece.Site(output.Parts[0].Sites[1])

	submitAsASiteGoesDark(t, c, traps, driver, dark, "SELECT total + 1 AS n FROM first", "finished")
	status, err := c.At(driver).Status(c.Context(), "second")
	if c.Must(err); status.Job.State != api.State_FINISHED || !strings.Contains(fmt.Sprint(status.Job.Warnings), "to read its input at other sites than "+string(dark)) {
		t.Errorf("the job is %v", status.Job)
	}
	if got := c.Do(driver, "get", "second", "-"); got != "n\n4951\n" {
		t.Errorf("its output is %q", got)
	}
}

// madeAt makes a table of one part, and gives the two sites that hold it, the one at which it is read first.
func madeAt(c *labtest.Cluster) (first, second piece.Site) {
	c.Do("a", "sql", "CREATE TABLE made AS SELECT range AS n FROM range(100)")
	output, err := c.At("a").Output(c.Context(), "made")
	c.Must(err)
	return piece.Site(output.Parts[0].Sites[0]), piece.Site(output.Parts[0].Sites[1])
}

func TestAJoinGoesOnFromAMadeTablesOtherCopyWithTheRowsThatItPinned(t *testing.T) {
	t.Parallel()
	traps := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{crash.DirEnv + "=" + traps}})
	dark, other := madeAt(c)
	c.Load(other, "t", "SELECT range AS n FROM range(50)")
	submitAsASiteGoesDark(t, c, traps, other, dark, "SELECT count(*) AS n FROM t JOIN made USING (n)", "running|finished")
	c.Do(other, "drop", "--table", "t")
	if job := c.Wait(&api.Job{Id: "second"}); !strings.Contains(fmt.Sprint(job.Warnings), "at other sites than "+string(dark)) {
		t.Errorf("the job is %v", job)
	}
	if got := c.Do(other, "get", "second", "-"); got != "n\n50\n" {
		t.Errorf("its output is %q", got)
	}
}

func TestAJobFailsWithTheRightRemedyOnlyWhenNoSiteHasAPart(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	first, second := madeAt(c)
	for _, site := range []piece.Site{first, second} {
		if files, err := c.Nodes(string(site))[0].Corrupt(); err != nil || files == 0 {
			t.Fatalf("corrupted %d files at %s: %v", files, site, err)
		}
	}
	wantFailure(t, c.Wait(c.Submit("a", "SELECT sum(n) FROM made")), "at every site that held it", "run the SQL of job")
}

func TestAJobFailsWhenBothSitesOfAnOutputHaveBeenRemoved(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(5, 1))
	first, second := madeAt(c)
	stays := piece.Site("a")
	labtest.Eventually(t, func() error { // until then the two may have most of the ledger's votes
		if nodes := c.Do(stays, "nodes"); strings.Count(nodes, "voter") < 5 {
			return errors.New(nodes)
		}
		return nil
	})
	labtest.Eventually(t, func() error { // a slow job may have left a third copy, which is then given up
		var holders []piece.Site
		for _, n := range c.Nodes("") {
			if parts, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", "job-*", "*")); len(parts) > 0 {
				holders = append(holders, n.Name.Site())
			}
		}
		if len(holders) != 2 {
			return fmt.Errorf("the part is at %v", holders)
		}
		first, second = holders[0], holders[1]
		stays = slices.DeleteFunc([]piece.Site{"a", "b", "c"}, func(site piece.Site) bool { return slices.Contains(holders, site) })[0]
		return nil
	})
	for _, site := range []piece.Site{first, second} {
		c.Must(c.Nodes(string(site))[0].Kill())
	}
	for _, site := range []piece.Site{first, second} {
		labtest.Eventually(t, func() error { _, err := c.Braid(c.Context(), stays, "remove", string(site), "--force"); return err })
	}
	wantFailure(t, c.Wait(c.Submit(stays, "SELECT sum(n) FROM made")), "have been removed", "run the SQL of job")
}
