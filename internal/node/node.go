// Package node wires one process together, and says how it is configured.
//
// Every node runs the same things: a store, a kernel, a worker, its part in the
// ledger and the public API. Whichever node its site chooses as lead also runs
// the site's scheduler and its jobs' drivers, for as long as it leads.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/run/attach"
	"braid/internal/run/compact"
	"braid/internal/run/driver"
	"braid/internal/run/environment"
	"braid/internal/run/fold"
	"braid/internal/run/publish"
	"braid/internal/run/site"
	"braid/internal/run/slicer"
	"braid/internal/serve/auth"
	"braid/internal/serve/direct"
	"braid/internal/serve/flight"
	"braid/internal/serve/membership"
	"braid/internal/serve/pgwire"
	"braid/internal/serve/service"
	"braid/internal/serve/survey"
	"braid/internal/serve/web"
	"braid/internal/source/origin"
	"braid/internal/storage/keep"
	"braid/internal/storage/lists"
	"braid/internal/storage/store"
)

// taskNice gives the node's own threads three times a task's share of a busy processor. They carry the
// links, which are scarcer than cores and cannot make up for lost time (journal/busy-gateways.md).
const taskNice = 5

// Run is a node, until the context ends or the node is removed from its cluster.
func Run(ctx context.Context, c Config) error {
	askedSlots := c.Slots
	if err := c.Check(); err != nil {
		return err
	}
	return run(ctx, c, c.inspectMachine(askedSlots))
}

func run(ctx context.Context, c Config, machine survey.Machine) error {
	lock, err := c.claimData()
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := c.openStore()
	if err != nil {
		return err
	}
	crashes := c.beginCrashLog()
	pool := kernel.NewPool(kernel.Config{Slots: c.Slots, Nice: taskNice, Memory: int64(c.Memory), Dir: c.TempDir(), Programs: c.Programs, Hidden: c.private()})
	defer pool.Close()
	m, err := c.startMesh(slog.Default())
	if err != nil {
		return err
	}
	defer m.Close()
	listFiles := lists.New(m, files, site.Locate)
	seat, siteLog, err := c.takeSeats(m, listFiles)
	if err != nil {
		return err
	}
	defer seat.Close()
	defer siteLog.Close()
	book := seat.Ledger()
	places, err := origin.Open(c.Attach)
	if err != nil {
		return err
	}
	store.Serve(m, files)
	vectors, mirror, ingesting := site.NewVectors(m, book), lists.NewMirror(listFiles, book), newIngesting(m, book, files, pool)
	site.ServeCensus(m, files, pool, vectors)
	worker := c.withCappedLinks(site.NewWorker(m, files, pool, places, c.Slots))
	builds, folders := newEnvironments(ctx, environment.Config{Mesh: m, Ledger: book, Store: files, Files: listFiles}, worker)
	leading := site.NewLeadService(m, book, pool, vectors)
	m.WantsWhen(func(ctx context.Context, n piece.Node) bool { return leading.LacksInput() || seat.NeedsVoteOf(ctx, n) })
	driving, slicing := newDriving(m, book, pool, leading)
	gate := auth.NewGate(ctx, book, m.Identity(), c.AdminTokenHash)
	manager, err := membership.Open(membership.Config{
		Mesh: m, Ledger: book, Store: files, Gate: gate, Dir: c.Identity, AdminTokenHash: c.AdminTokenHash, Seats: seat.Standings, LogCanSpare: siteLog.CanSpare, Ship: leading.Ship,
	})
	if err != nil {
		return err
	}
	keeper := newKeeper(m, book, leading)
	book.CompareClockBy(keeper.CompareClock)
	surveyor := survey.New(survey.Config{
		Mesh: m, Ledger: book, Data: c.Data, Links: worker.Carrier().Stats, Totals: worker.Totals, Docket: driving.Docket, Stock: leading.Stock, Seats: seat.Standings,
		Programs: c.Programs, NoPrograms: whyNoPrograms(pool), Machine: machine, LostSigners: func(ctx context.Context) []piece.Node { return membership.LostSigners(ctx, manager) },
		Lapsed: func() []piece.Node { return membership.Lapsed(manager) }, LogHealth: siteLog.Health,
	})
	web.Register(m, gate, surveyor, c.Address)
	driving.Bind = service.Register(service.Config{
		Mesh: m, Ledger: book, Store: files, Pool: pool, Places: places, Gate: gate, Programs: c.Programs, Selector: newSelector(ctx, c, m, files, vectors),
		BackUp: seat.Backup, Manager: manager, Survey: surveyor, Locate: site.Locate, LocateOwned: site.LocateOwned, Ask: driver.Ask,
	}).Bind
	attach.Serve(ctx, attach.Config{Mesh: m, Ledger: book, Store: files, Pool: pool, Places: places})
	sqlClients := serveSQLClients(c, m, gate, book)
	slog.Info("node is up", "address", c.Address, "slots", c.Slots, "memory", int64(c.Memory))
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return manager.Run(ctx) })
	running.Go(func() error { return seat.Watch(ctx) })
	running.Go(func() error { crashes.Report(ctx, book, c.Name); return nil })
	running.Go(func() error { c.outbox(m).empty(ctx, book.Log); return nil })
	together(ctx, book.Log.WatchReach, files.Scrub, site.TendAside(m, book, files), worker.Run, worker.WatchTasks, folders.Run, site.WatchDisk(m, c.StoreDir()).Run, sqlClients, logUsage(worker, leading), func(ctx context.Context) {
		whileLeading(ctx, m, siteLog.Lead, ingesting, leading.Lead, driving.Run, slicing.Run, compact.New(book, c.Name.Site(), keeper.InCharge).Run, keeper.Run, keeper.KeepTime, book.SettleJobs, mirror.Run, builds.Run, manager.Lead)
	})
	return running.Wait()
}

func (c Config) beginCrashLog() driver.CrashLog {
	crashes := driver.CrashLog(filepath.Join(c.Data, "crashes"))
	if err := crashes.Begin(); err != nil { // a full disk must not keep a node down
		slog.Warn("a job that crashes this node will not be named", "err", err)
	}
	return crashes
}

func newSelector(ctx context.Context, c Config, m *mesh.Mesh, files *store.Store, vectors *site.Vectors) *direct.Selector {
	selector := direct.Open(direct.Config{Mesh: m, Store: files, Dir: c.TempDir(), Nice: taskNice, Locate: site.Locate, Resolve: vectors.Resolve})
	context.AfterFunc(ctx, selector.Close)
	return selector
}

// serveSQLClients gives the duty of answering the Postgres protocol and Flight SQL.
func serveSQLClients(c Config, m *mesh.Mesh, gate *auth.Gate, book *ledger.Ledger) func(context.Context) {
	closeFlight := flight.Register(flight.Config{Mesh: m, Gate: gate, Address: c.Address, Dir: c.TempDir()})
	postgres := pgwire.Config{Listener: m.Postgres(), Identity: m.Identity(), Address: c.Address, Gate: gate, Ledger: book, Dir: c.TempDir()}
	return func(ctx context.Context) {
		defer closeFlight()
		postgres.Serve(ctx)
	}
}

// newIngesting gives the lead's duty of publishing its site's loads, and of folding them.
func newIngesting(m *mesh.Mesh, book *ledger.Ledger, files *store.Store, pool *kernel.Pool) func(context.Context) {
	splicer := fold.Splicer{Mesh: m, Store: files, Pool: pool, Locate: site.LocateOwned}
	folder := fold.New(book, splicer)
	return func(ctx context.Context) {
		together(ctx, publish.Config{Ledger: book, Splice: splicer.Splice}.Run, folder.Run)
	}
}

// newEnvironments lets a worker's tasks call Python functions in them.
func newEnvironments(ctx context.Context, c environment.Config, worker *site.Worker) (*environment.Keeper, *environment.Folders) {
	folders := environment.NewFolders(ctx, c)
	worker.Environments = folders.Open
	return environment.NewKeeper(ctx, c), folders
}

func newKeeper(m *mesh.Mesh, book *ledger.Ledger, leading *site.LeadService) *keep.Keeper {
	return keep.New(keep.Config{
		Mesh: m, Ledger: book, Locate: site.LocateOwned, Ship: leading.Ship, Stock: leading.Stock, Links: leading.Links,
		Room: leading.Room, Space: leading.Space, SetHoldsSlices: leading.SetHoldsSlices,
	})
}

// newDriving joins the office that drives jobs to the slicer that learns from them.
func newDriving(m *mesh.Mesh, book *ledger.Ledger, pool *kernel.Pool, leading *site.LeadService) (*driver.Supervisor, *slicer.Slicer) {
	slicing := slicer.New(slicer.Config{Mesh: m, Ledger: book, Pool: pool})
	driving := driver.NewSupervisor(driver.Config{
		Mesh: m, Ledger: book, Pool: pool, Ended: leading.Ended, Post: leading.Post, Finished: slicing.Finished,
	})
	slicing.Waiting = driving.Waiting
	return driving, slicing
}

// whyNoPrograms is empty unless programs are on and this machine cannot run them. The node still runs SQL then.
func whyNoPrograms(pool *kernel.Pool) string {
	err := pool.CheckPrograms()
	if err == nil {
		return ""
	}
	slog.Warn("jobs that are programs will fail here", "err", err)
	return err.Error()
}

func (c Config) withCappedLinks(worker *site.Worker) *site.Worker {
	for to, mbps := range c.LinkCaps {
		worker.Carrier().Cap(to, mbps*1e6/8)
	}
	return worker
}

// openStore also clears away the last run's temporary files.
func (c Config) openStore() (*store.Store, error) {
	files, err := store.Open(c.StoreDir())
	if err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	if err := os.RemoveAll(c.TempDir()); err != nil {
		return nil, fmt.Errorf("clear what the last run left: %w", err)
	}
	return files, nil
}

// together runs all the duties, and returns when they have.
func together(ctx context.Context, duties ...func(context.Context)) {
	var all sync.WaitGroup
	for _, duty := range duties {
		all.Go(func() { duty(ctx) })
	}
	all.Wait()
}

// whileLeading runs the duties afresh each time that this node becomes the lead.
func whileLeading(ctx context.Context, m *mesh.Mesh, duties ...func(context.Context)) {
	for awaitLeading(ctx, m, true) {
		slog.Info("leading the site")
		term, end := context.WithCancel(ctx)
		go func() {
			awaitLeading(term, m, false)
			end()
		}()
		together(term, duties...)
		end()
	}
}

// awaitLeading returns false if the context ends first.
func awaitLeading(ctx context.Context, m *mesh.Mesh, want bool) bool {
	for ctx.Err() == nil {
		changed := m.Changed()
		if lead, _ := m.Lead(m.Self().Site()); (lead == m.Self()) == want {
			return true
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return false
}
