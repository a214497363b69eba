package node

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/voter"
	"braid/internal/source/origin"
)

// seedCount is how many nodes of each other site a configuration names.
const seedCount = 8

// A Member is one node of a cluster that Prepare writes.
type Member struct {
	Node     piece.Node
	Addr     string
	Private  bool
	Slots    int
	Memory   int64
	Programs bool
	Attach   origin.Config
}

// A Prepared is the folder of a cluster that Prepare wrote.
type Prepared string

// Config is the path of a node's configuration, for `braid node --config`.
func (p Prepared) Config(node piece.Node) string {
	return filepath.Join(string(p), "nodes", string(node), "node.yaml")
}

// Data is a node's data folder: its disk.
func (p Prepared) Data(node piece.Node) string {
	return filepath.Join(string(p), "nodes", string(node), "data")
}

// Profile is the path of an administrator's client profile for a site.
func (p Prepared) Profile(site piece.Site) string {
	return filepath.Join(string(p), "profiles", string(site)+".yaml")
}

// Prepare writes a whole new cluster into a folder, ready to start in any
// order: what `braid init` and `braid join` would do one node at a time. The
// nodes that voter.Founders picks are the voters; each site's first holds the authority's key.
func Prepare(dir string, members []Member) (Prepared, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return "", err
	}
	var nodes []piece.Node
	for _, m := range members {
		if err := pki.CheckName(m.Node); err != nil {
			return "", err
		}
		nodes = append(nodes, m.Node)
	}
	f := founding{
		Prepared: Prepared(dir), authority: authority, token: client.NewToken(),
		founders: voter.Founders(nodes), sites: map[piece.Site][]Peer{},
	}
	for _, m := range members {
		f.sites[m.Node.Site()] = append(f.sites[m.Node.Site()], f.peer(m))
	}
	var writes errgroup.Group
	writes.SetLimit(32) // each waits for the disk several times
	for _, m := range members {
		writes.Go(func() error { return f.writeNode(m) })
	}
	for site, peers := range f.sites {
		writes.Go(func() error { return profile(authority, f.token, peers).Write(f.Profile(site)) })
	}
	if err := writes.Wait(); err != nil {
		return "", fmt.Errorf("prepare a cluster in %s: %w", dir, err)
	}
	return f.Prepared, nil
}

type founding struct {
	Prepared
	authority *pki.Authority
	token     string
	founders  []piece.Node
	sites     map[piece.Site][]Peer
}

func (f founding) peer(m Member) Peer {
	// A site's second voter is its last node, and leads only if it is its second too.
	first := slices.IndexFunc(f.founders, func(n piece.Node) bool { return n.Site() == m.Node.Site() })
	return Peer{Name: m.Node, Address: m.Addr, Private: m.Private, Voter: first >= 0 && f.founders[first] == m.Node}
}

func (f founding) writeNode(m Member) error {
	c := Config{Peer: f.peer(m), Data: f.Data(m.Node), Slots: m.Slots, Memory: Bytes(m.Memory), Programs: m.Programs, Attach: m.Attach, AdminTokenHash: client.HashToken(f.token)}
	for site, peers := range f.sites {
		if site != m.Node.Site() {
			peers = slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.Private })
			peers = peers[:min(seedCount, len(peers))]
		}
		c.Peers = append(c.Peers, peers...)
	}
	if err := c.writeIdentity(filepath.Dir(f.Config(m.Node)), f.authority, f.founders); err != nil {
		return err
	}
	c.Data = "data" // relative, so that the node's folder can be moved to another machine
	return c.Write(f.Config(m.Node))
}

// profile lets a client use the given nodes, all of one site.
func profile(authority *pki.Authority, token string, peers []Peer) client.Profile {
	p := client.Profile{Site: string(peers[0].Name.Site()), Authority: string(pki.PEM(authority.Certificate())), Token: token}
	for _, peer := range slices.SortedFunc(slices.Values(peers), func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) }) {
		p.Addresses = append(p.Addresses, peer.Address)
	}
	p.Addresses = ProfileAddresses(p.Addresses)
	return p
}
