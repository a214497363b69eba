// Package pki makes and checks a cluster's certificates.
//
// A cluster has one authority, which gives each node an identity: a
// certificate that names the node and its site. Nodes trust nothing else, and
// never look at host names or addresses. Users do not have certificates; they
// check that a server is one of the cluster's nodes by ServerName.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
)

// ServerName is the host name in every node's certificate. A user's client
// asks for it, whatever address it dials.
const ServerName = "braid"

const (
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating        = 24 * time.Hour
	nodeLifetime      = 365 * 24 * time.Hour
	authorityLifetime = 30 * nodeLifetime
	// renewalGrace is how long after its end a certificate is still renewed without an administrator. Clocks may differ
	// by as much, and an operator who starts a signer on the day that the nodes drop out need not visit each of them.
	renewalGrace = backdating
)

// Names appear in URLs and file names, so they are kept plain.
var plainName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// CheckName refuses what is not "site/name".
func CheckName(node piece.Node) error {
	site, name, _ := strings.Cut(string(node), "/")
	if !plainName.MatchString(site) || !plainName.MatchString(name) {
		return fmt.Errorf("%q is not a node's name: write SITE/NAME, each of up to 63 letters, digits, - and _", node)
	}
	return nil
}

// An Authority signs the certificates of one cluster.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "braid authority"},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	cert, err := sign(template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make the cluster's authority: %w", err)
	}
	return &Authority{cert: cert, key: key}, nil
}

// NewKey makes a private key. P-256 is the quickest curve that browsers accept.
func NewKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// Certificate is what nodes and users trust.
func (a *Authority) Certificate() *x509.Certificate { return a.cert }

// Sign certifies that a key is the node's, for a year from now.
func (a *Authority) Sign(node piece.Node, key crypto.PublicKey, now time.Time) (*x509.Certificate, error) {
	return a.signFrom(node, key, now.Add(-backdating), now)
}

// Renew extends a certificate to a year from now. It stays valid from when it was. So a signer whose clock
// is ahead only makes one that lasts longer, and not one that nobody accepts once the clock has been put right.
// Nor does it end sooner than it did, whatever a clock that is behind says.
func (a *Authority) Renew(old *x509.Certificate, now time.Time) (*x509.Certificate, error) {
	if signed := old.NotAfter.Add(-nodeLifetime); now.Before(signed) {
		now = signed
	}
	return a.signFrom(NodeOf(old), old.PublicKey, old.NotBefore, now)
}

func (a *Authority) signFrom(node piece.Node, key crypto.PublicKey, from, now time.Time) (*x509.Certificate, error) {
	if err := CheckName(node); err != nil {
		return nil, err
	}
	cert, err := sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: string(node)},
		DNSNames:    []string{ServerName},
		NotBefore:   from,
		NotAfter:    now.Add(nodeLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.cert, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %s: %w", node, err)
	}
	return cert, nil
}

// RenewalTime leaves two thirds of a year for finding a signer.
func RenewalTime(cert *x509.Certificate) time.Time { return cert.NotAfter.Add(-nodeLifetime / 3 * 2) }

// Lapsed reports whether a certificate expired so long ago that its key alone no longer gets it renewed.
func Lapsed(cert *x509.Certificate, now time.Time) bool {
	return now.After(cert.NotAfter.Add(renewalGrace))
}

// Issue makes a key for the node and signs it.
func (a *Authority) Issue(node piece.Node) (*Identity, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	cert, err := a.Sign(node, key.Public(), time.Now())
	if err != nil {
		return nil, err
	}
	return NewIdentity(a.cert, cert, key)
}

func sign(template, parent *x509.Certificate, key crypto.PublicKey, signer crypto.Signer) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key, signer)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
