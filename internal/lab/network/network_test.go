package network

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
	"braid/internal/lab/tier"
)

// These tests assert only what a slow machine cannot break: that nothing is
// faster than the network allows, and that everything arrives in the end.

func start(t *testing.T, uplinkMbps, mbps, rttMs float64) *Network {
	t.Helper()
	sites := []scenario.Site{{Name: "a", UplinkMbps: uplinkMbps}, {Name: "b"}, {Name: "c"}}
	n, err := Start(sites, scenario.FullMesh(sites, mbps, rttMs))
	if errors.Is(err, ErrNotPermitted) {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(n.Close)
	return n
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, n *Network, from, to piece.Site) (near, far net.Conn) {
	t.Helper()
	var listener net.Listener
	must(t, n.Within(to, func() (err error) {
		listener, err = net.Listen("tcp", n.Addr(to).String()+":0")
		return err
	}))
	defer listener.Close()
	near, err := n.Dialer(from)(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	far, err = listener.Accept()
	must(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

// carry sends size bytes over each link at once, and says how long that took.
func carry(t *testing.T, n *Network, size int64, links ...Link) time.Duration {
	t.Helper()
	began := time.Now()
	done := make(chan error)
	for _, link := range links {
		near, far := connect(t, n, link.From, link.To)
		go near.Write(make([]byte, size))
		go func() {
			_, err := io.CopyN(io.Discard, far, size)
			done <- err
		}()
	}
	for range links {
		must(t, <-done)
	}
	return time.Since(began)
}

func TestLinksAreLimitedAndCountedByDirection(t *testing.T) {
	n := start(t, 0, 1000, 2)
	must(t, n.SetRate(Link{"a", "b"}, 8))
	if took := carry(t, n, 1e6, Link{"a", "b"}); took < 950*time.Millisecond {
		t.Errorf("1 MB crossed 8 Mbps in %v", took)
	}
	bytes, err := n.Bytes()
	must(t, err)
	if len(bytes) != 6 || bytes[Link{"a", "b"}] < 1e6 || bytes[Link{"b", "a"}] > 1e5 || bytes[Link{"a", "c"}] != 0 {
		t.Errorf("after 1 MB from a to b, the counters say %v", bytes)
	}
}

func TestLinksShareAnUplinkEachWay(t *testing.T) {
	tier.Slow(t)
	n := start(t, 8, 1000, 2)
	for _, links := range [][]Link{{{"a", "b"}, {"a", "c"}}, {{"b", "a"}, {"c", "a"}}} {
		if took := carry(t, n, 5e5, links...); took < 900*time.Millisecond {
			t.Errorf("%v: 1 MB crossed an uplink of 8 Mbps in %v", links, took)
		}
	}
}

func TestPacketsAreDelayed(t *testing.T) {
	n := start(t, 0, 1000, 200)
	if took := carry(t, n, 1, Link{"b", "c"}); took < 300*time.Millisecond {
		t.Errorf("a handshake and one byte took %v, at 200 ms a round trip", took)
	}
}

func TestALossyRouteDropsItsShareOfPackets(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	must(t, err)
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	s := &sender{tun: ends[0], routes: []route{{}, {Loss: 0.25}}, lifted: new(atomic.Bool), wires: make([]wire, 2)}
	packet := make([]byte, siteOffset+2)
	for i := range 8000 {
		packet[virtioHeader], packet[siteOffset] = 4<<4, byte(i%2)
		_, err := unix.Write(ends[1], packet)
		must(t, err)
		s.receive()
	}
	// The limits are eleven standard deviations from the mean.
	if clean, lossy := len(s.wires[0].packets), len(s.wires[1].packets); clean != 4000 || lossy < 2700 || lossy > 3300 {
		t.Errorf("of 4000 packets, %d passed a clean route, and %d one that loses a quarter", clean, lossy)
	}
}

func TestCutsAreSilentAndOverlap(t *testing.T) {
	n := start(t, 0, 100, 2)
	near, far := connect(t, n, "a", "b")
	must(t, errors.Join(n.Cut("b"), n.Cut("b"), n.Mend("b"), n.SetRate(Link{"a", "b"}, 50)))
	_, err := near.Write([]byte("x"))
	must(t, err)
	carry(t, n, 1, Link{"a", "c"})
	for _, conn := range []net.Conn{near, far} {
		conn.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a read across a cut gave %v, not silence", err)
		}
	}
	must(t, n.Mend("b"))
	far.SetReadDeadline(time.Now().Add(time.Minute))
	_, err = far.Read(make([]byte, 1))
	must(t, err)
}

func TestLiftRemovesRatesCutsAndDelays(t *testing.T) {
	n := start(t, 0.001, 0.001, 3_600_000)
	must(t, errors.Join(n.Cut("a"), n.Lift()))
	carry(t, n, 1e7, Link{"a", "b"}, Link{"c", "a"})
}

func TestTwoNetworksDoNotMeet(t *testing.T) {
	one, other := start(t, 0, 100, 2), start(t, 0, 100, 2)
	carry(t, one, 1e5, Link{"a", "b"})
	bytes, err := other.Bytes()
	must(t, err)
	if bytes[Link{"a", "b"}] != 0 {
		t.Errorf("the idle network counted %v", bytes)
	}
}
