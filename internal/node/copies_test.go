package node_test

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// A copyWatch reads the disks of one site, and fails the test if a split is ever on fewer than three.
type copyWatch struct {
	*labtest.Cluster
	t      *testing.T
	splits map[string]int
}

// count goes by the disks of all nodes but one, which may be nil.
func (w copyWatch) count(but *cluster.Node) map[string]int {
	all, others := map[string]int{}, map[string]int{}
	for _, n := range w.Nodes("a") {
		paths, err := n.Stored()
		w.Must(err)
		for _, path := range paths {
			if split := filepath.Base(path); w.splits[split] > 0 {
				if all[split]++; n != but {
					others[split]++
				}
			}
		}
	}
	for split := range w.splits {
		if all[split] < 3 {
			w.t.Fatalf("split %s is on %d disks", split, all[split])
		}
	}
	return others
}

func (w copyWatch) awaitThreeEach(but *cluster.Node) {
	w.t.Helper()
	labtest.Eventually(w.t, func() error {
		if now := w.count(but); !maps.Equal(now, w.splits) {
			return fmt.Errorf("the splits have %v copies", slices.Collect(maps.Values(now)))
		}
		return nil
	})
}

// stallAt brings a node back, and pauses whichever then reaches a step of deleting its surplus copies.
func (w copyWatch) stallAt(point crash.Point, bringBack func() error) *cluster.Node {
	w.t.Helper()
	trap, err := point.Arm(w.CrashDir(), syscall.SIGSTOP)
	w.Must(errors.Join(err, bringBack()))
	labtest.Eventually(w.t, func() error {
		if w.count(nil); trap.Armed() {
			return fmt.Errorf("no node has reached %s", point)
		}
		return nil
	})
	pid, nodes := trap.Disarm(), w.Nodes("a")
	stalled := nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return n.PID() == pid })]
	w.Must(stalled.Pause())
	return stalled
}

func TestANodeIsAwaitedThenReplacedAndItsReturnLeavesThreeCopies(t *testing.T) {
	t.Parallel()
	// The ledger is at the other sites too, so that it does not stall with a node of this one.
	sites := labtest.Sites(3, 1)
	sites[0].Nodes = 5
	c := labtest.Start(t, sites)
	for i := range 8 {
		c.Load("a", "t", fmt.Sprintf("SELECT range + %d AS k, range AS v, 'x' AS note FROM range(1000)", i*500))
	}
	w := copyWatch{c, t, stored(c, "a")}
	away := slices.MaxFunc(c.Nodes("a"), func(a, b *cluster.Node) int {
		first, _ := a.Stored()
		second, _ := b.Stored()
		return len(first) - len(second)
	})

	c.Must(away.Kill())
	labtest.Eventually(t, func() error {
		if said, _ := c.Braid(c.Context(), "a", "doctor"); !strings.Contains(said, "too few nodes have") {
			return fmt.Errorf("the doctor says %s", said)
		}
		return nil
	})
	time.Sleep(4 * time.Second) // twice as long as a file that was due would wait
	if now := w.count(nil); !maps.Equal(now, w.splits) {
		t.Fatalf("within the node's grace, the splits have %v copies", slices.Collect(maps.Values(now)))
	}
	c.Do("a", "policy", "--absent-node", "1s")
	w.awaitThreeEach(away)

	// The lead stalls with a decision in hand. Another takes over, chooses for itself, and replaces its copies.
	lead := w.stallAt(crash.SurplusConfirmed, away.Restart)
	w.awaitThreeEach(lead)
	// The stale lead wakes, and so there is a surplus again. This time a victim stalls just before it deletes.
	victim := w.stallAt(crash.SurplusUndeleted, lead.Resume)
	w.awaitThreeEach(victim)
	c.Must(victim.Resume())
	w.awaitThreeEach(nil)
	c.Check(c.Submit("a", rollup))
	w.awaitThreeEach(nil)
}
