package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/kernel/proctree"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// A contended cluster has two sites of two slots, on small disks. Its table "wide" has a
// batch for every slot. How soon slots change hands is shown in lead/schedule/testdata/slots.
type contended struct {
	*labtest.Cluster
	t testing.TB
}

func startContended(t testing.TB) contended {
	sites := labtest.SmallDisks(t, labtest.Sites(2, 2), 400)
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Programs: true})
	loadRows(c, "t", "a", "b")
	for i := range 4 {
		c.Load(sites[i/2].Name, "wide", fmt.Sprintf("SELECT range * 4 + %d AS k FROM range(300000)", i))
	}
	return contended{c, t}
}

func (c contended) user(name string) *client.Client {
	profile, err := client.ReadProfile(c.Profile("a"))
	c.Must(err)
	profile.Token, err = c.At("a").SetUser(c.Context(), &api.User{Name: name, Roles: []string{"read", "submit"}})
	c.Must(err)
	own, err := client.New(profile, client.Options{})
	c.Must(err)
	c.t.Cleanup(own.Close)
	return own
}

func (c contended) submit(user *client.Client, req *api.SubmitRequest) *api.Job {
	job, err := user.Submit(c.Context(), req)
	c.Must(err)
	return job
}

func (c contended) state(job *api.Job) api.State {
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	return status.Job.State
}

const anyNumber = -1

// awaitNodes waits until so many nodes have a task in a kernel, and so many a stopped kernel.
func (c contended) awaitNodes(wantBusy, wantStopped int) {
	labtest.Eventually(c.t, func() error {
		busy, stopped := 0, 0
		for _, n := range c.Nodes("") {
			if inputs, _ := filepath.Glob(n.Data + "/*/kernel-*/jail/*"); len(inputs) > 0 {
				busy++
			}
			for _, child := range proctree.Children(n.PID()) {
				if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", child)); strings.Contains(string(stat), ") T ") {
					stopped++
					break
				}
			}
		}
		if busy != wantBusy || stopped != wantStopped && wantStopped != anyNumber {
			return fmt.Errorf("%d nodes have tasks and %d have paused ones, want %d and %d", busy, stopped, wantBusy, wantStopped)
		}
		return nil
	})
}

// beside does something while a hog has every slot. The hog must outlast it, and then leave nothing behind.
func (c contended) beside(user *client.Client, req *api.SubmitRequest, do func()) {
	hog := c.submit(user, req)
	c.awaitNodes(4, 0)
	do()
	if state := c.state(hog); state.Ended() {
		c.t.Fatalf("the hog is %s: %s", state.Word(), c.Wait(hog).Reason)
	}
	_, err := user.Cancel(c.Context(), hog.Id)
	c.Must(err)
	c.awaitNodes(0, 0)
}

func mapping(priority int32, command string) *api.SubmitRequest {
	return &api.SubmitRequest{Priority: priority, Program: &api.Program{Table: "wide", Mapper: command}}
}

func smallRollup(priority int32, groups int) *api.SubmitRequest {
	return &api.SubmitRequest{Priority: priority, Sql: fmt.Sprintf("SELECT k %% %d AS r, sum(v) AS total FROM t GROUP BY r", groups)}
}

func TestAHogGivesUpItsSlots(t *testing.T) {
	t.Parallel()
	c := startContended(t)
	ann, bob := c.user("ann"), c.user("bob")

	t.Log("a cross join, beside more urgent jobs")
	c.beside(ann, &api.SubmitRequest{Sql: "SELECT max(hash(w.k, t.k, n)) AS h FROM wide w, t, range(1000) r(n)"}, func() {
		var urgent []*api.Job
		for i := range 30 {
			urgent = append(urgent, c.submit(ann, smallRollup(10, 2+i)))
		}
		for _, job := range urgent {
			c.Check(job)
		}
	})

	t.Log("a mapper that loops, beside another user's job")
	c.beside(ann, mapping(0, "while :; do :; done"), func() { c.Check(c.submit(bob, smallRollup(0, 100))) })

	t.Log("a mapper that sleeps, beside its own user's job")
	c.beside(ann, mapping(0, "sleep 3600"), func() { c.Check(c.submit(ann, smallRollup(0, 101))) })

	if failed := logged(c.Cluster, "task failed"); failed > 0 {
		t.Errorf("%d tasks failed", failed)
	}
}

// submitAll submits so many jobs at once.
func (c contended) submitAll(user *client.Client, jobs int, request func(i int) *api.SubmitRequest) (wait func() error) {
	var all errgroup.Group
	ctx := c.Context()
	for i := range jobs {
		all.Go(func() error {
			_, err := user.Submit(ctx, request(i))
			return err
		})
	}
	return all.Wait
}

// None of the many ever ends, so any queue that made the one wait behind them would do so for ever.
func TestOneUsersManyJobsDoNotHoldUpAnothersOne(t *testing.T) {
	t.Parallel()
	c := startContended(t)
	ann, bob := c.user("ann"), c.user("bob")
	c.Must(c.submitAll(ann, 200, func(int) *api.SubmitRequest { return mapping(0, "sleep 3600") })())
	c.awaitNodes(4, anyNumber)
	c.Check(c.submit(bob, smallRollup(0, 100)))
}

func TestNothingStaysPausedWhenALeadIsLost(t *testing.T) {
	t.Parallel()
	c := startContended(t)
	ann := c.user("ann")
	patient := c.submit(ann, mapping(0, "sleep 3600"))
	c.awaitNodes(4, 0)
	hog := c.submit(ann, mapping(10, "sleep 3600"))
	c.awaitNodes(4, 4)
	nodes, err := c.At("a").Nodes(c.Context())
	c.Must(err)
	lead := slices.IndexFunc(nodes.Nodes, func(n *api.Node) bool { return slices.Contains(n.Duties, "lead") })
	c.Fault("kill: " + nodes.Nodes[lead].Name)()
	_, err = ann.Cancel(c.Context(), hog.Id)
	c.Must(err)
	c.awaitNodes(4, 0)
	if state := c.state(patient); state != api.State_RUNNING {
		t.Errorf("the paused job is %s: %s", state.Word(), c.Wait(patient).Reason)
	}
}

// timed runs a job to its end, and gives the seconds that this took.
func (c contended) timed(user *client.Client, req *api.SubmitRequest) float64 {
	began := time.Now()
	job, err := user.Run(c.Context(), req, nil)
	if c.Must(err); job.State != api.State_FINISHED {
		c.t.Fatalf("the job is %s: %s", job.State.Word(), job.Reason)
	}
	return time.Since(began).Seconds()
}

// Run these with -benchtime 1x.
func BenchmarkOneJobBeside2000(b *testing.B) {
	c := startContended(b)
	ann, bob := c.user("ann"), c.user("bob")
	c.timed(bob, smallRollup(0, 2))
	b.ReportMetric(c.timed(bob, smallRollup(0, 3)), "s-alone")
	submitted := c.submitAll(ann, 2000, func(i int) *api.SubmitRequest { return smallRollup(0, 100+i) })
	time.Sleep(time.Second)
	b.ReportMetric(c.timed(bob, smallRollup(0, 4)), "s-while-submitting")
	c.Must(submitted())
	var worst float64
	for i := range 10 {
		worst = max(worst, c.timed(bob, smallRollup(0, 5+i)))
	}
	b.ReportMetric(worst, "s-worst-of-ten-after")
	jobs, err := c.At("a").Jobs(c.Context(), &api.JobsRequest{UnfinishedOnly: true})
	c.Must(err)
	b.ReportMetric(float64(len(jobs)), "jobs-left")
}

// Each of the long job's tasks computes for ten seconds or more, and an urgent job comes every four.
func BenchmarkALongJobAmongUrgentOnes(b *testing.B) {
	c := startContended(b)
	ann := c.user("ann")
	long := func(salt int) *api.SubmitRequest {
		return &api.SubmitRequest{Sql: fmt.Sprintf("SELECT max(hash(k, n, %d)) AS h FROM wide, range(12000) r(n)", salt)}
	}
	b.ReportMetric(c.timed(ann, long(1)), "s-long-alone")
	b.ReportMetric(c.timed(ann, smallRollup(10, 2)), "s-urgent-alone")
	began, job, worst := time.Now(), c.submit(ann, long(2)), 0.0
	for urgent := 1; !c.state(job).Ended() && time.Since(began) < 3*time.Minute; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Duration(urgent)*4*time.Second {
			urgent++
			worst = max(worst, c.timed(ann, smallRollup(10, 2+urgent)))
		}
	}
	b.ReportMetric(time.Since(began).Seconds(), "s-long") // after three minutes it is given up
	b.ReportMetric(worst, "s-urgent-worst")
}
