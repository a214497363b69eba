package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The last byte of the two addresses that each site has.
const (
	routerHost = 1
	siteHost   = 2
)

// tunRing is the packets that may wait for the delay line: over 50 ms at 2 Gbps.
const tunRing = 10_000

// address lies in 198.18.0.0/15, which is reserved for network tests.
func address(site int, host byte) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(site), host})
}

// A site is the namespace that its nodes run in, and its router.
type site struct {
	index, others  int
	uplinkMbps     float64
	inside, router namespace
	tun            *os.File     // the delay line's end of wan
	lan, wan       netlink.Link // the router's devices
}

func (s *site) build() (err error) {
	if s.inside, err = newNamespace(); err != nil {
		return err
	}
	if s.router, err = newNamespace(); err != nil {
		return err
	}
	if err := s.router.within(s.buildRouter); err != nil {
		return err
	}
	return s.inside.within(func() error {
		if _, err := bringUp("lo", netip.Addr{}); err != nil {
			return err
		}
		if _, err := bringUp("eth0", address(s.index, siteHost)); err != nil {
			return err
		}
		return netlink.RouteAdd(&netlink.Route{Gw: address(s.index, routerHost).AsSlice()})
	})
}

func (s *site) buildRouter() (err error) {
	if s.tun, err = openTUN("wan"); err != nil {
		return err
	}
	cable := netlink.NewVeth(netlink.NewLinkAttrs())
	cable.Name, cable.PeerName, cable.PeerNamespace = "lan", "eth0", netlink.NsFd(s.inside.Fd())
	if err := netlink.LinkAdd(cable); err != nil {
		return fmt.Errorf("add a veth pair: %w", err)
	}
	if s.lan, err = bringUp("lan", address(s.index, routerHost)); err != nil {
		return err
	}
	if s.wan, err = bringUp("wan", netip.Addr{}); err != nil {
		return err
	}
	everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	return errors.Join(
		netlink.LinkSetTxQLen(s.wan, tunRing),
		netlink.RouteAdd(&netlink.Route{LinkIndex: s.wan.Attrs().Index, Dst: everywhere, Scope: netlink.SCOPE_LINK}),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		s.addQueues(),
	)
}

// sendSinglePackets is for a site with a lossy link, where one drop would otherwise lose up to 64 KiB.
func sendSinglePackets() error {
	device, err := netlink.LinkByName("eth0")
	if err != nil {
		return err
	}
	return netlink.LinkSetGSOMaxSegs(device, 1)
}

// bringUp starts a device, and gives it the address if that is valid.
func bringUp(name string, addr netip.Addr) (netlink.Link, error) {
	device, err := netlink.LinkByName(name)
	if err == nil && addr.IsValid() {
		err = netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(24, 32)}})
	}
	if err == nil {
		err = netlink.LinkSetUp(device)
	}
	if err != nil {
		return nil, fmt.Errorf("bring up %s: %w", name, err)
	}
	return device, nil
}

// openTUN makes a device that hands over up to 64 KiB of a TCP stream as one
// packet, which more than halves the delay line's work on fast links.
func openTUN(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		err = errors.Join(
			unix.IoctlIfreq(fd, unix.TUNSETIFF, request),
			unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		)
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("make a TUN device: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

func (s *site) close() {
	for _, file := range []*os.File{s.tun, s.inside.File, s.router.File} {
		file.Close()
	}
}
