package voter

// This file has what tells the members of a site's log from those of the ledger, on the wire and in the node's log.

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// A group is one of the two etcd clusters that a node takes part in.
type group int

const (
	ledgerGroup group = iota
	siteGroup
)

// name gives the group's own name for a method, a service or a process of the ledger.
func (g group) name(ledgers string) string {
	if g == siteGroup {
		return "site-log" + strings.TrimPrefix(ledgers, "ledger")
	}
	return ledgers
}

// admits keeps other sites out of a site's log. Its records are not signed, and hold the names of the site's files.
func (g group) admits(m *mesh.Mesh, caller piece.Node) bool {
	return g == ledgerGroup || caller.Site() == m.Self().Site()
}

var errOtherSite = errors.New("a site's log answers only that site's nodes")

func offer[Req, Res any](m *mesh.Mesh, g group, method string, answer func(context.Context, *Req) (*Res, error)) {
	mesh.Serve(m, g.name(method), func(ctx context.Context, request *Req) (*Res, error) {
		if !g.admits(m, mesh.Caller(ctx)) {
			return nil, errOtherSite
		}
		return answer(ctx, request)
	})
}

func (g group) listen(m *mesh.Mesh, service string) net.Listener {
	return guardedListener{m.Listen(g.name(service)), func(caller piece.Node) bool { return g.admits(m, caller) }}
}

type guardedListener struct {
	net.Listener
	admits func(piece.Node) bool
}

func (l guardedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.admits(mesh.Peer(conn)) {
			return conn, err
		}
		_ = conn.Close() // which is the refusal
	}
}

// Inside a site, compression would cost more time than it saves.
func (g group) listenToPeers(m *mesh.Mesh) net.Listener {
	if g == siteGroup {
		return g.listen(m, peerService)
	}
	return squeezedListener{g.listen(m, peerService)}
}

func (g group) dialPeer(ctx context.Context, m *mesh.Mesh, node piece.Node) (net.Conn, error) {
	conn, err := m.Dial(ctx, node, g.name(peerService))
	if err != nil || g == siteGroup {
		return conn, err
	}
	return squeeze(conn), nil
}

// lostSeatRemedy is for a member whose disk is old or corrupt.
func (g group) lostSeatRemedy() string {
	if g == siteGroup {
		return "none is needed; if no other voters are left, the site begins a new epoch of its log"
	}
	return "if no other voters are left, put the newest disk back, or see `braid restore --help`"
}

// siteLogHandler keeps the messages of a site's log from being taken for the ledger's.
type siteLogHandler struct{ slog.Handler }

func (h siteLogHandler) Handle(ctx context.Context, r slog.Record) error {
	r.Message = "site log: " + strings.TrimPrefix(r.Message, "ledger: ")
	return h.Handler.Handle(ctx, r)
}

func (h siteLogHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return siteLogHandler{h.Handler.WithAttrs(attrs)}
}
