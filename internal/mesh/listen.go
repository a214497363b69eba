package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
)

// handshakeLimit bounds what a silent stranger can hold.
const handshakeLimit = 15 * time.Second

// Listen offers a service to other nodes, until the listener is closed. It
// replaces any earlier listener of that name.
func (m *Mesh) Listen(service string) net.Listener {
	l := m.newListener()
	m.mu.Lock()
	defer m.mu.Unlock()
	if old := m.services[service]; old != nil {
		old.Close()
	}
	m.services[service] = l
	return l
}

func (m *Mesh) service(name string) *listener {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.services[name]; l != nil && l.closed.Err() == nil {
		return l
	}
	return nil
}

// serveConns runs a handler, which must close its connection, for each caller of a service.
func (m *Mesh) serveConns(service string, handle func(*conn)) {
	l := m.Listen(service)
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				return
			}
			go handle(c.(*conn))
		}
	}()
}

func (m *Mesh) acceptAll() {
	for {
		raw, err := m.config.Listener.Accept()
		if err == nil {
			go m.admit(m.newSocket(raw))
			continue
		}
		if errors.Is(err, net.ErrClosed) || !ctxtime.Sleep(m.ctx, 100*time.Millisecond) {
			return
		}
		m.log.Warn("cannot accept a connection", "err", err)
	}
}

// admit does the server's handshake and hands the connection to its service.
func (m *Mesh) admit(s *socket) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeLimit)
	defer cancel()
	handshake := m.handshakes.enter(s)
	defer handshake.leave()
	peeked, first, err := peek(s)
	peeked.visitor = handshake
	if err != nil || first == 0 && s.aside {
		s.Close()
		return
	}
	if first == 0 { // Postgres begins with a small length, and TLS never with a zero
		peeked.visitor = m.strangers.enter(s)
		m.postgres.offer(peeked)
		return
	}
	var offered []string
	secure := tls.Server(peeked, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offered = hello.SupportedProtos
			return m.answerHello(s, hello), nil
		},
		SessionTicketsDisabled: true,
	})
	if err := secure.HandshakeContext(ctx); err != nil {
		m.failed.note(s.RemoteAddr(), offered, err)
		s.Close()
		return
	}
	state := secure.ConnectionState()
	if state.NegotiatedProtocol == removalsProtocol { // the caller may be a stranger, so it keeps its place among the handshakes
		tellRemovals(m, &conn{Conn: secure, socket: s})
		return
	}
	if s.aside && strings.HasPrefix(state.NegotiatedProtocol, anyVersion) && pki.NodeOf(state.PeerCertificates[0]).Site() == m.Self().Site() {
		m.called.Store(true)
	}
	if state.NegotiatedProtocol == noVersion {
		handshake.leave()
		theirs, _ := parseProtocol(offered[0])
		m.versions.refuse(&conn{Conn: secure, socket: s, peer: pki.NodeOf(state.PeerCertificates[0])}, theirs)
		return
	}
	if s.aside && state.NegotiatedProtocol != m.versions.own.protocol(healthService) {
		s.Close()
		return
	}
	if !strings.HasPrefix(state.NegotiatedProtocol, anyVersion) {
		peeked.visitor = m.strangers.enter(s)
		peeked.visitor.tab = m.accounts.open(s)
		if state.NegotiatedProtocol == "h2" {
			m.users.offer(newHTTP2Conn(secure, peeked.visitor))
		} else {
			peeked.visitor.tab.charge(openRequestBytes + bodyBytes) // it has one request at a time
			m.users.offer(secure)
		}
		return
	}
	c := &conn{Conn: secure, socket: s, peer: pki.NodeOf(state.PeerCertificates[0])}
	m.versions.noteMatch(c.peer)
	_, service := parseProtocol(state.NegotiatedProtocol)
	if l := m.service(service); l != nil {
		if provesPort(m.Self(), c.peer, service) {
			m.servedNeighbour.Store(true)
		}
		l.offer(c)
	} else {
		c.Close()
	}
}

// provesPort reports whether a connection shows that neighbours reach a node's port. A question of health may have come by way of another site.
func provesPort(self, peer piece.Node, service string) bool {
	return peer.Site() == self.Site() && peer != self && service != healthService
}

// Postgres gives the connections that begin as a Postgres client's do. They have
// no TLS yet, and the caller must check their credentials, and then call VouchFor.
func (m *Mesh) Postgres() net.Listener { return m.postgres }

// A peekedSocket gives again the byte that was read from it.
type peekedSocket struct {
	*socket
	all     io.Reader
	visitor *visitor // its place among the handshakes, and then among the strangers if it came as a user's
}

func (p *peekedSocket) Read(b []byte) (int, error) {
	n, err := p.all.Read(b)
	p.visitor.weigh(n)
	return n, err
}

func (p *peekedSocket) Close() error {
	if p.visitor.leave(); p.visitor.tab != nil {
		p.visitor.tab.close()
	}
	return p.socket.Close()
}

func peek(s *socket) (_ *peekedSocket, first byte, err error) {
	silent := time.AfterFunc(handshakeLimit, func() { s.Close() })
	defer silent.Stop()
	head := make([]byte, 1)
	_, err = io.ReadFull(s, head)
	return &peekedSocket{socket: s, all: io.MultiReader(bytes.NewReader(head), s)}, head[0], err
}

// A listener is one service's share of the port.
type listener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func (m *Mesh) newListener() *listener {
	l := &listener{addr: m.config.Listener.Addr(), conns: make(chan net.Conn)}
	l.closed, l.close = context.WithCancel(m.ctx)
	return l
}

func (l *listener) offer(c net.Conn) {
	select {
	case l.conns <- c:
	case <-l.closed.Done():
		c.Close()
	case <-time.After(handshakeLimit):
		c.Close()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return l.addr }
