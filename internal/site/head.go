package site

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/kernel"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/plan"
)

// settleFor bounds a new lead's wait for its nodes. Deciding without them would
// take their files for lost.
const settleFor = 1500 * time.Millisecond

// restFactor is how many times as long as a decision took the lead waits before the next.
const restFactor = 4

// A Head is a node's readiness to lead. It turns callers away unless Lead is running.
type Head struct {
	mesh   *mesh.Mesh
	ledger *ledger.Ledger
	pool   *kernel.Pool
	term   atomic.Pointer[term]
}

// A term is one unbroken spell as the lead.
type term struct {
	*Head
	ctx     context.Context
	began   time.Time
	kick    chan struct{}
	settled chan struct{}
	ended   chan piece.Owner

	mu       sync.Mutex
	decider  *lead.Lead
	nodes    map[piece.Node]*mesh.Stream[lead.Directive, lead.News]
	drivers  map[piece.Site]*mesh.Stream[order.Update, order.Orders]
	loads    []order.Load
	bulletin order.Bulletin // as last posted
	postedAt time.Time
}

// NewHead offers the lead's services on the node's port.
func NewHead(m *mesh.Mesh, l *ledger.Ledger, pool *kernel.Pool) *Head {
	h := &Head{mesh: m, ledger: l, pool: pool}
	mesh.AcceptStreams(m, workService, func(s *mesh.Stream[lead.Directive, lead.News]) {
		if t := h.term.Load(); t != nil && s.Peer().Site() == m.Self().Site() {
			t.hearNode(s)
		}
	})
	mesh.AcceptStreams(m, order.Service, func(s *mesh.Stream[order.Update, order.Orders]) {
		if t := h.term.Load(); t != nil {
			t.hearDriver(s)
		}
	})
	h.serveQuestions()
	return h
}

// Lead runs the site until the context ends.
func (h *Head) Lead(ctx context.Context) {
	t := &term{
		Head: h, ctx: ctx, began: time.Now(),
		kick: make(chan struct{}, 1), settled: make(chan struct{}), ended: make(chan piece.Owner, 1024),
		decider: lead.New(lead.Config{Site: h.mesh.Self().Site(), Copies: copies}),
		nodes:   map[piece.Node]*mesh.Stream[lead.Directive, lead.News]{},
		drivers: map[piece.Site]*mesh.Stream[order.Update, order.Orders]{},
	}
	h.term.Store(t)
	defer h.term.CompareAndSwap(t, nil)
	for time.Since(t.began) < settleFor && !t.allHere() && ctx.Err() == nil {
		pause(ctx, lead.Tick)
	}
	close(t.settled)
	var janitor sync.WaitGroup
	defer janitor.Wait()
	janitor.Go(t.sweep)

	ticker := time.NewTicker(lead.Tick)
	defer ticker.Stop()
	changed := t.members()
	for {
		// At a large site news never stops, and deciding after each would take a whole core.
		pause(ctx, min(restFactor*t.decide(), lead.Tick/2))
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = t.members()
		case <-t.kick:
		case <-ticker.C:
		}
	}
}

// copies is the design's: input on three nodes, output on two at each site.
func copies(owner piece.Owner) int {
	if _, isAttempt := ledger.JobOf(owner); isAttempt {
		return 2
	}
	return 3
}

func (t *term) allHere() bool {
	roster := t.mesh.Roster()
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.decider.Nodes()) >= len(roster)
}

func (t *term) members() (changed <-chan struct{}) {
	changed = t.mesh.Changed()
	var roster, draining []piece.Node
	for _, m := range t.mesh.Roster() {
		roster = append(roster, m.Node)
		if m.Draining {
			draining = append(draining, m.Node)
		}
	}
	gateways, sites := t.mesh.Gateways(t.mesh.Self().Site()), t.mesh.Sites()
	t.with(func(l *lead.Lead) {
		l.Members(roster, gateways, sites)
		l.Drain(draining)
	})
	return changed
}

// with tells the decider something.
func (t *term) with(tell func(*lead.Lead)) {
	t.mu.Lock()
	tell(t.decider)
	t.mu.Unlock()
	wake(t.kick)
}

func (t *term) decide() (took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	began := time.Now()
	decisions := t.decider.Decide(time.Since(t.began))
	for _, d := range decisions.Directives {
		t.nodes[d.Node].Send(d)
	}
	for _, r := range decisions.Reports {
		if stream := t.drivers[r.To]; stream != nil {
			stream.Send(order.Update{Report: &r.Report})
		}
	}
	for _, r := range decisions.Resolve {
		go t.resolve(r)
	}
	t.post()
	return time.Since(began)
}

// post sends the bulletin when it has changed, but not so often as to load a link.
func (t *term) post() {
	if time.Since(t.postedAt) < 400*time.Millisecond {
		return
	}
	now, was := t.decider.Bulletin(), t.bulletin
	now.Loads = t.loads
	same := maps.EqualFunc(was.Links, now.Links, func(a, b order.Link) bool { return !b.Differs(a, 0.06) })
	if same && now.Slots == was.Slots && now.Queue == was.Queue && now.Full == was.Full && (len(now.Loads)+len(was.Loads) == 0 || time.Since(t.postedAt) < time.Second) {
		return
	}
	t.bulletin, t.postedAt = now, time.Now()
	for _, stream := range t.drivers {
		stream.Send(order.Update{Bulletin: &now})
	}
}

// Post gives the loads of the jobs that are driven from this site, for its bulletin.
func (h *Head) Post(loads []order.Load) {
	if t := h.term.Load(); t != nil {
		t.mu.Lock()
		t.loads = loads
		t.mu.Unlock()
	}
}

func (t *term) hearNode(stream *mesh.Stream[lead.Directive, lead.News]) {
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

func (t *term) hearDriver(stream *mesh.Stream[order.Update, order.Orders]) {
	defer context.AfterFunc(t.ctx, stream.Close)()
	<-t.settled
	from := stream.Peer().Site()
	t.with(func(l *lead.Lead) {
		if old := t.drivers[from]; old != nil {
			old.Close()
		}
		t.drivers[from] = stream
		stream.Send(order.Update{Bulletin: new(l.Bulletin())})
	})
	for {
		orders, err := stream.Recv()
		t.with(func(l *lead.Lead) {
			switch {
			case t.drivers[from] != stream:
			case err != nil:
				delete(t.drivers, from)
			default:
				l.Ordered(from, orders)
			}
		})
		if err != nil {
			return
		}
	}
}

// resolve looks up this site's splits for a feed, for as long as the attempt lives.
func (t *term) resolve(r lead.Resolve) {
	for t.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(t.ctx, 10*time.Second)
		splits, err := t.splits(ctx, r.Attempt, r.Feed)
		if err == nil || errors.As(err, new(*plan.Refusal)) || errors.Is(err, ledger.ErrForged) {
			cancel()
			t.with(func(l *lead.Lead) { l.Resolved(r, splits, err) })
			return
		}
		slog.Warn("look up a job's splits", "attempt", r.Attempt, "err", err)
		fate, err := t.ledger.Fate(ctx, r.Attempt)
		cancel()
		if err == nil && fate.Life > ledger.Alive {
			return
		}
		pause(t.ctx, 500*time.Millisecond)
	}
}

func (t *term) splits(ctx context.Context, attempt piece.Owner, feed *order.Feed) ([][]piece.Split, error) {
	bySide := make([][]piece.Split, len(feed.Stage.Sides))
	for s, side := range feed.Stage.Sides {
		if side.Scan == nil {
			continue
		}
		table, err := t.ledger.PinnedBy(ctx, attempt, ledger.Pin{Table: side.Scan.Table, Version: feed.Versions[side.Scan.Table]})
		if err != nil {
			return nil, err
		}
		for _, load := range table.Loads {
			if load.Site != t.mesh.Self().Site() {
				continue
			}
			splits, err := t.ledger.Splits(ctx, load)
			if err != nil {
				return nil, err
			}
			bySide[s] = append(bySide[s], splits...)
		}
		all := bySide[s]
		if bySide[s], err = plan.Prune(ctx, t.pool, side.Scan, all); err != nil {
			return nil, err
		}
		profileScan(attempt, feed.Stage, s, all, bySide[s])
	}
	return bySide, nil
}
