// Package driver does what package job decides.
//
// The lead of each site runs an Office. It follows the ledger, and drives the
// jobs that name its site: it waits for late sites, pins their input, plans
// them, passes orders and reports over one stream to each site, and makes the
// write that ends them. It claims the jobs of a site that has gone dark.
//
// Two offices may drive one job for a while. The ledger lets only the latest
// end it, so the other wastes work and nothing more.
package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/order"
	"braid/internal/piece"
)

// Config is what an office needs of its node.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Pool   *kernel.Pool
	// Ended is told of every attempt that ends, whoever drove it.
	Ended func(piece.Owner)
	// Post is given the traffic that this office's jobs plan.
	Post func([]order.Load)
}

// An Office is a node's readiness to drive jobs.
type Office struct {
	Config
	term atomic.Pointer[term]
}

// A term is one unbroken spell of driving.
type term struct {
	*Office
	ctx    context.Context
	self   piece.Site
	began  time.Time
	kick   chan struct{}
	work   sync.WaitGroup
	policy *policy
	using  atomic.Pointer[call] // nil unless a decider is running

	mu      sync.Mutex
	atlas   *job.Atlas
	lines   map[piece.Site]*line
	serving []piece.Site // as connect last found them
	cases   map[ledger.JobID]*entry
	running map[piece.Owner]*attempt
	// outnumbered is when this site last could not hear most others. Silence
	// from then is more likely its own than theirs.
	outnumbered time.Duration
}

// NewOffice offers the office's services on the node's port.
func NewOffice(c Config) *Office {
	o := &Office{Config: c}
	mesh.Serve(c.Mesh, askMethod, o.answer)
	return o
}

// Run drives the site's jobs until the context ends.
func (o *Office) Run(ctx context.Context) {
	t := &term{
		Office: o, ctx: ctx, self: o.Mesh.Self().Site(), began: time.Now(), kick: make(chan struct{}, 1),
		atlas: job.NewAtlas(), lines: map[piece.Site]*line{}, cases: map[ledger.JobID]*entry{}, running: map[piece.Owner]*attempt{},
	}
	changed := t.connect()
	o.term.Store(t)
	defer o.term.CompareAndSwap(t, nil)
	// The watch outlasts the context, since a loop would keep this term from ever ending.
	watching, endWatch := context.WithCancel(context.WithoutCancel(ctx))
	defer endWatch()
	go t.endIfLooping(watching)
	defer t.work.Wait()
	t.work.Go(func() { o.Ledger.Follow(ctx, t.recorded) })
	t.policy = followPolicy(ctx, o.Ledger, &t.work)
	ticker := time.NewTicker(job.Tick)
	defer ticker.Stop()
	for ticking := true; ; {
		ticked := false
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = t.connect()
		case <-t.kick:
		case <-ticker.C:
			ticked = true
		}
		began := time.Now()
		// Only jobs need ticks, and each comes with a kick. The last tick posts that there is no traffic.
		switch idle := t.decide(ticked); {
		case idle && ticked:
			ticker.Stop()
			ticking = false
		case !idle && !ticking:
			ticker.Reset(job.Tick)
			ticking = true
		}
		// A large job's reports never stop, and deciding after each would take a whole core.
		pause(ctx, min(4*time.Since(began), job.Tick/2))
	}
}

func (t *term) now() time.Duration { return time.Since(t.began) }

// with changes the term's state, and has the deciders look at it.
func (t *term) with(change func()) {
	t.mu.Lock()
	if t.idle() {
		t.heardSites() // no tick has noted for how long this site has been outnumbered
	}
	change()
	t.mu.Unlock()
	select {
	case t.kick <- struct{}{}:
	default:
	}
}

func (t *term) idle() bool { return len(t.cases)+len(t.running) == 0 }

func (t *term) decide(ticked bool) (idle bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takeUp(ticked)
	var loads []order.Load
	for _, a := range t.running {
		if ticked || a.stirred {
			a.use(func(*job.Driver) { a.decide() })
		}
		if ticked {
			a.use(func(d *job.Driver) {
				if load, large := d.Load(); large {
					loads = append(loads, load)
				}
			})
		}
	}
	if ticked {
		t.Post(loads)
	}
	return t.idle()
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
