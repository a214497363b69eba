package node_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

// These are stories of one fault each, on real processes. Faults at random
// moments are for the simulator and for `braid lab chaos`.

const rollup = "SELECT k, count(*) AS n, sum(v) AS total, max(note) AS note FROM t GROUP BY k"

// loadRows gives each site rows enough for several groups, with keys in common.
func loadRows(c *labtest.Cluster, table string, sites ...piece.Site) {
	for i, site := range sites {
		c.Load(site, table, fmt.Sprintf("SELECT range + %d AS k, range * 7 AS v, md5(range || '%s') AS note FROM range(40000)", i*10_000, site))
	}
}

func awaitHoldUp(t *testing.T, c *labtest.Cluster, at piece.Site, job *api.Job, words ...string) {
	t.Helper()
	client := c.At(at)
	labtest.Eventually(t, func() error {
		status, err := client.Status(c.Context(), job.Id)
		if err == nil && slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(status.Waiting, w) }) {
			err = fmt.Errorf("the job is %s and waiting for %q, want %q", status.Job.State.Word(), status.Waiting, words)
		}
		return err
	})
}

func wantFailure(t *testing.T, job *api.Job, words ...string) {
	t.Helper()
	if job.State.Word() != "failed" || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(job.Reason, w) }) {
		t.Fatalf("the job is %s because %q, want it failed with %q", job.State.Word(), job.Reason, words)
	}
}

// stored counts, for each file, the nodes of a site that keep it.
func stored(c *labtest.Cluster, site piece.Site) map[string]int {
	copies := map[string]int{}
	for _, n := range c.Nodes(string(site)) {
		paths, err := n.Stored()
		c.Must(err)
		for _, path := range paths {
			copies[filepath.Base(path)]++
		}
	}
	return copies
}

func TestADarkSiteHoldsUpOnlyTheJobsThatNeedIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "b", "c")
	loadRows(c, "near", "a", "b")
	back := c.Fault("kill: c")

	patient := c.Submit("a", rollup)
	hurried, err := c.At("b").Submit(c.Context(), &api.SubmitRequest{RequestId: rand.Text(), Sql: rollup, Deadline: durationpb.New(time.Second)})
	c.Must(err)
	c.Check(c.Submit("b", "SELECT k % 100 AS bucket, sum(v) AS total FROM near GROUP BY 1"))
	awaitHoldUp(t, c, "b", patient, "site c has been dark for")
	wantFailure(t, c.Wait(hurried), "deadline", "site c")

	back()
	c.Check(patient)
}

func TestAnotherSiteTakesOverFromADriverThatIsLostForGood(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(5, 1))
	loadRows(c, "t", "b", "c", "d")
	back := c.Fault("pause: d")
	job := c.Submit("a", rollup)
	awaitHoldUp(t, c, "b", job, "site d")
	c.Fault("kill: a")
	back()
	c.Check(job)
	if driver := c.Wait(job).Driver; driver == "a" {
		t.Errorf("the job was finished by the dead site")
	}
}

func TestOutputOutlivesEachSiteInTurn(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "b", "c")
	for _, lost := range []string{"a", "b", "c"} {
		job := c.Submit("a", rollup)
		c.Wait(job)
		back := c.Fault("kill: " + lost)
		c.Check(job)
		back()
	}
}

func TestOutputOutlivesEitherOfTwoSites(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 2))
	loadRows(c, "t", "a", "b")
	for _, lost := range []string{"a", "b"} { // one of them has the ledger's majority
		job := c.Submit("a", rollup)
		for _, site := range c.Sites {
			_, err := c.At(site.Name).Wait(c.Context(), job.Id, nil)
			c.Must(err)
		}
		back := c.Fault("kill: " + lost)
		c.CheckUnconfirmed(job)
		back()
	}
}

func TestOneOfTwoSitesConfirmsNothingAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1)) // a has the only vote
	loadRows(c, "t", "a")
	job := c.Submit("a", rollup)
	c.Wait(job)
	back := c.Fault("kill: b")
	c.Check(job) // what was confirmed stays so

	rows := filepath.Join(t.TempDir(), "rows.csv")
	c.Must(os.WriteFile(rows, []byte("n\n1\n"), 0o600))
	commands := [][]string{{"load", "u", rows}, {"sql", "CREATE VIEW v AS SELECT 1 AS n"}}
	var all sync.WaitGroup
	for _, command := range commands {
		all.Go(func() {
			if _, err := c.Braid(c.Context(), "a", append(command, "--patience", "1s")...); err == nil || !strings.Contains(err.Error(), "only one site has the record") {
				t.Errorf("%v gave %v while the other site was down", command, err)
			}
		})
	}
	all.Wait()
	if listed := c.Do("a", "jobs"); strings.Count(listed, "finished") != 1 {
		t.Errorf("only the first job may be shown as finished:\n%s", listed)
	}

	back()
	c.Do("a", commands[0]...)
	labtest.Eventually(t, func() error {
		if listed := c.Do("a", "jobs"); strings.Count(listed, "finished") != 2 {
			return fmt.Errorf("the statement has not finished:\n%s", listed)
		}
		return nil
	})
}

func TestWithoutTheMajorityOfTwoSitesAnOutputIsServedOnlyUnconfirmed(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1)) // a has the only vote
	job := c.Submit("a", "SELECT 42 AS n")
	c.Wait(job)
	c.Fault("kill: a")
	if printed, err := c.Braid(c.Context(), "b", "get", job.Id, "-", "--patience", "1s"); err == nil || !strings.Contains(err.Error(), "--unconfirmed") {
		t.Errorf("get printed %q and gave %v, want it to fail and name --unconfirmed", printed, err)
	}
	c.CheckUnconfirmed(job)
}

func TestASiteThatMissedADropServesTheOutputOnlyUnconfirmed(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 200, 20)
	loadRows(c, "t", "a")
	job := c.Submit("a", "SELECT count(*) AS n FROM t")
	c.Wait(job)
	out, err := c.At("a").Output(c.Context(), job.Id)
	c.Must(err)
	holder := piece.Site(out.Parts[0].Sites[0])
	other := piece.Site(out.Parts[0].Sites[1])
	c.Do(holder, "get", job.Id, "-")

	c.Fault("cut: " + string(holder))
	c.Do(other, "drop", job.Id)
	if printed, err := c.Braid(c.Context(), holder, "get", job.Id, "-", "--patience", "1s"); err == nil || !strings.Contains(err.Error(), "--unconfirmed") {
		t.Errorf("get printed %q and gave %v, want it to fail and name --unconfirmed", printed, err)
	}
	if printed := c.Do(holder, "get", job.Id, "-", "--unconfirmed"); printed != "n\n40000\n" {
		t.Errorf("get --unconfirmed printed %q", printed)
	}
}

func TestAJobGoesRoundACutLink(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 200, 20)
	loadRows(c, "t", "a", "b", "c")
	for _, cut := range []string{"link: [a, b], mbps: 0", "link: [c, a], mbps: 0, one_way: true"} {
		c.Fault(cut)
		c.Check(c.Submit("a", rollup))
		c.Fault(strings.Replace(cut, "mbps: 0", "mbps: 200", 1))
	}
}

func TestLostAndCorruptCopiesAreRestored(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 3))
	loadRows(c, "t", "a", "b")
	splits := stored(c, "a")
	restored := func() error {
		now := stored(c, "a")
		for split := range splits {
			if now[split] < 3 {
				return fmt.Errorf("split %s has %d copies", split, now[split])
			}
		}
		return nil
	}
	c.Fault("corrupt: a/1")
	c.Fault("corrupt: a/2")
	c.Check(c.Submit("b", rollup))
	c.Fault("wipe: a/2")()
	labtest.Eventually(t, restored)
	c.Check(c.Submit("a", rollup))
}

func TestAJobFailsAndNamesASplitWhoseEveryCopyIsGone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "c")
	var split string
	_, err := c.Nodes("c/0")[0].CorruptOnly(func(path string) bool {
		if cluster.IsParquet(path) {
			split = filepath.Base(path)
		}
		return split == filepath.Base(path)
	})
	c.Must(err)
	wantFailure(t, c.Wait(c.Submit("a", rollup)), split, "table t at c")
}

func TestASiteWithFullDisksIsGivenNoWork(t *testing.T) {
	t.Parallel()
	sites := append(labtest.Sites(2, 1), scenario.Site{Name: "strong", Nodes: 1, Cores: 8})
	if os.Geteuid() != 0 {
		t.Skip("giving a node a disk of its own takes root")
	}
	c := labtest.StartWith(t, cluster.Config{Sites: sites, MemoryDisks: true})
	loadRows(c, "t", "a", "b")
	c.Must(c.Nodes("strong")[0].Fill())
	c.Check(c.Submit("strong", rollup))
}

func TestNodesRestartOneByOneWithoutFailingAJob(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	loadRows(c, "t", "a", "b", "c")
	var jobs []*api.Job
	for _, node := range []string{"a/1", "b/0", "c/1", "a/0", "b/1", "c/0"} {
		jobs = append(jobs, c.Submit(piece.Node(node).Site(), rollup))
		c.Fault("kill: " + node)()
		c.Must(c.AwaitReady(c.Context()))
	}
	for _, job := range jobs {
		c.Check(job)
	}
}

func TestAJobWaitsForLateLogs(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	const day = "day=2027-01-04"
	c.Do("a", "declare", "t", "--sites", "a,b,c", "--seal-by", "day")
	loadRows(c, "t/"+day, "a")
	c.Do("a", "seal", "t", day)
	c.Do("c", "seal", "t", day)
	job := c.Submit("a", "SELECT count(*) AS n, sum(v) AS total FROM t WHERE day = DATE '2027-01-04'")
	awaitHoldUp(t, c, "c", job, "site b has not sealed "+day)

	loadRows(c, "t/"+day, "b")
	loadRows(c, "t/day=2027-01-05", "b") // begun and never sealed, but the filter excludes it
	c.Do("b", "seal", "t", day)
	c.Check(job)
}

func TestDisksReturnToInputAndKeptOutputs(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "b", "c")
	count := func() int { return len(stored(c, "a")) + len(stored(c, "b")) + len(stored(c, "c")) }
	awaitFiles := func(want int) {
		t.Helper()
		labtest.Eventually(t, func() error {
			if got := count(); got != want {
				return fmt.Errorf("the sites keep %d files, want %d", got, want)
			}
			return nil
		})
	}
	input := count()

	back := c.Fault("pause: c")
	cancelled := c.Submit("a", rollup)
	awaitHoldUp(t, c, "a", cancelled, "site c")
	c.Do("b", "cancel", cancelled.Id)
	back()
	awaitFiles(input)

	// Twins have the same bytes, so dropping one must spare the other's files.
	const sql = "SELECT k % 3 AS k, sum(v) AS total FROM t GROUP BY 1 ORDER BY 1"
	kept, dropped := c.Submit("a", sql), c.Submit("a", sql)
	c.Check(dropped)
	c.Do("c", "drop", dropped.Id)
	c.Wait(kept)
	awaitFiles(input + 2)
	c.Check(kept)
}

func TestAJobFailsIfItsInputIsAtASiteThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "c")
	c.Fault("kill: c")
	job := c.Submit("a", rollup)
	awaitHoldUp(t, c, "a", job, "site c has been dark for")
	c.Do("a", "remove", "c", "--force")
	wantFailure(t, c.Wait(job), "site c, which has been removed")
}
