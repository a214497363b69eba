package keep

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/mesh/meshtest"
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
		"the larger of two sites":     {nodes{"a/0", "a/1", "b/0", "b/1", "b/2"}, nodes{"b/0", "b/1", "b/2"}, off, off},
		"two equal sites differ":      {nodes{"a/0", "a/1", "b/0", "b/1"}, nodes{"b/0", "b/1"}, 0, off},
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

// Two sites' clocks disagree while the third is down, but one of the two heard from it before.
func TestALeadThatKnowsTheTimeBreaksATie(t *testing.T) {
	t.Parallel()
	cluster := meshtest.Start(t, "a/0", "b/0", "c/0")
	client, books := ledgertest.Client(t), map[piece.Node]*ledger.Ledger{}
	for _, node := range []piece.Node{"a/0", "b/0", "c/0"} {
		books[node] = ledgertest.Open(client, cluster.Mesh(node).Identity(), new(ledgertest.Disks).At(node.Site()), 3)
		k := New(Config{Mesh: cluster.Mesh(node), Ledger: books[node]})
		if node == "a/0" {
			k.clock = func() time.Time { return time.Now().Add(3 * time.Hour) }
		}
		books[node].CompareClockBy(k.CompareClock)
	}
	meshtest.Eventually(t, "b is sure of the time", func() bool { return books["b/0"].CheckClock(t.Context()) == nil && books["b/0"].IsSureOfTime() })
	cluster.Stop("c/0")
	meshtest.Eventually(t, "a takes three hours off its clock", func() bool {
		return books["a/0"].CheckClock(t.Context()) == nil && (time.Until(books["a/0"].Now())+3*time.Hour).Abs() < time.Minute
	})
}

func TestALoneClockIsNeverSure(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "a/0").Mesh("a/0")
	k := New(Config{Mesh: m, Ledger: ledgertest.Open(ledgertest.Client(t), m.Identity(), new(ledgertest.Disks).At("a"), 1)})
	if found, err := k.CompareClock(t.Context()); err != nil || found.Sure {
		t.Errorf("a cluster's only node finds %+v (%v), and would tell its time to those that join", found, err)
	}
}

func TestAFirstSiteIsNoLongerSureOfTheTimeOnceAnotherJoins(t *testing.T) {
	t.Parallel()
	cluster, sites := meshtest.Start(t, "a/0", "a/1"), 1
	book := ledgertest.Open(ledgertest.Client(t), cluster.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	New(Config{Mesh: cluster.Mesh("a/1"), Ledger: book})
	growing := ledger.New(nil, nil, nil, func() int { return sites })
	growing.CompareClockBy(New(Config{Mesh: cluster.Mesh("a/0"), Ledger: book}).CompareClock)
	meshtest.Eventually(t, "the only site is sure of its time", func() bool { return growing.CheckClock(t.Context()) == nil && growing.IsSureOfTime() })
	if sites++; growing.IsSureOfTime() {
		t.Error("it would tell that time to a second site, whatever that one's clocks say")
	}
}
