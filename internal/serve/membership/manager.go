// Package membership lets nodes and sites join a cluster, stay in it and leave it.
//
// Every node runs a Manager, and any of them takes any request. Certificates and
// warrants come only from the signers: the nodes that hold the authority's key.
// While none is up nothing can join or renew, no user can be added and no heir
// named, and everything else goes on.
//
// Leaving takes two steps. Draining makes the rest of braid move copies, ledger
// seats and offices elsewhere. Removal is refused until they have, and the copies
// that stay have been read back from their disks. It then locks the name out for good. Both are recorded in the ledger and then spread
// by the mesh.
package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/storage/store"
)

const (
	// askLimit is how long a signer or a lead has to answer.
	askLimit = 8 * time.Second
	// farewell lets a removed node pass the news on before it stops.
	farewell = time.Second
)

// Config is what a node lends to its manager.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Store  *store.Store
	Gate   *auth.Gate
	// Dir is the node's identity folder.
	Dir string
	// AdminTokenHash is handed on to the nodes that join.
	AdminTokenHash string
	// Seats lists the ledger's members.
	Seats func(context.Context) []voter.Standing
	// LogCanSpare is voter.SiteLog.CanSpare.
	LogCanSpare func(context.Context, piece.Node) (serves, can bool)
	// Ship sends a file from this site to another, and returns once it is synced there.
	Ship func(ctx context.Context, owner piece.Owner, file piece.File, to piece.Site, urgent bool) error
}

// A Manager is one node's part in membership. It is safe for concurrent use.
type Manager struct {
	Config
	authority     *pki.Authority // nil unless this node is a signer
	strangers     *rate.Limiter
	intake        *intake
	log           *logKeeper
	lapsed        lapsedNodes
	fills         *semaphore.Weighted // turns to copy an inherited split inside the site
	detours       *semaphore.Weighted // turns to send a split through other sites
	proofs        sync.Map            // a *proof for each Name that has been asked about
	signers       core.Collection[pki.Warrant]
	joined        core.Collection[joined]
	statusChanges core.Collection[statusChange]
}

// Open offers the manager's services on the node's port.
func Open(config Config) (*Manager, error) {
	authority, err := pki.LoadAuthority(config.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d := &Manager{
		Config: config, authority: authority, strangers: rate.NewLimiter(joinsPerSecond, joinsPerSecond),
		intake:        newIntake(config.Mesh, config.Ledger),
		log:           serveLog(config),
		fills:         semaphore.NewWeighted(fillsAtOnce),
		detours:       semaphore.NewWeighted(detoursAtOnce),
		signers:       core.NewCollection[pki.Warrant](&config.Ledger.Local().Core, signerCollection),
		joined:        core.NewCollection[joined](&config.Ledger.Core, "joined"),
		statusChanges: core.NewCollection[statusChange](&config.Ledger.Core, core.StatusChangeCollection),
	}
	d.Mesh.HandlePublic("POST "+joinPath, d.joinHandler())
	d.Mesh.HandlePublic("POST "+revivePath, d.reviveHandler())
	mesh.Serve(d.Mesh, peersMethod, func(context.Context, *struct{}) (*[]mesh.Member, error) { return new(d.Mesh.Peers()), nil })
	mesh.Serve(d.Mesh, mismatchedMethod, func(context.Context, *struct{}) (*[]mesh.Mismatch, error) {
		return new(d.Mesh.Versions().Mismatched()), nil
	})
	serveReleases(d.Mesh)
	mesh.Serve(d.Mesh, expectMethod, d.intake.expect)
	mesh.Serve(d.Mesh, inheritMethod, d.inherit)
	mesh.Serve(d.Mesh, collectMethod, d.collect)
	mesh.Serve(d.Mesh, proveMethod, d.prove)
	if authority != nil {
		grant(d, inviteMethod, d.signInvitation)
		grant(d, warrantMethod, func(s pki.Statement) (pki.Warrant, error) { return authority.Warrant(s), nil })
		mesh.Serve(d.Mesh, showKeyMethod, d.showKey)
		mesh.Serve(d.Mesh, admitMethod, d.admit)
		mesh.Serve(d.Mesh, renewMethod, d.signRenewal)
		mesh.Serve(d.Mesh, reviveMethod, d.signRevival)
	}
	return d, nil
}

// Run keeps the node's certificate fresh. It returns when the context ends, or
// with mesh.ErrRemoved.
func (d *Manager) Run(ctx context.Context) error {
	var duties sync.WaitGroup
	defer duties.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	duties.Go(func() { d.announce(ctx) })
	duties.Go(func() { d.keepRenewed(ctx) })
	for {
		changed := d.Mesh.Changed()
		if d.Mesh.Standing(d.Mesh.Self()) == mesh.Removed {
			ctxtime.Sleep(ctx, farewell)
			return fmt.Errorf("%s: %w", d.Mesh.Self(), mesh.ErrRemoved)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// forget takes a removed site out of the tables, however long that takes.
func (d *Manager) forget(ctx context.Context, site piece.Site) {
	for {
		err := d.Ledger.ForgetSite(ctx, site)
		if err == nil || !ctxtime.Sleep(ctx, askLimit) {
			return
		}
		slog.Warn("cannot take a removed site out of the tables; will try again", "site", site, "err", err)
	}
}
