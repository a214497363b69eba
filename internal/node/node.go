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

	"braid/internal/attach"
	"braid/internal/auth"
	"braid/internal/driver"
	"braid/internal/keep"
	"braid/internal/kernel"
	"braid/internal/ledger/voter"
	"braid/internal/lists"
	"braid/internal/membership"
	"braid/internal/mesh"
	"braid/internal/origin"
	"braid/internal/outbox"
	"braid/internal/pgwire"
	"braid/internal/piece"
	"braid/internal/service"
	"braid/internal/site"
	"braid/internal/store"
	"braid/internal/survey"
	"braid/internal/web"
)

// taskNice gives the node's own threads three times a task's share of a busy processor. They carry the
// links, which are scarcer than cores and cannot make up for lost time (journal/busy-gateways.md).
const taskNice = 5

// Run is a node, until the context ends or the node is removed from its cluster.
func Run(ctx context.Context, c Config) error {
	if err := c.Check(); err != nil {
		return err
	}
	lock, err := c.claimData()
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := c.openStore()
	if err != nil {
		return err
	}
	crashes := driver.CrashLog(filepath.Join(c.Data, "crashes"))
	if err := crashes.Begin(); err != nil { // a full disk must not keep a node down
		slog.Warn("a job that crashes this node will not be named", "err", err)
	}
	pool := kernel.NewPool(kernel.Config{Slots: c.Slots, Nice: taskNice, Memory: int64(c.Memory), Dir: c.TempDir(), Programs: c.Programs, Hidden: []string{c.Data, c.Identity}})
	defer pool.Close()
	m, err := c.startMesh(slog.Default())
	if err != nil {
		return err
	}
	defer m.Close()
	listFiles := lists.New(m, files, site.Locate)
	seat, err := voter.Start(m, voter.Config{Dir: c.LedgerDir(), MemoDir: c.Identity, Log: slog.Default(), Files: listFiles})
	if err != nil {
		return fmt.Errorf("start the ledger: %w", err)
	}
	defer seat.Close()
	book := seat.Ledger()
	places, err := origin.Open(c.Attach)
	if err != nil {
		return err
	}
	store.Serve(m, files)
	mirror, notices := lists.NewMirror(listFiles, book), outbox.Open(m, filepath.Join(c.Data, "outbox"))
	worker := site.NewWorker(m, files, pool, places, c.Slots)
	c.capLinks(worker)
	leading := site.NewOffice(m, book, pool)
	m.WantsWhen(func(ctx context.Context, n piece.Node) bool { return leading.LacksInput() || seat.NeedsVoteOf(ctx, n) })
	driving := driver.NewOffice(driver.Config{Mesh: m, Ledger: book, Pool: pool, Ended: leading.Ended, Post: leading.Post})
	gate := auth.NewGate(ctx, book, m.Identity(), c.AdminTokenHash)
	desk, err := membership.Open(membership.Config{
		Mesh: m, Ledger: book, Store: files, Gate: gate, Dir: c.Identity, AdminTokenHash: c.AdminTokenHash, Seats: seat.Standings, Ship: leading.Ship,
	})
	if err != nil {
		return err
	}
	keeper := keep.New(keep.Config{Mesh: m, Ledger: book, Locate: site.LocateOwned, Ship: leading.Ship, Stock: leading.Stock, Links: leading.Links, Room: leading.Room})
	book.CompareClockBy(keeper.CompareClock)
	surveyor := survey.New(survey.Config{Mesh: m, Ledger: book, Data: c.Data, Links: worker.Carrier().Stats, Totals: worker.Totals, Docket: driving.Docket, Stock: leading.Stock, Seats: seat.Standings})
	web.Register(m, gate, surveyor)
	service.Register(service.Config{
		Mesh: m, Ledger: book, Store: files, Pool: pool, Places: places, Gate: gate, Programs: c.Programs,
		BackUp: seat.Backup, Desk: desk, Survey: surveyor, Outbox: notices, Locate: site.Locate, LocateOwned: site.LocateOwned, Ask: driver.Ask,
	})
	attach.Serve(ctx, attach.Config{Mesh: m, Ledger: book, Store: files, Pool: pool, Places: places})
	postgres := pgwire.Config{Listener: m.Postgres(), Identity: m.Identity(), Address: c.Address, Gate: gate, Ledger: book, Dir: c.TempDir()}

	slog.Info("node is up", "address", c.Address, "slots", c.Slots)
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return desk.Run(ctx) })
	running.Go(func() error { return seat.Watch(ctx) })
	running.Go(func() error { crashes.Report(ctx, book, c.Name); return nil })
	together(ctx, files.Scrub, site.TendAside(m, book, files), worker.Run, worker.WatchTasks, site.WatchDisk(m, c.StoreDir()).Run, notices.Run, postgres.Serve, func(ctx context.Context) {
		whileLeading(ctx, m, leading.Lead, driving.Run, keeper.Run, keeper.KeepTime, book.SettleJobs, mirror.Run, desk.Lead)
	})
	return running.Wait()
}

func (c Config) capLinks(worker *site.Worker) {
	for to, mbps := range c.LinkCaps {
		worker.Carrier().Cap(to, mbps*1e6/8)
	}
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
