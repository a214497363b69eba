package site

import (
	"context"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// needlessLimit lets a slow disk read the largest split, and the ledger answer.
const needlessLimit = 15 * time.Second

// TendAside is every node's duty of looking after the copies that its store has set aside.
func TendAside(m *mesh.Mesh, l *ledger.Ledger, files *store.Store) func(context.Context) {
	return func(ctx context.Context) { files.TendAside(ctx, needless(m, l)) }
}

// needless tells whether this node can do without a bad copy: another node of
// the site reads a sound one, or the ledger says that the site need not hold the file. Silence keeps the copy.
func needless(m *mesh.Mesh, l *ledger.Ledger) func(context.Context, store.Hold) bool {
	return func(ctx context.Context, h store.Hold) bool {
		ctx, cancel := context.WithTimeout(ctx, needlessLimit)
		defer cancel()
		files := []piece.Hash{h.Hash}
		holders, _ := LocateOwned(ctx, m, m.Self().Site(), map[piece.Owner][]piece.Hash{h.Owner: files})
		for _, node := range holders[h.Hash] {
			if node == m.Self() {
				continue
			}
			if sound, err := store.Sound(ctx, m, node, files); err == nil && sound[0] {
				return true
			}
		}
		fate, err := l.Fate(ctx, h.Owner)
		return err == nil && (!fate.Keeps(h.Hash) || slices.Contains(fate.Surplus, h.Hash))
	}
}
