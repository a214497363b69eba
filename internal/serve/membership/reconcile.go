package membership

// This file keeps the mesh and the ledger agreed on who belongs to the cluster.

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func inMesh(d *Manager) core.Membership {
	return core.Membership{Sites: d.Mesh.Sites(), StatusChanges: d.Mesh.StatusChanges()}
}

// reconcile gives this node's mesh and the ledger what only the other knows. Every drain and removal begins with it, and may then go by the ledger.
func reconcile(ctx context.Context, d *Manager, book *ledger.Ledger) (core.Membership, error) {
	merged, err := tabledb.MergeMembership(ctx, &book.TableDB, inMesh(d))
	if err == nil {
		d.Mesh.Enact(merged.StatusChanges...) // first, so that no removed site is added
		mesh.AddSites(d.Mesh, merged.Sites...)
	}
	return merged, err
}

// Lead is the manager's duties at a site's lead. It keeps the mesh and the ledger agreed, has the tables forget
// removed sites in case a manager died midway, and hands over a draining site's input.
func (d *Manager) Lead(ctx context.Context) {
	var duties sync.WaitGroup
	defer duties.Wait()
	recorded := make(chan struct{}, 1)
	duties.Go(func() { d.handOver(ctx) })
	duties.Go(func() { d.log.endGrants(ctx) })
	duties.Go(func() { keepReconciled(ctx, d, recorded) })
	begun := map[string]bool{}
	d.statusChanges.Follow(ctx, func(all map[string]statusChange) {
		for name, one := range all { // unlike reconcile, this needs no quorum
			if d.Mesh.Enact(one.StatusChange); one.Forgets && !begun[name] {
				begun[name] = true
				duties.Go(func() { d.forget(ctx, piece.Site(name)) })
			}
		}
		select {
		case recorded <- struct{}{}:
		default:
		}
	})
}

// keepReconciled reconciles whenever the ledger's status changes have been read anew, as after a restore, or the mesh's membership has changed.
func keepReconciled(ctx context.Context, d *Manager, recorded <-chan struct{}) {
	var agreed core.Membership
	for ctx.Err() == nil {
		changed := d.Mesh.Changed()
		if now := inMesh(d); !slices.Equal(now.Sites, agreed.Sites) || !slices.Equal(now.StatusChanges, agreed.StatusChanges) {
			if _, err := reconcile(ctx, d, d.Ledger); err != nil {
				if ctxtime.Sleep(ctx, askLimit) {
					slog.Warn("cannot record the cluster's sites and who is leaving; will try again", "err", err)
				}
				continue
			}
			agreed = now
		}
		select {
		case <-recorded:
			agreed = core.Membership{}
		case <-changed:
		case <-ctx.Done():
		}
	}
}
