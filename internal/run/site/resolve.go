package site

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

const (
	// lookUpLimit is how long to wait for the ledger before asking again. Reading lists and pruning have no limit on
	// the wall clock, which would make a large job or a busy node begin again and again. A transfer is given up
	// when it stalls, and a filter that loops passes the planner's limit on CPU time.
	lookUpLimit = 10 * time.Second
	lookUpPause = 500 * time.Millisecond
)

// resolve looks up this site's splits for a feed, for as long as the attempt lives.
func (t *leadership) resolve(r lead.Resolve) {
	sliced := t.lookUpSlices(&r)
	if len(r.Unread) > 0 || !slices.Contains(r.Feed.Sites, t.mesh.Self().Site()) {
		t.with(func(l *lead.Lead) { l.Resolved(r, nil, nil) })
		return
	}
	for began := time.Now(); ; {
		splits, unread, err := t.splits(r, sliced)
		if err == nil || isFinal(err) {
			if err != nil {
				slog.Warn("cannot look up a job's splits", "attempt", r.Attempt, "err", err)
				err = errors.New(reportable(err, r.Feed.Stage, t.mesh.Self()))
			}
			t.with(func(l *lead.Lead) { l.Resolved(r, splits, err) })
			found := 0
			for _, side := range splits {
				found += len(side)
			}
			if found > 0 {
				slog.Info("found a job's splits", "attempt", r.Attempt, "splits", found, "took", time.Since(began).Round(time.Millisecond))
			}
			return
		}
		// The driver shows this as what the job waits for, and applies the job's deadline.
		// It knows already of a load that the cut waits for.
		if !errors.Is(err, sitelog.ErrAwaited) {
			missing := order.Missing{Table: unread, Unread: reportable(err, r.Feed.Stage, t.mesh.Self())}
			t.with(func(l *lead.Lead) { l.Unlisted(r, missing) })
		}
		if !t.worthAnotherTry(t.ctx, r.Attempt, err) {
			return
		}
	}
}

func isFinal(err error) bool {
	return errors.As(err, new(*plan.Refusal)) || ledger.IsFinal(err)
}

// worthAnotherTry pauses, and reports whether the attempt still needs its splits.
func (t *leadership) worthAnotherTry(ctx context.Context, attempt piece.Owner, why error) bool {
	if ctx.Err() != nil {
		return false
	}
	awaited := errors.Is(why, sitelog.ErrAwaited)
	if !awaited {
		slog.Warn("look up a job's splits", "attempt", attempt, "err", why)
	}
	asking, cancel := context.WithTimeout(ctx, lookUpLimit)
	defer cancel()
	if fate, err := t.ledger.Fate(asking, attempt); err == nil && fate.Life > ledger.Alive {
		return false
	}
	if !awaited {
		ctxtime.Sleep(ctx, lookUpPause)
	}
	return ctx.Err() == nil
}

// splits names the table that an error is about.
func (t *leadership) splits(r lead.Resolve, sliced [][]piece.Unit) (bySide [][]piece.Split, unread string, _ error) {
	bySide = make([][]piece.Split, len(r.Feed.Stage.Sides))
	for s, side := range r.Feed.Stage.Sides {
		if side.Scan == nil || slices.Contains(r.Feed.Unread[side.Scan.Table], t.mesh.Self().Site()) {
			continue
		}
		loads, err := t.pinnedLoads(r, side.Scan.Table, sliced[s])
		if err != nil {
			return nil, side.Scan.Table, err
		}
		// A list that no live node has is reported as a split would be, so the job waits or fails in the same way.
		bySide[s], err = t.ledger.Lists().Scan(t.ctx, loads, plan.NewPruner(t.pool, side.Scan), func(ctx context.Context, unread *tabledb.ListError) bool {
			if errors.Is(unread, tabledb.ErrListLost) {
				attached := slices.ContainsFunc(loads, func(load tabledb.Load) bool { return load.ID == unread.Load && load.Attached != 0 })
				t.with(func(l *lead.Lead) {
					l.Unlisted(r, order.Missing{Table: side.Scan.Table, Split: unread.File.Hash, ListOf: unread.Load, Attached: attached})
				})
			}
			return !errors.Is(unread, splitlist.ErrMalformed) && t.worthAnotherTry(ctx, r.Attempt, unread)
		})
		if err == nil {
			err = t.vectors.Resolve(t.ctx, bySide[s], side.Scan.Numbered)
		}
		if err != nil {
			return nil, side.Scan.Table, err
		}
		profileScan(r.Attempt, r.Feed.Stage, s, loads, bySide[s])
	}
	return bySide, "", nil
}

// pinnedLoads lists this site's loads of a pinned table, as far as a feed scans them. It waits for the job's cut of the site's log.
func (t *leadership) pinnedLoads(r lead.Resolve, name string, sliced []piece.Unit) (own []tabledb.Load, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, lookUpLimit)
	defer cancel()
	table, err := t.pinnedTable(ctx, r, name)
	if err != nil {
		return nil, err
	}
	loads, err := t.toScan(ctx, r, table, sliced)
	for _, load := range loads {
		if load.Site == t.mesh.Self().Site() {
			own = append(own, load)
		}
	}
	if cut := r.Feed.Cuts[name]; err == nil && slices.Contains(cut.Sites, t.mesh.Self().Site()) {
		tail, err := sitelog.CutsOf(t.ledger.Log).Loads(ctx, sitelog.CutKey{TableID: tabledb.TableID(name), Name: cut.Name})
		return append(own, tail...), err
	}
	return own, err
}

func (t *leadership) pinnedTable(ctx context.Context, r lead.Resolve, name string) (tabledb.Table, error) {
	pin, err := t.withReading(ctx, r.Attempt, tabledb.Pin{Table: name, Version: r.Feed.Versions[name]})
	if err != nil {
		return tabledb.Table{}, err
	}
	return t.ledger.PinnedBy(ctx, r.Attempt, pin)
}
