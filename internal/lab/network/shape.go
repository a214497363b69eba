package network

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Each of a router's two devices has an htb with one class for the uplink.
// On wan, that class has a child for each outgoing link.
var (
	rootQdisc   = netlink.MakeHandle(1, 0)
	uplinkClass = netlink.MakeHandle(1, 1)
)

func linkClass(to int) uint32 { return netlink.MakeHandle(1, uint16(2+to)) }

const (
	// unlimitedMbps is more than one machine's delay line can carry.
	unlimitedMbps = 30_000
	// frameBytes is a full packet with its Ethernet header.
	frameBytes = 1514
	// A shorter burst loses rate on fast links, to late timers.
	burstSeconds = 0.01
	// A queue holds this much of its rate, and at least two offloaded packets.
	queueSeconds  = 0.1
	minQueueBytes = 128 << 10
	// destinationOffset is where an IPv4 header has the destination address.
	destinationOffset = 16
)

func bytesIn(seconds, mbps float64) uint32 { return uint32(seconds * mbps * 1e6 / 8) }

func (s *site) uplink() float64 {
	if s.uplinkMbps == 0 {
		return unlimitedMbps
	}
	return s.uplinkMbps
}

func (s *site) addQueues() error {
	for _, device := range []netlink.Link{s.lan, s.wan} {
		htb := netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Handle: rootQdisc, Parent: netlink.HANDLE_ROOT})
		if device == s.lan {
			_, minor := netlink.MajorMinor(uplinkClass)
			htb.Defcls = uint32(minor)
		}
		if err := netlink.QdiscAdd(htb); err != nil {
			return fmt.Errorf("add an htb queue: %w", err)
		}
	}
	return s.shapeUplink()
}

func (s *site) shapeUplink() error {
	return errors.Join(
		setClass(s.wan, rootQdisc, uplinkClass, s.uplink(), s.uplink()),
		setClass(s.lan, rootQdisc, uplinkClass, s.uplink(), s.uplink()),
		setQueue(s.lan, uplinkClass, s.uplink()),
	)
}

func (s *site) shapeLink(to int, mbps float64) error {
	// A cut link has no room in its queue, and drains what is there at any rate.
	most := mbps
	if mbps == 0 {
		most = unlimitedMbps
	}
	// htb grants a class its own rate whatever its parent allows, so the links
	// own no more than the uplink between them, and borrow the rest.
	own := min(most, s.uplink()/float64(s.others))
	return s.router.within(func() error {
		return errors.Join(setClass(s.wan, uplinkClass, linkClass(to), own, most), setQueue(s.wan, linkClass(to), mbps))
	})
}

// classify sends each outgoing packet to its link's class.
func (s *site) classify() error {
	return s.router.within(func() error {
		var errs []error
		for to := range s.others + 1 {
			key := netlink.TcU32Key{Mask: 0xffffff00, Val: binary.BigEndian.Uint32(address(to, 0).AsSlice()), Off: destinationOffset}
			errs = append(errs, netlink.FilterAdd(&netlink.U32{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: s.wan.Attrs().Index, Parent: rootQdisc, Priority: 1, Protocol: unix.ETH_P_IP},
				ClassId:     linkClass(to),
				Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{key}},
			}))
		}
		return errors.Join(errs...)
	})
}

func setClass(device netlink.Link, parent, class uint32, ownMbps, mostMbps float64) error {
	return netlink.ClassReplace(netlink.NewHtbClass(
		netlink.ClassAttrs{LinkIndex: device.Attrs().Index, Parent: parent, Handle: class},
		netlink.HtbClassAttrs{
			Rate: uint64(ownMbps * 1e6), Buffer: max(bytesIn(burstSeconds, ownMbps), frameBytes),
			Ceil: uint64(mostMbps * 1e6), Cbuffer: max(bytesIn(burstSeconds, mostMbps), frameBytes),
			Quantum: 64 << 10,
		}))
}

// setQueue gives the class a bfifo, which the netlink package has no type for.
func setQueue(device netlink.Link, class uint32, mbps float64) error {
	var limit uint32
	if mbps > 0 {
		limit = max(bytesIn(queueSeconds, mbps), minQueueBytes)
	}
	_, minor := netlink.MajorMinor(class)
	request := nl.NewNetlinkRequest(unix.RTM_NEWQDISC, unix.NLM_F_CREATE|unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{Ifindex: int32(device.Attrs().Index), Parent: class, Handle: netlink.MakeHandle(1+minor, 0)})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bfifo")))
	request.AddData(nl.NewRtAttr(nl.TCA_OPTIONS, nl.Uint32Attr(limit)))
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// sent returns the bytes that have left each class of wan.
func (s *site) sent() (map[uint32]int64, error) {
	bytes := map[uint32]int64{}
	return bytes, s.router.within(func() error {
		classes, err := netlink.ClassList(s.wan, rootQdisc)
		for _, class := range classes {
			bytes[class.Attrs().Handle] = int64(class.Attrs().Statistics.Basic.Bytes)
		}
		return err
	})
}
