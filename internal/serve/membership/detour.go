package membership

// This file moves splits to an heir while the direct link to it is down. Package wan uses only direct links, but the mesh
// tunnels a connection through other sites, which cannot read it and store nothing. So the heir downloads each split.

import (
	"context"
	"fmt"
	"math/rand/v2"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/run/site"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

const (
	collectMethod = "membership.Collect"
	// detoursAtOnce is few, since these bytes are outside the order in which jobs share the links.
	detoursAtOnce = 8
)

// A pickup asks an heir to download a split from a node of the caller's site.
type pickup struct {
	Hold store.Hold
	From piece.Node
}

// send returns once a split is synced at the heir.
func send(ctx context.Context, d *Manager, owner piece.Owner, split piece.File, heir piece.Site) error {
	if d.Mesh.LinkUp(heir) {
		return d.Ship(ctx, owner, split, heir, true)
	}
	if err := d.detours.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.detours.Release(1)
	asking, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	holders, err := site.Locate(asking, d.Mesh, d.Mesh.Self().Site(), []piece.Hash{split.Hash})
	if err != nil {
		return err
	} else if len(holders[0]) == 0 {
		return fmt.Errorf("no live node holds the split %v", split.Hash)
	}
	p := pickup{store.Hold{Owner: owner, File: split, Durable: true}, holders[0][rand.N(len(holders[0]))]}
	_, err = callHeir[pickup, struct{}](ctx, d.Mesh, heir, collectMethod, p, inheritLimit)
	return err
}

// collect deals a split to this site's nodes, unless an earlier try has brought it.
func (d *Manager) collect(ctx context.Context, p *pickup) (*struct{}, error) {
	if caller := mesh.Caller(ctx); caller.Site() != p.From.Site() {
		return nil, refuse("%s may hand over only its own site's rows", caller)
	} else if err := p.Hold.Check(); err != nil {
		return nil, err
	} else if err := checkIsHeirOf(ctx, d, caller.Site()); err != nil {
		return nil, err
	}
	holders, err := site.LocateOwned(ctx, d.Mesh, d.Mesh.Self().Site(), map[piece.Owner][]piece.Hash{p.Hold.Owner: {p.Hold.Hash}})
	if err == nil && len(holders[p.Hold.Hash]) == 0 {
		_, err = deal.From(ctx, d.Mesh, d.Store, p.Hold, p.From, nil)
	}
	return &struct{}{}, err
}
