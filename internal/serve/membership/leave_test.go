package membership_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

const (
	rows   = "SELECT range % 100 AS k, range AS v FROM range(5000)"
	rollup = "SELECT k, count(*) AS n, sum(v) AS s FROM t GROUP BY k"
)

// copies counts the nodes that keep each synced file of the owners whose ids start so.
func copies(c *labtest.Cluster, target, owner string, but piece.Node) map[string]int {
	counts := map[string]int{}
	for _, node := range c.Nodes(target) {
		files, _ := filepath.Glob(filepath.Join(node.Data, "store", "kept", owner+"*", "*"))
		for _, file := range files {
			if node.Name != but {
				counts[filepath.Base(file)]++
			}
		}
	}
	return counts
}

// whileJobsRun runs a command, and checks the jobs that were submitted during it.
func whileJobsRun(c *labtest.Cluster, site piece.Site, args ...string) {
	ended := make(chan error, 1)
	go func() {
		_, err := c.Braid(c.Context(), site, args...)
		ended <- err
	}()
	var jobs []*api.Job
	for len(ended) == 0 && len(jobs) < 20 {
		jobs = append(jobs, c.Wait(c.Submit(site, rollup)))
	}
	c.Must(<-ended)
	for _, job := range jobs {
		c.Check(job)
	}
}

func TestDrainingALeadLosesNoCopyAndNoJob(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 4))
	c.MayCrash = true // a removed node stops
	for i := range 4 {
		c.Load("a", "t", fmt.Sprint(rows, " WHERE range % 4 = ", i))
	}
	listed, err := c.At("a").Nodes(c.Context())
	c.Must(err)
	lead := listed.Nodes[slices.IndexFunc(listed.Nodes, func(n *api.Node) bool { return slices.Contains(n.Duties, "lead") })].Name
	if lead == "a/0" {
		lead = "a/1" // a/0 is the only signer
	}
	whileJobsRun(c, "a", "drain", lead)
	splits := copies(c, "a", "load-", piece.Node(lead))
	for file, count := range splits {
		if count < 3 || len(splits) != 2*4 { // each of four loads has a split and its list
			t.Errorf("without %s there are %d files, and %.8s has %d copies", lead, len(splits), file, count)
		}
	}
	c.Do("a", "remove", lead)
	c.Check(c.Submit("a", rollup))
}

func TestASiteHandsOverItsRowsAndOutputs(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.MayCrash = true
	c.Load("c", "t", rows)
	before := c.Submit("c", rollup)
	c.Check(before)

	obstacles, err := c.At("a").Drain(c.Context(), "c", "")
	if !strings.Contains(fmt.Sprint(obstacles), "it holds rows of [t]") {
		t.Fatalf("without an heir: got %q, %v", obstacles, err)
	}
	if err := c.At("a").Remove(c.Context(), "c", false); err == nil {
		t.Fatal("it was removed with its rows")
	}
	whileJobsRun(c, "a", "drain", "c", "--to", "b")
	c.Do("a", "remove", "c")
	c.Fault("kill: c")
	for _, site := range []string{"a", "b"} {
		if len(copies(c, site, before.Attempt, "")) == 0 {
			t.Errorf("%s has no copy of the output", site)
		}
	}
	c.Check(before)
	c.Check(c.Submit("a", rollup))
}

func TestASiteIsNotRemovedOnTheWordOfAManifest(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(4, 1))
	c.MayCrash = true
	c.Load("a", "t", rows)
	job := c.Submit("a", rollup)
	c.Check(job)
	holderBut := func(but ...string) string {
		output, err := c.At("a").Output(c.Context(), job.Id)
		c.Must(err)
		return slices.DeleteFunc(output.Parts[0].Sites, func(site string) bool { return slices.Contains(but, site) })[0]
	}
	leaving := holderBut("a")
	c.Do("a", "drain", leaving)

	// The manifest now names two sites that stay, but one of them has nothing to show.
	back := c.Fault("kill: " + holderBut("a", leaving))
	if err := c.At("a").Remove(c.Context(), leaving, false); err == nil || !strings.Contains(err.Error(), "outputs still to be copied: 1") {
		t.Fatalf("removing %s: got %v", leaving, err)
	}
	back()
	c.Do("a", "drain", leaving)
	c.Do("a", "remove", leaving)
	c.Check(job)
}

func TestASiteThatIsLostForGoodCanBeGivenUp(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "t", rows)
	c.Load("c", "t", rows)
	c.Fault("kill: c")
	if err := c.At("a").Remove(c.Context(), "b", true); err == nil || !strings.Contains(err.Error(), "the ledger would be left with") {
		t.Fatalf("removing one of the last two voters: got %v", err)
	}
	c.Do("a", "remove", "c", "--force")
	c.Data = c.Data[:1]
	c.Check(c.Submit("a", rollup))
}

func TestAJobThatWaitsForASecondCopyOutlivesThatSite(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 3))
	c.MayCrash = true
	c.Load("a", "t", rows)
	c.Do("a", "drain", "b") // so that the ledger does not need it
	c.Fault("kill: b")
	job := c.Submit("a", rollup)
	labtest.Eventually(t, func() error {
		if status := c.Do("a", "status", job.Id); !strings.Contains(status, "second") {
			return fmt.Errorf("its status is %s", status)
		}
		return nil
	})
	c.Do("a", "remove", "b", "--force")
	c.Check(job)
}

func TestADrainingSiteIsGivenNoOutput(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("c", "t", "SELECT hash(range) AS k FROM range(300_000)")
	_, err := c.At("a").Drain(c.Context(), "c", "")
	c.Must(err)
	for _, placement := range []string{"priced", "matching", "single", "hash"} {
		// Until the driver has heard of the drain, c is the cheapest place for every part.
		labtest.Eventually(t, func() error {
			job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: "FROM t ORDER BY k", Placement: placement})
			c.Must(err)
			c.Check(job)
			output, err := c.At("a").Output(c.Context(), job.Id)
			if slices.ContainsFunc(output.GetParts(), func(p *api.Part) bool { return slices.Contains(p.Sites, "c") }) {
				return fmt.Errorf("under %s, the parts are %v", placement, output.Parts)
			}
			return err
		})
	}
}

// The heir has the same bytes on both its nodes already, but for a load that may be dropped at any time.
func TestRowsMoveOnlyWhenTheHeirKeepsEveryCopyForThem(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 2))
	c.Load("a", "twin", rows)
	c.Load("b", "t", rows)
	for moving := true; moving; time.Sleep(50 * time.Millisecond) {
		obstacles, err := c.At("a").Drain(c.Context(), "b", "a")
		c.Must(err)
		moving = strings.Contains(fmt.Sprint(obstacles), "still to be moved")
	}
	kept := slices.Collect(maps.Values(copies(c, "a", "load-", "")))
	if len(kept) != 2 || slices.Min(kept) < 4 {
		t.Errorf("two loads of one split, and its list, should be on two nodes each, and the copies are %v", kept)
	}
}

// The lead's repair may be busy with a lost disk for longer than a drain can wait.
func TestAnHeirDoesNotLeaveItsCopiesToTheRepair(t *testing.T) {
	t.Parallel()
	const loads = 4
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(2, 3), Env: []string{"BRAID_LOG=debug"}})
	for i := range loads {
		c.Load("b", "t", fmt.Sprintf("%s WHERE range %% %d = %d", rows, loads, i))
	}
	for moving := true; moving; time.Sleep(50 * time.Millisecond) {
		obstacles, err := c.At("a").Drain(c.Context(), "b", "a")
		c.Must(err)
		moving = strings.Contains(fmt.Sprint(obstacles), "still to be moved")
	}
	repaired := 0
	for _, n := range c.Nodes("a") {
		repaired += strings.Count(n.LogTail(math.MaxInt), "msg=task op=copy owner=load-")
	}
	if repaired >= 2*loads {
		t.Errorf("the repair made %d copies, and %d splits lacked two each", repaired, loads)
	}
	if kept := slices.Collect(maps.Values(copies(c, "a", "load-", ""))); len(kept) < loads || slices.Min(kept) < 3 {
		t.Errorf("every file should be on three nodes, and the copies are %v", kept)
	}
}

func TestAMoveThatTheHeirHasGivenUpIsBegunAgain(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	c.Load("c", "t", rows)
	logSays := func(site, words string) {
		labtest.Eventually(t, func() error {
			if !slices.ContainsFunc(c.Nodes(site), func(n *cluster.Node) bool { return strings.Contains(n.LogTail(1000), words) }) {
				return fmt.Errorf("no node of %s has logged %q", site, words)
			}
			return nil
		})
	}
	restart := c.Fault("kill: a/1") // so that the move cannot end; this node alone has no vote
	_, err := c.At("a").Drain(c.Context(), "c", "a")
	c.Must(err)
	labtest.Eventually(t, func() error {
		if len(copies(c, "a", "load-", "")) == 0 {
			return errors.New("nothing has reached the heir")
		}
		return nil
	})
	resume := c.Fault("pause: c")
	c.Do("a", "policy", "--idle-load", "10s")
	logSays("a", "giving up a load whose loader has gone")
	resume()
	logSays("c", "site a has given the move up")
	restart()
	c.Do("a", "drain", "c", "--to", "a")
	c.Fault("kill: c")
	c.Check(c.Submit("a", rollup))
}

// The heir takes seconds to copy each load, and here it cannot. A site with a load for every hour must not wait for each in turn.
func TestSmallLoadsLeaveWithoutWaitingForEachOther(t *testing.T) {
	t.Parallel()
	const loads = 12
	c := labtest.Start(t, labtest.Sites(3, 2))
	for i := range loads {
		c.Load("c", "t", fmt.Sprintf("%s WHERE range %% %d = %d", rows, loads, i))
	}
	drain := func() string {
		obstacles, err := c.At("a").Drain(c.Context(), "c", "b")
		c.Must(err)
		return fmt.Sprint(obstacles)
	}
	back := c.Fault("kill: b/1")
	drain()
	labtest.Eventually(t, func() error {
		if arrived := len(copies(c, "b", "load-", "")); arrived < loads {
			return fmt.Errorf("%d of %d loads have reached the heir", arrived, loads)
		}
		return nil
	})
	if obstacles := drain(); !strings.Contains(obstacles, "still to be moved") {
		t.Fatalf("the rows moved to a single node; the obstacles are %s", obstacles)
	}
	back()
	c.Do("a", "drain", "c", "--to", "b")
	c.Fault("kill: c")
	c.Check(c.Submit("a", rollup))
}

// Only a part of the load moves, since its other partition was replaced. A revert leaves a load without splits to move too.
func TestADrainMovesOrGivesUpOnlyItsOwnSitesRows(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, labtest.Sites(3, 1)), t.TempDir()
	for path, n := range map[string]int{"old/day=1": 1, "old/day=2": 10, "new/day=1": 100, "wrong/day=2": 1000} {
		c.Must(oracle.Write(filepath.Join(dir, path, "rows.parquet"), fmt.Sprint("SELECT ", n, " AS n")))
	}
	c.Do("c", "load", "moved", dir+"/old")
	c.Do("c", "load", "moved", "--replace", dir+"/new")
	wrong := c.Do("c", "load", "moved", "--replace", dir+"/wrong")
	c.Do("c", "revert", "moved", regexp.MustCompile(`load-\w+-\w+`).FindString(wrong))
	c.Load("a", "t", rows)
	c.Load("c", "t", rows)
	obstacles, err := c.At("a").Drain(c.Context(), "c", "")
	if c.Must(err); !strings.Contains(fmt.Sprint(obstacles), "`braid drop --table TABLE --site c`") {
		t.Fatalf("the obstacles are %v", obstacles)
	}
	c.Do("a", "drop", "--table", "t", "--site", "c")
	c.Do("a", "drain", "c", "--to", "b")
	c.Data = c.Data[:1]
	c.Check(c.Submit("a", rollup))

	c.Do("b", "load", "moved", dir+"/new")
	if said := c.Do("b", "load", "moved", dir+"/old"); !strings.Contains(said, "nothing to load") {
		t.Errorf("the heir took the replaced file again: %s", said)
	}
	if got := c.Do("a", "sql", "SELECT sum(n) AS n FROM moved"); got != "n\n110\n" {
		t.Errorf("the answer is %q", got)
	}
}

// A copy that stays was made after its site had given one up, and so could be taken by a late deletion. The
// drain must have it read, which fences that out. Here it is spoilt, to show whether it was.
func TestADrainReadsTheCopyOfASiteThatOnceGaveItUp(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.MayCrash = true
	c.Load("a", "t", rows)
	job := c.Submit("a", rollup)
	c.Check(job)
	var part *api.Part
	awaitHolders := func(count int) {
		labtest.Eventually(t, func() error {
			output, err := c.At("a").Output(c.Context(), job.Id)
			if c.Must(err); len(output.Parts[0].Sites) != count {
				return fmt.Errorf("the part is at %v", output.Parts[0].Sites)
			}
			part = output.Parts[0]
			return nil
		})
	}
	named := func() (holder, other string) {
		if awaitHolders(2); slices.Contains(part.Sites, "b") {
			return "b", "c"
		}
		return "c", "b"
	}
	first, _ := named()
	c.Do("a", "drain", first)
	c.Do("a", "drain", first, "--undo")
	leaving, former := named() // either may have given up the third copy
	c.Do("a", "drain", leaving)

	path := filepath.Join(c.Nodes(former)[0].Data, "store", "kept", job.Attempt, fmt.Sprintf("%x", part.File.Hash))
	spoilt, err := os.OpenFile(path, os.O_WRONLY, 0)
	c.Must(err)
	_, err = spoilt.WriteString("spoilt")
	c.Must(errors.Join(err, spoilt.Close()))
	if err := c.At("a").Remove(c.Context(), leaving, false); err == nil || !strings.Contains(err.Error(), "outputs still to be copied: 1") {
		t.Fatalf("removing %s: got %v", leaving, err)
	}
	c.Do("a", "drain", leaving)
	c.Do("a", "remove", leaving)
	c.Check(job)
}

// rot spoils a node's synced files of the owners whose ids start so. It needs the scrub to be between two passes, so
// that only a removal's own reading finds them. If the scrub does, they are replaced all the same, and nothing is lost.
func rot(c *labtest.Cluster, node, owner string) {
	files, _ := filepath.Glob(filepath.Join(c.Nodes(node)[0].Data, "store", "kept", owner+"*", "*"))
	if len(files) == 0 {
		c.Must(fmt.Errorf("%s has no file of %s", node, owner))
	}
	for _, path := range files {
		spoilt, err := os.OpenFile(path, os.O_WRONLY, 0)
		c.Must(err)
		_, err = spoilt.WriteString("spoilt")
		c.Must(errors.Join(err, spoilt.Close()))
	}
}

func TestANodeIsNotRemovedOnTheWordOfARottenCopy(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	c.MayCrash = true
	c.Load("b", "t", rows)
	c.Do("a", "drain", "b/1")
	rot(c, "b/0", "load-")
	labtest.Eventually(t, func() error { return c.At("a").Remove(c.Context(), "b/1", false) })
	c.Fault("kill: b/1")
	c.Check(c.Submit("a", rollup))
}

func TestANodeThatIsDownWithTheLastCopyIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	c.MayCrash = true
	c.Load("b", "t", rows)
	back := c.Fault("kill: b/1")
	c.Fault("wipe: b/0")()
	labtest.Eventually(t, func() error {
		obstacles, err := c.At("a").Drain(c.Context(), "b/1", "")
		if err == nil && len(obstacles) == 0 {
			t.Fatal("it is drained")
		} else if !strings.Contains(fmt.Sprint(obstacles), "last sound copy of files of table t") {
			return fmt.Errorf("the drain says %v, %v", obstacles, err)
		}
		return nil
	})
	if c.At("a").Remove(c.Context(), "b/1", false) == nil {
		t.Fatal("it was removed")
	}
	back()
	c.Do("a", "drain", "b/1")
	c.Do("a", "remove", "b/1")
	c.Check(c.Submit("a", rollup))
}

func TestASiteIsNotRemovedOnTheWordOfARottenCopy(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.MayCrash = true
	c.Load("a", "t", rows)
	job := c.Submit("a", rollup)
	c.Check(job)
	output, err := c.At("a").Output(c.Context(), job.Id)
	c.Must(err)
	leaving := slices.Max(output.Parts[0].Sites)
	c.Do("a", "drain", leaving)
	rot(c, "a", job.Attempt)
	if err := c.At("a").Remove(c.Context(), leaving, false); err != nil && !strings.Contains(err.Error(), "outputs still to be copied: 1") {
		t.Fatal(err)
	}
	c.Do("a", "drain", leaving)
	c.Do("a", "remove", leaving)
	part, err := os.ReadFile(filepath.Join(c.Nodes("a")[0].Data, "store", "kept", job.Attempt, fmt.Sprintf("%x", output.Parts[0].File.Hash)))
	if err != nil || strings.HasPrefix(string(part), "spoilt") {
		t.Errorf("%s has gone, and a has no sound copy (%v)", leaving, err)
	}
}

func TestASiteIsNotRemovedOnTheWordOfARottenEnvironment(t *testing.T) {
	t.Parallel()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true})
	c.MayCrash = true
	packages := t.TempDir()
	c.Must(os.WriteFile(filepath.Join(packages, "rates.py"), []byte("RATE = 3\n"), 0o600))
	small := client.Environment{Name: "rates", Python: "3.11", Packages: packages}
	_, err := client.Environments{Client: c.At("c")}.Add(c.Context(), small)
	c.Must(err)
	c.Do("a", "drain", "c")
	rot(c, "a", "environment-")
	rot(c, "b", "environment-")
	labtest.Eventually(t, func() error { return c.At("a").Remove(c.Context(), "c", false) })
	for _, site := range []string{"a", "b"} {
		chunks, _ := filepath.Glob(filepath.Join(c.Nodes(site)[0].Data, "store", "kept", "environment-*", "*"))
		isBad := func(path string) bool {
			chunk, err := os.ReadFile(path)
			return err != nil || strings.HasPrefix(string(chunk), "spoilt")
		}
		if len(chunks) == 0 || slices.ContainsFunc(chunks, isBad) {
			t.Errorf("c has gone, and %s has no sound copy among %v", site, chunks)
		}
	}
}

func TestACommandThatWaitsForADrainDoesNotBeginItAgain(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("c", "t", rows)
	ended := make(chan error, 1)
	go func() {
		_, err := c.Braid(c.Context(), "a", "drain", "c")
		ended <- err
	}()
	labtest.Eventually(t, func() error {
		_, err := c.At("a").DrainObstacles(c.Context(), "c")
		return err
	})
	c.Do("b", "drain", "c", "--undo")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "was undone") {
		t.Errorf("the waiting command gave %v", err)
	}
}

func TestALoadIsNotConfirmedWhileOnlyADrainingNodeHasIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 2))
	c.Do("a", "drain", "b/1")
	back := c.Fault("kill: b/0")
	c.Do("b", "sql", "SELECT 1") // so that b/1 leads, and the site has stopped waiting for b/0
	path := filepath.Join(t.TempDir(), "rows.csv")
	c.Must(os.WriteFile(path, []byte("k,v\n1,2\n"), 0o600))
	ended := make(chan error, 1)
	go func() {
		_, err := c.Braid(c.Context(), "b", "load", "t", path)
		ended <- err
	}()
	labtest.Eventually(t, func() error {
		if len(copies(c, "b/1", "load-", "")) < 2 {
			return errors.New("b/1 has yet to store the split and its list")
		}
		return nil
	})
	select {
	case err := <-ended:
		t.Fatalf("the load did not wait for the node that stays: %v", err)
	case <-time.After(3 * time.Second):
	}
	back()
	c.Must(<-ended)
	if len(copies(c, "b/0", "load-", "")) < 2 {
		t.Error("the load is confirmed, and b/0 lacks its files")
	}
}

func TestASiteThatIsRemovedByForceDoesNotPassForDrained(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("c", "t", rows)
	ended := make(chan error, 1)
	go func() {
		_, err := c.Braid(c.Context(), "a", "drain", "c") // without an heir, its rows stay
		ended <- err
	}()
	labtest.Eventually(t, func() error {
		_, err := c.At("a").DrainObstacles(c.Context(), "c")
		return err
	})
	c.MayCrash = true                                                                       // a removed node stops
	labtest.Eventually(t, func() error { return c.At("b").Remove(c.Context(), "c", true) }) // its vote may be moving
	_, again := c.Braid(c.Context(), "b", "drain", "c")
	for _, err := range []error{<-ended, again} {
		if err == nil || !strings.Contains(err.Error(), "removed with --force") {
			t.Errorf("the drain gave %v", err)
		}
	}
}
