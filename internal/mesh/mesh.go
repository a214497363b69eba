// Package mesh knows who is there and how to reach them.
//
// A node has one TLS port. Between nodes everything is mutual TLS, and the
// handshake picks a service: a raw connection (Dial, Listen), HTTP (Client,
// Handle), calls (Call, Serve) or ordered messages (OpenStream, AcceptStreams).
// Users reach only the handlers given to HandlePublic.
//
// Each site chooses a lead without help from outside. Every node keeps one
// stream to its lead, and each lead keeps one to every other site. Over those,
// nodes learn their own site's roster and, for the other sites, only the lead,
// a few gateways and the links that are down. Dial plans its path from that.
//
// A node that cannot do its duty stands aside (aside.go), and is then as good as dead.
//
// All of it is a hint. Two nodes may both lead for a moment, a live node may
// be called dead, and any connection may be broken when a path changes, so
// callers reconnect and never rest correctness on what the mesh says.
package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/permit"
)

// A Member is a node and where it listens.
type Member struct {
	Node piece.Node `cbor:"Node" json:"Node"`
	// Addr is the host:port that the node's own site dials.
	Addr string `cbor:"Addr,omitempty" json:"Addr"`
	// WideAddr is the host:port that other sites dial. A node without one is
	// private: its wide-area traffic passes a gateway, both ways.
	WideAddr string `cbor:"WideAddr,omitempty" json:"WideAddr"`
	// Rack is shared by the nodes that can fail together. A node without one fails alone.
	Rack string `cbor:"Rack,omitempty" json:"Rack,omitempty"`
	// Voter marks a founding voter of the ledger. It leads only if no other
	// node can, so that one failure does not take both.
	Voter bool `cbor:"Voter,omitempty" json:"Voter"`
	// Alive is set in Roster for the nodes that the lead hears.
	Alive bool `cbor:"Alive,omitempty" json:"-"`
	// Draining is set in Roster for a node that is being drained by itself, not with its site.
	Draining bool `cbor:"-" json:"-"`
}

// Config says who a node is and whom it knows at first.
type Config struct {
	Identity *pki.Identity
	// Self is this node. Its name must be the identity's.
	Self Member
	// DuckDB is the version of the DuckDB that the node runs. It works only with nodes that run the same.
	DuckDB string
	// Listener is the node's port. The mesh closes it.
	Listener net.Listener
	// Peers are nodes of this site, and a few of each other site.
	Peers []Member
	// PeersFile keeps the peers learned, for the next start. It may be empty.
	PeersFile string
	// Rules restrict where data may go, beyond what the standings of sites do.
	Rules permit.Rules
	// DialTCP replaces the network in tests.
	DialTCP func(ctx context.Context, addr string) (net.Conn, error)
	Log     *slog.Logger
}

// A Mesh is one node's connection to all others. It is safe for concurrent use.
type Mesh struct {
	// LogKeeper is set by the site's log. It decides between two leads that cannot reach each other.
	LogKeeper atomic.Pointer[LogKeeper]

	config Config
	log    *slog.Logger
	view   *view
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup

	nodeRoutes, publicRoutes *http.ServeMux
	client                   *http.Client
	users, postgres          *listener
	handshakes, strangers    *lobby
	accounts                 accounts
	following                atomic.Pointer[Stream[news, news]] // the last stream to a lead
	dialer                   *dialer
	asker                    asker
	complaints               rate.Sometimes
	versions                 *Versions
	duty                     duty
	exitFailed               atomic.Bool     // a dial to another site has failed since checkExits last looked
	doubts                   chan doubt      // for checkDialling
	refusers                 chan piece.Node // for askRefusers
	called                   atomic.Bool     // a neighbour has connected since checkDialling last looked
	servedNeighbour          atomic.Bool     // a neighbour has been served since checkPort last looked
	failed                   failedHandshakes

	mu         sync.Mutex
	services   map[string]*listener
	routed     map[*conn]*routedConn
	refusals   map[piece.Node]refusal
	leadership *leadership // nil unless this node leads
}

// Start serves the node's port and looks for its lead. It does not wait for one.
func Start(config Config) (*Mesh, error) {
	if config.Self.Node != config.Identity.Node() {
		return nil, fmt.Errorf("start %s: its certificate is that of %s", config.Self.Node, config.Identity.Node())
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.DialTCP == nil {
		config.DialTCP = dialTCP
	}
	m := &Mesh{
		config:     config,
		log:        config.Log,
		complaints: rate.Sometimes{Interval: time.Minute},
		versions:   &Versions{own: VersionWith(config.DuckDB), log: config.Log, others: map[piece.Node]sighting{}},
		doubts:     make(chan doubt, 1),
		refusers:   make(chan piece.Node, 1),
		services:   map[string]*listener{},
		routed:     map[*conn]*routedConn{},
		refusals:   map[piece.Node]refusal{},
	}
	saved, err := m.recallPeers()
	if err != nil {
		return nil, err
	}
	if m.view = m.firstView(saved); m.Standing(m.Self()) == Removed {
		return nil, fmt.Errorf("start %s: %w", m.Self(), ErrRemoved)
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.dialer = &dialer{mesh: m, queues: map[dialTarget]*dialQueue{}}
	m.startHTTP()
	m.serveConns(tunnelService, m.relay)
	m.serveConns(healthService, m.answerHealth)
	Serve(m, whoMethod, m.answerWho)
	AcceptStreams(m, followService, m.serveFollower)
	AcceptStreams(m, linkService, m.serveLink)
	m.tasks.Go(m.acceptAll)
	m.tasks.Go(func() { m.failed.report(m.ctx, m.log) })
	m.tasks.Go(m.takePart)
	m.tasks.Go(m.breakStuckConns)
	m.tasks.Go(m.rememberPeers)
	m.tasks.Go(func() { askRefusers(m) })
	m.tasks.Go(m.checkPort)
	m.tasks.Go(m.checkDialling)
	m.tasks.Go(m.checkRival)
	m.tasks.Go(m.checkOwnPort)
	m.tasks.Go(m.checkPacketSize)
	m.tasks.Go(m.checkExits)
	return m, nil
}

// Close ends every connection, as the death of the process would.
func (m *Mesh) Close() error {
	m.stop()
	err := m.config.Listener.Close()
	m.tasks.Wait()
	return err
}

// Self is this node.
func (m *Mesh) Self() piece.Node { return m.config.Self.Node }

// IsPrivate reports whether a node must reach other sites only through its site's gateways.
func IsPrivate(m *Mesh) bool { return m.config.Self.WideAddr == "" }

// Identity is this node's certificate.
func (m *Mesh) Identity() *pki.Identity { return m.config.Identity }
