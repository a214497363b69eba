package mesh_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func leadAt(c *meshtest.Cluster, node piece.Node, site piece.Site) piece.Node {
	lead, _ := c.Mesh(node).Lead(site)
	return lead
}

func TestTheLeadIsReplacedAndNotUnseatedByItsReturn(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0")
	first := leadAt(c, "b/0", "a")
	c.Stop(first)
	c.Settle()
	second := leadAt(c, "b/0", "a")
	if slices.Contains(c.Mesh("b/0").Gateways("a"), first) {
		t.Errorf("%s is dead and still a gateway", first)
	}
	c.Restart(first)
	c.Settle()
	if third := leadAt(c, "b/0", "a"); third != second {
		t.Fatalf("%s led, then %s, and after the first came back %s", first, second, third)
	}
}

func TestALeadThatWasCutOffGivesWay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "a/2", "a/3", "b/0")
	old := leadAt(c, "b/0", "a")
	c.Isolate(old)
	meshtest.Eventually(t, "the rest follow another, and the other site knows", func() bool {
		lead := leadAt(c, "b/0", "a")
		return lead != old && !slices.ContainsFunc(c.Mesh(lead).Roster(), func(m mesh.Member) bool {
			return m.Node != old && (!m.Alive || leadAt(c, m.Node, "a") != lead)
		})
	})
	meshtest.Eventually(t, "the old lead is alone", func() bool {
		return !slices.ContainsFunc(c.Mesh(old).Roster(), func(m mesh.Member) bool { return m.Alive && m.Node != old })
	})
	c.Heal()
	c.Settle()
	if lead := leadAt(c, "b/0", "a"); lead == old {
		t.Fatalf("%s took the lead back", old)
	}
}

func TestHalvesOfASiteMergeUnderOneLead(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2", "a/3")
	c.Block(func(a, b piece.Node) bool { return a < "a/2" && b >= "a/2" })
	for i := range 4 {
		c.Restart(piece.Node(fmt.Sprint("a/", i)))
	}
	meshtest.Eventually(t, "each half has a lead", func() bool {
		low, high := leadAt(c, "a/1", "a"), leadAt(c, "a/3", "a")
		return low != "" && high != "" && low != high
	})
	c.Heal()
	c.Settle()
}

func TestAVoterLeadsOnlyWhenNoOtherCan(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2")
	c.Member("a/0").Voter = true
	c.Restart("a/2")
	c.Settle()
	c.Restart("a/0")
	c.Restart("a/1")
	c.Settle()
	c.Stop("a/2")
	c.Settle()
	if lead := leadAt(c, "a/0", "a"); lead != "a/1" {
		t.Fatalf("%s leads", lead)
	}
	c.Stop("a/1")
	c.Settle()
}

func knowing(c *meshtest.Cluster, nodes ...piece.Node) func(*mesh.Config) {
	return func(config *mesh.Config) {
		config.Peers = nil
		for _, node := range nodes {
			config.Peers = append(config.Peers, *c.Member(node))
		}
	}
}

func TestOnePeerIsEnoughToLearnTheCluster(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2", "b/0", "c/0")
	c.Restart("a/0", knowing(c))
	c.Restart("a/1", knowing(c, "a/0"))
	c.Restart("a/2", knowing(c, "a/1"))
	c.Restart("b/0", knowing(c, "a/2"))
	c.Restart("c/0", knowing(c, "b/0"))
	c.Settle()
	if roster := c.Mesh("a/2").Roster(); len(roster) != 3 {
		t.Fatalf("a/2 knows %v", roster)
	}
}

func TestSitesFindEachOtherAfterTheirSeedsHaveDied(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "b/0", "b/1")
	for _, node := range []piece.Node{"a/0", "a/1", "b/0", "b/1"} {
		c.Restart(node, knowing(c, "a/0", "b/0"))
	}
	c.Settle()
	for _, node := range []piece.Node{"a/0", "b/0", "a/1", "b/1"} {
		c.Stop(node)
	}
	c.Restart("a/1", knowing(c, "a/0", "b/0"))
	c.Restart("b/1", knowing(c, "a/0", "b/0"))
	c.Settle()
}

func TestANodeThatCannotReachItsLeadDoesNotRivalIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1", "a/2")
	for _, node := range []piece.Node{"a/2", "a/1", "a/0"} {
		c.Restart(node)
		c.Settle()
	}
	c.Block(func(x, y piece.Node) bool { return x == "a/0" && y == "a/2" })
	meshtest.Eventually(t, "the lead has lost it", func() bool { return !c.Mesh("a/2").Roster()[0].Alive })
	// A slow machine may let it lead for a moment, which does no harm.
	var led time.Time
	meshtest.Eventually(t, "it has not led for a good while", func() bool {
		if led.IsZero() || leadAt(c, "a/0", "a") == "a/0" {
			led = time.Now()
		}
		return time.Since(led) > 4*time.Second
	})
	c.Heal()
	c.Settle() // it must ask the lead again, though it had given up on it
}

func TestLeadsSettleAfterRandomFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "a/1", "a/2", "a/3", "a/4", "b/0", "b/1", "c/0"}
	c := meshtest.Start(t, nodes...)
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for range 20 {
		switch node, side := nodes[random.IntN(len(nodes))], random.Uint32(); random.IntN(3) {
		case 0:
			c.Stop(node)
		case 1:
			c.Restart(node)
		case 2:
			c.Block(func(x, y piece.Node) bool { return side>>slices.Index(nodes, x)&1 != side>>slices.Index(nodes, y)&1 })
		}
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	}
	c.Heal()
	c.Settle()
}

func TestTheLatestWordOnAnAddressSurvivesARestart(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "a/1")
	placing := func(addr string) func(*mesh.Config) {
		return func(config *mesh.Config) { config.Peers[1].Addr = addr }
	}
	c.Restart("a/0", placing("old:1"))
	c.Restart("a/1")
	c.Settle()
	c.Stop("a/1")
	if got := c.Restart("a/0", placing("old:1")).Roster()[1].Addr; got != c.Member("a/1").Addr {
		t.Errorf("with the same configuration it dials %s", got)
	}
	if got := c.Restart("a/0", placing("new:1")).Roster()[1].Addr; got != "new:1" {
		t.Errorf("with a new configuration it dials %s", got)
	}
}

func TestNeighboursThatHaveBothMovedFindEachOtherThroughAnotherSite(t *testing.T) {
	tier.Slow(t)
	c := meshtest.New(t, "a/0", "a/1", "b/0")
	c.Restart("b/0")
	for _, node := range []piece.Node{"a/0", "a/1"} {
		c.Restart(node, func(config *mesh.Config) {
			for i, peer := range config.Peers {
				if peer.Node != node && peer.Node.Site() == "a" {
					config.Peers[i].Addr, config.Peers[i].WideAddr = "127.0.0.1:1", "127.0.0.1:1"
				}
			}
		})
	}
	c.Settle()
}
