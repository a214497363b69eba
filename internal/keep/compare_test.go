package keep

import (
	"slices"
	"testing"
	"time"

	"braid/internal/ledger/ledgertest"
	"braid/internal/mesh/meshtest"
	"braid/internal/piece"
)

// The first node is the one that asks. The machine's clock is right unless that node is among the wrong ones.
func TestJobsGoByTheTimeOfMostClocks(t *testing.T) {
	t.Parallel()
	const off = 3 * time.Hour
	type nodes = []piece.Node
	for name, c := range map[string]struct {
		nodes, ahead nodes
		now, latest  time.Duration // ahead of the asking node's clock
	}{
		"its own is behind":           {nodes{"a/0", "b/0", "c/0"}, nodes{"b/0", "c/0"}, off, off},
		"its own is ahead":            {nodes{"a/0", "b/0", "c/0"}, nodes{"a/0"}, -off, -off},
		"another is ahead":            {nodes{"a/0", "b/0", "c/0"}, nodes{"b/0"}, 0, 0},
		"its whole site is ahead":     {nodes{"a/0", "a/1", "a/2", "b/0", "c/0"}, nodes{"a/0", "a/1", "a/2"}, -off, -off},
		"one of two sites' is ahead":  {nodes{"a/0", "a/1", "a/2", "b/0"}, nodes{"a/0"}, -off, -off},
		"none has most on its side":   {nodes{"a/0", "b/0"}, nodes{"b/0"}, 0, off},
		"a lone site's nodes outvote": {nodes{"a/0", "a/1", "a/2"}, nodes{"a/1", "a/2"}, off, off},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := meshtest.Start(t, c.nodes...)
			book := ledgertest.Open(ledgertest.Client(t), cluster.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
			for _, node := range c.nodes {
				k := New(Config{Mesh: cluster.Mesh(node), Ledger: book})
				if slices.Contains(c.ahead, node) {
					k.clock = func() time.Time { return time.Now().Add(off) }
				}
				if node == "a/0" {
					book.CompareClockBy(k.CompareClock)
				}
			}
			meshtest.Eventually(t, "the node has compared its clock", func() bool {
				return book.CheckClock(t.Context()) == nil &&
					(time.Until(book.Now())-c.now).Abs() < time.Minute && (time.Until(book.Latest())-c.latest).Abs() < time.Minute
			})
		})
	}
}
