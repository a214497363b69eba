// Package keep looks after what jobs and loads leave behind.
//
// Each site's lead runs a Keeper. It brings outputs back to two sites, gives up
// loads whose loader has gone, and applies the cluster's Policy to outputs and
// to the history of jobs. It also keeps the ledger within its quota.
//
// A Keeper deletes no file. It only writes to the ledger that an owner is dead,
// and package site does the rest. It remembers nothing that matters, and two at
// once do no harm.
package keep

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"braid/api"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/piece"
)

const (
	lacksMethod = "keep.Lacks"
	renewMethod = "keep.Renew"

	roundEvery = 3 * time.Second
	askTimeout = 5 * time.Second
	// restEach is at least ten times what a round spends on one job or part.
	restEach = 200 * time.Microsecond
)

// Config is what a node lends to its keeper.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error)
	// Ship sends a file from this site to another, and returns once it is synced there.
	Ship func(context.Context, piece.Owner, piece.File, piece.Site) error
}

// A Keeper is a node's readiness to keep its site.
type Keeper struct {
	Config
	site piece.Site
	term atomic.Pointer[term]
	// records counts the jobs and parts that the last round went through.
	records atomic.Int64
}

// A term is one unbroken spell as the lead.
type term struct {
	*Keeper
	missing   spells[piece.Hash]
	silent    spells[piece.Site]
	replaced  spells[ledger.JobID]
	tidied    time.Time
	toCompact checkpoint

	mu    sync.Mutex
	lacks []piece.Hash
	idle  spells[piece.Owner]
}

var errNotLead = errors.New("this node does not lead its site now; ask again")

// New offers the keeper's services on the node's port.
func New(config Config) *Keeper {
	k := &Keeper{Config: config, site: config.Mesh.Self().Site()}
	mesh.Serve(k.Mesh, lacksMethod, func(context.Context, *struct{}) (*[]piece.Hash, error) {
		t := k.term.Load()
		if t == nil {
			return nil, errNotLead
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		return new(t.lacks), nil
	})
	mesh.Serve(k.Mesh, renewMethod, func(_ context.Context, load *piece.Owner) (*struct{}, error) {
		t := k.term.Load()
		if t == nil {
			return nil, errNotLead
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.idle, *load)
		return &struct{}{}, nil
	})
	return k
}

// Renew tells the lead of a load's site that it is still wanted.
func Renew(ctx context.Context, m *mesh.Mesh, site piece.Site, load piece.Owner) error {
	_, err := ask[piece.Owner, struct{}](ctx, m, site, renewMethod, load)
	return err
}

// Hold renews a load until the context ends.
func Hold(ctx context.Context, m *mesh.Mesh, site piece.Site, load piece.Owner) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(api.RenewEvery):
			_ = Renew(ctx, m, site, load) // if too many fail, the load's commit does
		}
	}
}

// Lacks asks a site's lead for the parts of outputs that it should hold, and does not.
func Lacks(ctx context.Context, m *mesh.Mesh, site piece.Site) ([]piece.Hash, error) {
	return ask[struct{}, []piece.Hash](ctx, m, site, lacksMethod, struct{}{})
}

func ask[Q, A any](ctx context.Context, m *mesh.Mesh, site piece.Site, method string, question Q) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return mesh.CallLead[Q, A](ctx, m, site, method, question)
}

// Run keeps the site until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	t := &term{Keeper: k}
	k.term.Store(t)
	defer k.term.CompareAndSwap(t, nil)
	var duties sync.WaitGroup
	for name, duty := range map[string]func(context.Context, Policy) error{
		"check this site's parts": t.audit, "copy parts": t.mend, "give up idle loads": t.abandon, "expire": t.expire,
		"free space in the ledger": t.reclaim,
	} {
		duties.Go(func() { k.repeat(ctx, name, duty) })
	}
	duties.Wait()
}

// repeat rests in proportion to the history, so that a long one slows the rounds and not the lead.
// It does not go by a round's time: faults make that long, just when the next is urgent.
func (k *Keeper) repeat(ctx context.Context, name string, duty func(context.Context, Policy) error) {
	for rest := roundEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		policy, err := ReadPolicy(ctx, k.Ledger.Local())
		if err == nil {
			err = duty(ctx, policy)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("keep: "+name, "err", err)
		}
		rest = min(roundEvery+time.Duration(k.records.Load())*restEach, 10*roundEvery)
	}
}
