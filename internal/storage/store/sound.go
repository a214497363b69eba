package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const soundMethod, keptMethod, offeredMethod, ownersMethod = "store.Sound", "store.Kept", "store.Offered", "store.Owners"

// Sound has a node of this site read files from its present disk, and says for each whether
// it is there and matches its hash. The node drops those that do not. It fails if the
// node cannot tell. Unlike Vouch, it makes no hold.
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

// Kept lists the files that a node has synced for an owner. That includes the copies that it has set
// aside, of which its lead does not know, though they may yet be sound.
func Kept(ctx context.Context, m *mesh.Mesh, node piece.Node, owner piece.Owner) ([]piece.Hash, error) {
	files, err := mesh.Call[piece.Owner, []piece.Hash](ctx, m, node, keptMethod, &owner)
	if err != nil {
		return nil, err
	}
	return *files, nil
}

// Offered is Kept without the copies that have been set aside. It is what the node would tell its lead.
func Offered(ctx context.Context, m *mesh.Mesh, node piece.Node, owner piece.Owner) ([]piece.Hash, error) {
	files, err := mesh.Call[piece.Owner, []piece.Hash](ctx, m, node, offeredMethod, &owner)
	if err != nil {
		return nil, err
	}
	return *files, nil
}

// Owners lists those for whom a node of this site holds any file.
func Owners(ctx context.Context, m *mesh.Mesh, node piece.Node) ([]piece.Owner, error) {
	owners, err := mesh.Call[struct{}, []piece.Owner](ctx, m, node, ownersMethod, &struct{}{})
	if err != nil {
		return nil, err
	}
	return *owners, nil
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
			err := s.Verify(hash)
			if err != nil && !isBad(err) {
				return nil, err
			}
			if e := s.find(hash); err == nil && e != nil {
				s.restoreNames(e)
				sound[i] = true
			}
		}
		return &sound, nil
	})
	mesh.Serve(m, ownersMethod, func(ctx context.Context, _ *struct{}) (*[]piece.Owner, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have owners listed only inside its own site", caller)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return new(slices.Collect(maps.Keys(s.owned))), nil
	})
	mesh.Serve(m, offeredMethod, func(ctx context.Context, owner *piece.Owner) (*[]piece.Hash, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have files listed only inside its own site", caller)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		var files []piece.Hash
		for hash, h := range s.owned[*owner] {
			if h.Durable {
				files = append(files, hash)
			}
		}
		return &files, nil
	})
	mesh.Serve(m, keptMethod, func(ctx context.Context, owner *piece.Owner) (*[]piece.Hash, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have files listed only inside its own site", caller)
		}
		var files []piece.Hash
		for _, h := range s.holdsOf(*owner) {
			if h.Durable {
				files = append(files, h.Hash)
			}
		}
		return &files, nil
	})
}
