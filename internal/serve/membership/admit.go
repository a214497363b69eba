package membership

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

const (
	inviteMethod = "membership.Invite"
	admitMethod  = "membership.Admit"
	peersMethod  = "membership.Peers"
	// LongestInvitation is short because a token cannot be revoked.
	LongestInvitation = 7 * 24 * time.Hour
	// joinedPeers is how many of its site's other new nodes a node is told of.
	joinedPeers = 16
)

// A refusal is an error that asking again would not cure.
func refuse(format string, args ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, args...))
}

func asRefusal(err error) error {
	var coded *connect.Error
	if errors.As(err, &coded) && (coded.Code() == connect.CodeFailedPrecondition || coded.Code() == connect.CodeUnauthenticated) {
		return connect.NewError(coded.Code(), errors.New(coded.Message()))
	}
	return nil
}

type invitation struct {
	Site  piece.Site
	Valid time.Duration
}

// Invite makes a join token for one site, or for any if the site is empty.
func (d *Manager) Invite(ctx context.Context, site piece.Site, valid time.Duration) (pki.Token, error) {
	text, err := plead[invitation, string](ctx, d, inviteMethod, invitation{site, valid})
	if err != nil {
		return pki.Token{}, err
	}
	return pki.ParseToken(text)
}

func (d *Manager) signInvitation(in invitation) (string, error) {
	token, err := NewToken(d.authority, in.Site, in.Valid)
	return token.String(), err
}

// NewToken is Invite for whoever has the authority's key.
func NewToken(authority *pki.Authority, site piece.Site, valid time.Duration) (pki.Token, error) {
	if valid <= 0 || valid > LongestInvitation {
		return pki.Token{}, refuse("a token can be valid for up to %v, not %v", LongestInvitation, valid)
	}
	if site != "" && pki.CheckName(piece.Node(site+"/0")) != nil {
		return pki.Token{}, refuse("%q cannot name a site: use up to 63 letters, digits, - and _", site)
	}
	return authority.Invite(site, time.Now().Add(valid)), nil
}

// joined is the ledger's record that a name is taken, and by which key.
type joined struct {
	Member mesh.Member `cbor:"Member"`
	Key    []byte      `cbor:"Key"`
}

// admit is the signer's side of a join. Repeating it with the same key is harmless.
func (d *Manager) admit(ctx context.Context, a *application) (*admission, error) {
	node := a.Member.Node
	token, err := pki.ParseToken(a.Token)
	if err == nil {
		err = d.authority.Admits(token, node, time.Now())
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), a.Key)
	if err = errors.Join(err, pki.CheckName(node)); err != nil {
		return nil, refuse("%w", err)
	}
	version := d.Mesh.Versions().Own()
	_ = d.Ledger.CheckClock(ctx) // if no other clock can be read, this node's stands for the cluster's
	if err := cmp.Or(a.checkVersion(version), a.checkClock(d.Ledger.Now())); err != nil {
		slog.Warn("refuse a node", "name", node, "err", err)
		return nil, refuse("%w", err)
	}
	if standing := d.Mesh.Standing(node); standing != mesh.Serving {
		return nil, refuse("%s or its site is %v: choose another name", node, standing)
	}
	peers, err := d.peersFor(ctx, node)
	if err != nil {
		return nil, err
	}
	for _, m := range peers { // as when one machine's join line is pasted at the next
		if m.Alive && m.Addr == a.Member.Addr && m.Node != node && m.Node.Site() == node.Site() {
			return nil, refuse("%s is running at %s: give --address this machine's own", m.Node, m.Addr)
		}
	}
	if err := d.takeName(ctx, a, peers); err != nil {
		return nil, err
	}
	// Nodes of a new site that have not started yet must still find each other.
	others, err := d.joinedAt(ctx, node.Site())
	if err != nil {
		return nil, err
	}
	cert, err := d.authority.Sign(node, key, time.Now())
	if err != nil {
		return nil, err
	}
	slog.Info("admit a node", "audit", true, "name", node, "address", a.Member.Addr, "through", mesh.Caller(ctx))
	peers = slices.DeleteFunc(append(others, peers...), func(m mesh.Member) bool { return m.Node == node })
	return &admission{Certificate: cert.Raw, Peers: peers, AdminTokenHash: d.AdminTokenHash, Version: version}, nil
}

func (d *Manager) takeName(ctx context.Context, a *application, peers []mesh.Member) error {
	node := a.Member.Node
	inUse := slices.ContainsFunc(peers, func(m mesh.Member) bool { return m.Node == node })
	var taken bool
	err := d.joined.Update(ctx, string(node), func(old *joined) (*joined, error) {
		if taken = old == nil && inUse || old != nil && !bytes.Equal(old.Key, a.Key); taken {
			return old, nil
		}
		return &joined{Member: a.Member, Key: a.Key}, nil
	})
	if err == nil && taken {
		return refuse("another machine has joined as %s: choose another name", node)
	}
	return err
}

// peersFor is peersOf a new node's site. That site must answer, or the node would start without its neighbours and lead
// beside them. But once all of its nodes have been removed nobody can, and the node is like the first of a new site.
func (d *Manager) peersFor(ctx context.Context, node piece.Node) ([]mesh.Member, error) {
	members, err := d.joinedAt(ctx, node.Site())
	if err != nil {
		return nil, err
	}
	known := d.Mesh.Peers()
	if slices.ContainsFunc(slices.Concat(members, known), func(m mesh.Member) bool { return m.Node.Site() == node.Site() && m.Node != node }) {
		return d.peersOf(ctx, node.Site())
	}
	return known, nil
}

// peersOf returns a site's roster, and a few nodes of each other site.
func (d *Manager) peersOf(ctx context.Context, site piece.Site) ([]mesh.Member, error) {
	if site == d.Mesh.Self().Site() || !slices.Contains(d.Mesh.Sites(), site) {
		return d.Mesh.Peers(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	return mesh.CallLead[struct{}, []mesh.Member](ctx, d.Mesh, site, peersMethod, struct{}{})
}

func (d *Manager) joinedAt(ctx context.Context, site piece.Site) (members []mesh.Member, err error) {
	all, err := d.joined.All(ctx)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if m := all[name].Member; m.Node.Site() == site && d.Mesh.Standing(m.Node) != mesh.Removed && len(members) < joinedPeers {
			members = append(members, m)
		}
	}
	return members, err
}
