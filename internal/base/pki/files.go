package pki

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"braid/internal/base/durable"
	"braid/internal/base/piece"
)

// The files of an identity folder. Only the nodes that can admit others have AuthorityKeyFile.
const (
	AuthorityFile    = "authority.crt"
	AuthorityKeyFile = "authority.key"
	certificateFile  = "node.crt"
	keyFile          = "node.key"
)

// PEM is a certificate as text.
func PEM(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

// IdentityFiles lists the paths of the keys and certificates that a folder may have.
func IdentityFiles(dir string) (paths []string) {
	for _, name := range []string{AuthorityKeyFile, AuthorityFile, keyFile, certificateFile} {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}

// CheckJoin refuses a folder whose certificates a join would replace with those of another node or cluster.
func CheckJoin(dir string, node piece.Node, token Token) error {
	if authority, err := readPEM(dir, AuthorityFile, x509.ParseCertificate); err == nil && sha256.Sum256(authority.Raw) != token.pin {
		return fmt.Errorf("%s has the certificates of another cluster", dir)
	}
	if cert, err := readPEM(dir, certificateFile, x509.ParseCertificate); err == nil && NodeOf(cert) != node {
		return fmt.Errorf("%s has the key of %s", dir, NodeOf(cert))
	}
	return nil
}

// Save writes the identity into a folder.
func (id *Identity) Save(dir string) error {
	return errors.Join(
		WriteSecret(filepath.Join(dir, AuthorityFile), PEM(id.authority)),
		writeKey(filepath.Join(dir, keyFile), id.key),
		WriteSecret(filepath.Join(dir, certificateFile), PEM(id.Certificate().Leaf)),
	)
}

// LoadIdentity reads what Identity.Save wrote.
func LoadIdentity(dir string) (*Identity, error) {
	authority, err := readPEM(dir, AuthorityFile, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	cert, err := readPEM(dir, certificateFile, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	key, err := readPEM(dir, keyFile, x509.ParseECPrivateKey)
	if err != nil {
		return nil, err
	}
	return NewIdentity(authority, cert, key)
}

// EnsureKey returns the node's key in a folder, after making one if there is none.
func EnsureKey(dir string) (*ecdsa.PrivateKey, error) {
	key, err := readPEM(dir, keyFile, x509.ParseECPrivateKey)
	if !errors.Is(err, os.ErrNotExist) {
		return key, err
	}
	if key, err = NewKey(); err != nil {
		return nil, err
	}
	return key, writeKey(filepath.Join(dir, keyFile), key)
}

// Save writes the authority, with its key, into a folder.
func (a *Authority) Save(dir string) error {
	return errors.Join(
		WriteSecret(filepath.Join(dir, AuthorityFile), PEM(a.cert)),
		writeKey(filepath.Join(dir, AuthorityKeyFile), a.key),
	)
}

// LoadAuthority reads what Authority.Save wrote. The error is fs.ErrNotExist
// at a node that does not hold the authority's key.
func LoadAuthority(dir string) (*Authority, error) {
	cert, err := readPEM(dir, AuthorityFile, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	key, err := readPEM(dir, AuthorityKeyFile, x509.ParseECPrivateKey)
	if err != nil {
		return nil, err
	}
	if !key.PublicKey.Equal(cert.PublicKey) {
		return nil, fmt.Errorf("%s in %s is another cluster's key", AuthorityKeyFile, dir)
	}
	return &Authority{cert: cert, key: key}, nil
}

func readPEM[T any](dir, name string, parse func([]byte) (*T, error)) (*T, error) {
	path := filepath.Join(dir, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("read %s: it is not in PEM form", path)
	}
	value, err := parse(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

func writeKey(path string, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return err
	}
	return WriteSecret(path, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}))
}

// TempPrefix begins the name of a file that WriteSecret has not finished.
const TempPrefix = ".new-"

// WriteSecret replaces a file that only its owner may read, so that a power
// cut leaves the old contents or the new.
func WriteSecret(path string, contents []byte) error {
	dir := filepath.Dir(path)
	if err := durable.MakeFolder(dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, TempPrefix+"*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return durable.Rename(file.Name(), path)
}
