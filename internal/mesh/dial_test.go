package mesh_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/permit"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// serveBytes sends each caller its own name, and then what it sends.
func serveBytes(m *mesh.Mesh) {
	l := m.Listen("test.bytes")
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, io.MultiReader(bytes.NewBufferString(string(mesh.Peer(c))), c))
			}()
		}
	}()
}

// reach returns a connection that has carried a megabyte each way.
func reach(t *testing.T, from *mesh.Mesh, to piece.Node) (c net.Conn) {
	t.Helper()
	sent := make([]byte, 1<<20)
	rand.Read(sent)
	want := append([]byte(from.Self()), sent...)
	got := make([]byte, len(want))
	meshtest.Eventually(t, string(from.Self()+" reaches "+to), func() bool {
		dialled, err := from.Dial(t.Context(), to, "test.bytes")
		if err != nil {
			return false
		}
		go dialled.Write(sent)
		_, err = io.ReadFull(dialled, got)
		c = dialled
		return err == nil
	})
	if !bytes.Equal(got, want) || mesh.Peer(c) != to {
		t.Fatalf("%s answered %.20q, want %s and %.20q", mesh.Peer(c), got, to, want)
	}
	return c
}

func awaitBreak(t *testing.T, c net.Conn) {
	t.Helper()
	broken := make(chan struct{}, 1)
	go func() {
		_, _ = c.Read(make([]byte, 1))
		broken <- struct{}{}
	}()
	meshtest.Eventually(t, "the connection is broken", func() bool { return len(broken) == 1 })
}

func TestACutLinkIsGoneAroundAndReturnedTo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0", "c/0")
	serveBytes(c.Mesh("b/0"))
	direct := reach(t, c.Mesh("a/1"), "b/0")
	c.Cut("a", "b")
	awaitBreak(t, direct)
	detour := reach(t, c.Mesh("a/1"), "b/0")
	if c.Mesh("a/1").LinkUp("b") || !c.Mesh("a/1").Reachable("b") {
		t.Error("the link should be down and the site reachable")
	}
	c.Heal()
	awaitBreak(t, detour)
	c.Stop("c/0")
	reach(t, c.Mesh("a/1"), "b/0")
}

func TestNoDetourPassesASiteThatARuleBars(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "c/0", "d/0")
	c.Restart("a/0", func(config *mesh.Config) {
		config.Rules = permit.Rules{func(_ permit.Data, site piece.Site, _ permit.Use) permit.Verdict {
			return map[piece.Site]permit.Verdict{"c": permit.No}[site]
		}}
	})
	c.Settle()
	c.Block(func(x, y piece.Node) bool { return y == "b/0" && (x == "a/0" || x == "d/0") })
	meshtest.Eventually(t, "b is out of reach for a, and in reach through c for d", func() bool {
		return !c.Mesh("a/0").Reachable("b") && !c.Mesh("d/0").LinkUp("b") && c.Mesh("d/0").Reachable("b")
	})
}

func TestAChainOfSitesIsEnough(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "c/0", "d/0")
	serveBytes(c.Mesh("d/0"))
	c.Block(func(x, y piece.Node) bool { return x[0]+1 < y[0] })
	reach(t, c.Mesh("a/0"), "d/0")
	if _, err := c.Mesh("a/0").DialDirect(t.Context(), "d/0", "test.bytes"); !errors.Is(err, mesh.ErrUnreachable) {
		t.Fatalf("a direct dial over a cut link: got %v", err)
	}
}

func TestOnlyAFewNodesNeedBeReachable(t *testing.T) {
	t.Parallel()
	nodes := []piece.Node{"a/0", "a/1", "a/2", "b/0", "b/1", "b/2"}
	private := func(n piece.Node) bool { return n[2] == '0' }
	c := meshtest.New(t, nodes...)
	c.Member("a/0").WideAddr, c.Member("b/0").WideAddr = "", ""
	c.Block(func(x, y piece.Node) bool { return x.Site() != y.Site() && private(x) })
	for _, node := range nodes {
		serveBytes(c.Restart(node))
	}
	c.Settle()
	for _, from := range nodes {
		for _, to := range nodes {
			reach(t, c.Mesh(from), to).Close()
		}
	}
	c.Stop("a/1")
	c.Stop("b/2")
	reach(t, c.Mesh("a/0"), "b/0")
}

func TestAFirewalledAddressIsGoneAround(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0", "b/1")
	serveBytes(c.Mesh("b/1"))
	c.Block(func(x, y piece.Node) bool { return x == "a/1" && y == "b/1" })
	reach(t, c.Mesh("a/1"), "b/1")
}

func TestASiteThatWasDarkKeepsItsLeadAndIsFoundAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "b/1", "c/0")
	serveBytes(c.Mesh("b/1"))
	lead := leadAt(c, "a/0", "b")
	c.Block(func(x, y piece.Node) bool { return x.Site() == "b" && y.Site() != "b" })
	meshtest.Eventually(t, "b is dark", func() bool { return !c.Mesh("a/0").Reachable("b") && !c.Mesh("b/1").Reachable("a") })
	c.Heal()
	c.Settle()
	reach(t, c.Mesh("a/0"), "b/1")
	if now := leadAt(c, "a/0", "b"); now != lead {
		t.Fatalf("%s led before and %s after", lead, now)
	}
}

func TestADarkSitesNodesAreStillCounted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "b/1", "b/2")
	a := c.Mesh("a/0")
	meshtest.Eventually(t, "a knows b's size", func() bool { return mesh.NodesAt(a, "b") == 3 })
	c.Cut("a", "b")
	meshtest.Eventually(t, "b is dark, and counted", func() bool { return !a.Reachable("b") && mesh.NodesAt(a, "b") == 3 })
}
