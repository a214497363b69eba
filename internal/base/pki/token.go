package pki

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
)

const (
	tokenPrefix = "braid-join-1"
	// ConsentFile, in a node's identity folder, has the token with which an administrator lets a lapsed certificate be renewed.
	ConsentFile = "join-token"
	// ConsentRemedy tells an operator so.
	ConsentRemedy = "run `braid invite --config /etc/braid/node.yaml` on a signer's machine, and save what it prints as the file " + ConsentFile + " beside each such node's " + certificateFile
)

var tokenPattern = lazy.Regexp(tokenPrefix + `[\w.-]*`)

// FindToken picks the token out of a text such as a join line. It gives nothing if there is none.
func FindToken(text string) string { return tokenPattern.FindString(text) }

// ErrToken is in the error for a token that admits no one.
var ErrToken = errors.New("ask an administrator for a new one, from `braid invite`")

// A Token lets machines join until it expires. It proves each side to the
// other: its pin names the authority, and only the authority can make its seal.
// So it needs no record, and works before the cluster has ever run.
type Token struct {
	// Site is the only site that it admits to, or empty for any.
	Site    piece.Site
	Expires time.Time
	pin     [sha256.Size]byte
	seal    [sha256.Size]byte
}

// Invite makes a token.
func (a *Authority) Invite(site piece.Site, expires time.Time) Token {
	t := Token{Site: site, Expires: time.Unix(expires.Unix(), 0), pin: sha256.Sum256(a.cert.Raw)}
	secret, _ := a.key.Bytes()                                            // fails only for a key that is not on its curve
	key, _ := hkdf.Key(sha256.New, secret, nil, tokenPrefix, sha256.Size) // and this only for an absurd length
	mac := hmac.New(sha256.New, key)
	fmt.Fprint(mac, t.Site, ".", t.Expires.Unix())
	mac.Sum(t.seal[:0])
	return t
}

// Admits says why a token does not let a node join now.
func (a *Authority) Admits(t Token, node piece.Node, now time.Time) error {
	switch genuine := a.Invite(t.Site, t.Expires); {
	case !hmac.Equal(t.seal[:], genuine.seal[:]):
		return fmt.Errorf("the token is not this cluster's: %w", ErrToken)
	case now.After(t.Expires):
		return fmt.Errorf("the token expired at %s: %w", t.Expires.UTC().Format(time.RFC3339), ErrToken)
	case t.Site != "" && t.Site != node.Site():
		return fmt.Errorf("the token is for site %s, not %s: %w", t.Site, node.Site(), ErrToken)
	}
	return nil
}

func (t Token) String() string {
	proof := base64.RawURLEncoding.EncodeToString(append(t.pin[:], t.seal[:]...))
	return fmt.Sprintf("%s.%s.%d.%s", tokenPrefix, t.Site, t.Expires.Unix(), proof)
}

// ParseToken reads what Token.String wrote.
func ParseToken(text string) (Token, error) {
	if parts := strings.Split(text, "."); len(parts) == 4 && parts[0] == tokenPrefix {
		expires, timeErr := strconv.ParseInt(parts[2], 10, 40)
		proof, proofErr := base64.RawURLEncoding.DecodeString(parts[3])
		if timeErr == nil && proofErr == nil && len(proof) == 2*sha256.Size {
			pin, seal := [sha256.Size]byte(proof), [sha256.Size]byte(proof[sha256.Size:])
			return Token{Site: piece.Site(parts[1]), Expires: time.Unix(expires, 0), pin: pin, seal: seal}, nil
		}
	}
	return Token{}, fmt.Errorf("this is not a whole join token, which starts with %s: %w", tokenPrefix, ErrToken)
}

// Authority finds the pinned authority among the certificates that a server
// showed, and checks that the server is one of its nodes.
func (t Token) Authority(chain []*x509.Certificate) (*x509.Certificate, error) {
	for _, cert := range chain {
		if sha256.Sum256(cert.Raw) == t.pin {
			_, err := chain[0].Verify(x509.VerifyOptions{Roots: UserTLS(cert).RootCAs, DNSName: ServerName})
			return cert, err
		}
	}
	return nil, errors.New("the server is not of the token's cluster; the token was not sent: check the address")
}
