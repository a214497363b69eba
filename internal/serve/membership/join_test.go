package membership

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// The manager has no ledger to write to, so a refusal must come before the name is taken.
func TestAJoinWithAnotherVersionOrClockIsRefused(t *testing.T) {
	c := meshtest.New(t, "a/0")
	m := c.Restart("a/0", func(c *mesh.Config) { c.DuckDB = "v2.0.1" })
	d := &Manager{Config: Config{Mesh: m, Ledger: ledger.New(nil, nil, nil, func() int { return 1 })}, authority: c.Authority}
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	key, err := private.PublicKey.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	own, now := m.Versions().Own(), time.Now()
	for want, a := range map[string]application{
		"with DuckDB v2.0.0, and the cluster runs " + own.String():  {Version: mesh.VersionWith("v2.0.0"), Clock: now},
		"b/1 runs wire version 99 with DuckDB v2.0.1, and the":      {Version: "99+v2.0.1", Clock: now},
		"b/1 runs a version that it did not name":                   {},
		"the clock of b/1 says " + rfc3339(now.Add(3*time.Hour)):    {Version: own, Clock: now.Add(3 * time.Hour)},
		"the clock of b/1 says " + rfc3339(now.Add(-2*time.Minute)): {Version: own, Clock: now.Add(-2 * time.Minute)},
	} {
		a.Member.Node, a.Key, a.Token = "b/1", key, c.Authority.Invite("", now.Add(time.Hour)).String()
		if _, err := d.admit(t.Context(), &a); asRefusal(err) == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
		stranger, err := pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		a.Token = stranger.Invite("", now.Add(time.Hour)).String()
		if _, err := d.admit(t.Context(), &a); err == nil || strings.Contains(err.Error(), "the cluster runs") || strings.Contains(err.Error(), "clock of") {
			t.Errorf("a stranger was told %v", err)
		}
	}
	if slow := (application{Clock: now.Add(-joinLimit)}); slow.checkClock(now) != nil {
		t.Error("a right clock is refused because its request took long")
	}
}

func rfc3339(t time.Time) string { return t.UTC().Format(time.RFC3339) }
