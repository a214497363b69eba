package membership

// This file has an administrator decide whether a node comes back whose certificate has lapsed. The consent is a
// join token, which a signer can make and check without the ledger: after a long outage no quorum exists until nodes are back.

import (
	"crypto/x509"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/mesh"
)

// lapsedMemory spans several of a waiting node's tries.
const lapsedMemory = 6 * lookEvery

// checkConsent refuses to renew a lapsed certificate without a token that would admit its node.
func checkConsent(authority *pki.Authority, old *x509.Certificate, text string, now time.Time) error {
	if !pki.Lapsed(old, now) {
		return nil
	}
	node, ended := pki.NodeOf(old), old.NotAfter.Format(time.DateOnly)
	if text == "" {
		return refuse("the certificate of %s expired on %s, so an administrator must let it back in: %s", node, ended, pki.ConsentRemedy)
	}
	token, err := pki.ParseToken(text)
	if err == nil {
		err = authority.Admits(token, node, now)
	}
	if err != nil {
		return refuse("the certificate of %s expired on %s, and its file %s does not let it back in: %w", node, ended, pki.ConsentFile, err)
	}
	return nil
}

// readConsent gives the token that an operator has put into an identity folder, if any.
func readConsent(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, pki.ConsentFile))
	return pki.FindToken(string(text)), look.UnlessAbsent(err)
}

// deleteConsent leaves no token lying about, since it would admit other machines too.
func deleteConsent(dir string) {
	if err := look.UnlessAbsent(os.Remove(filepath.Join(dir, pki.ConsentFile))); err != nil {
		slog.Warn("cannot delete the join token, which is no longer needed", "err", err)
	}
}

// lapsedNodes remembers when a signer last refused each node for lack of consent.
type lapsedNodes struct {
	mu      sync.Mutex
	refused map[piece.Node]time.Time
}

func (l *lapsedNodes) note(node piece.Node, refusal error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if refusal == nil {
		delete(l.refused, node)
		return
	}
	if time.Since(l.refused[node]) > lapsedMemory {
		slog.Warn("refuse to renew an expired certificate", "audit", true, "name", node, "err", refusal)
	}
	if l.refused == nil {
		l.refused = map[piece.Node]time.Time{}
	}
	l.refused[node] = time.Now()
}

// Lapsed lists the nodes that keep asking this signer for a renewal which needs an administrator's consent.
func Lapsed(d *Manager) []piece.Node {
	d.lapsed.mu.Lock()
	defer d.lapsed.mu.Unlock()
	maps.DeleteFunc(d.lapsed.refused, func(node piece.Node, at time.Time) bool {
		return time.Since(at) > lapsedMemory || d.Mesh.Standing(node) == mesh.Removed
	})
	return slices.Sorted(maps.Keys(d.lapsed.refused))
}
