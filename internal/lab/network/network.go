// Package network emulates the wide area on one Linux machine.
//
// Each site is a network namespace with one address, behind a router in a
// namespace of its own. The routers' traffic control sets the rates and counts
// the bytes, and a delay line joins them:
//
//	site a -> router a -> [a's uplink, link a>b] -> delay line -> router b -> [b's uplink] -> site b
//
// Shaping at a router keeps queues and drops honest: a sender cannot feel the
// queue except through the round trip. The namespaces have no names and no way
// out, so any number of networks can run at once, and each vanishes with the
// last process that uses it.
package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
)

// ErrNotPermitted means that this user or this kernel cannot shape traffic.
var ErrNotPermitted = errors.New("shaping the network is not permitted here")

// maxSites is what one byte of an address can number.
const maxSites = 255

// A Link is one direction between two sites.
type Link struct{ From, To piece.Site }

// A Network is a set of sites and the shaped links between them. It is safe
// for concurrent use.
type Network struct {
	sites map[piece.Site]*site
	line  *delayLine

	mu     sync.Mutex
	mbps   map[Link]float64
	cuts   map[piece.Site]int // cuts may overlap
	lifted bool
}

// Start builds the network. Every pair of sites needs a link.
func Start(sites []scenario.Site, links []scenario.Link) (*Network, error) {
	if len(sites) > maxSites {
		return nil, fmt.Errorf("the lab has addresses for %d sites, not %d", maxSites, len(sites))
	}
	n := &Network{sites: map[piece.Site]*site{}, mbps: map[Link]float64{}, cuts: map[piece.Site]int{}}
	err := n.build(sites, links)
	if err == nil {
		return n, nil
	}
	n.Close()
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("%w (%w): it takes root, /dev/net/tun, and a kernel with network namespaces, veth and htb", ErrNotPermitted, err)
	}
	return nil, err
}

func (n *Network) build(sites []scenario.Site, links []scenario.Link) (err error) {
	ordered := make([]*site, len(sites))
	routes := make([][]route, len(sites))
	for i, spec := range sites {
		ordered[i] = &site{index: i, uplinkMbps: spec.UplinkMbps, others: len(sites) - 1}
		n.sites[spec.Name] = ordered[i]
		routes[i] = make([]route, len(sites))
		if err := ordered[i].build(); err != nil {
			return fmt.Errorf("build site %s: %w", spec.Name, err)
		}
	}
	for _, spec := range links {
		for _, link := range []Link{{spec.Between[0], spec.Between[1]}, {spec.Between[1], spec.Between[0]}} {
			from, to := n.sites[link.From], n.sites[link.To]
			routes[from.index][to.index] = route{time.Duration(spec.RTTms / 2 * float64(time.Millisecond)), spec.LossPercent / 100}
			if spec.LossPercent > 0 {
				if err := from.inside.within(sendSinglePackets); err != nil {
					return fmt.Errorf("turn off segmentation offload at %s: %w", link.From, err)
				}
			}
			if err := n.SetRate(link, spec.Mbps); err != nil {
				return err
			}
		}
	}
	for _, site := range ordered {
		if err := site.classify(); err != nil {
			return fmt.Errorf("sort packets by link: %w", err)
		}
	}
	n.line, err = startDelayLine(ordered, routes)
	return err
}

// Close ends the delay line and lets go of the namespaces.
func (n *Network) Close() {
	if n.line != nil {
		n.line.stop()
	}
	for _, site := range n.sites {
		site.close()
	}
}

// Addr is the address that all of a site's processes share.
func (n *Network) Addr(site piece.Site) netip.Addr { return address(n.sites[site].index, siteHost) }

// Within calls do on a thread inside the site's network. Sockets that it opens
// and processes that it starts stay there; goroutines that it starts do not.
func (n *Network) Within(site piece.Site, do func() error) error {
	s, ok := n.sites[site]
	if !ok {
		return fmt.Errorf("there is no site %s", site)
	}
	return s.inside.within(do)
}

// Path names the site's namespace for other processes, which can Enter it.
func (n *Network) Path(site piece.Site) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.sites[site].inside.Fd())
}

// Enter is Within, for a Path of another process's network.
func Enter(path string, do func() error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return namespace{file}.within(do)
}

// Dialer returns a function that connects from inside the site, to a numeric address.
func (n *Network) Dialer(site piece.Site) func(ctx context.Context, network, address string) (net.Conn, error) {
	return dialer(func(do func() error) error { return n.Within(site, do) })
}

// DialerIn is Dialer for another process, which has the path of the site's namespace.
func DialerIn(path string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return dialer(func(do func() error) error { return Enter(path, do) })
}

func dialer(within func(func() error) error) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = within(func() error {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
}

// Rate is what SetRate last gave the link.
func (n *Network) Rate(link Link) float64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.mbps[link]
}

// SetRate changes one direction's speed. Zero drops every packet, silently.
func (n *Network) SetRate(link Link, mbps float64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mbps[link] = mbps
	return n.apply(link)
}

// Cut silently drops all of a site's wide-area packets, until a matching Mend.
func (n *Network) Cut(site piece.Site) error { return n.addCuts(site, 1) }

// Mend ends one Cut. The site's links get the rates that they would have had.
func (n *Network) Mend(site piece.Site) error { return n.addCuts(site, -1) }

// IsCut reports whether a Cut of the site has yet to be mended.
func (n *Network) IsCut(site piece.Site) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cuts[site] > 0
}

func (n *Network) addCuts(site piece.Site, cuts int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[site] += cuts
	var errs []error
	for link := range n.mbps {
		if link.From == site || link.To == site {
			errs = append(errs, n.apply(link))
		}
	}
	return errors.Join(errs...)
}

// Lift removes every limit, cut and delay for good.
func (n *Network) Lift() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lifted = true
	errs := []error{n.line.lift()}
	for _, site := range n.sites {
		site.uplinkMbps = 0
		errs = append(errs, site.router.within(site.shapeUplink))
	}
	for link := range n.mbps {
		errs = append(errs, n.apply(link))
	}
	return errors.Join(errs...)
}

func (n *Network) apply(link Link) error {
	mbps := n.mbps[link]
	switch {
	case n.lifted:
		mbps = unlimitedMbps
	case n.cuts[link.From] > 0 || n.cuts[link.To] > 0:
		mbps = 0
	}
	if err := n.sites[link.From].shapeLink(n.sites[link.To].index, mbps); err != nil {
		return fmt.Errorf("shape the link from %s to %s: %w", link.From, link.To, err)
	}
	return nil
}

// Bytes returns what each link has carried since Start, IP headers included,
// from the kernel's traffic-control counters.
func (n *Network) Bytes() (map[Link]int64, error) {
	bytes := map[Link]int64{}
	for name, site := range n.sites {
		sent, err := site.sent()
		if err != nil {
			return nil, fmt.Errorf("read the counters of %s: %w", name, err)
		}
		for otherName, other := range n.sites {
			if other != site {
				bytes[Link{name, otherName}] = sent[linkClass(other.index)]
			}
		}
	}
	return bytes, nil
}
