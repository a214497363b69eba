package mesh_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
	"braid/internal/mesh"
)

func shape(b *testing.B, sites []scenario.Site, mbps float64) *network.Network {
	n, err := network.Start(sites, scenario.FullMesh(sites, mbps, 200))
	if errors.Is(err, network.ErrNotPermitted) {
		b.Skip(err)
	}
	b.Cleanup(check(n, err).Close)
	return n
}

// A pair is two nodes in this process, with a shaped link between them.
type pair struct {
	*testing.B
	net  *network.Network
	a, b *mesh.Mesh
}

func startPair(b *testing.B, mbps float64) pair {
	n, authority := shape(b, []scenario.Site{{Name: "a", Nodes: 1}, {Name: "b", Nodes: 1}}, mbps), check(pki.NewAuthority())
	member := func(site piece.Site) mesh.Member {
		addr := n.Addr(site).String() + ":7000"
		return mesh.Member{Node: piece.Node(site + "/0"), Addr: addr, WideAddr: addr}
	}
	start := func(site piece.Site) *mesh.Mesh {
		config := mesh.Config{
			Self: member(site), Identity: check(authority.Issue(member(site).Node)), Peers: []mesh.Member{member("a"), member("b")},
			DialTCP: func(ctx context.Context, addr string) (net.Conn, error) { return n.Dialer(site)(ctx, "tcp", addr) },
			Log:     slog.New(slog.DiscardHandler),
		}
		check(0, n.Within(site, func() (err error) {
			config.Listener, err = net.Listen("tcp", config.Self.Addr)
			return err
		}))
		m := check(mesh.Start(config))
		b.Cleanup(func() { m.Close() })
		return m
	}
	p := pair{b, n, start("a"), start("b")}
	serveBytes(p.b)
	time.Sleep(3 * time.Second)
	return p
}

func (p pair) bytes() (sum float64) {
	for _, bytes := range check(p.net.Bytes()) {
		sum += float64(bytes)
	}
	return sum
}

func (p pair) dial() net.Conn { return check(p.a.Dial(p.Context(), "b/0", "test.bytes")) }

func BenchmarkIdleConnections(b *testing.B) {
	const count = 20
	p := startPair(b, 100)
	var last net.Conn
	before := p.bytes()
	for range count {
		last = p.dial()
	}
	b.ReportMetric((p.bytes()-before)/count, "handshake-B")
	before = p.bytes()
	time.Sleep(time.Minute)
	b.ReportMetric((p.bytes()-before)*8/2/60e3, "idle-kbit/s")

	// Neither end reads its echo, so both stall with full buffers.
	stalled := p.dial()
	go func() { _, _ = stalled.Write(make([]byte, 64<<20)) }()
	time.Sleep(20 * time.Second)
	read, _ := io.CopyN(io.Discard, stalled, 64<<20)
	b.ReportMetric(float64(read>>20), "after-stall-MiB")

	check(0, p.net.Cut("b"))
	cut := time.Now()
	_, _ = io.Copy(io.Discard, last)
	b.ReportMetric(time.Since(cut).Seconds(), "broken-s")
}

// BenchmarkSaturatedLink counts how often a slow link full of unpaced traffic is wrongly called down.
func BenchmarkSaturatedLink(b *testing.B) {
	p := startPair(b, 1)
	var flood []net.Conn
	for range 8 {
		flood = append(flood, check(p.a.DialDirect(b.Context(), "b/0", "test.bytes")))
	}
	for _, c := range flood {
		go func() { _, _ = c.Write(make([]byte, 64<<20)) }()
		go func() { _, _ = io.Copy(io.Discard, c) }()
	}
	downs := 0.0
	for up, end := true, time.Now().Add(90*time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		was := up
		if up = p.a.LinkUp("b") && p.b.LinkUp("a"); was && !up {
			downs++
		}
	}
	b.ReportMetric(downs, "false-downs")
}
