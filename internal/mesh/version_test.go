package mesh_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

type safeLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *safeLog) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *safeLog) count(text string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.text.String(), text)
}

func awaitMismatches(t *testing.T, m *mesh.Mesh, want ...mesh.Mismatch) {
	t.Helper()
	for began := time.Now(); !slices.Equal(m.Versions().Mismatched(), want); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("%s knows of %v, want %v", m.Self(), m.Versions().Mismatched(), want)
		}
	}
}

func TestNodesWithDifferentDuckDBsRefuseEachOtherByName(t *testing.T) {
	t.Parallel()
	for _, other := range []piece.Node{"a/1", "b/0"} {
		c, log := meshtest.New(t, "a/0", other), new(safeLog)
		older, newer := mesh.VersionWith("v2.0.0"), mesh.VersionWith("v2.0.1")
		own := c.Restart("a/0", func(c *mesh.Config) { c.DuckDB, c.Log = "v2.0.1", slog.New(slog.NewTextHandler(log, nil)) })
		serveBytes(own)
		serveBytes(c.Restart(other, func(c *mesh.Config) { c.DuckDB = "v2.0.0" }))
		awaitMismatches(t, own, mesh.Mismatch{Node: other, Theirs: older, Ours: newer})
		awaitMismatches(t, c.Mesh(other), mesh.Mismatch{Node: "a/0", Theirs: newer, Ours: older})
		for range 3 {
			_, err := own.Dial(t.Context(), other, "test.bytes")
			if !errors.Is(err, mesh.ErrVersion) || !strings.Contains(err.Error(), string(other)+" runs "+older.String()+", and this node runs "+newer.String()) {
				t.Errorf("a dial to %s gave %v", other, err)
			}
		}
		if n := log.count("peer=" + string(other) + ` theirs="` + older.String() + `" ours="` + newer.String() + `" next="install`); n != 1 {
			t.Errorf("the log names %s %d times", other, n)
		}

		c.Restart(other, func(c *mesh.Config) { c.DuckDB = "v2.0.1" })
		awaitMismatches(t, own)
	}
}

// A node that can only dial out learns the other's version from the refusal alone.
func TestARefusedCallerIsToldTheVersion(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "b/0")
	c.Restart("b/0", func(c *mesh.Config) { c.DuckDB, c.Peers = "v3.0.0", nil })
	awaitMismatches(t, c.Restart("a/0"), mesh.Mismatch{Node: "b/0", Theirs: mesh.VersionWith("v3.0.0"), Ours: mesh.VersionWith("")})
}

// Such a node refuses in silence when it is called, and names only its wire version when it calls.
func TestANodeOfWireVersion9IsNamedWhicheverDials(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "b/0")
	identity := check(c.Authority.Issue("b/0"))
	old := check(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{*identity.Certificate()}, NextProtos: []string{"braid/no-version"}, ClientAuth: tls.RequireAnyClientCert,
	}))
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			_ = conn.(*tls.Conn).Handshake() // the caller sees any failure
			conn.(*tls.Conn).NetConn().Close()
		}
	}()
	c.Member("b/0").WideAddr = old.Addr().(*net.TCPAddr).String()
	own := c.Restart("a/0", func(c *mesh.Config) { c.DialTCP = nil })
	awaitMismatches(t, own, mesh.Mismatch{Node: "b/0", Ours: own.Versions().Own()})

	if protocol, _, _ := knock(c.Member("a/0").Addr, identity, "braid/9/mesh.link", "braid/no-service", "braid/no-version"); protocol != "braid/no-version" {
		t.Errorf("it was answered with %q", protocol)
	}
	awaitMismatches(t, own, mesh.Mismatch{Node: "b/0", Theirs: "9", Ours: own.Versions().Own()})
	if _, err := own.Dial(t.Context(), "b/0", "test.bytes"); err == nil || !strings.Contains(err.Error(), "b/0 runs wire version 9, and") {
		t.Errorf("a dial gave %v", err)
	}
}

func TestAVersionIsPrintedOnlyIfItLooksLikeOne(t *testing.T) {
	for _, odd := range []mesh.Version{"", "10+v2\n\x1b[2J", "no-service", mesh.Version("10+" + strings.Repeat("v", 100))} {
		if !strings.HasPrefix(odd.String(), "a version that it did not name") {
			t.Errorf("%q is printed as %q", string(odd), odd.String())
		}
	}
}
