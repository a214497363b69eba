package deal

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// Again does what Split would, for a split that some nodes hold for an earlier load. Each reads its copy
// back and keeps it for the new load too, so no byte moves unless a copy has been lost. It reports false if all have.
func Again(ctx context.Context, m *mesh.Mesh, own *store.Store, from piece.Owner, hold store.Hold, nodes []piece.Node) (found bool, err error) {
	holders := inherit(ctx, m, from, hold, nodes)
	if len(holders) == 0 {
		return false, ctx.Err()
	}
	err = TopUp(ctx, m, own, hold, holders)
	return err == nil, err
}

// inherit lists those of some nodes that have read their copy back, and now keep it for the new load too.
func inherit(
	ctx context.Context, m *mesh.Mesh, from piece.Owner, hold store.Hold, nodes []piece.Node,
) (holders []piece.Node) {
	for _, node := range nodes {
		if len(holders) == Copies {
			break
		}
		asking, cancel := m.WhileAlive(ctx, node)
		sound, _ := store.Inherit(asking, m, node, from, hold) // a node that fails has no copy that counts
		if cancel(); sound {
			holders = append(holders, node)
		}
	}
	return holders
}

// TopUp copies a split from the first of its holders to other nodes, if it has fewer than Split would accept.
func TopUp(ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, holders []piece.Node) error {
	if len(holders) >= enough(len(m.Live()), len(m.Roster())) {
		return ctx.Err()
	}
	_, err := Fill(ctx, m, own, hold, holders)
	return err
}

// Fill copies a split from the first of its holders to as many live nodes as it falls short by, and lists all that have it.
func Fill(ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, holders []piece.Node) ([]piece.Node, error) {
	return From(ctx, m, own, hold, holders[0], holders)
}

// From is Fill from a given node, which may be at another site.
func From(ctx context.Context, m *mesh.Mesh, own *store.Store, hold store.Hold, source piece.Node, holders []piece.Node) ([]piece.Node, error) {
	dir, err := own.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	spool, err := os.Create(filepath.Join(dir, "split"))
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	download, err := store.Read(ctx, m, source, hold.File, 0)
	if err != nil {
		return nil, err
	}
	defer download.Close()
	if _, err := io.Copy(spool, download); err != nil {
		return nil, err
	}
	return complete(ctx, m, own, hold, rand.Uint32(), spool, holders) // each receiver checks the hash
}
