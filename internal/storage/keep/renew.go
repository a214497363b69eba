package keep

// This file tells a site's lead which loads are still wanted.

import (
	"context"
	"sync"
	"time"

	"braid/api"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// A Renewer has one call to the lead under way at a time, for all the loads that have been renewed since the last. Only
// slow loads are renewed, so with a call for each, a lead that slowed the loads down would be given more to do.
type Renewer struct {
	Mesh *mesh.Mesh

	calling sync.Mutex
	mu      sync.Mutex
	next    *renewal
}

// A renewal is one call.
type renewal struct {
	loads []piece.Owner
	done  chan struct{} // closed once err is set
	err   error
}

// Renew tells this site's lead that a load is still wanted.
func (r *Renewer) Renew(ctx context.Context, load piece.Owner) error {
	r.mu.Lock()
	if r.next == nil {
		r.next = &renewal{done: make(chan struct{})}
		go r.send(context.WithoutCancel(ctx), r.next)
	}
	call := r.next
	call.loads = append(call.loads, load)
	r.mu.Unlock()
	select {
	case <-call.done:
		return call.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Renewer) send(ctx context.Context, call *renewal) {
	defer close(call.done)
	r.calling.Lock()
	defer r.calling.Unlock()
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	site := r.Mesh.Self().Site()
	lead, _ := r.Mesh.Lead(site)
	ctx, cancel := r.Mesh.WhileAlive(ctx, lead) // or a paused lead would keep renewals from the next
	defer cancel()
	call.err = renew(ctx, r.Mesh, site, call.loads...)
}

func renew(ctx context.Context, m *mesh.Mesh, site piece.Site, loads ...piece.Owner) error {
	_, err := ask[[]piece.Owner, struct{}](ctx, m, site, renewMethod, loads)
	return err
}

func (k *Keeper) renewed(_ context.Context, loads *[]piece.Owner) (*struct{}, error) {
	t := k.term.Load()
	if t == nil {
		return nil, errNotLead
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, load := range *loads {
		t.idle[load] = time.Now()
	}
	return &struct{}{}, nil
}

// Hold renews a load until the context ends.
func Hold(ctx context.Context, m *mesh.Mesh, site piece.Site, load piece.Owner) {
	for ctxtime.Sleep(ctx, api.RenewEvery) {
		_ = renew(ctx, m, site, load) // if too many fail, the load's commit does
	}
}
