// Package driver does what package job decides.
//
// The lead of each site runs an Office. It follows the ledger, and drives the
// jobs that name its site: it waits for their seals, pins their input, plans
// them, passes orders and reports over one stream to each site, and makes the
// write that ends them. It claims the jobs of a site that has gone dark.
//
// Two offices may drive one job for a while. The ledger lets only the latest
// end it, so the other wastes work and nothing more.
package driver

import (
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"slices"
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

const (
	// claimAfter is how long a site may be silent before its jobs are taken. Each
	// later heir waits heirGap longer, in case the one before is gone too.
	claimAfter = 4 * time.Second
	heirGap    = 3 * time.Second
	askMethod  = "driver.Ask"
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
	ctx   context.Context
	self  piece.Site
	began time.Time
	kick  chan struct{}
	work  sync.WaitGroup

	mu      sync.Mutex
	atlas   *job.Atlas
	lines   map[piece.Site]*line
	cases   map[ledger.JobID]*entry
	running map[piece.Owner]*attempt
	// outnumbered is when this site last could not hear most others. Silence
	// from then is more likely its own than theirs.
	outnumbered time.Duration
}

// An entry is a job that has not ended.
type entry struct {
	record ledger.Job
	// inherited says that it names this site, but another lead may have driven it.
	inherited bool
	// claimed is the epoch that this office took it at.
	claimed  int64
	claiming bool
	// claimAgain keeps two leads of one site from taking a job from each other without pause.
	claimAgain time.Duration
	attempt    *attempt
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
	defer t.work.Wait()
	t.work.Go(func() { o.Ledger.Follow(ctx, t.recorded) })
	ticker := time.NewTicker(job.Tick)
	defer ticker.Stop()
	for {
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
		t.decide(ticked)
		// A large job's reports never stop, and deciding after each would take a whole core.
		pause(ctx, min(4*time.Since(began), job.Tick/2))
	}
}

func (t *term) now() time.Duration { return time.Since(t.began) }

// with changes the term's state, and has the deciders look at it.
func (t *term) with(change func()) {
	t.mu.Lock()
	change()
	t.mu.Unlock()
	select {
	case t.kick <- struct{}{}:
	default:
	}
}

// recorded takes the ledger's latest word on a job.
func (t *term) recorded(j ledger.Job, before bool) {
	t.with(func() {
		e := t.cases[j.ID]
		if e == nil {
			e = &entry{record: j, inherited: before}
			t.cases[j.ID] = e
		}
		if j.Epoch < e.record.Epoch {
			return
		}
		if j.Attempt != e.record.Attempt || j.State.Ended() {
			t.Ended(e.record.Attempt)
		}
		if j.Epoch != e.record.Epoch || j.State.Ended() {
			t.stop(e)
			e.inherited = j.Attempt == e.record.Attempt && j.Epoch != e.claimed
		}
		if e.record = j; j.State.Ended() {
			delete(t.cases, j.ID)
		}
	})
}

func (t *term) stop(e *entry) {
	if a := e.attempt; a != nil {
		a.cancel()
		delete(t.running, a.record.Attempt)
		e.attempt = nil
	}
}

func (t *term) decide(ticked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takeUp(ticked)
	var loads []order.Load
	for _, a := range t.running {
		if a.driver != nil && (ticked || a.stirred) {
			a.decide()
		}
		if a.driver != nil && ticked {
			if load, large := a.driver.Load(); large {
				loads = append(loads, load)
			}
		}
	}
	if ticked {
		t.Post(loads)
	}
}

// takeUp starts this site's jobs, and claims those whose driver is gone.
func (t *term) takeUp(ticked bool) {
	sites := t.atlas.Sites()
	heard := slices.DeleteFunc(slices.Clone(sites), func(s piece.Site) bool { return t.atlas.Silent(s, t.now()) > 0 })
	if 2*len(heard) < len(sites) {
		t.outnumbered = t.now()
	}
	for _, e := range t.cases {
		switch mine := e.record.Driver == t.self; {
		case e.attempt != nil, e.claiming:
		case mine && !e.inherited:
			e.attempt = t.begin(e.record, e.claimed == e.record.Epoch && e.claimed != 0)
		case t.now() < e.claimAgain:
		case mine, ticked && t.isHeir(e.record, heard):
			t.claim(e)
		}
	}
	t.admit()
}

// isHeir reports whether it is this site's turn to take a job from a silent site.
// Each job has its own order of heirs, so that they share the work.
func (t *term) isHeir(j ledger.Job, heard []piece.Site) bool {
	silent := min(t.atlas.Silent(j.Driver, t.now()), t.now()-t.outnumbered)
	me := slices.Index(heard, t.self)
	if silent < claimAfter || me < 0 {
		return false
	}
	lot := fnv.New32a()
	lot.Write([]byte(j.ID))
	turn := (me + int(lot.Sum32()>>1)) % len(heard)
	return silent >= claimAfter+time.Duration(turn)*heirGap
}

// claim fences the job's present driver, and makes this site the next.
func (t *term) claim(e *entry) {
	from := e.record
	e.claiming, e.claimAgain = true, t.now()+2*time.Second
	t.work.Go(func() {
		ctx, cancel := context.WithTimeout(t.ctx, 5*time.Second)
		defer cancel()
		j, err := t.Ledger.Claim(ctx, from.ID, from.Epoch, t.self)
		if err != nil {
			t.with(func() { e.claiming = false })
			return
		}
		slog.Info("took over a job", "job", j.ID, "from", from.Driver, "epoch", j.Epoch)
		t.with(func() {
			e.claiming, e.claimed = false, j.Epoch
			if j.Epoch >= e.record.Epoch {
				e.record, e.inherited = j, false
			}
		})
	})
}

type question struct {
	Job        ledger.JobID
	WithGroups bool
}

// Ask gets a running job's status from the site that drives it.
func Ask(ctx context.Context, m *mesh.Mesh, site piece.Site, id ledger.JobID, withGroups bool) (job.Status, error) {
	status, err := mesh.CallLead[question, job.Status](ctx, m, site, askMethod, question{id, withGroups})
	if err != nil {
		return job.Status{}, fmt.Errorf("ask the driver at %s: %w", site, err)
	}
	return checked(status)
}

func (o *Office) answer(_ context.Context, q *question) (*job.Status, error) {
	t := o.term.Load()
	if t == nil {
		return nil, fmt.Errorf("%s does not lead its site now; ask again", o.Mesh.Self())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch e := t.cases[q.Job]; {
	case e == nil || e.attempt == nil:
		return &job.Status{Driver: t.self}, nil
	case e.attempt.driver != nil:
		return new(e.attempt.driver.Status(q.WithGroups)), nil
	default:
		return &job.Status{Driver: t.self, Waiting: e.attempt.waiting}, nil
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
