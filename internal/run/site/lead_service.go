package site

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/lead/schedule"
	"braid/internal/decide/order"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/keep"
)

const (
	// settleFor bounds a new lead's wait for its nodes. Deciding without them would
	// take their files for lost.
	settleFor = 1500 * time.Millisecond
	// restFactor is how many times as long as a decision took the lead waits before the next.
	restFactor = 4
	// A bulletin goes out no more often than this, so as not to load a link. Loads
	// change all the time, and are worth one less often.
	postEvery, postLoadsEvery = 400 * time.Millisecond, time.Second
)

// A LeadService answers the calls to a site's lead. It turns callers away unless Lead is running.
type LeadService struct {
	mesh    *mesh.Mesh
	ledger  *ledger.Ledger
	pool    *kernel.Pool
	vectors *Vectors
	term    atomic.Pointer[leadership]
}

// A leadership is one unbroken term as the lead.
type leadership struct {
	*LeadService
	ctx         context.Context
	end         context.CancelFunc
	began       time.Time
	kick        chan struct{}
	settled     chan struct{}
	sweeper     *sweeper
	panicSearch panicSearch
	// unrecorded has, by attempt, the pins that came with orders (ahead.go).
	unrecorded sync.Map

	mu        sync.Mutex
	decider   *lead.Lead
	leadPanic *leadPanic              // nil unless the decider has panicked
	jobs      map[piece.Owner]suspect // those of its first stalledWithin
	nodes     map[piece.Node]*follower
	drivers   map[piece.Site]*mesh.Stream[order.Update, order.Orders]
	loads     []order.Load
	bulletin  order.Bulletin // as last posted
	postedAt  time.Time
	stock     stock
	// idle says that the last decision found nothing to do, and that there has been no news since.
	idle      bool
	decidedAt time.Time
}

// A follower is the lead's end of a node's stream.
type follower struct {
	*mesh.Stream[lead.Directive, lead.News]
	programs sentPrograms
}

// NewLeadService offers the lead's services on the node's port.
func NewLeadService(m *mesh.Mesh, l *ledger.Ledger, pool *kernel.Pool, vectors *Vectors) *LeadService {
	o := &LeadService{mesh: m, ledger: l, pool: pool, vectors: vectors}
	mesh.AcceptStreams(m, workService, func(s *mesh.Stream[lead.Directive, lead.News]) {
		if t := o.term.Load(); t != nil && s.Peer().Site() == m.Self().Site() {
			t.hearNode(&follower{Stream: s})
		}
	})
	mesh.AcceptStreams(m, order.Service, func(s *mesh.Stream[order.Update, order.Orders]) {
		if t := o.term.Load(); t != nil {
			t.hearDriver(s)
		}
	})
	o.serveQuestions()
	return o
}

// serveTerm runs the site until the context ends, the decider panics, or a panicSearch's trial is over.
func (o *LeadService) serveTerm(ctx context.Context, q panicSearch) *leadPanic {
	ctx, end := context.WithCancel(ctx)
	defer end()
	if len(q.leftOut) > 0 {
		defer time.AfterFunc(q.trialFor, end).Stop()
	}
	t := &leadership{
		LeadService: o, ctx: ctx, end: end, began: time.Now(), panicSearch: q, jobs: map[piece.Owner]suspect{},
		kick: make(chan struct{}, 1), settled: make(chan struct{}), sweeper: newSweeper(),
		decider: lead.New(lead.Config{Site: o.mesh.Self().Site(), Copies: Copies, Scheduler: schedule.New(), Stalls: explain.Stalls}),
		nodes:   map[piece.Node]*follower{},
		drivers: map[piece.Site]*mesh.Stream[order.Update, order.Orders]{},
	}
	away := o.mesh.Away()
	o.term.Store(t)
	defer o.term.CompareAndSwap(t, nil)
	for time.Since(t.began) < settleFor && !t.allHere() && ctx.Err() == nil {
		ctxtime.Sleep(ctx, lead.Tick)
	}
	close(t.settled)
	var janitor sync.WaitGroup
	defer janitor.Wait()
	janitor.Go(t.sweep)
	janitor.Go(t.review)
	janitor.Go(t.deleteSurplus)
	janitor.Go(func() { t.sweeper.awaitHolds(ctx, o.ledger) })
	janitor.Go(func() {
		o.ledger.FollowFates(ctx, t.sweeper.doubt, func() { t.with(func(l *lead.Lead) { l.Replicas.Recheck() }) })
	})
	janitor.Go(func() {
		keep.FollowPolicy(ctx, o.ledger, func(p keep.Policy) { t.with(func(l *lead.Lead) { l.Replicas.SetGrace(p.AbsentNode) }) })
	})

	ticker := time.NewTicker(lead.Tick)
	defer ticker.Stop()
	changed := t.members()
	t.with(func(l *lead.Lead) { l.Replicas.WasAway(away) })
	for {
		t.mu.Lock()
		var took time.Duration
		t.use(nil, func() { took = t.decide() })
		ticker.Reset(t.pace()) // a decision on news does all that one on a tick would
		t.mu.Unlock()
		// At a large site news never stops, and deciding after each would take a whole core.
		ctxtime.Sleep(ctx, min(restFactor*took, lead.Tick/2))
		select {
		case <-ctx.Done():
			t.mu.Lock()
			defer t.mu.Unlock() // before the janitors are awaited
			return t.leadPanic
		case <-changed:
			changed = t.members()
		case <-t.kick:
		case <-ticker.C:
		}
	}
}

func (o *LeadService) present() (*leadership, error) {
	if t := o.term.Load(); t != nil {
		return t, nil
	}
	return nil, o.notLeading()
}

func (o *LeadService) notLeading() error {
	return fmt.Errorf("%s does not lead its site now; ask again", o.mesh.Self())
}

// Copies is the design's: input on three nodes, output on two at each site.
func Copies(owner piece.Owner) int {
	if _, isAttempt := tabledb.JobOf(owner); isAttempt {
		return 2
	}
	return 3
}

func (t *leadership) allHere() (all bool) {
	roster := t.mesh.Roster()
	t.read(func(l *lead.Lead) { all = l.View().Nodes().Len() >= len(roster) })
	return all
}

func (t *leadership) members() (changed <-chan struct{}) {
	changed = t.mesh.Changed()
	var roster, draining []piece.Node
	racks := map[piece.Node]string{}
	for _, m := range t.mesh.Roster() {
		roster, racks[m.Node] = append(roster, m.Node), m.Rack
		if m.Draining {
			draining = append(draining, m.Node)
		}
	}
	gateways, sites := t.mesh.Gateways(t.mesh.Self().Site()), t.mesh.Sites()
	t.with(func(l *lead.Lead) {
		l.Members(roster, gateways, sites)
		l.Drain(draining)
		l.Replicas.SetRacks(racks)
	})
	return changed
}

// with tells the decider something.
func (t *leadership) with(tell func(*lead.Lead)) { t.withOrders(nil, tell) }

func (t *leadership) withOrders(orders *order.Orders, tell func(*lead.Lead)) {
	t.mu.Lock()
	if t.idle && time.Since(t.decidedAt) > lead.Tick {
		t.use(nil, func() { t.decide() }) // brings its clock up to date
	}
	t.idle = false
	t.use(orders, func() { tell(t.decider) })
	t.mu.Unlock()
	wake(t.kick)
}

// read asks the decider something, unless it has panicked.
func (t *leadership) read(ask func(*lead.Lead)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.use(nil, func() { ask(t.decider) })
}

// pace is the longest to leave between decisions. A bulletin may be waiting for its turn. The caller holds mu.
func (t *leadership) pace() time.Duration {
	if t.idle && len(t.loads) == 0 && t.decidedAt.Sub(t.postedAt) >= postEvery {
		return lead.IdleTick
	}
	return lead.Tick
}

// decide carries out one decision. The caller holds mu.
func (t *leadership) decide() (took time.Duration) {
	began := time.Now()
	decisions := t.decider.Decide(time.Since(t.began))
	t.idle, t.decidedAt = decisions.Idle, began
	for _, d := range decisions.Directives {
		if slices.ContainsFunc(d.Start, func(task lead.Task) bool { return task.Op == lead.Trim }) {
			crash.SurplusConfirmed.Reach()
		}
		to := t.nodes[d.Node]
		to.Send(to.programs.omit(d))
	}
	for _, r := range decisions.Reports {
		if stream := t.drivers[r.To]; stream != nil {
			stream.Send(order.Update{Report: &r.Report})
		}
	}
	for _, r := range decisions.Resolve {
		go t.resolve(r)
	}
	t.sweeper.note(decisions.Found.Owners)
	t.stock.note(decisions.Found)
	if refusals := decisions.Refusals; len(refusals) > 0 {
		slog.Error("the lead refused its scheduler's proposals, which is a bug that costs only time", "count", len(refusals), "first", refusals[0])
	}
	t.post()
	return time.Since(began)
}

// post sends the bulletin when it has changed.
func (t *leadership) post() {
	since := time.Since(t.postedAt)
	if since < postEvery {
		return
	}
	now, was := explain.Bulletin(t.decider.View()), t.bulletin
	now.Loads = t.loads
	loadsDue := len(now.Loads)+len(was.Loads) > 0 && since >= postLoadsEvery
	if !now.Differs(was) && !loadsDue {
		return
	}
	t.bulletin, t.postedAt = now, time.Now()
	for _, stream := range t.drivers {
		stream.Send(order.Update{Bulletin: &now})
	}
}

// Post gives the loads of the jobs that are driven from this site, for its bulletin.
func (o *LeadService) Post(loads []order.Load) {
	if t := o.term.Load(); t != nil {
		t.mu.Lock()
		if len(t.loads) == 0 && len(loads) > 0 {
			wake(t.kick)
		}
		t.loads = loads
		t.mu.Unlock()
	}
}

func (t *leadership) hearNode(stream *follower) {
	defer context.AfterFunc(t.ctx, stream.Close)()
	name := stream.Peer()
	t.with(func(l *lead.Lead) {
		if old := t.nodes[name]; old != nil {
			old.Close()
		}
		l.Left(name)
		t.nodes[name] = stream
	})
	for {
		news, err := stream.Recv()
		t.with(func(l *lead.Lead) {
			switch {
			case t.nodes[name] != stream:
			case err != nil:
				slog.Info("node left", "node", name, "err", err)
				l.Left(name)
				delete(t.nodes, name)
			default:
				l.Heard(name, news)
			}
		})
		if err != nil {
			return
		}
	}
}

func (t *leadership) hearDriver(stream *mesh.Stream[order.Update, order.Orders]) {
	defer context.AfterFunc(t.ctx, stream.Close)()
	if <-t.settled; !t.awaitOpen() {
		return
	}
	from := stream.Peer().Site()
	t.with(func(l *lead.Lead) {
		if old := t.drivers[from]; old != nil {
			old.Close()
		}
		t.drivers[from] = stream
		stream.Send(order.Update{Bulletin: new(explain.Bulletin(l.View()))})
	})
	for {
		orders, err := stream.Recv()
		t.withOrders(&orders, func(l *lead.Lead) {
			switch {
			case t.drivers[from] != stream:
			case err != nil:
				delete(t.drivers, from)
			case t.admits(orders):
				for _, feed := range orders.Feeds {
					for table := range feed.Versions {
						crash.Misbehave("lead.Ordered", table)
					}
				}
				t.noteUnrecorded(orders)
				l.Ordered(from, orders)
			}
		})
		if err != nil {
			return
		}
	}
}
