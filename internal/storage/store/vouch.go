package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const (
	vouchMethod   = "store.Vouch"
	inheritMethod = "store.Inherit"
	// vouchAtOnce bounds the wait for a node that is paused.
	vouchAtOnce = 100
	slowSync    = 100 * time.Millisecond
)

// Vouch has a node of this site read the holds' files from its present disk, and
// hold those that are sound. It returns these.
func Vouch(ctx context.Context, m *mesh.Mesh, node piece.Node, holds []Hold) (sound []Hold, err error) {
	for some := range slices.Chunk(holds, vouchAtOnce) {
		patience := longPatience
		for _, h := range some {
			patience += readTime(h.Size) + slowSync
		}
		asking, cancel := context.WithTimeout(ctx, patience)
		found, err := mesh.Call[[]Hold, []Hold](asking, m, node, vouchMethod, &some)
		cancel()
		if err != nil {
			return nil, err
		}
		sound = append(sound, *found...)
	}
	return sound, nil
}

// A bequest asks for a hold on a file that another owner has.
type bequest struct {
	From piece.Owner
	Hold Hold
}

// Inherit is Vouch for one file, and only if the node holds it for the given owner.
func Inherit(ctx context.Context, m *mesh.Mesh, node piece.Node, from piece.Owner, h Hold) (sound bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, longPatience+readTime(h.Size)+slowSync)
	defer cancel()
	found, err := mesh.Call[bequest, bool](ctx, m, node, inheritMethod, &bequest{from, h})
	return err == nil && *found, err
}

func serveVouch(m *mesh.Mesh, s *Store) {
	mesh.Serve(m, inheritMethod, func(ctx context.Context, b *bequest) (*bool, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have files held only inside its own site", caller)
		}
		if !s.isDurable(b.From, b.Hold.Hash) {
			return new(false), nil
		}
		found, err := s.Link(b.Hold)
		return &found, err
	})
	mesh.Serve(m, vouchMethod, func(ctx context.Context, holds *[]Hold) (*[]Hold, error) {
		if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
			return nil, fmt.Errorf("%s may have files held only inside its own site", caller)
		}
		var sound []Hold
		for _, h := range *holds {
			if found, err := s.Link(h); err != nil {
				return nil, err
			} else if found {
				sound = append(sound, h)
			}
		}
		return &sound, nil
	})
}
