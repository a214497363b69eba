package keep_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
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
	c.Do(third, "get", job.Id, filepath.Join(t.TempDir(), "out"), "--unconfirmed")
}

func awaitHolders(t *testing.T, c *labtest.Cluster, at piece.Site, job *api.Job, want ...piece.Site) {
	t.Helper()
	labtest.Eventually(t, func() error {
		if sites := holders(c, at, job); fmt.Sprint(sites) != fmt.Sprint(want) {
			return fmt.Errorf("the part is at %v, want %v", sites, want)
		}
		return nil
	})
}

func awaitWords(t *testing.T, c *labtest.Cluster, at piece.Site, pattern string, args ...string) {
	t.Helper()
	labtest.Eventually(t, func() error {
		if printed, err := c.Braid(c.Context(), at, args...); !regexp.MustCompile(pattern).MatchString(fmt.Sprint(printed, err)) {
			return fmt.Errorf("braid %v does not say %q, but %s (%v)", args, pattern, printed, err)
		}
		return nil
	})
}

func TestADarkSiteIsWaitedForAndASurplusCopyIsDeleted(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, first, second := finish(t, c)
	restart := c.Fault("kill: " + string(first))
	third := slices.DeleteFunc(c.SitesUp(), func(s piece.Site) bool { return s == second })[0]

	// The hours are counted from when a keeper noticed, so one has been through some rounds by then.
	awaitWords(t, c, second, `(?s)without `+string(first)+`, 1 file can be reached at only one site.*waits for a return until .* \(in 3h59m5[0-3]s|in 3h59m[0-4]?[0-9]s|in 3h5[0-8]m`, "status", job.Id)
	awaitWords(t, c, third, `(?s)1 output is short of copies.*`+job.Id+`.*waits for a return until`, "doctor")
	awaitFiles(t, c, string(third), job.Attempt, 0)
	awaitWords(t, c, third, "answers, so it is not lost", "lost", string(second))
	c.Do(third, "lost", string(first))
	awaitHolders(t, c, third, job, first, second, third)
	if status := c.Do(second, "status", job.Id); strings.Contains(status, "short of copies") {
		t.Errorf("with two live copies the status is %s", status)
	}

	old, err := c.At(third).Output(c.Context(), job.Id)
	c.Must(err)
	c.Must(c.At(third).Save(c.Context(), old, filepath.Join(t.TempDir(), "out"))) // so that its node remembers this manifest
	restart()
	awaitHolders(t, c, third, job, first, second)
	awaitFiles(t, c, string(third), job.Attempt, 0)
	c.Must(c.At(third).Save(c.Context(), old, filepath.Join(t.TempDir(), "out")))

	// The site that deleted its copy takes one again. The site that returns has a spoiled copy,
	// which nobody knows until it is read, and for which no sound one may be given up.
	c.Do(second, "policy", "--dark-site", "1s")
	restart = c.Fault("kill: " + string(first))
	awaitHolders(t, c, third, job, first, second, third)
	_, err = c.Nodes(string(first))[0].Corrupt()
	c.Must(err)
	restart()
	awaitHolders(t, c, third, job, first, second)
	for _, site := range []piece.Site{first, second} {
		part, err := os.ReadFile(filepath.Join(c.Nodes(string(site))[0].Data, "store", "kept", job.Attempt, fmt.Sprintf("%x", old.Parts[0].File.Hash)))
		if sum := sha256.Sum256(part); err != nil || !bytes.Equal(sum[:], old.Parts[0].File.Hash) {
			t.Errorf("the third copy was dropped, and that at %s is not sound (%v)", site, err)
		}
	}
	awaitFiles(t, c, string(third), job.Attempt, 0)
}

func TestAWipedSiteGetsItsPartsBack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, first, _ := finish(t, c)
	c.Fault("wipe: " + string(first))()
	awaitFiles(t, c, string(first), job.Attempt, 1)
}

func TestACopyThatNoManifestNamesIsDeleted(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	job, first, second := finish(t, c)
	third := slices.DeleteFunc(c.SitesUp(), func(s piece.Site) bool { return s == first || s == second })[0]
	kept := func(site piece.Site) string {
		return filepath.Join(c.Nodes(string(site))[0].Data, "store", "kept", job.Attempt)
	}
	restart := c.Fault("kill: " + string(third))
	c.Must(os.CopyFS(kept(third), os.DirFS(kept(first))))
	restart()
	awaitFiles(t, c, string(third), job.Attempt, 0)
	awaitHolders(t, c, third, job, first, second)
	awaitFiles(t, c, "", job.Attempt, 2)
}

func TestAManifestsFileIsRepairedAndNeverReadsAsEmpty(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "t", "SELECT range % 10 AS k FROM range(1000)")
	var name strings.Builder // of a column, which makes the manifest too large for the ledger
	for range 600 {
		name.WriteString(rand.Text())
	}
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Name: "wide", Sql: fmt.Sprintf("SELECT k, count(*) AS c%s FROM t GROUP BY k", &name)})
	c.Must(err)
	c.Check(job)
	awaitFiles(t, c, "", job.Attempt, 4)
	sites := holders(c, "a", job)
	wiped := sites[slices.IndexFunc(sites, func(site string) bool { return site != "a" })]
	c.Fault("wipe: " + wiped)()
	awaitFiles(t, c, wiped, job.Attempt, 2)
	if reader := c.Wait(c.Submit("c", "SELECT k FROM wide")); reader.Rows != 10 {
		t.Errorf("a job that reads it has %d rows: %s", reader.Rows, reader.Reason)
	}

	out, err := c.At("a").Output(c.Context(), job.Id)
	c.Must(err)
	c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Kill))
	for _, node := range c.Nodes("") {
		files, _ := filepath.Glob(filepath.Join(node.Data, "store", "kept", job.Attempt, "*"))
		for _, file := range files {
			if filepath.Base(file) != fmt.Sprintf("%x", out.Parts[0].File.Hash) {
				c.Must(os.Remove(file))
			}
		}
	}
	c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Restart))
	awaitWords(t, c, "b", "no copy of its manifest can be read", "get", "--patience", "2s", job.Id, filepath.Join(t.TempDir(), "out"))
	awaitWords(t, c, "b", "lacks 1 part", "doctor")
	awaitFiles(t, c, "", job.Attempt, 2)

	t.Log("such an output holds a drain up by name, and can be dropped")
	leaving := out.Parts[0].Sites[slices.IndexFunc(out.Parts[0].Sites, func(site string) bool { return site != "a" })]
	labtest.Eventually(t, func() error {
		if obstacles, err := c.At("a").Drain(c.Context(), leaving, ""); !strings.Contains(fmt.Sprint(obstacles), "that of job "+job.Id) {
			return fmt.Errorf("the obstacles are %v, %v", obstacles, err)
		}
		return nil
	})
	c.Do("a", "drop", "--patience", "20s", "wide")
	c.Do("a", "drain", leaving)
	awaitFiles(t, c, "", job.Attempt, 0)
}

func TestADownloadResumesWhenItsPartsAreBack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 1))
	const sql = "SELECT k, max(v) FROM t GROUP BY k"
	c.Load("a", "t", "SELECT range AS k, hash(range) AS v FROM range(200000)")
	job := c.Wait(c.Submit("a", sql))
	out, err := c.At("a").Output(c.Context(), job.Id)
	c.Must(err)
	node, dir := c.Nodes("a")[0], t.TempDir()
	// The node loses one part of several, and later all but that one.
	aside := func(parts []*api.Part, from, to string) {
		c.Must(node.Kill())
		for _, part := range parts {
			c.Must(os.Rename(filepath.Join(from, fmt.Sprintf("%x", part.File.Hash)), filepath.Join(to, fmt.Sprintf("%x", part.File.Hash))))
		}
		c.Must(node.Restart())
	}
	kept, drawer, last := filepath.Join(node.Data, "store", "kept", job.Attempt), t.TempDir(), len(out.Parts)-1
	aside(out.Parts[last:], kept, drawer)
	awaitWords(t, c, "a", fmt.Sprintf("(?s)read part %d .*no live node.*again to resume", last), "get", "--patience", "3s", job.Id, filepath.Join(dir, "rows.parquet"))
	aside(out.Parts[last:], drawer, kept)
	aside(out.Parts[:last], kept, drawer)
	c.Do("a", "get", job.Id, filepath.Join(dir, "rows.parquet"))
	c.Must(oracle.Check(c.Data, sql, dir, oracle.AnyOrder))
	if left, _ := os.ReadDir(dir); len(left) != 1 || last == 0 {
		t.Errorf("%v is left, of %d parts", left, last+1)
	}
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
