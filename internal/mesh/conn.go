package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"braid/internal/base/piece"
)

// The handshake names the service, as the TLS application protocol
// "braid/<Version>/<service>". The caller also offers two refusals, so
// that a node of any version can say what it lacks.
const (
	anyVersion = "braid/"
	noService  = anyVersion + "no-service"
	noVersion  = anyVersion + "no-version"
)

var (
	// ErrUnreachable is in the error of a dial or call that never got to the node.
	ErrUnreachable = errors.New("unreachable")
	// ErrNoService means that the node is up but does not offer the service now.
	ErrNoService = errors.New("the node does not offer this service")
	// ErrVersion means that the two nodes have different versions. A Mismatch says which.
	ErrVersion = errors.New("the node runs another version of braid")
)

// keepAlive clears away connections whose other end has vanished. It is only a
// backstop, and slow so that idle connections cost a link next to nothing.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 5 * time.Second, Count: 4}

// A conn is a finished handshake with another node.
type conn struct {
	net.Conn // a *tls.Conn, hidden because net/http would act on its protocol
	socket   *socket
	peer     piece.Node
	// refusers is told if the peer refuses this node. It is nil at the end that was called.
	refusers chan<- piece.Node
}

// Close skips TLS's closing message, which can block on a dead path.
func (c *conn) Close() error { return c.socket.Close() }

// CloseWrite tells the peer that nothing more will be written.
func (c *conn) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(c net.Conn) error {
	if half, ok := c.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Peer is the node at the other end of a connection from Dial or Listen.
func Peer(c net.Conn) piece.Node {
	if c, ok := c.(*conn); ok {
		return c.peer
	}
	return ""
}

// TCP is the socket under a connection from Dial or Listen, for setting its
// options and reading its counters. It is nil if the network is not TCP.
func TCP(c net.Conn) *net.TCPConn {
	if c, ok := c.(*conn); ok {
		tcp, _ := c.socket.Conn.(*net.TCPConn)
		return tcp
	}
	return nil
}

// A socket is a network connection that ends with the mesh, or when the node stands aside.
type socket struct {
	net.Conn
	// aside says that it was made while the node stood aside, and so is only for questions of health.
	aside  bool
	closed context.Context
	close  context.CancelFunc

	cork  *bytes.Buffer // takes the writes, during WriteAtOnce
	ahead *bufio.Reader // nil until ReadAhead
}

func (m *Mesh) newSocket(raw net.Conn) *socket {
	life := m.onDuty()
	s := &socket{Conn: raw, aside: life.Err() != nil}
	if s.aside {
		life = m.ctx
	}
	s.closed, s.close = context.WithCancel(life)
	context.AfterFunc(s.closed, func() { raw.Close() })
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive) // fails only if it is closed already
	}
	return s
}

func (s *socket) Close() error {
	defer s.close()
	return s.Conn.Close()
}

func (s *socket) CloseWrite() error { return closeWrite(s.Conn) }

// abort also drops what is unsent, which would otherwise fill a link once it heals.
func (s *socket) abort() {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	s.Close()
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// nodeTLS is either side of a connection between nodes. If want is not empty,
// the peer must be that node.
func (m *Mesh) nodeTLS(s *socket, want piece.Node, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*m.config.Identity.Certificate()},
		NextProtos:   protocols,
		// The default hybrid exchange and session tickets would double a handshake's bytes.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		// Peers are checked by node name below, not by host name.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := m.config.Identity.Verify(state.PeerCertificates)
			if err != nil {
				return err
			}
			if want != "" && peer != want {
				return fmt.Errorf("%s answered at the address of %s", peer, want)
			}
			if want == "" && state.NegotiatedProtocol == removalsProtocol { // a removed node may ask, but is never asked
				return nil
			}
			return m.view.welcome(peer, s)
		},
	}
}

// greet does the caller's handshake with a node, over a socket or a tunnel through it.
func (m *Mesh) greet(ctx context.Context, s *socket, over net.Conn, node piece.Node, service string) (*conn, error) {
	// A question of health may pass a relay. Whatever else opens a tunnel is refused at its own handshake.
	if s.aside && service != healthService && service != tunnelService {
		return nil, errAside
	}
	wanted := m.versions.own.protocol(service)
	if service == removalsProtocol {
		wanted = service
	}
	secure := tls.Client(over, m.nodeTLS(s, node, wanted, noService, noVersion))
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	c := &conn{Conn: secure, socket: s, peer: node, refusers: m.refusers}
	switch secure.ConnectionState().NegotiatedProtocol {
	case removalsProtocol:
		return c, nil
	case wanted:
		m.versions.noteMatch(node)
		return c, nil
	case noService:
		m.versions.noteMatch(node)
		return nil, ErrNoService
	default:
		return nil, m.versions.hearRefusal(ctx, c, s, node)
	}
}

// answerHello picks the protocol for a caller, who is a user unless it asks for a service.
func (m *Mesh) answerHello(s *socket, hello *tls.ClientHelloInfo) *tls.Config {
	if len(hello.SupportedProtos) == 0 || !strings.HasPrefix(hello.SupportedProtos[0], anyVersion) {
		config := m.config.Identity.PublicTLS()
		config.NextProtos = []string{"h2", "http/1.1"}
		config.SessionTicketsDisabled = true // browsers and curl ask for one, and the listener has no keys for it
		return config
	}
	protocol := hello.SupportedProtos[0]
	if protocol == removalsProtocol {
		return m.nodeTLS(s, "", protocol)
	}
	if version, service := parseProtocol(protocol); version != m.versions.own {
		protocol = noVersion
	} else if m.service(service) == nil || s.aside && service != healthService {
		protocol = noService
	}
	return m.nodeTLS(s, "", protocol)
}

// noteRefusal logs the failures to reach a peer that only an operator can cure. Versions logs its own.
func (m *Mesh) noteRefusal(peer piece.Node, err error) {
	switch {
	case isAlert(err):
		m.complaints.Do(func() {
			m.log.Error("a peer refuses this node's certificate: the node has been removed, the certificate has expired, or a clock is wrong by days",
				"peer", peer, "err", err)
		})
	case errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(x509.CertificateInvalidError)):
		m.complaints.Do(func() { m.log.Error("cannot work with a peer", "peer", peer, "err", err) })
	}
}
