package membership

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/voter"
	"braid/internal/mesh/meshtest"
)

// openSigners gives the managers of two sites that have the authority's key. A third site has none.
func openSigners(t *testing.T) (c *meshtest.Cluster, a, b *Manager) {
	t.Parallel()
	c, member, disks := meshtest.Start(t, "a/0", "b/0", "c/0"), ledgertest.Client(t), new(ledgertest.Disks)
	open := func(node piece.Node) *Manager {
		dir, m := t.TempDir(), c.Mesh(node)
		saved := c.Authority.Save(dir)
		d, err := Open(Config{Mesh: m, Ledger: ledgertest.Open(member, m.Identity(), disks.At(node.Site()), 2), Dir: dir, Seats: func(context.Context) []voter.Standing { return nil }})
		if err := errors.Join(saved, err); err != nil {
			t.Fatal(err)
		}
		d.announce(t.Context())
		return d
	}
	serveLog(Config{Mesh: c.Mesh("c/0"), Ledger: ledgertest.Open(member, c.Mesh("c/0").Identity(), disks.At("c"), 2)})
	return c, open("a/0"), open("b/0")
}

func TestANodeThatStartsWithoutTheKeyIsNoLongerASigner(t *testing.T) {
	_, a, b := openSigners(t)
	b.authority = nil
	b.announce(t.Context())
	if signers, err := a.listSigners(t.Context()); err != nil || !slices.Equal(signers, []piece.Node{"a/0"}) {
		t.Errorf("the signers are %v (%v)", signers, err)
	}
}

func TestASignerLeavesOnlyIfOneThatStaysShowsTheKey(t *testing.T) {
	for name, harm := range map[string]func(context.Context, *meshtest.Cluster, *Manager) error{
		"none": nil,
		"its file is deleted": func(_ context.Context, _ *meshtest.Cluster, b *Manager) error {
			return os.Remove(filepath.Join(b.Dir, pki.AuthorityKeyFile))
		},
		"it is down": func(_ context.Context, c *meshtest.Cluster, _ *Manager) error { c.Stop("b/0"); return nil },
		"it is draining too": func(ctx context.Context, _ *meshtest.Cluster, b *Manager) error {
			_, err := b.Drain(ctx, "b", "")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, a, b := openSigners(t)
			if harm != nil {
				if err := harm(t.Context(), c, b); err != nil {
					t.Fatal(err)
				}
			}
			obstacles, err := a.Drain(t.Context(), "a", "")
			if waits := strings.Contains(strings.Join(obstacles, ""), "authority's key"); err != nil || waits != (harm != nil) {
				t.Errorf("the drain waits for %q (%v)", obstacles, err)
			}
		})
	}
}
