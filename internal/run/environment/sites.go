// Package environment brings the environments of Python functions to every site, and unpacks them on the nodes that need them.
//
// To the store and a site's lead, a build's chunks are files like any other. They are held for the build, and are repaired, moved off a
// draining node and deleted as a load's splits are. Every site has all of them, so any one site can give them to the rest (journal/environments.md).
package environment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/run/site"
	"braid/internal/storage/deal"
	"braid/internal/storage/lists"
	"braid/internal/storage/store"
)

const (
	bringMethod = "environment.Bring"
	// answerWithin is how long a lead lets a caller wait. The copying goes on after that.
	answerWithin = 5 * time.Second
	// chunksAtOnce keeps a long link busy while the last chunk is synced.
	chunksAtOnce = 3
	lookEvery    = 5 * time.Second
	// recheckAfter is for a build that the site was seen to have. Its lead replaces single copies,
	// so only the loss of all at once goes unnoticed for so long, or until a task needs the build.
	recheckAfter = 10 * time.Minute
)

// Config is what a node lends to this package.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Store  *store.Store
	Files  *lists.Files
}

// A Keeper sees to its site's copy of each build. Two at once do no harm.
type Keeper struct {
	Config
	life    context.Context
	copying singleflight.Group
}

// NewKeeper answers on the node's port, until the context ends.
func NewKeeper(ctx context.Context, c Config) *Keeper {
	k := &Keeper{Config: c, life: ctx}
	mesh.Serve(c.Mesh, bringMethod, k.answer)
	return k
}

// A Progress says how far a site has come with a build. With neither field set it is still copying.
type Progress struct {
	Whole   bool
	Failure string
}

// Bring has a site fetch what it lacks of a build, and waits a few seconds for that. The build's
// chunks must be known to have come from its client, since a site takes each from any file of that hash.
func Bring(ctx context.Context, m *mesh.Mesh, to piece.Site, b ledger.Build) Progress {
	ctx, cancel := context.WithTimeout(ctx, 3*answerWithin)
	defer cancel()
	progress, err := mesh.CallLead[ledger.Build, Progress](ctx, m, to, bringMethod, b)
	if err != nil {
		return Progress{Failure: err.Error()}
	}
	return progress
}

// Spread is Bring for every site that is in service.
func Spread(ctx context.Context, m *mesh.Mesh, b ledger.Build) map[piece.Site]Progress {
	sites := slices.DeleteFunc(m.Sites(), func(s piece.Site) bool { return m.SiteStanding(s) != mesh.Serving })
	each := make([]Progress, len(sites))
	var asking sync.WaitGroup
	for i, to := range sites {
		if each[i].Failure = mesh.ErrUnreachable.Error(); m.Reachable(to) {
			asking.Go(func() { each[i] = Bring(ctx, m, to, b) })
		}
	}
	asking.Wait()
	all := map[piece.Site]Progress{}
	for i, to := range sites {
		all[to] = each[i]
	}
	return all
}

func (k *Keeper) answer(ctx context.Context, b *ledger.Build) (*Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := k.bring(ctx, *b); err == nil {
		return &Progress{Whole: true}, nil
	} else if ctx.Err() == nil {
		return &Progress{Failure: err.Error()}, nil
	}
	return new(Progress), nil
}

// bring shares one copying between all its callers, which outlasts them. So each chunk crosses to the site once.
func (k *Keeper) bring(ctx context.Context, b ledger.Build) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-k.copying.DoChan(string(b.ID), func() (any, error) { return nil, k.copyMissing(k.life, b) }):
		return result.Err
	}
}

// Missing lists the chunks that no live node of a site holds for a build, each once.
func Missing(ctx context.Context, m *mesh.Mesh, at piece.Site, b ledger.Build) (missing []piece.File, _ error) {
	holders, err := site.LocateOwned(ctx, m, at, map[piece.Owner][]piece.Hash{b.ID: b.Hashes()})
	for _, chunk := range b.Chunks {
		if len(holders[chunk.Hash]) == 0 && !slices.Contains(missing, chunk) {
			missing = append(missing, chunk)
		}
	}
	return missing, err
}

func (k *Keeper) copyMissing(ctx context.Context, b ledger.Build) error {
	here := k.Mesh.Self().Site()
	missing, err := Missing(ctx, k.Mesh, here, b)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(chunksAtOnce)
	for i, chunk := range missing {
		all.Go(func() error {
			data, err := k.Files.ReadAnywhere(ctx, chunk, cmp.Or(b.Site, here)) // another build may have brought it here
			if err == nil {
				_, err = deal.Split(ctx, k.Mesh, k.Store, store.Hold{Owner: b.ID, File: chunk, Durable: true}, uint32(i), bytes.NewReader(data))
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("copy the environment %s to site %s: %w", b.Name, here, err)
	}
	return nil
}

// Run fetches the builds that this site lacks, and ends those that nothing needs, until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	var seen map[piece.Owner]time.Time
	for ctxtime.Sleep(ctx, lookEvery); ctx.Err() == nil; ctxtime.Sleep(ctx, lookEvery) {
		var err error
		if seen, err = k.look(ctx, seen); err != nil && ctx.Err() == nil {
			slog.Warn("keep this site's environments; will try again", "err", err)
		}
	}
}

// look is given, and returns, when the site was last seen to have each build.
func (k *Keeper) look(ctx context.Context, before map[piece.Owner]time.Time) (seen map[piece.Owner]time.Time, _ error) {
	builds, err := ledger.Environments{Ledger: k.Ledger.Local()}.Live(ctx)
	if err != nil {
		return before, nil // others tell of a ledger that is out of reach
	}
	seen = map[piece.Owner]time.Time{}
	for _, b := range builds {
		step, cancel := context.WithTimeout(ctx, answerWithin)
		_ = ledger.Environments{Ledger: k.Ledger}.EndIfUnused(step, b) // the next look tries again
		if seen[b.ID] = before[b.ID]; b.Named && time.Since(before[b.ID]) > recheckAfter {
			if failed := k.bring(step, b); failed == nil {
				seen[b.ID] = time.Now()
			} else if step.Err() == nil {
				err = errors.Join(err, failed)
			}
		}
		cancel()
	}
	return seen, err
}
