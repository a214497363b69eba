package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
)

const (
	httpService = "mesh.http"
	// idleLimit closes unused connections. A new one to another site costs two
	// round trips, so they are kept from one job to the next.
	idleLimit = 2 * time.Minute
	// compressAbove is the size from which calls between sites are compressed.
	compressAbove = 512
)

type callerKey struct{}

func (m *Mesh) startHTTP() {
	m.nodeRoutes, m.publicRoutes, m.users = http.NewServeMux(), http.NewServeMux(), m.newListener()
	m.postgres = m.newListener()
	m.handshakes, m.strangers = newLobby(withinOpenFiles(maxHandshakes), maxHandshakeBytes), newLobby(withinOpenFiles(maxStrangers), maxStrangersBytes)
	m.publicRoutes.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close") // or it would be cut off as a stranger's, perhaps during a later check
		fmt.Fprintln(w, "ok")
	})
	m.serveHTTP(m.Listen(httpService), &http.Server{
		Handler: m.nodeRoutes, MaxHeaderBytes: 64 << 10,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, callerKey{}, Peer(c))
		},
	})
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // as it seems to the server; see http2Conn
	m.serveHTTP(m.users, &http.Server{
		Protocols: protocols,
		// HTTP/2 lets a stranger repeat a header for one byte, so these bound what each connection holds.
		Handler: countingStrangers(m.publicRoutes), MaxHeaderBytes: 8 << 10,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 100, MaxReadFrameSize: 64 << 10},
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, visitorKey{}, visitorOf(c))
		},
	})
	m.client = newClient(m.dialer)
}

func (m *Mesh) serveHTTP(l net.Listener, server *http.Server) {
	server.ReadHeaderTimeout = handshakeLimit
	server.IdleTimeout = idleLimit + handshakeLimit // the client closes first, so no request is lost
	server.ErrorLog = slog.NewLogLogger(m.log.Handler(), slog.LevelWarn)
	server.BaseContext = func(net.Listener) context.Context { return m.ctx }
	m.tasks.Go(func() { _ = server.Serve(l) }) // it ends when the mesh closes the listener
}

// Handle serves HTTP/1.1 to other nodes. The pattern is http.ServeMux's.
func (m *Mesh) Handle(pattern string, h http.Handler) { m.nodeRoutes.Handle(pattern, h) }

// HandlePublic serves HTTP/1.1 and HTTP/2 to anyone who can reach the port. The
// handler must check its caller's credentials, and then call Vouch.
func (m *Mesh) HandlePublic(pattern string, h http.Handler) { m.publicRoutes.Handle(pattern, h) }

// Caller is the node that made a request, as its certificate proves. It is
// empty in a public handler.
func Caller(ctx context.Context) piece.Node {
	node, _ := ctx.Value(callerKey{}).(piece.Node)
	return node
}

// Client makes requests to other nodes' handlers, at addresses that start with URL.
func (m *Mesh) Client() *http.Client { return m.client }

// URL is the root of a node's handlers, without a final slash. It says http
// because TLS is below, in Dial.
func (m *Mesh) URL(node piece.Node) string {
	site, name, _ := strings.Cut(string(node), "/")
	return "http://" + name + "." + site
}

func procedure(method string) string { return "/call/" + strings.TrimPrefix(method, "/") }

// Serve answers other nodes' calls of a method. Only the text of an error
// reaches the caller, and its code if it is a *connect.Error.
func Serve[Req, Res any](m *Mesh, method string, answer func(context.Context, *Req) (*Res, error)) {
	m.Handle(procedure(method), connect.NewUnaryHandler(procedure(method),
		func(ctx context.Context, request *connect.Request[Req]) (*connect.Response[Res], error) {
			response, err := answer(ctx, request.Msg)
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response), nil
		},
		connect.WithCodec(Codec{}), connect.WithReadMaxBytes(MaxMessage), connect.WithCompressMinBytes(compressAbove),
	))
}

// Call calls a method of a node, once. Give the context a deadline: a node
// that is paused never answers. The handler's context gets that deadline too.
func Call[Req, Res any](ctx context.Context, m *Mesh, node piece.Node, method string, request *Req) (*Res, error) {
	compression := connect.WithSendGzip()
	if node.Site() == m.Self().Site() {
		compression = connect.WithAcceptCompression("gzip", nil, nil)
	}
	client := connect.NewClient[Req, Res](m.client, m.URL(node)+procedure(method), compression,
		connect.WithCodec(Codec{}), connect.WithReadMaxBytes(MaxMessage), connect.WithCompressMinBytes(compressAbove))
	response, err := callUnary(ctx, client, request, node.Site() == m.Self().Site())
	if err != nil {
		return nil, fmt.Errorf("call %s at %s: %w", method, node, err)
	}
	return response.Msg, nil
}

// CallLead calls whichever node leads a site now, once.
func CallLead[Req, Res any](ctx context.Context, m *Mesh, site piece.Site, method string, request Req) (response Res, err error) {
	lead, ok := m.Lead(site)
	if !ok {
		return response, fmt.Errorf("site %s has no lead: %w", site, ErrUnreachable)
	}
	answer, err := Call[Req, Res](ctx, m, lead, method, &request)
	if err != nil {
		return response, err
	}
	return *answer, nil
}
