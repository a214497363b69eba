package node_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// stopBirths kills a node's kernels, and gives new ones a stack so small that they die at birth.
func stopBirths(c *labtest.Cluster, n *cluster.Node) (mend func()) {
	var was unix.Rlimit
	c.Must(unix.Prlimit(n.PID(), unix.RLIMIT_STACK, nil, &was))
	c.Must(unix.Prlimit(n.PID(), unix.RLIMIT_STACK, &unix.Rlimit{Cur: 4096, Max: was.Max}, nil))
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.PID()))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // a thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			if name, _ := os.ReadFile("/proc/" + child + "/cmdline"); bytes.HasPrefix(name, []byte("braid-kernel")) {
				pid, _ := strconv.Atoi(child)
				_ = unix.Kill(pid, unix.SIGKILL)
			}
		}
	}
	return func() { c.Must(unix.Prlimit(n.PID(), unix.RLIMIT_STACK, &was, nil)) }
}

func awaitInLog(t *testing.T, n *cluster.Node, words string, meanwhile func()) {
	labtest.Eventually(t, func() error {
		meanwhile()
		if log, _ := os.ReadFile(n.Log()); !strings.Contains(string(log), words) {
			return fmt.Errorf("%s has not said %q", n.Name, words)
		}
		return nil
	})
}

func TestANodeThatCannotStartATaskOrThePlannerStandsAsideAndFailsNoJob(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	loadRows(c, "t", "a", "b")
	const words = "it cannot start a task"

	worker := c.Nodes("b")[0]
	mend := stopBirths(c, worker)
	job := c.Submit("a", rollup)
	awaitInLog(t, worker, words, func() {})
	mend()
	c.Check(job)

	// This node is given no task, since nothing gets as far as a plan.
	planner := c.Nodes("c")[0]
	mend = stopBirths(c, planner)
	awaitInLog(t, planner, words, func() {
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		_, _ = c.Braid(ctx, "c", "explain", "SELECT max(k) FROM t")
	})
	mend()
	c.Check(c.Submit("a", rollup+" -- again"))
}
