// Package driver does what package job decides.
//
// The lead of each site runs a Supervisor. It follows the ledger, and drives the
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

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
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
	// Bind binds the SQL of a deferred job whose turn has come, and gives its record.
	Bind func(context.Context, ledger.Job) (ledger.Job, error)
	// Finished, if it is set, is told of each job that this office publishes. It must not wait.
	Finished func(Finished)
}

// A Supervisor starts and watches the drivers of a node's jobs.
type Supervisor struct {
	Config
	term atomic.Pointer[term]
}

// A term is one unbroken spell of driving.
type term struct {
	*Supervisor
	ctx     context.Context
	self    piece.Site
	began   time.Time
	kick    chan struct{}
	work    sync.WaitGroup
	policy  *policy
	using   atomic.Pointer[call] // nil unless a decider is running
	watcher watcher
	backlog backlog

	mu      sync.Mutex
	atlas   *job.Atlas
	lines   map[piece.Site]*line
	serving []piece.Site // as connect last found them
	cases   map[tabledb.JobID]*entry
	running map[piece.Owner]*attempt // without those that are parked
	queued  map[tenant]int           // planned jobs without a place, as admit last found them
	// touched has the jobs whose records have changed since the last decision, and considered is when one last went through all.
	touched    []tabledb.JobID
	considered time.Duration
	chains     chains
	// unrecorded has the attempts whose job the ledger does not show yet (ahead.go).
	unrecorded map[tabledb.JobID]*attempt
}

// NewSupervisor offers the office's services on the node's port.
func NewSupervisor(c Config) *Supervisor {
	o := &Supervisor{Config: c}
	mesh.Serve(c.Mesh, askMethod, o.answer)
	mesh.Serve(c.Mesh, aheadMethod, o.beginAhead)
	cutter{c.Ledger, c.Pool, c.Mesh}.serve(c.Mesh)
	return o
}

// Run drives the site's jobs until the context ends.
func (o *Supervisor) Run(ctx context.Context) {
	t := &term{
		Supervisor: o, ctx: ctx, self: o.Mesh.Self().Site(), began: time.Now(), kick: make(chan struct{}, 1),
		atlas: job.NewAtlas(), lines: map[piece.Site]*line{}, cases: map[tabledb.JobID]*entry{}, running: map[piece.Owner]*attempt{},
		unrecorded: map[tabledb.JobID]*attempt{},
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
	t.work.Go(func() { sweepCuts(ctx, o.Ledger) })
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
		ctxtime.Sleep(ctx, min(4*time.Since(began), job.Tick/2))
	}
}

func (t *term) now() time.Duration { return time.Since(t.began) }

// with changes the term's state, and has the deciders look at it.
func (t *term) with(change func()) {
	t.mu.Lock()
	if t.idle() {
		t.atlas.InTouch(t.now()) // no tick has noted for how long this site has been outnumbered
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
