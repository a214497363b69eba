package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"
)

// loopbackRanges counts those from 127.1.0.0/24 to 127.254.255.0/24.
const loopbackRanges = 254 * 256

// A loopbackRange has the addresses of one cluster. All clusters use the same ports, so no two may share one.
type loopbackRange struct {
	number int
	claim  io.Closer
}

// claimLoopback takes the first free range from a number on. The claim is a socket's name,
// which other processes see, and which Linux frees when this one ends.
func claimLoopback(from int) (*loopbackRange, error) {
	for i := range loopbackRanges {
		r := &loopbackRange{number: (from + i) % loopbackRanges}
		var err error
		if r.claim, err = net.ListenPacket("unixgram", fmt.Sprint("@braid-lab-", r.addr(0))); err == nil {
			return r, nil
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("claim the lab's addresses: %w", err)
		}
	}
	return nil, errors.New("other labs have all the loopback addresses; stop some of them")
}

func (r *loopbackRange) addr(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + r.number/256), byte(r.number), byte(host)})
}
