package ledger_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// A siteSet has the sites whose logs a test has written. Each answers barriers, on a connection that no test counts or breaks.
type siteSet struct {
	mu      sync.Mutex
	leads   map[piece.Site]ledgertest.Loader
	member  *clientv3.Client
	connect func(*clientv3.Client, piece.Site) *ledger.Ledger
	ctx     context.Context
}

func (s *siteSet) add(site piece.Site) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.leads[site]; !known {
		s.leads[site] = ledgertest.Loader{Ledger: s.connect(s.member, site)}
		go s.leads[site].AnswerBarriers(s.ctx)
	}
}

// moveTo has the sites answer on a member that has been restored.
func (s *siteSet) moveTo(member *clientv3.Client) {
	known := s.names()
	s.member, s.leads = member, map[piece.Site]ledgertest.Loader{}
	for _, site := range known {
		s.add(site)
	}
}

func (s *siteSet) names() []piece.Site {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.leads))
}

// site writes to a site's log, and publishes that.
func (f fixture) site(site piece.Site) ledgertest.Loader {
	if f.sites.add(site); site == f.Self.Node().Site() {
		return ledgertest.Loader{Ledger: f.Ledger}
	}
	return ledgertest.Loader{Ledger: f.at(site)}
}

func (f fixture) atEachSite(do func(ledgertest.Loader) error) (err error) {
	for _, site := range f.sites.names() {
		err = errors.Join(err, do(f.site(site)))
	}
	return err
}

func (f fixture) NewRun(ctx context.Context, table string) piece.Owner {
	return ok(f.Log.NewRun(ctx, table, false))
}

func (f fixture) Announce(ctx context.Context, n tabledb.Notice) (tabledb.Balance, error) {
	return f.site(n.Loader.Site()).Announce(ctx, n)
}

func (f fixture) BeginLoad(ctx context.Context, table string, loader piece.Node, offer tabledb.Offer) (tabledb.Loading, error) {
	return f.site(loader.Site()).BeginLoad(ctx, table, loader, offer)
}

func (f fixture) CommitLoad(ctx context.Context, begun tabledb.Loading, columns []piece.Column, splits []piece.Split) (tabledb.Load, error) {
	return f.site(begun.Site).CommitLoad(ctx, begun, columns, splits)
}

func (f fixture) CommitListed(ctx context.Context, begun tabledb.Loading, listed tabledb.Listed) (tabledb.Load, error) {
	return f.site(begun.Site).CommitListed(ctx, begun, listed)
}

// AbandonLoad ends a load wherever it is open.
func (f fixture) AbandonLoad(ctx context.Context, id piece.Owner) error {
	return errors.Join(f.Ledger.AbandonLoad(ctx, id), f.atEachSite(func(l ledgertest.Loader) error { return l.AbandonLoad(ctx, id) }))
}

func (f fixture) InterruptLoad(ctx context.Context, id piece.Owner) error {
	return f.atEachSite(func(l ledgertest.Loader) error { return l.InterruptLoad(ctx, id) })
}

func (f fixture) tidyLogs(table string, interruptedBefore time.Time) error {
	return f.atEachSite(func(l ledgertest.Loader) error {
		id := tabledb.TableID(table)
		return errors.Join(l.Log.Tidy(f.ctx, id, interruptedBefore), l.Log.Publisher.Flush(f.ctx, id))
	})
}

// trimLogs deletes from each site's log what it has published of table t, as its lead does a minute later.
func (f fixture) trimLogs() {
	ok(0, f.atEachSite(func(l ledgertest.Loader) error {
		return l.Log.Publishing.Trim(f.ctx, idOfT(), ok(l.Log.Publishing.Read(f.ctx, idOfT())).Grant)
	}))
}

func (f fixture) Seal(ctx context.Context, table string, seal tabledb.Seal) error {
	return f.site(seal.Site).Seal(ctx, table, seal.Partition)
}

func (f fixture) SealDespiteFailure(ctx context.Context, table string, seal tabledb.Seal) error {
	return f.site(seal.Site).SealDespiteFailure(ctx, table, seal.Partition)
}

func (f fixture) Forgo(ctx context.Context, table string, site piece.Site, w tabledb.Waiver, silent ...piece.Owner) error {
	return f.site(site).Forgo(ctx, table, w, silent...)
}

func (f fixture) OpenLoadsIn(ctx context.Context, table string, site piece.Site, w tabledb.Waiver) ([]piece.Owner, error) {
	return f.site(site).Log.OpenLoadsIn(ctx, table, w)
}

// loading lists the open loads of table t, in the ledger and in all logs.
func (f fixture) loading() []tabledb.Load {
	open := ok(f.OpenLoads(f.ctx))
	for _, site := range f.sites.names() {
		open = append(open, f.tail(site).Open...)
	}
	return open
}

func (f fixture) tail(site piece.Site) tabledb.Tail {
	return ok(f.site(site).Log.Read(f.ctx, tabledb.TableID("t")))
}
