package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"braid/internal/mesh"
)

const (
	peerService   = "ledger.peer"
	clientService = "ledger.client"
	// farClientService is for the nodes of a site whose own member is away. They read whole tables over a link, so it is compressed.
	farClientService = "ledger.far-client"

	dialTimeout = 4 * time.Second
	// Etcd redials ten times a second, which would fill a slow link with handshakes.
	redialPause = 250 * time.Millisecond
	// A silent connection is broken after twice this.
	pingPause = 4 * time.Second
	// snapshotWindow is how much of a snapshot may be on its way, before compression. HTTP/2's
	// default of 1 MiB a round trip is 5 MB/s at 200 ms, whatever the link. This is the most that net/http takes.
	snapshotWindow = 4<<20 - 1
)

// A proxy joins a child's Unix sockets to the mesh. Etcd cannot be given a
// dialer, so each other member has a socket here that leads to it.
type proxy struct {
	mesh  *mesh.Mesh
	group group
	self  MemberID
	dir   *os.File
	// byNumber is a short name for dir. It is made once, since connections are still being passed on when dir is closed.
	byNumber            string
	inbound             *http.Server
	clients, farClients net.Listener
	routes              map[MemberID]io.Closer
}

func startProxy(m *mesh.Mesh, g group, self MemberID, dir string, copied *atomic.Int64) (*proxy, error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	d, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	p := &proxy{mesh: m, group: g, self: self, dir: d, byNumber: fmt.Sprint("/proc/self/fd/", d.Fd()), routes: map[MemberID]io.Closer{}}
	p.clients, p.farClients = g.listen(m, clientService), squeezedListener{g.listen(m, farClientService)}
	toChild := forward(self, &http.Transport{
		DisableKeepAlives: true, // etcd closes idle connections without warning
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", p.path(peerSocket)) },
	})
	p.inbound = serve(g.listenToPeers(m), onlyHTTP2(), func(w http.ResponseWriter, r *http.Request) {
		// Etcd would tell the sender of a message for an earlier seat on this
		// node that the sender itself had been removed, and it would stop.
		if r.Host != self.socket() {
			panic(http.ErrAbortHandler)
		}
		if r.URL.Path == rafthttp.RaftSnapshotPrefix {
			r.Body = &snapshotBody{ReadCloser: r.Body, most: copied}
		}
		toChild.ServeHTTP(w, r)
	})
	go p.spliceClients(p.clients)
	go p.spliceClients(p.farClients)
	return p, nil
}

// A snapshotBody raises most to the bytes that have been read from it.
type snapshotBody struct {
	io.ReadCloser
	read int64
	most *atomic.Int64
}

func (b *snapshotBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); b.read > b.most.Load() {
		b.most.Store(b.read)
	}
	return n, err
}

// path gets round the limit on the length of a socket's name.
func (p *proxy) path(socket string) string {
	if path := filepath.Join(p.dir.Name(), socket); len(path) < 100 {
		return path
	}
	return filepath.Join(p.byNumber, socket)
}

func onlyHTTP2() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true) // TLS is below, in the mesh
	return &p
}

var quiet = log.New(io.Discard, "", 0)

func serve(listener net.Listener, protocols *http.Protocols, handle http.HandlerFunc) *http.Server {
	server := &http.Server{Handler: handle, Protocols: protocols, ErrorLog: quiet, ReadHeaderTimeout: time.Minute}
	server.HTTP2 = &http.HTTP2Config{
		MaxReceiveBufferPerConnection: snapshotWindow, MaxReceiveBufferPerStream: snapshotWindow,
		// The leader's entries are the answer to a member's request. If that member gave the connection up during a cut, etcd's
		// writer would stay blocked on it until TCP's next retransmission, up to two minutes after the cut.
		SendPingTimeout: 2 * pingPause, PingTimeout: 2 * pingPause,
	}
	go server.Serve(listener) //nolint:errcheck // it ends only by Close
	return server
}

func forward(to MemberID, via http.RoundTripper) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", to.socket(), to.socket()
		},
		Transport:     via,
		FlushInterval: -1,
		ErrorLog:      quiet,
		// Etcd gives meanings of its own to status codes.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
}

// route keeps one socket for each other member of the member list.
func (p *proxy) route(memberList MemberList) error {
	for seat, route := range p.routes {
		if !memberList.has(seat) {
			delete(p.routes, seat)
			_ = route.Close() // the member is gone
		}
	}
	for _, m := range memberList.Members {
		if m.Seat == p.self || p.routes[m.Seat] != nil {
			continue
		}
		listener, err := net.Listen("unix", p.path(m.Seat.socket()))
		if err != nil {
			return err
		}
		p.routes[m.Seat] = p.newRoute(m, listener, memberList.Index == 0)
	}
	return nil
}

// A route has two connections, so that heartbeats never queue behind entries.
type route struct {
	server       *http.Server
	urgent, bulk *dialer
}

func (p *proxy) newRoute(to Member, listener net.Listener, founding bool) route {
	r := route{urgent: &dialer{mesh: p.mesh, group: p.group, to: to}, bulk: &dialer{mesh: p.mesh, group: p.group, to: to}}
	urgent, bulk := forward(to.Seat, r.urgent.transport()), forward(to.Seat, r.bulk.transport())
	// A new member asks every other in turn for its version. Connect to all at once.
	go func() {
		if resp, err := (&http.Client{Transport: urgent.Transport, Timeout: dialTimeout}).Head("http://" + to.Seat.socket()); err == nil {
			_ = resp.Body.Close()
		}
	}()
	r.server = serve(listener, nil, func(w http.ResponseWriter, req *http.Request) {
		switch path := req.URL.Path; {
		case path == rafthttp.ProbingPrefix: // only for etcd's metrics, and not worth a link's bytes
			_ = json.NewEncoder(w).Encode(map[string]any{"OK": true, "Now": time.Now()})
		case path == "/members" && founding, !strings.HasPrefix(path, rafthttp.RaftPrefix) && !p.mesh.Reachable(to.Node.Site()):
			// Before it starts, etcd asks each member in turn, and waits for each. The
			// marks have told a founder all that it would learn, and a dark site tells nothing.
			panic(http.ErrAbortHandler)
		case path == rafthttp.RaftSnapshotPrefix, strings.HasPrefix(path, rafthttp.RaftStreamPrefix+"/msgapp"):
			bulk.ServeHTTP(w, req)
		default:
			urgent.ServeHTTP(w, req)
		}
	})
	return r
}

func (r route) Close() error { return errors.Join(r.server.Close(), r.urgent.Close(), r.bulk.Close()) }

// A dialer makes one connection to a member at a time.
type dialer struct {
	mesh  *mesh.Mesh
	group group
	to    Member

	mu     sync.Mutex
	last   net.Conn
	failed time.Time
	closed bool
}

func (d *dialer) transport() *http.Transport {
	return &http.Transport{
		Protocols:          onlyHTTP2(),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingPause, PingTimeout: pingPause},
		MaxConnsPerHost:    1,
		DisableCompression: true,
		DialContext:        d.dial,
	}
}

func (d *dialer) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	d.mu.Lock()
	resting := d.closed || time.Since(d.failed) < redialPause
	d.mu.Unlock()
	if resting {
		return nil, mesh.ErrUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := d.group.dialPeer(ctx, d.mesh, d.to.Node)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last = conn; err != nil {
		d.failed = time.Now()
		return nil, err
	}
	if d.closed {
		return nil, errors.Join(net.ErrClosed, conn.Close())
	}
	return conn, nil
}

func (d *dialer) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed = true; d.last != nil {
		return d.last.Close()
	}
	return nil
}

// spliceClients passes clients to the child. Its end breaks their connections.
func (p *proxy) spliceClients(from net.Listener) {
	for {
		client, err := from.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			child, err := net.Dial("unix", p.path(clientSocket))
			if err != nil {
				return
			}
			go func() {
				defer child.Close()
				_, _ = io.Copy(child, client) // either side's end is the end
			}()
			_, _ = io.Copy(client, child)
		}()
	}
}

func (p *proxy) close() {
	_ = p.route(MemberList{}) // only closes
	_ = errors.Join(p.inbound.Close(), p.clients.Close(), p.farClients.Close(), p.dir.Close())
}
