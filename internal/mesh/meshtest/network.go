package meshtest

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"

	"braid/internal/base/piece"
)

// A network joins nodes by real TCP connections, each through a proxy that can
// hold its bytes back. It keeps a stopped node's port, so that no other test takes it.
type network struct {
	mu      sync.Mutex
	ports   map[piece.Node]*port
	blocked func(a, b piece.Node) bool
	changed chan struct{}
	ctx     context.Context
	stop    context.CancelFunc
}

func newNetwork() *network {
	n := &network{ports: map[piece.Node]*port{}, changed: make(chan struct{})}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// A port is one life of a node's listener.
type port struct {
	shared net.Listener
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func (p *port) Addr() net.Addr { return p.shared.Addr() }

func (p *port) Close() error {
	p.close()
	return nil
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

func (n *network) reserve(node piece.Node) (string, error) {
	shared, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { shared.Close() })
	n.open(node, shared).Close()
	go func() {
		for {
			c, err := shared.Accept()
			if err != nil {
				return
			}
			p := n.port(node)
			select {
			case p.conns <- c:
			case <-p.closed.Done():
				c.Close()
			}
		}
	}()
	return shared.Addr().String(), nil
}

func (n *network) listen(node piece.Node) net.Listener { return n.open(node, n.port(node).shared) }

func (n *network) open(node piece.Node, shared net.Listener) *port {
	p := &port{shared: shared, conns: make(chan net.Conn)}
	p.closed, p.close = context.WithCancel(n.ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports[node] = p
	return p
}

func (n *network) port(node piece.Node) *port {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ports[node]
}

func (n *network) nodeAt(addr string) piece.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	for node, p := range n.ports {
		if p.Addr().String() == addr {
			return node
		}
	}
	return ""
}

func (n *network) close() { n.stop() }

func (n *network) block(rule func(a, b piece.Node) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked = rule
	close(n.changed)
	n.changed = make(chan struct{})
}

// await returns once traffic can pass between two nodes.
func (n *network) await(ctx context.Context, a, b piece.Node) error {
	for {
		n.mu.Lock()
		blocked, changed := n.blocked, n.changed
		n.mu.Unlock()
		if blocked == nil || !blocked(a, b) && !blocked(b, a) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *network) dial(ctx context.Context, from piece.Node, addr string) (net.Conn, error) {
	to := n.nodeAt(addr)
	if err := n.await(ctx, from, to); err != nil {
		return nil, err
	}
	if to == "" || n.port(to).closed.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	near, proxy, err := socketPair()
	if err != nil {
		return nil, err
	}
	far, err := net.Dial("tcp", addr)
	if err != nil {
		near.Close()
		proxy.Close()
		return nil, err
	}
	go func() {
		var both sync.WaitGroup
		both.Go(func() { n.pass(far, proxy, from, to) })
		n.pass(proxy, far, from, to)
		both.Wait()
		far.Close()
		proxy.Close()
	}()
	return near, nil
}

// pass copies one direction, and its end, whenever the two nodes are not blocked.
func (n *network) pass(to, from net.Conn, a, b piece.Node) {
	defer to.(*net.TCPConn).CloseWrite()
	buffer := make([]byte, 32<<10)
	for {
		size, err := from.Read(buffer)
		if n.await(n.ctx, a, b) != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			from.Close()
			return
		}
		if err != nil {
			if err != io.EOF {
				from.Close()
			}
			return
		}
	}
}

func socketPair() (near, far net.Conn, err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	if near, err = net.Dial("tcp", l.Addr().String()); err != nil {
		return nil, nil, err
	}
	if far, err = l.Accept(); err != nil {
		near.Close()
	}
	return near, far, err
}
