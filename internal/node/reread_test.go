package node_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

// submitAsASiteGoesDark submits the job "second", and pauses a site that the job has asked to map, before it has mapped anything.
func submitAsASiteGoesDark(c *labtest.Cluster, driver, dark piece.Site, sql string) {
	mapping := c.Hold(crash.TaskBegun("map"), string(dark))
	c.Do(driver, "submit", "--name", "second", sql)
	c.Must(mapping.Await().Pause())
}

func TestAJobReadsAnOutputsOtherCopyWhenItsSiteGoesDark(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("b", "t", "SELECT range AS n FROM range(100)")
	c.Do("b", "submit", "--name", "first", "--wait", "SELECT sum(n) AS total FROM t")
	output, err := c.At("a").Output(c.Context(), "first")
	c.Must(err)
	dark, driver := piece.Site(output.Parts[0].Sites[0]), piece.Site(output.Parts[0].Sites[1])

	submitAsASiteGoesDark(c, driver, dark, "SELECT total + 1 AS n FROM first")
	c.Wait(&api.Job{Id: "second"})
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
	c := labtest.Start(t, labtest.Sites(3, 1))
	dark, other := madeAt(c)
	c.Load(other, "t", "SELECT range AS n FROM range(50)")
	rereading := c.Hold(crash.BeforeReread)
	submitAsASiteGoesDark(c, other, dark, "SELECT count(*) AS n FROM t JOIN made USING (n)")
	c.Do(other, "drop", "--table", "t")
	rereading.Await()
	rereading.Release()
	if job := c.Wait(&api.Job{Id: "second"}); !strings.Contains(fmt.Sprint(job.Warnings), "started again, to read its input at other sites than "+string(dark)) {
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
