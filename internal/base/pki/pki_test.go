package pki

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"braid/internal/base/piece"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCertificatesTolerateWrongClocksButExpire(t *testing.T) {
	authority := must(NewAuthority())
	checker := must(authority.Issue("a/0"))
	for signerAhead, valid := range map[time.Duration]bool{
		20 * time.Hour: true, -20 * time.Hour: true, 2 * backdating: false, -nodeLifetime - time.Hour: false,
	} {
		cert := must(authority.Sign("b/0", must(NewKey()).Public(), time.Now().Add(signerAhead)))
		if _, err := checker.Verify([]*x509.Certificate{cert}); (err == nil) != valid {
			t.Errorf("signed %v ahead: got %v", signerAhead, err)
		}
	}
}

func TestANodeCannotSignForAnother(t *testing.T) {
	authority := must(NewAuthority())
	rogue, checker := must(authority.Issue("a/0")), must(authority.Issue("a/1"))
	pretender := Authority{cert: rogue.Certificate().Leaf, key: rogue.key}
	forged := must(pretender.Sign("b/0", rogue.key.Public(), time.Now()))
	if node, err := checker.Verify([]*x509.Certificate{forged, pretender.cert}); err == nil {
		t.Fatalf("a/0 passed for %s", node)
	}
	// The authority's certificate is public, so showing it proves nothing.
	token := authority.Invite("", time.Now())
	if _, err := token.Authority([]*x509.Certificate{forged, authority.cert}); err == nil {
		t.Fatal("a joining machine would trust the forgery")
	}
}

func TestAnIdentityIsSavedForItsOwnerAlone(t *testing.T) {
	dir, authority := t.TempDir(), must(NewAuthority())
	if err := must(authority.Issue("a/0")).Save(dir); err != nil {
		t.Fatal(err)
	}
	id := must(LoadIdentity(dir))
	if mode := must(os.Stat(filepath.Join(dir, keyFile))).Mode(); id.Node() != "a/0" || mode != 0o600 {
		t.Errorf("got %s, with a key of mode %v", id.Node(), mode)
	}
	if _, err := LoadAuthority(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an ordinary node loading the authority: got %v", err)
	}
	if id.Replace(must(authority.Sign("a/1", id.key.Public(), time.Now()))) == nil {
		t.Error("a renewal changed the node's name")
	}
}

// FuzzToken demands that no text but the genuine token's own claims admits a node.
func FuzzToken(f *testing.F) {
	authority, now := must(NewAuthority()), time.Unix(1_800_000_000, 0)
	genuine := authority.Invite("a", now)
	f.Add(genuine.String(), "a/0", int64(0))
	f.Add(genuine.String(), "b/0", int64(0))
	f.Add(genuine.String(), "a/0", int64(1))
	f.Add(Token{Expires: now, seal: genuine.seal}.String(), "b/0", int64(0))
	f.Add(Token{Site: "a", Expires: now.Add(time.Hour), seal: genuine.seal}.String(), "a/0", int64(1))
	f.Fuzz(func(t *testing.T, text, node string, late int64) {
		token, err := ParseToken(text)
		if err != nil {
			return
		}
		at := now.Add(time.Duration(late))
		if authority.Admits(token, piece.Node(node), at) == nil && (piece.Node(node).Site() != "a" || at.After(now)) {
			t.Fatalf("%q admits %s at %v", text, node, at)
		}
	})
}

// FuzzSignature changes a true signature. It must never pass for another statement or site.
func FuzzSignature(f *testing.F) {
	authority, _ := NewAuthority()
	id, _ := authority.Issue("a/0")
	said := State("load", "x", "y")
	signature := id.Sign(said)
	if !id.Signed(said, "a", signature) || !id.Warranted(said, authority.Warrant(said)) {
		f.Fatal("a true proof is refused")
	}
	stranger, _ := NewAuthority()
	impostor, _ := stranger.Issue("b/0")
	for _, seed := range []Signature{signature, impostor.Sign(said)} {
		f.Add(seed.Certificate, seed.Proof)
	}
	f.Fuzz(func(t *testing.T, certificate, proof []byte) {
		by := Signature{Certificate: certificate, Proof: proof}
		if id.Signed(said, "b", by) || id.Signed(State("load", "x y"), "a", by) || id.Warranted(said, proof) {
			t.Error("a false proof is believed")
		}
	})
}

func TestARenewalByAClockThatIsBehindShortensNoCertificate(t *testing.T) {
	authority := must(NewAuthority())
	old := must(authority.Issue("a/0")).Certificate().Leaf
	if renewed := must(authority.Renew(old, time.Now().AddDate(-2, 0, 0))); renewed.NotAfter.Before(old.NotAfter) {
		t.Errorf("one that lasted until %v was renewed until %v", old.NotAfter, renewed.NotAfter)
	}
}

func TestARenewalByAClockThatIsAheadIsValidAtOnce(t *testing.T) {
	authority := must(NewAuthority())
	id, ahead := must(authority.Issue("a/0")), time.Now().AddDate(0, 5, 0)
	renewed := must(authority.Renew(id.Certificate().Leaf, ahead))
	if err := id.Replace(renewed); err != nil {
		t.Fatal(err)
	}
	if due := RenewalTime(renewed); due.Before(ahead.AddDate(0, 3, 0)) {
		t.Errorf("it is due again at %v", due)
	}
}
