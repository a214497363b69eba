package membership

// This file keeps a node's certificate valid.
//
// A node renews it over the mesh, months before its end. One that was off for too long, or found no signer in time, is
// refused by the mesh. It then shows its old certificate at any node's public port, as a machine that joins shows a token.
// Any client can see a node's certificate, so the node also proves that it has the key.

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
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
		der, err = d.signRevival(ctx, &old.Raw)
	case pki.Expired(old):
		der, err = d.askPeersToRevive(ctx, d.Mesh.Identity().Sign(asksRevival(old.Raw)))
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
	return d.Mesh.Identity().Save(d.Dir)
}

// signRenewal extends the caller's own certificate, and no other.
func (d *Manager) signRenewal(ctx context.Context, der *[]byte) (*[]byte, error) {
	if old, err := x509.ParseCertificate(*der); err != nil || pki.NodeOf(old) != mesh.Caller(ctx) {
		return nil, refuse("%s may renew only its own certificate", mesh.Caller(ctx))
	}
	return d.signRevival(ctx, der)
}

// signRevival extends a certificate of this cluster, even one that has expired, unless its node has been removed.
func (d *Manager) signRevival(_ context.Context, der *[]byte) (*[]byte, error) {
	old, err := d.checkRenewable(*der)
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

// askPeersToRevive asks all peers, in random order. Only those whose own certificates are valid can answer, and at first those are the signers.
func (d *Manager) askPeersToRevive(ctx context.Context, plea pki.Signature) (*[]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: pki.UserTLS(d.Mesh.Identity().Authority())}
	type answer struct {
		*connect.Response[[]byte]
		err error
	}
	peers := d.Mesh.Peers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	answers, turns := make(chan answer, len(peers)), make(chan struct{}, revivers)
	for _, peer := range peers {
		client := connect.NewClient[pki.Signature, []byte](&http.Client{Transport: transport}, "https://"+cmp.Or(peer.Addr, peer.WideAddr)+revivePath,
			connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(maxApplication))
		go func() {
			turns <- struct{}{}
			response, err := client.CallUnary(ctx, connect.NewRequest(&plea))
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
		refusal, last = cmp.Or(refusal, asRefusal(a.err)), a.err
	}
	return nil, cmp.Or(refusal, fmt.Errorf("it has expired, so check this machine's clock, and start a node that holds %s: %w", pki.AuthorityKeyFile, last))
}

// reviveHandler passes a certificate on to a signer.
func (d *Manager) reviveHandler() http.Handler {
	return connect.NewUnaryHandler(revivePath, func(ctx context.Context, request *connect.Request[pki.Signature]) (*connect.Response[[]byte], error) {
		ctx, cancel := context.WithTimeout(ctx, joinLimit)
		defer cancel()
		if d.strangers.Wait(ctx) != nil {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("too many are asking; try again"))
		}
		plea := request.Msg
		old, err := x509.ParseCertificate(plea.Certificate)
		if err != nil || !d.Mesh.Identity().Signed(asksRevival(old.Raw), pki.NodeOf(old).Site(), *plea) {
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("only a node of this cluster may ask, with its own key"))
		}
		if _, err := d.checkRenewable(old.Raw); err != nil {
			return nil, err
		}
		der, err := askSigner[[]byte, []byte](ctx, d, reviveMethod, &old.Raw)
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
