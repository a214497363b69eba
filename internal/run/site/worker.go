// Package site does what package lead decides.
//
// Every node runs a Worker, which keeps one stream to its site's lead: it tells
// the lead what the node holds, and runs the tasks that it is given. The node
// that leads also runs the decider, under a LeadService, which takes drivers' orders
// and deletes files whose owners the ledger has called dead.
//
// Nothing here is a decision. When a stream breaks, its tasks end, paused or not, and
// the next stream begins with all that the node holds for running jobs.
package site

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/decide/lead"
	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/run/wan"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

const (
	workService = "work"
	redialAfter = 200 * time.Millisecond
	// restartedFor is how long a node tells leads that it has just restarted. Its site may need a few tries to settle on one.
	restartedFor = time.Minute
)

// A Worker is one node's share of its site's work.
type Worker struct {
	// Environments must be set before Run, if any task may call Python.
	Environments OpenEnvironment

	mesh      *mesh.Mesh
	store     *store.Store
	pool      *kernel.Pool
	places    *origin.Places
	carrier   *wan.Carrier
	slots     int
	inventory *inventory
	notebook  *notebook
	foundAt   time.Time // when it found work on its disk, if it did
	cache     cache
	spill     *spillGuard
	tally     tally
	borrowed  atomic.Uint64 // tasks so far
	// stillborn says that a task has crashed, and a child that was given nothing to do did so too.
	stillborn atomic.Bool
}

// NewWorker makes a worker, which takes in parcels from other sites at once.
func NewWorker(m *mesh.Mesh, s *store.Store, pool *kernel.Pool, places *origin.Places, slots int) *Worker {
	w := &Worker{mesh: m, store: s, pool: pool, places: places, slots: slots, inventory: newInventory(), cache: cache{limit: slots * generationBytes}}
	w.spill = &spillGuard{node: m.Self(), slots: slots, written: map[*lead.Task]int64{}, paused: map[*lead.Task]bool{}, space: func() (int64, int64) { return s.Free(), w.inventory.evictableBytes() }}
	now, _ := s.Watch(w.inventory.holdChanged)
	for _, h := range now {
		w.inventory.holdChanged(h, true)
	}
	w.recoverWork()
	mesh.Serve(m, witnessMethod, w.witness)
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
		ctxtime.Sleep(ctx, redialAfter)
	}
}

// A shift is a worker's time with one lead, on one stream. A worker has one at a time, and all its
// tasks have ended before the next begins. The deleting of surplus copies rests on that (replica/trim.go).
type shift struct {
	*Worker
	session uint64
	tasks   sync.WaitGroup
	handles sync.Map // by task
	links   links
}

// A handle controls a task that is under way.
type handle struct {
	cancel context.CancelFunc
	pause  *kernel.Switch
}

// control acts on those of the tasks that have not ended.
func (s *shift) control(tasks []uint64, act func(handle)) {
	for _, id := range tasks {
		if h, ok := s.handles.Load(id); ok {
			act(h.(handle))
		}
	}
}

func (w *Worker) serve(ctx context.Context, stream *mesh.Stream[lead.News, lead.Directive]) {
	ctx, cancel := context.WithCancel(ctx)
	s := &shift{Worker: w, session: rand.Uint64(), links: links{carrier: w.carrier}}
	w.inventory.startOver(lead.News{
		Slots: w.slots, Session: s.session, DiskSize: w.store.Size(), Recipes: w.cache.recipes(), Memos: w.notebook.saved(), Restarted: time.Since(w.foundAt) < restartedFor,
	})
	s.tasks.Go(func() { s.tell(ctx, stream) })
	var programs sentPrograms
	for {
		directive, err := stream.Recv()
		if err != nil {
			slog.Debug("lost the site's lead", "lead", stream.Peer(), "err", err)
			break
		}
		programs.restore(directive)
		s.obey(ctx, directive)
	}
	cancel()
	s.tasks.Wait()
}

// tell sends news as it comes, until this node has another lead.
func (s *shift) tell(ctx context.Context, stream *mesh.Stream[lead.News, lead.Directive]) {
	defer stream.Close()
	// A node that only receives has no task to fail, and so to show that it is full.
	disk := time.NewTicker(time.Second)
	defer disk.Stop()
	var told lead.Disk
	for {
		changed := s.mesh.Changed()
		if to, _ := s.mesh.Lead(s.mesh.Self().Site()); to != stream.Peer() {
			return
		}
		news, synced := s.inventory.takeNews()
		news.Links, news.Refused, news.Filler = s.links.changes(), s.carrier.TakeRefused(), s.carrier.TakeFiller()
		now := lead.Disk{Synced: synced, Unreadable: s.store.HasUnreadable()}
		now.Free, now.Size = s.store.Space()
		// The lead adds free space to what it knows the node to hold, so the two are told together.
		if news.Full = now.Free <= 0; !news.Empty() || now.Unreadable != told.Unreadable || max(now.Free-told.Free, told.Free-now.Free) > now.Size/256 {
			news.Disk, told = &now, now
		}
		if !news.Empty() {
			stream.Send(news)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-s.inventory.kick:
		case <-s.links.due():
		case <-disk.C:
			s.cache.age()
		}
	}
}

func (s *shift) obey(ctx context.Context, d lead.Directive) {
	s.links.obey(d)
	s.control(d.Pause, func(h handle) { h.pause.Set(true) })
	s.control(d.Resume, func(h handle) { h.pause.Set(false) })
	for _, task := range d.Start {
		ctx, cancel := context.WithCancel(ctx)
		h := handle{cancel, kernel.NewSwitch()}
		s.handles.Store(task.ID, h)
		s.tasks.Go(func() {
			defer cancel()
			outcome := s.run(ctx, task, h.pause)
			s.handles.Delete(task.ID)
			s.inventory.noteOutcome(outcome)
		})
	}
	s.control(d.Cancel, func(h handle) { h.cancel() })
	if len(d.Pause)+len(d.Resume) > 0 {
		slog.Debug("slots change hands", "paused", d.Pause, "resumed", d.Resume)
	}
	if len(d.Questions) > 0 {
		s.inventory.ask(d.Questions)
	}
	for _, m := range d.Save { // in order, and before a release that would delete it
		s.notebook.save(m)
	}
	for _, r := range d.Release {
		s.tasks.Go(func() { s.release(r) })
	}
	if len(d.Discard) > 0 {
		s.tasks.Go(func() { s.discard(d.Discard) })
	}
	if len(d.Carry) > 0 {
		wake(s.inventory.kick)
	}
}

func (w *Worker) release(r lead.Release) {
	w.inventory.unlabel(r.Owner)
	w.notebook.forget(r.Owner)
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
	w.inventory.unlabelDiscarded(holds)
	for _, h := range holds {
		if err := w.store.Discard(h.Owner, h.File.Hash); err != nil {
			slog.Warn("delete a spent file", "owner", h.Owner, "err", err)
		}
	}
}

func wake(kick chan struct{}) {
	select {
	case kick <- struct{}{}:
	default:
	}
}
