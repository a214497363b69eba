// Package labtest gives a test a cluster of real braid processes.
//
//	c := labtest.Start(t, labtest.Sites(3, 2))
//	c.Load("a", "t", "SELECT range % 10 AS k FROM range(1000)")
//	restart := c.Fault("kill: a/1")
//	c.Check(c.Submit("b", "SELECT k, count(*) FROM t GROUP BY k"))
//	restart()
//
// Every method fails the test if it cannot do its work, so call them from the
// test's goroutine. The test also fails if a node dies by itself or has a data
// race, and a failed test shows the end of each node's log.
package labtest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
	"braid/internal/ledger/kv"
)

// Patience is the longest that any one step may take. It is set for a machine
// of two busy cores, with the race detector on.
const Patience = 5 * time.Minute

// Env keeps the race detector from adding a second to each command.
var Env = []string{"GORACE=atexit_sleep_ms=0"}

// Sites returns sites named a, b, c ..., whose nodes are a/0, a/1 ...
func Sites(count, nodesEach int) []scenario.Site {
	sites := make([]scenario.Site, count)
	for i := range sites {
		sites[i] = scenario.Site{Name: piece.Site(rune('a' + i)), Nodes: nodesEach}
	}
	return sites
}

// SmallDisks gives each node of the sites a disk of so many megabytes. It skips the test without root.
func SmallDisks(t testing.TB, sites []scenario.Site, megabytes int64) []scenario.Site {
	if os.Geteuid() != 0 {
		t.Skip("giving a node a disk of its own takes root")
	}
	for i := range sites {
		sites[i].DiskMB = megabytes
	}
	return sites
}

// A Cluster lasts until its test ends.
type Cluster struct {
	*cluster.Cluster
	// Data is what Load has loaded, and what Check reckons with.
	Data []scenario.Folder
	// MayCrash allows nodes to die by themselves, as at a crash point.
	MayCrash bool
	// MayPanic allows jobs' drivers to panic, as at a planted bug.
	MayPanic bool

	t testing.TB
}

// Start runs the sites on loopback. Links have no limits and cannot be cut.
func Start(t testing.TB, sites []scenario.Site) *Cluster {
	t.Helper()
	return StartWith(t, cluster.Config{Sites: sites})
}

// StartShaped runs the sites over like links. It skips the test where that is not permitted.
func StartShaped(t testing.TB, sites []scenario.Site, mbps, rttMs float64) *Cluster {
	t.Helper()
	return StartWith(t, cluster.Config{Sites: sites, Links: scenario.FullMesh(sites, mbps, rttMs)})
}

// StartWith fills in the program and the logs, and starts the cluster.
func StartWith(t testing.TB, config cluster.Config) *Cluster {
	t.Helper()
	c := &Cluster{t: t}
	logs, err := os.MkdirTemp(t.ArtifactDir(), "logs-")
	c.Must(err)
	config.Program, config.Logs, config.Env = cmp.Or(config.Program, Program(t)), logs, slices.Concat(Env, config.Env)
	c.Cluster, err = cluster.Start(t.Context(), config)
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	}
	c.Must(err)
	t.Cleanup(func() {
		c.Close()
		for _, n := range c.Nodes("") {
			if crashes := n.Crashes(); len(crashes) > 0 && !c.MayCrash {
				t.Errorf("node %s died by itself: %v", n.Name, crashes)
			}
			if n.Panicked() && !c.MayPanic {
				t.Errorf("a job's driver panicked on node %s", n.Name)
			}
		}
		ReviewLogs(t, config.Logs)
	})
	return c
}

// ReviewLogs fails the test if a node's log tells of a data race. If the test
// has failed, it shows the end of each log; `go test -artifacts` keeps them whole.
func ReviewLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*.log"))
	var tails strings.Builder
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if _, race, found := strings.Cut(string(text), "WARNING: DATA RACE"); found {
			race, _, _ = strings.Cut(race, "==================")
			t.Errorf("%s has a data race:%s", path, race)
		}
		lines := slices.Collect(strings.Lines(string(text)))
		fmt.Fprintf(&tails, "\n--- %s\n%s", path[len(dir)+1:], strings.Join(lines[max(0, len(lines)-25):], ""))
	}
	if t.Failed() {
		t.Log(tails.String())
	}
}

// For returns the same cluster for a subtest, so that several can share one.
func (c *Cluster) For(t testing.TB) *Cluster {
	sub := *c
	sub.t = t
	return &sub
}

// Must fails the test if there is an error.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Context is for one step of the test.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// At returns a new client at the site.
func (c *Cluster) At(site piece.Site) *client.Client {
	c.t.Helper()
	own, err := c.Client(site)
	c.Must(err)
	c.t.Cleanup(own.Close)
	return own
}

// Do runs `braid ARGS...` at the site, and returns what it printed. For a
// command that may fail, use Braid.
func (c *Cluster) Do(site piece.Site, args ...string) string {
	c.t.Helper()
	printed, err := c.Braid(c.Context(), site, args...)
	c.Must(err)
	return printed
}

// Load adds the rows of a query, which plain DuckDB answers, to a table at the
// site. The table may be followed by a partition: "scans/day=2027-01-04".
func (c *Cluster) Load(site piece.Site, table, sql string) {
	c.t.Helper()
	dir := c.t.TempDir()
	path := filepath.Join(dir, table, "rows.parquet")
	table, _, _ = strings.Cut(table, "/")
	c.Must(oracle.Write(path, sql))
	c.Do(site, "load", "--append", table, filepath.Join(dir, table))
	c.Data = append(c.Data, scenario.Folder{Site: site, Table: table, Dir: filepath.Join(dir, table), Files: []string{path}})
}

// Submit starts a job at the site.
func (c *Cluster) Submit(site piece.Site, sql string) *api.Job {
	c.t.Helper()
	job, err := c.At(site).Submit(c.Context(), &api.SubmitRequest{Sql: sql})
	c.Must(err)
	return job
}

// Wait returns the job once it has ended, in whatever state, as any site that answers sees it.
func (c *Cluster) Wait(job *api.Job) (ended *api.Job) {
	c.t.Helper()
	c.anywhere(func(ctx context.Context, own *client.Client) (err error) {
		ended, err = own.Wait(ctx, job.Id, nil)
		return err
	})
	return ended
}

// Check waits for the job, and demands that it has finished with the rows that
// single-machine DuckDB finds in Data, in any order.
func (c *Cluster) Check(job *api.Job) {
	c.t.Helper()
	c.check(job, "", false)
}

// CheckUnconfirmed is Check for when most of the ledger's voters are gone.
func (c *Cluster) CheckUnconfirmed(job *api.Job) {
	c.t.Helper()
	c.check(job, "", true)
}

// CheckAs is Check for a job whose SQL DuckDB cannot run. It demands the rows of another query.
func (c *Cluster) CheckAs(job *api.Job, sql string) {
	c.t.Helper()
	c.check(job, sql, false)
}

func (c *Cluster) check(job *api.Job, sql string, unconfirmed bool) {
	c.t.Helper()
	if job = c.Wait(job); job.State != api.State_FINISHED {
		c.t.Fatalf("%s\nis %s: %s", job.Sql, job.State.Word(), job.Reason)
	}
	dir := filepath.Join(c.t.TempDir(), "output")
	c.anywhere(func(ctx context.Context, own *client.Client) error {
		out, err := own.FindOutput(ctx, &api.OutputRequest{Job: job.Id, Unconfirmed: unconfirmed})
		if err != nil {
			return err
		}
		return own.Save(ctx, out, dir)
	})
	if err := oracle.Check(c.Data, cmp.Or(sql, job.Sql), dir, oracle.AnyOrder); err != nil {
		c.t.Fatalf("%s\n%v", job.Sql, err)
	}
}

func (c *Cluster) anywhere(call func(context.Context, *client.Client) error) {
	c.t.Helper()
	user, err := c.NewUser(c.SitesUp()...)
	c.Must(err)
	defer user.Close()
	c.Must(user.Do(c.Context(), 0, call))
}

// Fault starts one of a scenario's events, such as "wipe: a/1", "cut: b" or
// "link: [a, b], mbps: 0", and returns what ends it. Before a rewind, call the
// nodes' Snapshot.
func (c *Cluster) Fault(text string) (undo func()) {
	c.t.Helper()
	event, err := scenario.ParseEvent(text)
	c.Must(err)
	c.Must((&scenario.Scenario{Sites: c.Sites}).CheckEvent(event))
	end, err := c.Inject(event)
	c.Must(err)
	return func() {
		c.t.Helper()
		c.Must(end())
	}
}

// Rounds lists the rounds of consensus that a site's nodes begin during a step. The cluster needs BRAID_LOG=debug.
func (c *Cluster) Rounds(site piece.Site, step func()) (rounds []string) {
	logs := func() (all []string) {
		for _, node := range c.Nodes(string(site)) {
			log, err := os.ReadFile(node.Log())
			c.Must(err)
			all = append(all, string(log))
		}
		return all
	}
	before := logs()
	step()
	for i, after := range logs() {
		for line := range strings.Lines(after[len(before[i]):]) {
			if _, round, found := strings.Cut(line, kv.RoundMessage); found {
				rounds = append(rounds, round)
			}
		}
	}
	return rounds
}

// Eventually waits until check returns nil, or fails the test with its last error.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(began) > Patience {
			t.Fatalf("after %v: %v", Patience, err)
		}
	}
}
