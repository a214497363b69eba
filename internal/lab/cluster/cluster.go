// Package cluster runs a whole cluster of real `braid node` processes on one
// machine, and does harm to them on request.
//
// The lab stands where an operator and an init system would: it writes the
// configuration, starts the processes, starts again any that dies, and otherwise
// uses only the ordinary client. Nothing outlives the process that called
// Start, even if that is killed: no node, no namespace and no folder.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/client"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
	"braid/internal/node"
	"braid/internal/source/origin"
)

// firstPort leaves room for a site's nodes below the ephemeral ports.
const firstPort = 20_000

// Config says what to start.
type Config struct {
	Sites []scenario.Site
	// Links shape the wide area. Without them, all nodes run on loopback.
	Links []scenario.Link
	// Program is the braid binary.
	Program string
	// Logs is the folder for <site>/<n>.log. By default they go when the cluster does.
	Logs string
	// Env is added to the environment of every process.
	Env []string
	// Programs lets jobs be users' own commands.
	Programs bool
	// Attach says what each site may attach.
	Attach map[piece.Site]origin.Config
	// Adopt, if set, may change the nodes' folders before they first start.
	Adopt func(node.Prepared) error
	// MemoryDisks gives each node a file system of its own, which Fill needs. It takes root.
	MemoryDisks bool
}

// A Cluster is safe for concurrent use.
type Cluster struct {
	Config
	// Network is nil if the cluster is unshaped.
	Network *network.Network

	folder   *folder
	nodes    []*Node
	prepared node.Prepared
	loopback *loopbackRange
}

// Start returns once every node serves.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	c := &Cluster{Config: config}
	if c.loopback, err = claimLoopback(rand.N(loopbackRanges)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if len(c.Links) > 0 {
		if c.Network, err = network.Start(c.Sites, c.Links); err != nil {
			return nil, err
		}
	}
	if c.folder, err = newFolder(); err != nil {
		return nil, fmt.Errorf("make the lab's folder: %w", err)
	}
	if c.Logs == "" {
		c.Logs = filepath.Join(c.Dir(), "logs")
	}
	if err := c.prepare(); err != nil {
		return nil, fmt.Errorf("prepare the nodes: %w", err)
	}
	if err := Each(c.nodes, (*Node).settle); err != nil {
		return nil, err
	}
	return c, c.AwaitReady(ctx)
}

func (c *Cluster) prepare() (err error) {
	var members []node.Member
	for i, site := range c.Sites {
		slots := max(site.Cores, 1)
		for n := range site.Nodes {
			members = append(members, node.Member{
				Node: site.Node(n), Addr: netip.AddrPortFrom(c.addr(i), uint16(firstPort+n)).String(),
				Slots: slots, Memory: cmp.Or(site.MemoryMB<<20, int64(slots)*slotMemory(c.Sites)), Programs: c.Programs, Attach: c.Attach[site.Name],
			})
		}
	}
	if c.prepared, err = node.Prepare(c.Dir(), members); err != nil {
		return err
	}
	errs := []error{os.Mkdir(c.CrashDir(), 0o700)}
	if c.Adopt != nil {
		errs = append(errs, c.Adopt(c.prepared))
	}
	for _, member := range members {
		n := &Node{Name: member.Node, Addr: member.Addr, cluster: c, slots: member.Slots, Data: c.prepared.Data(member.Node)}
		c.nodes = append(c.nodes, n)
		errs = append(errs, os.MkdirAll(filepath.Dir(n.Log()), 0o755), os.MkdirAll(n.Data, 0o700))
		if n.diskBytes() > 0 {
			errs = append(errs, n.mountDisk())
		}
	}
	return errors.Join(errs...)
}

func (c *Cluster) addr(site int) netip.Addr {
	if c.Network != nil {
		return c.Network.Addr(c.Sites[site].Name)
	}
	return c.loopback.addr(1 + site)
}

// Close kills every node, and removes the network and the folder.
func (c *Cluster) Close() {
	Each(c.nodes, (*Node).Kill)
	if c.Network != nil {
		c.Network.Close()
	}
	if c.folder != nil {
		c.folder.remove()
	}
	if c.loopback != nil {
		c.loopback.claim.Close()
	}
}

// Dir is a folder that lasts as long as the cluster.
func (c *Cluster) Dir() string { return c.folder.path }

// CrashDir is where to arm the crash points of the cluster's processes.
func (c *Cluster) CrashDir() string { return filepath.Join(c.Dir(), "crash") }

// CacheDir stands for the user's own, where loaders keep their receipts.
func (c *Cluster) CacheDir() string { return filepath.Join(c.Dir(), "cache") }

func (c *Cluster) environment(more ...string) []string {
	return slices.Concat(os.Environ(), []string{crash.DirEnv + "=" + c.CrashDir(), "XDG_CACHE_HOME=" + c.CacheDir()}, c.Env, more)
}

// Nodes returns the node that is named "site/N", or all those of a site, or
// with "" the whole cluster's.
func (c *Cluster) Nodes(target string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return target != "" && !n.Is(target) })
}

// Each acts on many nodes at once.
func Each(nodes []*Node, act func(*Node) error) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.NumCPU())
	for _, n := range nodes {
		group.Go(func() error {
			if err := act(n); err != nil {
				return fmt.Errorf("node %s: %w", n.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Within calls do on a thread inside the site's network.
func (c *Cluster) Within(site piece.Site, do func() error) error {
	if c.Network == nil {
		return do()
	}
	return c.Network.Within(site, do)
}

// Dialer connects from inside the site.
func (c *Cluster) Dialer(site piece.Site) func(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Network == nil {
		return new(net.Dialer).DialContext
	}
	return c.Network.Dialer(site)
}

// Profile is the path of the profile that points a client at the site.
func (c *Cluster) Profile(site piece.Site) string { return c.prepared.Profile(site) }

// Client makes a client at the site, which tries until its context ends. It
// talks to the given nodes, or else to any of the site's.
func (c *Cluster) Client(site piece.Site, only ...*Node) (*client.Client, error) {
	profile, err := client.ReadProfile(c.Profile(site))
	if err != nil {
		return nil, err
	}
	if len(only) > 0 {
		profile.Addresses = nil
	}
	for _, n := range only {
		profile.Addresses = append(profile.Addresses, n.Addr)
	}
	return client.New(profile, client.Options{Dial: c.Dialer(site)})
}

// readyLimit is generous, because a thousand nodes may share a few cores.
const readyLimit = 5 * time.Minute

// AwaitReady waits until every node that should be running can reach the ledger.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	return Each(c.nodes, func(n *Node) error {
		own, err := c.Client(n.Name.Site(), n)
		if err != nil {
			return err
		}
		defer own.Close()
		for crashes := len(n.Crashes()); n.Up(); {
			if err = probe(ctx, own); err == nil {
				break
			}
			if ctx.Err() != nil || len(n.Crashes()) > crashes+1 {
				return fmt.Errorf("it does not serve: %w; its log ends:\n%s", err, n.LogTail(20))
			}
		}
		return nil
	})
}
