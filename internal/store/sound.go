package store

import (
	"context"
	"fmt"

	"braid/internal/mesh"
	"braid/internal/piece"
)

const soundMethod = "store.Sound"

// Sound has a node of this site read files from its present disk, and says for each whether
// it is there and matches its hash. The node drops those that do not. Unlike Vouch, it writes nothing.
func Sound(ctx context.Context, m *mesh.Mesh, node piece.Node, files []piece.Hash) ([]bool, error) {
	sound, err := mesh.Call[[]piece.Hash, []bool](ctx, m, node, soundMethod, &files)
	if err != nil {
		return nil, err
	}
	if len(*sound) != len(files) {
		return nil, fmt.Errorf("%s answered for %d files, not %d", node, len(*sound), len(files))
	}
	return *sound, nil
}

func serveSound(m *mesh.Mesh, s *Store) {
	mesh.Serve(m, soundMethod, func(ctx context.Context, files *[]piece.Hash) (*[]bool, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have files checked only inside its own site", caller)
		}
		sound := make([]bool, len(*files))
		for i, hash := range *files {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			sound[i] = !isBad(s.Verify(hash))
		}
		return &sound, nil
	})
}
