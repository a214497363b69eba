package labtest

import (
	"fmt"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
)

// A Hold keeps some nodes at a step, so that a fault cannot come too late for it.
//
//	reducing := c.Hold(crash.TaskBegun("reduce"), "b", "c/0")
//	job := c.Submit("a", sql)
//	c.Must(reducing.Await().Kill())
//	reducing.Release()
type Hold struct {
	c     *Cluster
	point crash.Point
	holds map[*cluster.Node]crash.Hold
}

// Hold blocks whatever reaches the point on the nodes or sites that are named, or on all nodes if none is.
// They answer their peers and do their other work meanwhile. A node that restarts is no longer held.
func (c *Cluster) Hold(point crash.Point, targets ...string) *Hold {
	c.t.Helper()
	return c.HoldJob(nil, point, targets...)
}

// HoldJob is Hold for one job's tasks.
func (c *Cluster) HoldJob(job *api.Job, point crash.Point, targets ...string) *Hold {
	c.t.Helper()
	if len(targets) == 0 {
		targets = []string{""}
	}
	h := &Hold{c, point, map[*cluster.Node]crash.Hold{}}
	for _, target := range targets {
		for _, n := range c.Nodes(target) {
			hold, err := point.Hold(c.CrashDir(), n.PID(), job.GetId())
			c.Must(err)
			h.holds[n] = hold
		}
	}
	return h
}

// Await returns a node that is being held. It fails the test if none reaches the step.
func (h *Hold) Await() (held *cluster.Node) {
	h.c.t.Helper()
	Eventually(h.c.t, func() error {
		for n, hold := range h.holds {
			if hold.Reached() {
				held = n
				return nil
			}
		}
		return fmt.Errorf("no node has reached the step %s", h.point)
	})
	return held
}

// Release lets the nodes go on.
func (h *Hold) Release() {
	h.c.t.Helper()
	for _, hold := range h.holds {
		h.c.Must(hold.Release())
	}
}
