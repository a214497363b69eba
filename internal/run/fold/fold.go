// Package fold keeps a table's records and splits few, however small its loads are. Each site's lead merges the
// loads of every closed hour into one, and takes a load out of such a fold again if a user drops it.
//
// Package tabledb has the writes, and says why they keep every row once. Two leads at once only waste work.
package fold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/deal"
	"braid/internal/storage/keep"
)

const (
	separateMethod = "fold.Separate"
	lookEvery      = 20 * time.Second
	// foldLimit allows for reading back an hour of full splits.
	foldLimit = 30 * time.Minute
	// A fold that has failed, as when one of its splits is lost, is left alone for this long.
	retryAfter = 10 * time.Minute
)

// A Folder is a node's readiness to fold its site's loads.
type Folder struct {
	mesh   *mesh.Mesh
	ledger *ledger.Ledger
	merges tabledb.Merges
}

// New offers Separate on the node's port.
func New(book *ledger.Ledger, s Splicer) *Folder {
	f := &Folder{mesh: s.Mesh, ledger: book, merges: tabledb.Merges{Ledger: &book.TableDB, Splice: s.Splice}}
	mesh.Serve(f.mesh, separateMethod, f.separate)
	return f
}

// Run folds until the context ends.
func (f *Folder) Run(ctx context.Context) {
	failed := map[piece.Owner]time.Time{} // by a fold's first load
	for ctxtime.Sleep(ctx, lookEvery) {
		maps.DeleteFunc(failed, func(_ piece.Owner, at time.Time) bool { return time.Since(at) > retryAfter })
		site := f.mesh.Self().Site()
		tables, err := f.merges.Granted(ctx, site)
		if err != nil && ctx.Err() == nil {
			slog.Warn("look for small loads to fold; will try again", "err", err)
		}
		if err != nil || f.mesh.SiteStanding(site) != mesh.Serving {
			continue
		}
		for _, h := range tables {
			f.giveBack(ctx, h, site)
			f.heal(ctx, h)
			for _, loads := range Due(h, site, f.ledger.Latest()) {
				if _, rests := failed[loads[0].ID]; rests || deal.CheckReplacing(f.mesh) != nil {
					continue
				}
				err := f.opening(ctx, h.Name, 1, func(ctx context.Context, ids []piece.Owner) error { return f.merges.Fold(ctx, h, ids[0], loads) })
				if err == nil {
					slog.Info("folded small loads into one", "table", h.Name, "loads", len(loads))
				} else if !errors.Is(err, core.ErrChanged) && ctx.Err() == nil {
					failed[loads[0].ID] = time.Now()
					slog.Warn("fold small loads; will try again", "table", h.Name, "err", err)
				}
			}
		}
	}
}

// heal puts lost merged loads together again, once loaders have brought back all their files.
func (f *Folder) heal(ctx context.Context, h tabledb.History) {
	for _, lost := range f.merges.Healable(h) {
		err := deal.CheckReplacing(f.mesh)
		if err == nil {
			err = f.opening(ctx, h.Name, 1, func(ctx context.Context, ids []piece.Owner) error {
				return f.merges.Heal(ctx, h, ids[0], lost)
			})
		}
		if err == nil {
			slog.Info("healed a merged load", "table", h.Name, "load", lost.ID)
		} else if !errors.Is(err, core.ErrChanged) && ctx.Err() == nil {
			slog.Warn("heal a merged load; will try again", "table", h.Name, "load", lost.ID, "err", err)
		}
	}
}

// giveBack ends a grant that the site has no use for. It is here because this loop goes through the site's grants anyway.
func (f *Folder) giveBack(ctx context.Context, h tabledb.History, site piece.Site) {
	if !h.IsOutOfUse(site) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	if err := (tabledb.Barriers{Ledger: &f.ledger.TableDB}).GiveBack(ctx, h.Name, site); err != nil {
		slog.Debug("give a grant back; will try again", "table", h.Name, "err", err)
	}
}

// opening runs a merge with so many open loads, which it keeps open, and gives up unless they have been committed.
func (f *Folder) opening(ctx context.Context, table string, count int, merge func(context.Context, []piece.Owner) error) error {
	ctx, cancel := context.WithTimeout(ctx, foldLimit)
	defer cancel()
	ids, err := tabledb.BeginMoves(ctx, &f.ledger.TableDB, table, f.mesh.Self(), count)
	if err != nil {
		return err
	}
	slog.Debug("merge published loads", "table", table, "into", len(ids))
	for _, id := range ids {
		go keep.Hold(ctx, f.mesh, f.mesh.Self().Site(), id)
	}
	if err = merge(ctx, ids); err != nil {
		for _, id := range ids {
			_ = f.ledger.AbandonLoad(ctx, id) // or else it expires
		}
	}
	return err
}

type separation struct {
	Table  string
	Member piece.Owner
}

// Separate makes a load one of its own again if it has been merged, so that it can be dropped. It changes no row.
func Separate(ctx context.Context, m *mesh.Mesh, book *ledger.Ledger, table string, member piece.Owner) error {
	merges := tabledb.Merges{Ledger: &book.TableDB}
	h, err := merges.Current(ctx, table)
	if err != nil {
		return err
	}
	holder, found, err := merges.Holder(ctx, h.Latest(), member)
	if !found {
		return err
	}
	refusal, err := mesh.CallLead[separation, string](ctx, m, holder.Site, separateMethod, separation{table, member})
	if err != nil {
		return fmt.Errorf("%s has been merged into %s, which site %s must write again without it: %w (%v)", member, holder.ID, holder.Site, core.ErrUnavailable, err)
	} else if refusal != "" {
		return refused(refusal)
	}
	return nil
}

// refused is a core.ErrInvalid from another node.
type refused string

func (r refused) Error() string { return string(r) }
func (refused) Unwrap() error   { return core.ErrInvalid }

func (f *Folder) separate(ctx context.Context, req *separation) (refusal *string, _ error) {
	ctx = context.WithoutCancel(ctx) // the caller asks again
	h, err := f.merges.Current(ctx, req.Table)
	if err != nil {
		return nil, err
	}
	holder, found, err := f.merges.Holder(ctx, h.Latest(), req.Member)
	if found && holder.Site == f.mesh.Self().Site() {
		err = f.opening(ctx, req.Table, 2, func(ctx context.Context, ids []piece.Owner) error {
			return f.merges.Separate(ctx, h, holder, req.Member, ids[0], ids[1])
		})
	} else if found {
		err = fmt.Errorf("%s has moved to %s", holder.ID, holder.Site)
	}
	if errors.Is(err, core.ErrInvalid) {
		return new(err.Error()), nil
	}
	return new(""), err
}
