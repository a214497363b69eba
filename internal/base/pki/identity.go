package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"braid/internal/base/piece"
)

// An Identity is a node's key and certificate, with the authority that it
// trusts. It is safe for concurrent use.
type Identity struct {
	node      piece.Node
	authority *x509.Certificate
	roots     *x509.CertPool
	key       *ecdsa.PrivateKey
	current   atomic.Pointer[tls.Certificate]
}

// NewIdentity checks that the three belong together. The certificate may have expired, since a node must start in order to renew it.
func NewIdentity(authority, cert *x509.Certificate, key *ecdsa.PrivateKey) (*Identity, error) {
	id := &Identity{node: NodeOf(cert), authority: authority, roots: x509.NewCertPool(), key: key}
	id.roots.AddCert(authority)
	if err := id.replaceAsOf(cert, whileValid(cert)); err != nil {
		return nil, err
	}
	return id, nil
}

// NodeOf is the node that a certificate names. It checks nothing.
func NodeOf(cert *x509.Certificate) piece.Node { return piece.Node(cert.Subject.CommonName) }

// Node is whose identity this is.
func (id *Identity) Node() piece.Node { return id.node }

// Authority is the certificate of the cluster's authority.
func (id *Identity) Authority() *x509.Certificate { return id.authority }

// Certificate is what the node shows now.
func (id *Identity) Certificate() *tls.Certificate { return id.current.Load() }

// Replace makes new connections show a renewed certificate.
func (id *Identity) Replace(cert *x509.Certificate) error { return id.replaceAsOf(cert, time.Now()) }

func (id *Identity) replaceAsOf(cert *x509.Certificate, when time.Time) error {
	node, err := id.verifyAsOf(cert, when)
	if err != nil {
		return err
	}
	if node != id.node || !id.key.PublicKey.Equal(cert.PublicKey) {
		return fmt.Errorf("the certificate of %s does not match the key of %s", node, id.node)
	}
	id.current.Store(&tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: id.key, Leaf: cert})
	return nil
}

// Verify returns the node that a peer's certificates name, if it is of this cluster.
func (id *Identity) Verify(chain []*x509.Certificate) (piece.Node, error) {
	if len(chain) == 0 {
		return "", errors.New("no certificate was shown")
	}
	return id.verifyAsOf(chain[0], time.Now())
}

// VerifyForRenewal is Verify for a certificate that may have expired.
func (id *Identity) VerifyForRenewal(cert *x509.Certificate) (piece.Node, error) {
	return id.verifyAsOf(cert, whileValid(cert))
}

// Expired reports whether peers and users refuse a certificate for its age.
func Expired(cert *x509.Certificate) bool { return time.Now().After(cert.NotAfter) }

// whileValid is now, or the last moment of a certificate that has expired.
func whileValid(cert *x509.Certificate) time.Time {
	if Expired(cert) {
		return cert.NotAfter
	}
	return time.Now()
}

func (id *Identity) verifyAsOf(cert *x509.Certificate, when time.Time) (piece.Node, error) {
	node := NodeOf(cert)
	if _, err := cert.Verify(x509.VerifyOptions{Roots: id.roots, DNSName: ServerName, CurrentTime: when}); err != nil {
		return "", fmt.Errorf("check the certificate of %q against this cluster's authority: %w", node, err)
	}
	return node, CheckName(node)
}

// PublicTLS is the server's side of a user's connection.
func (id *Identity) PublicTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// A joining machine has only the authority's hash, so it is shown the authority too.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			cert := *id.Certificate()
			cert.Certificate = [][]byte{cert.Leaf.Raw, id.authority.Raw}
			return &cert, nil
		},
	}
}

// UserTLS is the user's side of a connection to any node of the authority's cluster.
func UserTLS(authority *x509.Certificate) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: ServerName}
}
