package membership_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"braid/internal/kernel/proctree"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// sleepers lists the commands under a process that sleep.
func sleepers(pid int) (found []int) {
	for _, child := range proctree.Children(pid) {
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", child)); string(name) == "sleep\n" {
			found = append(found, child)
		}
		found = append(found, sleepers(child)...)
	}
	return found
}

// The job is driven at the site that leaves, and none of its maps ends until that is gone.
func TestAJobOutlivesTheSiteAtWhichItPinnedItsRows(t *testing.T) {
	t.Parallel()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true})
	c.MayCrash = true
	c.Load("a", "t/day=1", "SELECT 1 AS n")
	c.Load("c", "t/day=1", "SELECT 10 AS n")
	c.Load("c", "t/day=2", "SELECT 100 AS n")
	c.Do("c", "submit", "t", "--name", "long", "--mapper", "unchecked sleep 3600; cut -f1 | sed 's/^/sum\t/'", "--reducer", `awk '{s += $2} END {if (NR) print "sum\t" s}'`)
	labtest.Eventually(t, func() error {
		if len(sleepers(c.Nodes("c")[0].PID())) == 0 {
			return errors.New("no map has begun")
		}
		return nil
	})
	c.Do("a", "drop", "--table", "t", "--partition", "day=2")
	c.Load("c", "t/day=1", "SELECT 1000 AS n")

	obstacles, err := c.At("a").Drain(c.Context(), "c", "")
	if c.Must(err); !strings.Contains(fmt.Sprint(obstacles), "have pinned rows there that have since been dropped") {
		t.Fatalf("without an heir, the obstacles are %v", obstacles)
	}
	c.Do("a", "drain", "c", "--to", "b")
	c.Do("a", "remove", "c")
	c.Fault("kill: c")
	labtest.Eventually(t, func() error {
		for _, n := range append(c.Nodes("a"), c.Nodes("b")...) {
			for _, pid := range sleepers(n.PID()) {
				_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended
			}
		}
		if status, _ := c.Braid(c.Context(), "a", "status", "long"); !strings.Contains(status, "finished") {
			return errors.New(status)
		}
		return nil
	})
	if got := c.Do("a", "get", "long", "-"); got != "key,value\nsum,111\n" {
		t.Errorf("the job's output is %q", got)
	}
	if got := c.Do("a", "sql", "SELECT sum(n) AS n FROM t"); got != "n\n1011\n" {
		t.Errorf("the table's sum is %q", got)
	}
}

// The operator drops the rows of a site that is down for good, so the job's pinned copy of them can never move.
func TestADrainNamesTheJobWhosePinnedRowsCannotMove(t *testing.T) {
	t.Parallel()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true})
	c.MayCrash = true
	c.Load("a", "t/day=1", "SELECT 1 AS n")
	c.Load("c", "t/day=1", "SELECT 10 AS n")
	c.Do("a", "submit", "t", "--name", "long", "--mapper", "sleep 3600", "--reducer", "cat")
	labtest.Eventually(t, func() error {
		if len(sleepers(c.Nodes("c")[0].PID())) == 0 {
			return errors.New("no map has begun")
		}
		return nil
	})
	c.Fault("kill: c")
	c.Do("a", "drop", "--table", "t", "--site", "c")

	pinnedBy := regexp.MustCompile("jobs \\[(\\w+)\\] have pinned.*`braid retry JOB`")
	obstacles, err := c.At("a").Drain(c.Context(), "c", "b")
	c.Must(err)
	named := pinnedBy.FindStringSubmatch(fmt.Sprint(obstacles))
	if named == nil {
		t.Fatalf("the drain does not say which job it waits for: %v", obstacles)
	}
	c.Do("a", "retry", named[1])
	obstacles, err = c.At("a").Drain(c.Context(), "c", "b")
	if c.Must(err); strings.Contains(fmt.Sprint(obstacles), "pinned") {
		t.Errorf("once the job has started again, the obstacles are %v", obstacles)
	}
}
