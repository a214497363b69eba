package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/kernel/proctree"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// A contended cluster has two sites of two slots, on small disks. Its table "wide" has a
// batch for every slot. How soon slots change hands is shown in lead/testdata/slots.
type contended struct {
	*labtest.Cluster
	*testing.T
}

func startContended(t *testing.T) contended {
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
	profile.Token, err = c.At("a").SetUser(c.Cluster.Context(), &api.User{Name: name, Roles: []string{"read", "submit"}})
	c.Must(err)
	own, err := client.New(profile, client.Options{})
	c.Must(err)
	c.Cleanup(own.Close)
	return own
}

func (c contended) submit(user *client.Client, req *api.SubmitRequest) *api.Job {
	job, err := user.Submit(c.Cluster.Context(), req)
	c.Must(err)
	return job
}

func (c contended) state(job *api.Job) api.State {
	status, err := c.At("b").Status(c.Cluster.Context(), job.Id)
	c.Must(err)
	return status.Job.State
}

// awaitNodes waits until so many nodes have a task in a kernel, and so many a stopped kernel.
func (c contended) awaitNodes(wantBusy, wantStopped int) {
	labtest.Eventually(c, func() error {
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
		if busy != wantBusy || stopped != wantStopped {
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
	if state := c.state(hog); state != api.State_RUNNING {
		c.Fatalf("the hog is %s: %s", state.Word(), c.Wait(hog).Reason)
	}
	_, err := user.Cancel(c.Cluster.Context(), hog.Id)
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

	c.Log("a cross join, beside more urgent jobs")
	c.beside(ann, &api.SubmitRequest{Sql: "SELECT max(hash(w.k, t.k, n)) AS h FROM wide w, t, range(1000) r(n)"}, func() {
		var urgent []*api.Job
		for i := range 30 {
			urgent = append(urgent, c.submit(ann, smallRollup(10, 2+i)))
		}
		for _, job := range urgent {
			c.Check(job)
		}
	})

	c.Log("a mapper that loops, beside another user's job")
	c.beside(ann, mapping(0, "while :; do :; done"), func() { c.Check(c.submit(bob, smallRollup(0, 100))) })

	c.Log("a mapper that sleeps, beside its own user's job")
	c.beside(ann, mapping(0, "sleep 3600"), func() { c.Check(c.submit(ann, smallRollup(0, 101))) })

	if failed := logged(c.Cluster, "task failed"); failed > 0 {
		t.Errorf("%d tasks failed", failed)
	}
}

func TestNothingStaysPausedWhenALeadIsLost(t *testing.T) {
	t.Parallel()
	c := startContended(t)
	ann := c.user("ann")
	patient := c.submit(ann, mapping(0, "sleep 3600"))
	c.awaitNodes(4, 0)
	hog := c.submit(ann, mapping(10, "sleep 3600"))
	c.awaitNodes(4, 4)
	nodes, err := c.At("a").Nodes(c.Cluster.Context())
	c.Must(err)
	lead := slices.IndexFunc(nodes.Nodes, func(n *api.Node) bool { return slices.Contains(n.Duties, "lead") })
	c.Fault("kill: " + nodes.Nodes[lead].Name)()
	_, err = ann.Cancel(c.Cluster.Context(), hog.Id)
	c.Must(err)
	c.awaitNodes(4, 0)
	if state := c.state(patient); state != api.State_RUNNING {
		t.Errorf("the paused job is %s: %s", state.Word(), c.Wait(patient).Reason)
	}
}
