// Package site does what package lead decides.
//
// Every node runs a Worker, which keeps one stream to its site's lead: it tells
// the lead what the node holds, and runs the tasks that it is given. The node
// that leads also runs the decider, under a Head, which takes drivers' orders
// and deletes files whose owners the ledger has called dead.
//
// Nothing here is a decision. When a stream breaks, its tasks stop, and the next
// stream begins with everything that the node holds.
package site

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/kernel"
	"braid/internal/lead"
	"braid/internal/mesh"
	"braid/internal/origin"
	"braid/internal/piece"
	"braid/internal/store"
	"braid/internal/wan"
)

const (
	workService = "work"
	redialAfter = 200 * time.Millisecond
)

// A Worker is one node's share of its site's work.
type Worker struct {
	mesh    *mesh.Mesh
	store   *store.Store
	pool    *kernel.Pool
	places  *origin.Places
	carrier *wan.Carrier
	memo    memo
	slots   int
	kick    chan struct{}

	borrowed atomic.Uint64 // tasks so far

	mu       sync.Mutex
	holds    map[holdKey]lead.Hold
	scratch  int64 // bytes of the holds that are not synced
	products map[piece.Owner][]lead.Product
	// The rest is what the lead has yet to hear.
	changed map[holdKey]lead.Hold
	news    lead.News
}

type holdKey struct {
	owner piece.Owner
	hash  piece.Hash
}

// NewWorker makes a worker, which takes in parcels from other sites at once.
func NewWorker(m *mesh.Mesh, s *store.Store, pool *kernel.Pool, places *origin.Places, slots int) *Worker {
	w := &Worker{
		mesh: m, store: s, pool: pool, places: places, slots: slots, memo: memo{limit: slots * memoBytes}, kick: make(chan struct{}, 1),
		holds: map[holdKey]lead.Hold{}, changed: map[holdKey]lead.Hold{}, products: map[piece.Owner][]lead.Product{},
	}
	now, _ := s.Watch(w.holdChanged)
	for _, h := range now {
		w.holdChanged(h, true)
	}
	w.carrier = wan.New(m, s, w.arrived, w.findInSite)
	return w
}

// Carrier is the node's end of the links.
func (w *Worker) Carrier() *wan.Carrier { return w.carrier }

// Run serves whichever node leads, until the context ends.
func (w *Worker) Run(ctx context.Context) {
	defer w.carrier.Close()
	for ctx.Err() == nil {
		if to, ok := w.mesh.Lead(w.mesh.Self().Site()); ok {
			opening, cancel := context.WithTimeout(ctx, 2*time.Second)
			stream, err := mesh.OpenStream[lead.News, lead.Directive](opening, w.mesh, to, workService)
			cancel()
			if err == nil {
				w.serve(ctx, stream)
			}
		}
		pause(ctx, redialAfter)
	}
}

// A shift is a worker's time with one lead, on one stream.
type shift struct {
	*Worker
	tasks   sync.WaitGroup
	cancels sync.Map // by task
	links   links
}

func (w *Worker) serve(ctx context.Context, stream *mesh.Stream[lead.News, lead.Directive]) {
	ctx, cancel := context.WithCancel(ctx)
	s := &shift{Worker: w, links: links{carrier: w.carrier}}
	w.mu.Lock()
	w.changed = maps.Clone(w.holds)
	w.news = lead.News{Slots: w.slots, Recipes: w.memo.recipes(), Products: slices.Concat(slices.Collect(maps.Values(w.products))...)}
	w.mu.Unlock()
	s.tasks.Go(func() { s.tell(ctx, stream) })
	for {
		directive, err := stream.Recv()
		if err != nil {
			break
		}
		s.obey(ctx, directive)
	}
	cancel()
	s.tasks.Wait()
}

// tell sends news as it comes, until this node has another lead.
func (s *shift) tell(ctx context.Context, stream *mesh.Stream[lead.News, lead.Directive]) {
	defer stream.Close()
	// A node that only receives has no task to fail, and so to show that it is full.
	disk := time.NewTicker(2 * time.Second)
	defer disk.Stop()
	for {
		changed := s.mesh.Changed()
		if to, _ := s.mesh.Lead(s.mesh.Self().Site()); to != stream.Peer() {
			return
		}
		news := s.takeNews()
		news.Links = s.links.changes()
		if news.Full || news.Crowded || news.Slots+len(news.Gained)+len(news.Dropped)+len(news.Products)+len(news.Outcomes)+len(news.Links) > 0 {
			stream.Send(news)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-s.kick:
		case <-s.links.due():
		case <-disk.C:
			s.memo.age()
			free := s.store.Free()
			s.note(func(news *lead.News) { news.Full, news.Crowded = free <= 0, s.scratch > free })
		}
	}
}

func (w *Worker) takeNews() lead.News {
	w.mu.Lock()
	defer w.mu.Unlock()
	news := w.news
	for key, h := range w.changed {
		if _, held := w.holds[key]; held {
			news.Gained = append(news.Gained, h)
		} else {
			news.Dropped = append(news.Dropped, h)
		}
	}
	w.news, w.changed = lead.News{}, map[holdKey]lead.Hold{}
	return news
}

func (s *shift) obey(ctx context.Context, d lead.Directive) {
	s.links.obey(d)
	for _, task := range d.Start {
		ctx, cancel := context.WithCancel(ctx)
		s.cancels.Store(task.ID, cancel)
		s.tasks.Go(func() {
			defer cancel()
			outcome := s.run(ctx, task)
			s.cancels.Delete(task.ID)
			s.note(func(news *lead.News) { news.Outcomes = append(news.Outcomes, outcome) })
		})
	}
	for _, id := range d.Cancel {
		if cancel, ok := s.cancels.Load(id); ok {
			cancel.(context.CancelFunc)()
		}
	}
	for _, r := range d.Release {
		s.tasks.Go(func() { s.release(r) })
	}
	if len(d.Discard) > 0 {
		s.tasks.Go(func() { s.discard(d.Discard) })
	}
	if len(d.Carry) > 0 {
		wake(s.kick)
	}
}

func (w *Worker) release(r lead.Release) {
	w.mu.Lock()
	delete(w.products, r.Owner)
	w.mu.Unlock()
	// A hold that has been made durable since is not the one that the lead meant.
	doomed := map[store.Hold]bool{}
	for _, h := range r.Holds {
		doomed[store.Hold{Owner: h.Owner, File: h.File, Durable: h.Durable}] = true
	}
	if err := w.store.Release(r.Owner, func(h store.Hold) bool { return !doomed[h] }); err != nil {
		slog.Warn("delete files; will try again", "owner", r.Owner, "err", err)
	}
}

func (w *Worker) discard(holds []lead.Hold) {
	w.mu.Lock()
	for owner, products := range w.products {
		if slices.ContainsFunc(holds, func(h lead.Hold) bool { return h.Owner == owner }) {
			w.products[owner] = lead.Surviving(products, holds)
		}
	}
	w.mu.Unlock()
	for _, h := range holds {
		if err := w.store.Discard(h.Owner, h.File.Hash); err != nil {
			slog.Warn("delete a spent file", "owner", h.Owner, "err", err)
		}
	}
}

func (w *Worker) holdChanged(h store.Hold, held bool) {
	if strings.HasPrefix(string(h.Owner), borrowers) {
		return
	}
	key, hold := holdKey{h.Owner, h.Hash}, lead.Hold{Owner: h.Owner, File: h.File, Durable: h.Durable}
	w.mu.Lock()
	defer w.mu.Unlock()
	if was, ok := w.holds[key]; ok && !was.Durable {
		w.scratch -= was.File.Size
	}
	if held && !h.Durable {
		w.scratch += h.Size
	}
	if w.changed[key] = hold; held {
		w.holds[key] = hold
	} else {
		delete(w.holds, key)
	}
	// A new scratch file is told along with the task or the parcel that made it.
	if h.Durable || !held {
		wake(w.kick)
	}
}

// findInSite fetches a file that another site offers, if a node of this site has
// it. Whatever goes wrong, the file crosses the link instead.
func (w *Worker) findInSite(ctx context.Context, h store.Hold) {
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	holders, err := Locate(asking, w.mesh, w.mesh.Self().Site(), []piece.Hash{h.Hash})
	if err != nil || len(holders) != 1 || len(holders[0]) == 0 {
		return
	}
	fetching, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	err = w.store.Fetch(fetching, w.mesh, h, holders[0])
	slog.Debug("an offered file is at this site already", "owner", h.Owner, "bytes", h.Size, "err", err)
}

// arrived announces a parcel. One without a label is a kept output's new copy.
func (w *Worker) arrived(p wan.Parcel) {
	var product lead.Product
	if len(p.Label) == 0 {
		return
	}
	err := cbor.Unmarshal(p.Label, &product)
	if err = cmp.Or(err, product.Check()); err != nil {
		slog.Warn("read a parcel's label", "file", p.Hash, "err", err)
		return
	}
	product.File, product.Label.Attempt = p.File, p.Owner
	w.announce(product)
	wake(w.kick)
}

// announce leaves the telling to the caller. A task's products go with its outcome,
// which spares the lead a message, and the cancelling of a task that is over.
func (w *Worker) announce(products ...lead.Product) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.news.Products = append(w.news.Products, products...)
	for _, p := range products {
		w.products[p.Label.Attempt] = append(w.products[p.Label.Attempt], p)
	}
}

func (w *Worker) note(add func(*lead.News)) {
	w.mu.Lock()
	add(&w.news)
	w.mu.Unlock()
	wake(w.kick)
}

func wake(kick chan struct{}) {
	select {
	case kick <- struct{}{}:
	default:
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
