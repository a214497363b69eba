package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"braid/internal/base/piece"
)

// Any node can write anything to the ledger. So a record that must not be every
// node's to make carries a proof, which its readers check.

// A Statement is the hash of what a proof is about.
type Statement [sha256.Size]byte

// State makes a statement of one kind. Its words are quoted, so no two lists
// give one text, and no text is a certificate's or a handshake's.
func State(kind string, words ...string) Statement {
	return sha256.Sum256(fmt.Appendf(nil, "braid states %q %q", kind, words))
}

// A Warrant is the authority's word for a statement.
type Warrant []byte

// Warrant vouches for a statement, for good.
func (a *Authority) Warrant(s Statement) Warrant { return prove(a.key, s) }

// Warranted reports whether this cluster's authority has vouched for a statement.
func (id *Identity) Warranted(s Statement, w Warrant) bool { return proves(id.authority, s, w) }

// A Signature is one node's word for a statement.
type Signature struct {
	_           struct{} `was:"array"`
	Certificate []byte   `cbor:"1,keyasint"`
	Proof       []byte   `cbor:"2,keyasint"`
}

// Sign gives this node's word for a statement.
func (id *Identity) Sign(s Statement) Signature {
	return Signature{Certificate: id.Certificate().Leaf.Raw, Proof: prove(id.key, s)}
}

// Signed reports whether a node of the site has signed a statement. Records outlive
// certificates and nodes, so it may have expired or been removed since.
func (id *Identity) Signed(s Statement, site piece.Site, by Signature) bool {
	cert, err := x509.ParseCertificate(by.Certificate)
	return err == nil && NodeOf(cert).Site() == site && cert.CheckSignatureFrom(id.authority) == nil && proves(cert, s, by.Proof)
}

func prove(key *ecdsa.PrivateKey, s Statement) []byte {
	proof, _ := ecdsa.SignASN1(rand.Reader, key, s[:]) // fails only for a key that is not on its curve
	return proof
}

func proves(cert *x509.Certificate, s Statement, proof []byte) bool {
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, s[:], proof)
}
