package membership

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/pki"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

const (
	joinPath = "/braid.v1.Membership/Join"
	// joinsPerSecond bounds what a stranger can make a node send to a signer.
	joinsPerSecond = 10
	maxApplication = 4 << 10
	joinLimit      = 30 * time.Second
)

// An application asks for a node's first certificate. Its private key never leaves the machine.
type application struct {
	Token   string
	Member  mesh.Member
	Key     []byte
	Version mesh.Version
	// Clock is the machine's, when it asked.
	Clock time.Time
}

func (a *application) checkVersion(cluster mesh.Version) error {
	if a.Version == cluster {
		return nil
	}
	return fmt.Errorf("version mismatch: %s runs %v, and the cluster runs %v; install one release of braid on both (see docs/upgrading.md), and join again",
		a.Member.Node, a.Version, cluster)
}

// checkClock keeps a cluster from growing into two camps of clocks. Votes cannot settle that: while a new site
// has one node, the first site's clocks are the majority, right or wrong. An application is younger than
// joinLimit, so a clock that agrees is never refused for the time that the request took.
func (a *application) checkClock(cluster time.Time) error {
	if a.Clock.Sub(cluster).Abs() <= core.ClockTolerance {
		return nil
	}
	return fmt.Errorf("the clock of %s says %s, and the cluster's say %s; put the wrong ones right, as NTP does, and join again",
		a.Member.Node, a.Clock.UTC().Format(time.RFC3339), cluster.UTC().Format(time.RFC3339))
}

type admission struct {
	Certificate    []byte
	Peers          []mesh.Member
	AdminTokenHash string
	Version        mesh.Version
}

// A Welcome is what a new node needs to start.
type Welcome struct {
	Identity       *pki.Identity
	Peers          []mesh.Member
	AdminTokenHash string
}

// Join asks any node of the token's cluster to admit a new one. It can be
// repeated with the same key.
func Join(ctx context.Context, address string, token pki.Token, self mesh.Member, version mesh.Version, key *ecdsa.PrivateKey) (Welcome, error) {
	public, err := key.PublicKey.Bytes()
	if err != nil {
		return Welcome{}, err
	}
	var authority *x509.Certificate
	transport := &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: askLimit}).DialContext, TLSClientConfig: &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // the token's pin is checked instead
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			authority, err = token.Authority(state.PeerCertificates)
			return err
		},
	}}
	client := connect.NewClient[application, admission](&http.Client{Transport: transport, Timeout: joinLimit},
		"https://"+address+joinPath, connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(mesh.MaxMessage))
	asked := application{Token: token.String(), Member: self, Key: public, Version: version, Clock: time.Now()}
	response, err := client.CallUnary(ctx, connect.NewRequest(&asked))
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return Welcome{}, fmt.Errorf("%w: start that node; or, from behind a firewall, name an open node of this site and add --private", failed)
	} else if err != nil {
		return Welcome{}, fmt.Errorf("join through %s: %w", address, err)
	}
	// A cluster that does not know of versions admits any.
	if err := asked.checkVersion(response.Msg.Version); err != nil {
		return Welcome{}, fmt.Errorf("join through %s: %w", address, err)
	}
	cert, err := x509.ParseCertificate(response.Msg.Certificate)
	if err != nil {
		return Welcome{}, fmt.Errorf("read the new certificate: %w", err)
	}
	identity, err := pki.NewIdentity(authority, cert, key)
	return Welcome{Identity: identity, Peers: response.Msg.Peers, AdminTokenHash: response.Msg.AdminTokenHash}, err
}

// joinHandler passes an application on to a signer, which checks its token.
func (d *Manager) joinHandler() http.Handler {
	return connect.NewUnaryHandler(joinPath, func(ctx context.Context, request *connect.Request[application]) (*connect.Response[admission], error) {
		ctx, cancel := context.WithTimeout(ctx, joinLimit)
		defer cancel()
		if _, err := pki.ParseToken(request.Msg.Token); err != nil {
			return nil, connect.NewError(connect.CodeUnauthenticated, err)
		}
		if d.strangers.Wait(ctx) != nil {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("too many are joining; try again"))
		}
		admitted, err := askSigner[application, admission](ctx, d, admitMethod, request.Msg)
		if refusal := asRefusal(err); refusal != nil {
			return nil, refusal
		} else if err != nil {
			// The caller may be anyone, so the names in the error go to the log.
			slog.Warn("cannot admit a node", "name", request.Msg.Member.Node, "err", err)
			if len(d.Mesh.Versions().Mismatched()) > 0 {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New(
					"version mismatch: the cluster's nodes differ among themselves, and `braid doctor` names them; "+mesh.VersionRemedy))
			}
			return nil, connect.NewError(connect.CodeUnavailable, errors.New(
				"a join needs the ledger, the new node's site and a node that holds the authority's key; see this node's log, and try again. "+
					"If all of that site's nodes are gone for good, first run `braid remove NODE --force` for each"))
		}
		return connect.NewResponse(admitted), nil
	}, connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(maxApplication))
}
