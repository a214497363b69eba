package keep_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
	"braid/internal/piece"
)

const rollup = "SELECT k, count(*) FROM t GROUP BY k"

// finish runs a job, and returns it with the two sites of its one part.
func finish(t *testing.T, c *labtest.Cluster) (job *api.Job, first, second piece.Site) {
	c.Load("a", "t", "SELECT range % 10 AS k FROM range(1000)")
	job = c.Submit("a", rollup)
	c.Check(job)
	sites := holders(c, "a", job)
	if len(sites) != 2 {
		t.Fatalf("the part is at %v", sites)
	}
	return job, piece.Site(sites[0]), piece.Site(sites[1])
}

func holders(c *labtest.Cluster, at piece.Site, job *api.Job) []string {
	out, err := c.At(at).Output(c.Context(), job.Id)
	c.Must(err)
	return out.Parts[0].Sites
}

// awaitFiles waits until a site has so many synced files of owners with a prefix.
func awaitFiles(t *testing.T, c *labtest.Cluster, site, owner string, want int) {
	t.Helper()
	labtest.Eventually(t, func() error {
		var files []string
		for _, node := range c.Nodes(site) {
			found, _ := filepath.Glob(filepath.Join(node.Data, "store", "kept", owner+"*", "*"))
			files = append(files, found...)
		}
		if len(files) != want {
			return fmt.Errorf("want %d files of %s at %q, have %v", want, owner, site, files)
		}
		return nil
	})
}

func TestAnOutputOutlivesBothItsFirstSites(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, first, second := finish(t, c)
	c.Do("a", "policy", "--dark-site", "1s")
	c.Fault("kill: " + string(first))
	third := slices.DeleteFunc(c.SitesUp(), func(s piece.Site) bool { return s == second })[0]
	labtest.Eventually(t, func() error {
		if sites := holders(c, third, job); !slices.Contains(sites, string(third)) {
			return fmt.Errorf("the part is only at %v", sites)
		}
		return nil
	})
	c.Fault("kill: " + string(second))
	_, err := c.At(third).Get(c.Context(), job.Id, filepath.Join(t.TempDir(), "out"))
	c.Must(err)
}

func TestAWipedSiteGetsItsPartsBack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, first, _ := finish(t, c)
	c.Fault("wipe: " + string(first))()
	awaitFiles(t, c, string(first), job.Attempt, 1)
}

func TestLeftoversGoAndWhatIsWantedStays(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 1))
	c.Do("a", "policy", "--idle-load", "15s", "--replaced", "1s", "--history", "1s")
	client := c.At("a")
	for i, table := range []string{"held", "left"} {
		load, err := client.BeginLoad(c.Context(), &api.BeginLoadRequest{Table: table, Sources: []*api.Source{{Id: make([]byte, len(piece.ID{}))}}})
		c.Must(err)
		if i == 0 {
			holding, release := context.WithCancel(t.Context())
			defer release()
			go load.Hold(holding)
		}
		_, err = load.Put(c.Context(), 0, strings.NewReader(table))
		c.Must(err)
	}
	var jobs []*api.Job
	for range 2 {
		job, err := client.Submit(c.Context(), &api.SubmitRequest{Sql: "SELECT 1", Name: "out"})
		c.Must(err)
		jobs = append(jobs, c.Wait(job))
	}
	awaitFiles(t, c, "a", jobs[0].Attempt, 0)
	labtest.Eventually(t, func() error {
		if listed, err := client.Jobs(c.Context(), &api.JobsRequest{}); len(listed) != 1 {
			return fmt.Errorf("the history has %v (%v)", listed, err)
		}
		return nil
	})
	awaitFiles(t, c, "a", "load-", 1)
	awaitFiles(t, c, "a", jobs[1].Attempt, 1)
	kept, _ := filepath.Glob(filepath.Join(c.Nodes("a")[0].Data, "store", "kept", "load-*", "*"))
	if text, _ := os.ReadFile(kept[0]); string(text) != "held" {
		t.Fatalf("the load that stayed is %q", text)
	}
}

func TestARestoredClusterReadsItsOldOutputs(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, _, _ := finish(t, c)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Do("b", "backup", backup)
	for _, node := range c.Nodes("") {
		c.Must(node.Kill())
		c.Must(os.RemoveAll(filepath.Join(node.Data, "ledger")))
	}
	c.Do("c", "restore", backup, "--config", c.Nodes("c")[0].Config())
	for _, node := range c.Nodes("") {
		c.Must(node.Restart())
	}
	c.Check(job)
	c.Check(c.Submit("b", rollup))
}
