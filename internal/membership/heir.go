package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/keep"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/pki"
	"braid/internal/site"
)

const (
	inheritMethod = "membership.Inherit"
	// inheritLimit allows for a load whose lists are megabytes.
	inheritLimit = 10 * time.Minute
	handOverGap  = 2 * time.Second
	// Enough to fill a long link, and to overlap one load's repair with the next one's transfer.
	loadsAtOnce, splitsAtOnce = 4, 16
	splitCopies               = 3
)

// handOver moves this site's input to its heir, whenever it is draining and has one.
func (d *Desk) handOver(ctx context.Context) {
	here := d.Mesh.Self().Site()
	for sleep(ctx, handOverGap) {
		if d.Mesh.SiteStanding(here) != mesh.Draining {
			continue
		}
		if err := d.moveTables(ctx, here); err != nil && ctx.Err() == nil {
			slog.Warn("cannot hand this site's input over; will try again", "err", err)
		}
	}
}

func (d *Desk) moveTables(ctx context.Context, here piece.Site) error {
	drained, err := d.decrees.Get(ctx, string(here))
	if err != nil || drained.Heir == "" {
		return err
	}
	tables, err := d.Ledger.Tables(ctx)
	var moving errgroup.Group
	moving.SetLimit(loadsAtOnce)
	for _, table := range tables {
		for _, load := range table.Loads {
			if load.Site == here && load.Attached == 0 && d.Mesh.SiteStanding(here) == mesh.Draining {
				moving.Go(func() error { return d.move(ctx, table.Name, load, drained.Heir) })
			}
		}
	}
	return errors.Join(err, moving.Wait())
}

// move makes a load's copies at the heir first, and changes the ledger last. If
// it fails, the heir gives the new load up as it would any whose loader has gone.
func (d *Desk) move(ctx context.Context, table string, load ledger.Load, heir piece.Site) error {
	heirsLead, ok := d.Mesh.Lead(heir)
	if !ok || !d.Mesh.LinkUp(heir) || d.Mesh.SiteStanding(heir) != mesh.Serving {
		return fmt.Errorf("site %s is not in service, or the link to it is down", heir)
	}
	splits, err := d.Ledger.Splits(ctx, load)
	if err != nil {
		return err
	}
	owner, err := d.Ledger.BeginEmpty(ctx, table, heirsLead)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep(ctx, api.RenewEvery) {
			_ = keep.Renew(ctx, d.Mesh, heir, owner) // if too many fail, the commit does
		}
	}()
	shipping, shipCtx := errgroup.WithContext(ctx)
	shipping.SetLimit(splitsAtOnce)
	var hashes []piece.Hash
	for _, split := range splits {
		hashes = append(hashes, split.Hash)
		shipping.Go(func() error { return d.Ship(shipCtx, owner, split.File, heir) })
	}
	if err := shipping.Wait(); err != nil {
		return fmt.Errorf("send the splits of %s to %s: %w", load.ID, heir, err)
	}
	if err := d.awaitCopies(ctx, heir, hashes); err != nil {
		return err
	}
	asking, stop := context.WithTimeout(ctx, inheritLimit)
	defer stop()
	_, err = mesh.Call[bequest, struct{}](asking, d.Mesh, heirsLead, inheritMethod, &bequest{load.ID, owner})
	return err
}

// A bequest asks an heir to take the rows of one load as another, its own.
type bequest struct{ From, To piece.Owner }

func isHeir(site, heir piece.Site) pki.Statement {
	return pki.State("heir", string(site), string(heir))
}

// inherit is the one way in which a site signs for rows that it did not load.
func (d *Desk) inherit(ctx context.Context, b *bequest) (*struct{}, error) {
	from, err := d.Ledger.Load(ctx, b.From)
	if err != nil {
		return nil, err
	}
	drained, err := d.decrees.Get(ctx, string(from.Site))
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return nil, err
	}
	if here := d.Mesh.Self().Site(); !d.Mesh.Identity().Warranted(isHeir(from.Site, here), drained.Warrant) {
		return nil, refuse("no administrator has made %s the heir of %s", here, from.Site)
	}
	return &struct{}{}, d.Ledger.CommitMove(ctx, from, b.To)
}

// awaitCopies waits for a site's lead to spread files that have arrived at one of its nodes.
func (d *Desk) awaitCopies(ctx context.Context, heir piece.Site, files []piece.Hash) error {
	for sleep(ctx, handOverGap) {
		asking, cancel := context.WithTimeout(ctx, askLimit)
		view, viewErr := site.Overview(asking, d.Mesh, heir)
		holders, err := site.Locate(asking, d.Mesh, heir, files)
		cancel()
		if err := errors.Join(viewErr, err); err != nil {
			return err
		}
		if slices.ContainsFunc(holders, func(nodes []piece.Node) bool { return len(nodes) == 0 }) {
			return fmt.Errorf("site %s has lost a split that it was sent", heir)
		}
		able := slices.DeleteFunc(view.Nodes, func(n lead.NodeView) bool { return n.Draining })
		if !slices.ContainsFunc(holders, func(nodes []piece.Node) bool { return len(nodes) < min(splitCopies, len(able)) }) {
			return nil
		}
	}
	return ctx.Err()
}
