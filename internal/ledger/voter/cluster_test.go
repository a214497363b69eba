package voter

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func TestMain(m *testing.M) {
	RunChildIfAsked()
	os.Exit(m.Run())
}

// patience is for a loaded machine. No test waits this long when it passes.
const patience = 3 * time.Minute

type cluster struct {
	*meshtest.Cluster
	t              *testing.T
	ctx            context.Context
	dir            string
	memo           bool
	memoryHalvings int
	voters         map[piece.Node]*Voter
	meshChanges    []func(*mesh.Config)
}

// newCluster founds a ledger, and starts no node.
func newCluster(t *testing.T, nodes ...piece.Node) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	c := &cluster{Cluster: meshtest.New(t, nodes...), t: t, ctx: ctx, dir: t.TempDir(), voters: map[piece.Node]*Voter{}}
	founders := Founders(nodes)
	for _, node := range founders {
		c.check(Found(c.data(node), founders))
	}
	t.Cleanup(func() {
		cancel()
		for _, v := range c.voters {
			v.Close()
		}
	})
	return c
}

func startCluster(t *testing.T, nodes ...piece.Node) *cluster {
	c := newCluster(t, nodes...)
	c.start(nodes...)
	c.settle(nodes[0], len(Founders(nodes)))
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) data(node piece.Node) string { return filepath.Join(c.dir, string(node), "ledger") }

func (c *cluster) start(nodes ...piece.Node) {
	for _, node := range nodes {
		config := Config{Dir: c.data(node), Heartbeat: 100 * time.Millisecond, memoryHalvings: c.memoryHalvings}
		config.Log = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node)
		if c.memo {
			config.MemoDir = filepath.Dir(config.Dir)
		}
		v, err := Start(c.Restart(node, c.meshChanges...), config)
		c.check(err)
		c.voters[node] = v
	}
}

// kill cuts all the nodes off before it ends any.
func (c *cluster) kill(nodes ...piece.Node) {
	for _, node := range nodes {
		c.Stop(node)
	}
	for _, node := range nodes {
		c.voters[node].Close()
		delete(c.voters, node)
	}
}

func (c *cluster) until(what string, holds func() bool) {
	c.t.Helper()
	for !holds() {
		if ctxtime.Sleep(c.ctx, 50*time.Millisecond); c.ctx.Err() != nil {
			for node := range c.voters {
				a := c.status(node)
				c.t.Logf("%s is %v in seat %v; it has a leader: %v", node, a.Phase, a.Seat, a.Led)
			}
			c.t.Fatalf("it never came true that %s", what)
		}
	}
}

// settle waits until the node sees so many voters, and every member serving.
func (c *cluster) settle(from piece.Node, voters int) (standings []Standing) {
	c.t.Helper()
	c.until(fmt.Sprintf("%d voters serve", voters), func() bool {
		standings = c.voters[from].Standings(c.ctx)
		n := 0
		for _, s := range standings {
			if s.Phase != Serving {
				return false
			}
			if !s.Learner {
				n++
			}
		}
		return n == voters
	})
	return standings
}

func (c *cluster) status(node piece.Node) answer {
	memberList, tenure := c.voters[node].known()
	if tenure == nil {
		return answer{Phase: Vacant}
	}
	return tenure.hear(greeting{}, memberList)
}

// roles returns the leader, and the other running nodes by name.
func (c *cluster) roles() (leader piece.Node, others []piece.Node) {
	c.until("there is one leader", func() bool {
		leader, others = "", nil
		for node, v := range c.voters {
			leads := false
			if _, t := v.known(); t != nil {
				t.set(func() { leads = t.leader })
			}
			if leads {
				leader = node
			} else {
				others = append(others, node)
			}
		}
		return len(others) == len(c.voters)-1
	})
	slices.Sort(others)
	return leader, others
}

func (c *cluster) collection(node piece.Node) core.Collection[string] {
	return core.NewCollection[string](&c.voters[node].Ledger().Core, "note")
}

func (c *cluster) write(node piece.Node, key string) {
	c.t.Helper()
	c.check(c.collection(node).Put(c.ctx, key, "written"))
}

func (c *cluster) read(node piece.Node, key string) {
	c.t.Helper()
	_, err := c.collection(node).Get(c.ctx, key)
	c.check(err)
}

// copyDisk copies a node's ledger while it runs, and returns a way to put the copy back.
func (c *cluster) copyDisk(node piece.Node) (rewind func()) {
	files := map[string][]byte{}
	c.check(filepath.WalkDir(c.data(node), func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files[path], _ = os.ReadFile(path) // a temporary file may have gone
		}
		return err
	}))
	return func() {
		c.check(os.RemoveAll(c.data(node)))
		for path, content := range files {
			c.check(os.MkdirAll(filepath.Dir(path), 0o700))
			c.check(os.WriteFile(path, content, 0o600))
		}
	}
}
