package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

const (
	yesterday = "day=2024-03-01"
	today     = "day=2024-03-02"
	ofToday   = "SELECT count(*) AS n, sum(v) AS total FROM t WHERE day = '2024-03-02'"
)

func thousandRows(site piece.Site, day string) string {
	return fmt.Sprintf("SELECT range AS v, '%s %s' AS note FROM range(1000)", site, day)
}

func TestAJobWaitsForASiteThatIsDarkWhileOthersLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	for _, site := range []piece.Site{"a", "b", "c"} {
		c.Load(site, "t/"+yesterday, thousandRows(site, yesterday))
	}
	back := c.Fault("pause: c")
	dir := filepath.Join(t.TempDir(), "t")
	file := filepath.Join(dir, today, "rows.parquet")
	c.Must(oracle.Write(file, thousandRows("c", today)))
	ctx, loaded := c.Context(), make(chan error, 1)
	go func() {
		_, err := c.Braid(ctx, "c", "load", "t", dir, "--patience", "0")
		loaded <- err
	}()
	c.Load("a", "t/"+today, thousandRows("a", today))
	c.Load("b", "t/"+today, thousandRows("b", today))

	job, unfiltered := c.Submit("a", ofToday), c.Submit("b", "SELECT count(*) AS n FROM t")
	awaitHoldUp(t, c, "b", job, "site c has not loaded "+today)
	awaitHoldUp(t, c, "a", unfiltered, "site c has not loaded "+today)

	// The remedy works while the site is dark, though it holds older rows of the table.
	labtest.Eventually(t, func() error { // a job that is pinned before the darkness is known waits for the site
		partial, err := c.At("a").Submit(ctx, &api.SubmitRequest{Sql: "SELECT count(*) AS n FROM t", AllowPartial: true})
		c.Must(err)
		status, err := c.At("a").Status(ctx, partial.Id)
		for c.Must(err); status.Job.State == api.State_WAITING && len(status.Stages) == 0; c.Must(err) {
			status, err = c.At("a").Status(ctx, partial.Id)
		}
		if why := status.Job.Shortfalls(); !strings.Contains(why, "none of its rows were read") {
			return fmt.Errorf("the job runs without %q", why)
		}
		c.Wait(partial)
		if got := c.Do("b", "get", partial.Id, "-"); got != "n\n4000\n" {
			t.Fatalf("got %q, want both days of a and b", got)
		}
		return nil
	})

	back()
	c.Must(<-loaded)
	c.Data = append(c.Data, scenario.Folder{Site: "c", Table: "t", Dir: dir, Files: []string{file}})
	for _, job := range []*api.Job{job, unfiltered} {
		if c.Check(job); len(c.Wait(job).Partial) > 0 {
			t.Errorf("%s is marked as partial", job.Sql)
		}
	}
}

// failInTheDark has a load into a day give up at c, while c cannot reach the ledger. It returns what brings the other sites back from their fault.
func failInTheDark(t *testing.T, c *labtest.Cluster, fault, day string) (back func()) {
	dir := filepath.Join(t.TempDir(), "t")
	c.Must(os.MkdirAll(filepath.Join(dir, day), 0o700))
	c.Must(os.WriteFile(filepath.Join(dir, day, "more.csv.gz"), []byte("not compressed"), 0o600))
	backA, backB := c.Fault(fault+": a"), c.Fault(fault+": b")
	if _, err := c.Braid(c.Context(), "c", "load", "t", dir, "--patience", "10s"); err == nil || strings.Contains(err.Error(), "could not be recorded") {
		t.Fatalf("the load said: %v", err)
	}
	return func() { backA(); backB() }
}

func TestALoadThatFailsWhileItsSiteIsCutOffHoldsJobsAndSealsEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("c", "t/"+today, thousandRows("c", today))
	back := failInTheDark(t, c, "pause", today)
	restart := c.Fault("kill: c")
	back()
	restart()
	if _, err := c.Braid(c.Context(), "c", "seal", "t", today); !strings.Contains(fmt.Sprint(err), "--despite-failure") {
		t.Errorf("the seal said: %v", err)
	}
	job := c.Submit("a", ofToday)
	awaitHoldUp(t, c, "a", job, "site c gave up a load of "+today)
	c.Do("c", "forgo", "t", today)
	c.Check(job)
}

func TestAJobThatWasPinnedBeforeASiteCouldTellOfItsFailedLoadStartsAgainAndWaits(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	const earlier = "day=2024-02-29"
	for _, day := range []string{earlier, yesterday, today} {
		c.Load("c", "t/"+day, thousandRows("c", day))
	}
	back := failInTheDark(t, c, "kill", yesterday) // a paused voter may find the debt in its socket when it wakes
	restart := c.Fault("kill: c")
	back()
	job, other := c.Submit("a", "SELECT count(*) FROM t WHERE day = '2024-03-01'"), c.Submit("a", "SELECT count(*) FROM t WHERE day = '2024-02-29'")
	if job.Reason != "" {
		t.Fatalf("the job has no pin, so this test shows nothing: %s", job.Reason)
	}
	restart()
	awaitHoldUp(t, c, "a", job, "site c gave up a load of "+yesterday)
	if c.Check(other); len(c.Wait(other).Warnings) > 0 {
		t.Errorf("a job on another day was warned of %q", c.Wait(other).Warnings)
	}
}

// M680: the job has pinned the old rows by the time that it hears of their replacement.
func TestAJobReadsAReplacementThatACutOffSiteTellsOfLate(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, labtest.Sites(3, 1)), t.TempDir()
	c.Must(os.WriteFile(filepath.Join(dir, "x.csv"), []byte("n\n1\n"), 0o600))
	c.Do("c", "load", "t", dir)
	c.Must(os.WriteFile(filepath.Join(dir, "x.csv"), []byte("n\n20\n"), 0o600))
	backA, backB := c.Fault("kill: a"), c.Fault("kill: b")
	if _, err := c.Braid(c.Context(), "c", "load", "t", dir, "--replace", "--patience", "5s"); err == nil {
		t.Fatal("the replacement succeeded without the ledger")
	}
	restart := c.Fault("kill: c")
	backA()
	backB()
	job := c.Submit("a", "SELECT sum(n) AS n FROM t")
	awaitHoldUp(t, c, "a", job, "site c has been dark")
	if status := c.Do("a", "status", job.Id); !strings.Contains(status, "is waiting") {
		t.Errorf("before c has answered, %s", status)
	}
	restart()
	awaitHoldUp(t, c, "a", job, "site c gave up a load")
	c.Do("c", "load", "t", dir, "--replace")
	if ended := c.Wait(job); ended.State != api.State_FINISHED || len(ended.Warnings) > 0 {
		t.Fatalf("the job is %s: %s %q", ended.State.Word(), ended.Reason, ended.Warnings)
	}
	if got := c.Do("a", "get", job.Id, "-"); got != "n\n20\n" {
		t.Errorf("got %q, want the replacement's rows", got)
	}
}

func TestAJobWaitsForADeclaredSiteWhoseFirstLoadFailedInTheDark(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("a", "t/"+today, thousandRows("a", today))
	c.Do("a", "declare", "t", "--sites", "a,c", "--irregular")
	back := failInTheDark(t, c, "kill", today) // a paused voter may find c's debt in its socket when it wakes
	restart := c.Fault("kill: c")
	back()
	job := c.Submit("a", ofToday)
	hurried, err := c.At("b").Submit(c.Context(), &api.SubmitRequest{Sql: ofToday, Deadline: durationpb.New(time.Second)})
	c.Must(err)
	awaitHoldUp(t, c, "a", job, "site c has yet to say")
	wantFailure(t, c.Wait(hurried), "deadline", "site c")
	restart()
	awaitHoldUp(t, c, "a", job, "site c gave up a load of "+today)
	c.Do("c", "forgo", "t")
	c.Check(job)
}

// beginLoad opens a load of one file without rows, and keeps it open.
func beginLoad(c *labtest.Cluster, site piece.Site, file, partition string) *client.Load {
	id := piece.Name(file)
	load, err := c.At(site).BeginLoad(c.Context(), &api.BeginLoadRequest{Table: "t", Sources: []*api.Source{{Id: id[:], Partition: partition}}})
	c.Must(err)
	go load.Hold(c.Context())
	return load
}

func TestForgoGivesUpAKilledLoadButNotOneThatIsRunning(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	c.Load("c", "t/"+yesterday, thousandRows("c", yesterday))
	c.Load("c", "t/"+today, thousandRows("c", today))
	c.Do("a", "policy", "--idle-load", "1h")
	id := piece.Name("killed")
	_, err := c.At("c").BeginLoad(c.Context(), &api.BeginLoadRequest{Table: "t", Sources: []*api.Source{{Id: id[:], Partition: today}}})
	c.Must(err)
	beginLoad(c, "c", "running", yesterday)
	job := c.Submit("a", ofToday)
	awaitHoldUp(t, c, "a", job, "site c is still loading "+today)
	c.Do("c", "forgo", "t")
	c.Check(job)
	awaitHoldUp(t, c, "a", c.Submit("a", "SELECT count(*) FROM t"), "site c is still loading "+yesterday+" of")
}

func TestAJobWaitsForTheLoadsThatBeganBeforeIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	for _, day := range []string{yesterday, today} {
		c.Load("a", "t/"+day, thousandRows("a", day))
		c.Load("b", "t/"+day, thousandRows("b", day))
	}
	first := beginLoad(c, "b", "first", today)
	job := c.Submit("c", ofToday)
	awaitHoldUp(t, c, "a", job, "site b is still loading "+today)
	c.Check(c.Submit("a", "SELECT count(*) FROM t WHERE day = '2024-03-01'"))

	// The load is given up. Other files do not make up for it, and the job's next driver knows of it.
	c.Must(first.Abort(c.Context()))
	c.Load("b", "t/"+today, thousandRows("b", "later"))
	restart := c.Fault("kill: c")
	awaitHoldUp(t, c, "a", job, "site b gave up a load of "+today)
	restart()

	// The same files do make up for it. Loads that began after the job do not hold it, however many.
	again := beginLoad(c, "b", "first", today)
	beginLoad(c, "a", "never ends", today)
	loading, stop := context.WithCancel(c.Context())
	defer stop()
	for _, site := range []piece.Site{"a", "b"} {
		go loadWithoutPause(loading, c.At(site))
	}
	c.Must(again.Commit(c.Context(), again.Columns, nil))
	c.Check(job)
}

func loadWithoutPause(ctx context.Context, at *client.Client) {
	for i := 0; ctx.Err() == nil; i++ {
		id := piece.Name(at.Site(), i)
		if load, err := at.BeginLoad(ctx, &api.BeginLoadRequest{Table: "t", Sources: []*api.Source{{Id: id[:], Partition: today}}}); err == nil {
			_ = load.Commit(ctx, load.Columns, nil) // it only has to change the table
		}
	}
}
