// Package meshtest runs the meshes of a whole cluster in one process, on
// loopback, with a network that a test can break.
package meshtest

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

// patience is how long a condition may take on a loaded machine.
const patience = time.Minute

// A Cluster is a set of meshes that ends with its test.
type Cluster struct {
	Authority *pki.Authority

	t       testing.TB
	dir     string
	network *network

	mu      sync.Mutex
	members []mesh.Member
	meshes  map[piece.Node]*mesh.Mesh
}

// Start runs the nodes, named "site/name", and waits until all agree on every site's lead.
func Start(t testing.TB, nodes ...piece.Node) *Cluster {
	t.Helper()
	c := New(t, nodes...)
	for _, node := range nodes {
		c.Restart(node)
	}
	c.Settle()
	return c
}

// New gives the nodes their addresses, and starts none of them.
func New(t testing.TB, nodes ...piece.Node) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Authority: authority, t: t, dir: t.TempDir(), network: newNetwork(), meshes: map[piece.Node]*mesh.Mesh{}}
	for _, node := range nodes {
		addr, err := c.network.reserve(node)
		if err != nil {
			t.Fatal(err)
		}
		c.members = append(c.members, mesh.Member{Node: node, Addr: addr, WideAddr: addr})
	}
	t.Cleanup(func() {
		for _, node := range nodes {
			c.Stop(node)
		}
		c.network.close()
	})
	return c
}

// Member is a node's entry in everyone's configuration. Change it before starting them.
func (c *Cluster) Member(node piece.Node) *mesh.Member {
	return &c.members[slices.IndexFunc(c.members, func(m mesh.Member) bool { return m.Node == node })]
}

// Mesh is a running node's mesh, or nil.
func (c *Cluster) Mesh(node piece.Node) *mesh.Mesh {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meshes[node]
}

// Stop closes a node's mesh, as if its process were killed.
func (c *Cluster) Stop(node piece.Node) {
	c.mu.Lock()
	m := c.meshes[node]
	delete(c.meshes, node)
	c.mu.Unlock()
	if m != nil {
		m.Close()
	}
}

// Restart gives a node a new mesh at its old address, after any changes to its configuration.
func (c *Cluster) Restart(node piece.Node, changes ...func(*mesh.Config)) *mesh.Mesh {
	c.t.Helper()
	c.Stop(node)
	identity, err := c.Authority.Issue(node)
	if err != nil {
		c.t.Fatal(err)
	}
	config := mesh.Config{
		Identity:  identity,
		Self:      *c.Member(node),
		Listener:  c.network.listen(node),
		Peers:     slices.Clone(c.members),
		PeersFile: filepath.Join(c.dir, string(node), "peers.json"),
		DialTCP:   func(ctx context.Context, addr string) (net.Conn, error) { return c.network.dial(ctx, node, addr) },
		Log:       slog.New(slog.DiscardHandler),
	}
	for _, change := range changes {
		change(&config)
	}
	m, err := mesh.Start(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meshes[node] = m
	return m
}

// Block silently drops the traffic between the pairs of nodes for which the
// rule is true, either way round. It replaces the last rule; nil heals all.
func (c *Cluster) Block(rule func(a, b piece.Node) bool) { c.network.block(rule) }

// Cut blocks the link between two sites.
func (c *Cluster) Cut(x, y piece.Site) {
	c.Block(func(a, b piece.Node) bool { return a.Site() == x && b.Site() == y })
}

// Isolate blocks all of a node's traffic. To the others it seems paused.
func (c *Cluster) Isolate(node piece.Node) {
	c.Block(func(a, b piece.Node) bool { return a == node && b != node })
}

// Heal ends Block, Cut or Isolate.
func (c *Cluster) Heal() { c.Block(nil) }

// Settle waits until the running nodes agree on who is alive, who leads and
// that the sites with running nodes have gateways and can be reached.
func (c *Cluster) Settle() {
	c.t.Helper()
	Eventually(c.t, "the nodes agree on their leads", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, a := range c.meshes {
			if slices.ContainsFunc(a.Roster(), func(m mesh.Member) bool { return m.Alive != (c.meshes[m.Node] != nil) }) {
				return false
			}
			for node, b := range c.meshes {
				site := node.Site()
				here, _ := a.Lead(site)
				there, _ := b.Lead(site)
				if here != there || c.meshes[here] == nil || !a.Reachable(site) || !slices.Equal(a.Gateways(site), b.Gateways(site)) {
					return false
				}
			}
		}
		return true
	})
}

// Eventually fails the test if a condition does not come true.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v in vain until %s", patience, what)
		}
	}
}
