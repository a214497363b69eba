package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/storage/keep"
)

// siteLogMemo is the folder beside the node's certificates by which it tells an old copy of its site's log.
const siteLogMemo = "site-log-marks"

// takeSeats starts the node's parts in the ledger and in its site's log. Close the second first.
func (c Config) takeSeats(m *mesh.Mesh, files tabledb.Files) (*voter.Voter, *voter.SiteLog, error) {
	seat, err := voter.Start(m, voter.Config{Dir: c.LedgerDir(), MemoDir: c.Identity, Log: slog.Default(), Files: files})
	if err != nil {
		return nil, nil, fmt.Errorf("start the ledger: %w", err)
	}
	book := seat.Ledger()
	book.InReach = func(s piece.Site) bool { return s == c.Name.Site() || m.Reachable(s) }
	kept := c.outbox(m)
	kept.serve()
	var siteLog *voter.SiteLog
	open := func(store kv.Store) *sitelog.Log {
		log := sitelog.New(store, &book.TableDB)
		log.Disown = siteLog.Disown
		return log
	}
	siteLog, err = voter.StartSiteLog(m, voter.SiteLogConfig{
		Dir: c.SiteLogDir(), MemoDir: filepath.Join(c.Identity, siteLogMemo), Ledger: book,
		Prepare: func(ctx context.Context, store kv.Store, epoch sitelog.Epoch) error {
			return sitelog.Preparation{Log: open(store), Epoch: epoch, KeptNotices: kept.gather}.Run(ctx)
		},
	})
	if err != nil {
		seat.Close()
		return nil, nil, fmt.Errorf("start the site's log: %w", err)
	}
	book.Log = open(siteLog.Store())
	book.Log.Publishing.CheckRoom = func(ctx context.Context) error { return keep.CheckLedgerQuota(ctx, book) }
	book.Log.InReach = func() bool {
		sites := m.Sites()
		dark := tabledb.Except(sites, func(s piece.Site) bool { return s == m.Self().Site() || m.Reachable(s) })
		return 2*len(dark) < len(sites)
	}
	return seat, siteLog, nil
}
