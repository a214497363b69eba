package membership

// This file keeps a node's certificate valid.
//
// A node renews it over the mesh, months before its end. One that was off for too long, or found no signer in time, is
// refused by the mesh. It then shows its old certificate at any node's public port, as a machine that joins shows a token.
// Any client can see a node's certificate, so the node also proves that it has the key. A day after the end that is no
// longer enough, since the key may be on a disk that was thrown away: see consent.go.

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/ctxtime"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

const (
	renewMethod  = "membership.Renew"
	reviveMethod = "membership.Revive"
	revivePath   = "/braid.v1.Membership/Revive"
	// A failed renewal is tried again soon at first, since the node may just
	// have started, and then less often, unless the node is locked out meanwhile.
	firstRetry   = time.Second
	longestRetry = time.Hour
	// lookEvery notices a clock that has jumped, as when a suspended machine resumes.
	lookEvery = 10 * time.Second
	// revivers bounds the peers that are asked at once, where a thousand nodes may be asking.
	revivers = 8
)

// asksRevival is what a node signs to have an expired certificate renewed.
func asksRevival(der []byte) pki.Statement { return pki.State("revive", string(der)) }

// A revival asks for an expired certificate to be renewed.
type revival struct {
	Plea pki.Signature
	// Token is a join token, or empty.
	Token string
}

func (d *Manager) keepRenewed(ctx context.Context) {
	identity := d.Mesh.Identity()
	saved, retry := identity.Certificate().Leaf, firstRetry
	for next := time.Now(); ; {
		// Going by the saved certificate repeats a renewal that a full disk kept from being saved.
		if !time.Now().Before(pki.RenewalTime(saved)) && (!time.Now().Before(next) || pki.Expired(identity.Certificate().Leaf)) {
			if err := d.renew(ctx, identity.Certificate().Leaf); err != nil {
				slog.Warn("cannot renew this node's certificate", "expires", saved.NotAfter, "err", err)
				next, retry = time.Now().Add(retry), min(2*retry, longestRetry)
			} else { // a signer whose clock is behind gives one that is still due
				saved, next, retry = identity.Certificate().Leaf, time.Now().Add(longestRetry), firstRetry
			}
		}
		wait := lookEvery
		if until := time.Until(next); until > 0 {
			wait = min(wait, until)
		}
		if !ctxtime.Sleep(ctx, wait) {
			return
		}
	}
}

func (d *Manager) renew(ctx context.Context, old *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	var der *[]byte
	var err error
	switch {
	case d.authority != nil:
		der, err = extend(d, old.Raw, func(*x509.Certificate) error { return nil }) // it could make itself a token
	case pki.Expired(old):
		token, unread := readConsent(d.Dir)
		if der, err = d.askPeersToRevive(ctx, revival{d.Mesh.Identity().Sign(asksRevival(old.Raw)), token}); err != nil {
			return errors.Join(err, unread)
		}
	default:
		der, err = askSigner[[]byte, []byte](ctx, d, renewMethod, &old.Raw)
	}
	if err != nil {
		return err
	}
	cert, err := x509.ParseCertificate(*der)
	if err != nil {
		return err
	}
	if err := d.Mesh.Identity().Replace(cert); err != nil {
		return err
	}
	slog.Info("renewed this node's certificate", "expires", cert.NotAfter)
	if err := d.Mesh.Identity().Save(d.Dir); err != nil {
		return err
	}
	deleteConsent(d.Dir)
	return nil
}

// signRenewal extends the caller's own certificate, and no other.
func (d *Manager) signRenewal(ctx context.Context, der *[]byte) (*[]byte, error) {
	if old, err := x509.ParseCertificate(*der); err != nil || pki.NodeOf(old) != mesh.Caller(ctx) {
		return nil, refuse("%s may renew only its own certificate", mesh.Caller(ctx))
	}
	return d.signRevival(ctx, &revival{Plea: pki.Signature{Certificate: *der}}) // a connection can outlive its certificate
}

// signRevival extends another node's certificate. The signer checks the token itself, so no node can vouch for a lapsed one.
func (d *Manager) signRevival(_ context.Context, asked *revival) (*[]byte, error) {
	return extend(d, asked.Plea.Certificate, func(old *x509.Certificate) error {
		err := checkConsent(d.authority, old, asked.Token, time.Now())
		d.lapsed.note(pki.NodeOf(old), err)
		return err
	})
}

// extend renews a certificate of this cluster that passes the check, unless its node has been removed.
func extend(d *Manager, der []byte, check func(*x509.Certificate) error) (*[]byte, error) {
	old, err := d.checkRenewable(der)
	if err == nil {
		err = check(old)
	}
	if err != nil {
		return nil, err
	}
	cert, err := d.authority.Renew(old, time.Now())
	if err != nil {
		return nil, err
	}
	return &cert.Raw, nil
}

func (d *Manager) checkRenewable(der []byte) (*x509.Certificate, error) {
	old, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, refuse("read the old certificate: %w", err)
	}
	node, err := d.Mesh.Identity().VerifyForRenewal(old)
	if err != nil {
		return nil, refuse("%w", err)
	}
	if d.Mesh.Standing(node) == mesh.Removed {
		return nil, refuse("%s: %w", node, mesh.ErrRemoved)
	}
	return old, nil
}

// saysRemoved recognises checkRenewable's refusal of a removed node, once it has crossed the wire.
func saysRemoved(err error) bool {
	return asRefusal(err) != nil && strings.HasSuffix(err.Error(), mesh.ErrRemoved.Error())
}

// dialablePeers leaves out the other sites' nodes if this one is private.
func dialablePeers(m *mesh.Mesh) []mesh.Member {
	return slices.DeleteFunc(m.Peers(), func(peer mesh.Member) bool { return mesh.IsPrivate(m) && peer.Node.Site() != m.Self().Site() })
}

// askPeersToRevive asks all peers that it may dial, in random order. Only those whose own certificates are valid can answer, and at first those are the signers.
func (d *Manager) askPeersToRevive(ctx context.Context, asked revival) (*[]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: pki.UserTLS(d.Mesh.Identity().Authority())}
	type answer struct {
		*connect.Response[[]byte]
		err error
	}
	peers := dialablePeers(d.Mesh)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	answers, turns := make(chan answer, len(peers)), make(chan struct{}, revivers)
	for _, peer := range peers {
		client := connect.NewClient[revival, []byte](&http.Client{Transport: transport}, "https://"+cmp.Or(peer.Addr, peer.WideAddr)+revivePath,
			connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(maxApplication))
		go func() {
			turns <- struct{}{}
			response, err := client.CallUnary(ctx, connect.NewRequest(&asked))
			<-turns
			answers <- answer{response, err}
		}()
	}
	var refusal, last error
	for range peers {
		a := <-answers
		if a.err == nil {
			return a.Msg, nil
		}
		if saysRemoved(a.err) { // the mesh, which tells other removed nodes so, lets no expired certificate in
			d.Mesh.Enact(mesh.StatusChange{Name: string(d.Mesh.Self()), Standing: mesh.Removed})
			return nil, a.err
		}
		refusal, last = cmp.Or(refusal, asRefusal(a.err)), a.err
	}
	return nil, cmp.Or(refusal, fmt.Errorf("it has expired, so check this machine's clock, and start a node that holds %s: %w", pki.AuthorityKeyFile, last))
}

// reviveHandler passes a certificate on to a signer.
func (d *Manager) reviveHandler() http.Handler {
	return connect.NewUnaryHandler(revivePath, func(ctx context.Context, request *connect.Request[revival]) (*connect.Response[[]byte], error) {
		ctx, cancel := context.WithTimeout(ctx, joinLimit)
		defer cancel()
		if d.strangers.Wait(ctx) != nil {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("too many are asking; try again"))
		}
		plea := request.Msg.Plea
		old, err := x509.ParseCertificate(plea.Certificate)
		if err != nil || !d.Mesh.Identity().Signed(asksRevival(old.Raw), pki.NodeOf(old).Site(), plea) {
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("only a node of this cluster may ask, with its own key"))
		}
		if _, err := d.checkRenewable(old.Raw); err != nil {
			return nil, err
		}
		der, err := askSigner[revival, []byte](ctx, d, reviveMethod, request.Msg)
		if refusal := asRefusal(err); refusal != nil {
			return nil, refusal
		} else if err != nil { // the caller may be anyone, so the names in the error go to the log
			slog.Warn("cannot renew an expired certificate", "name", pki.NodeOf(old), "err", err)
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("no signer could answer"))
		}
		slog.Info("renew an expired certificate", "audit", true, "name", pki.NodeOf(old))
		return connect.NewResponse(der), nil
	}, connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(maxApplication))
}
