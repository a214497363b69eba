package tabledb

// This file lets a site do without files that it owes.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Waiver selects some of a site's failed loads. The zero one selects all.
type Waiver struct {
	Partitions []string
	Loader     string
}

func (w Waiver) covers(loader, partition string) bool {
	named := len(w.Partitions) == 0 || slices.ContainsFunc(w.Partitions, func(name string) bool { return selects(name, partition) })
	return named && cmp.Or(w.Loader, loader) == loader
}

// OpenLoadsIn lists the site's open loads that would owe what a waiver selects.
func (in *Intake) OpenLoadsIn(ctx context.Context, table string, w Waiver) (ids []piece.Owner, err error) {
	tail, err := in.Read(ctx, TableID(table))
	for _, open := range tail.Open {
		covers := func(p Partition) bool { return w.covers(open.LoaderName, p.Name) }
		if !open.Healed && slices.ContainsFunc(open.Partitions, covers) || IsStandby(open) && covers(Partition{}) {
			ids = append(ids, open.ID)
		}
	}
	return ids, err
}

// Forgo says that this site will do without the files of some failed loads. It also speaks for the sites that have been removed.
//
// The silent loads are open, but their loaders seem to have been killed. They only stop being owed, and stay open, so a loader
// that was merely stalled can still commit, and its files are owed again if it reports a failure.
func (in *Intake) Forgo(ctx context.Context, table string, w Waiver, silent ...piece.Owner) error {
	e := in.about(table)
	e.catchUp(ctx)
	var inHead bool
	err := e.change(ctx, func(t *LogTxn) (err error) {
		inHead, err = w.apply(t, silent)
		return err
	})
	if err == nil && inHead {
		err = in.Ledger.update(core.ApartFromCall(ctx), func(t *Txn) error {
			h, err := t.History(e.id)
			if err != nil {
				return err
			}
			if h.FailedLoads, inHead, err = w.applyToHead(t, h, in.Site()); inHead {
				t.extend(h.Head)
			}
			return err
		})
	}
	return err
}

// apply strikes debts from the log. It reports whether the waiver also selects failures that only the ledger has.
func (w Waiver) apply(t *LogTxn, silent []piece.Owner) (inHead bool, err error) {
	e := t.errand
	a, err := t.readAccount()
	if err != nil {
		return false, err
	}
	if t.log.Name == "" && e.published.Name == "" {
		return false, fmt.Errorf("table %s: %w; `braid tables` lists them", e.table, core.ErrNotFound)
	}
	if inHead, err = view(t.Ctx, e.nearLedger(), func(t *Txn) (bool, error) {
		_, found, err := w.applyToHead(t, e.published.History, a.site)
		return found, err
	}); err != nil {
		return false, unansweredUnlessForged(err)
	}
	newest, err := w.applyToOpen(t, silent)
	if err != nil {
		return false, err
	}
	a.strike(func(loader string, part OwedPart) bool {
		goes := w.covers(loader, part.Partition)
		if goes {
			newest = max(newest, a.stored[loader].written(), 1) // that of oweIfDropped may have no record yet
		}
		return goes
	})
	if newest == 0 && !inHead {
		return false, w.misspelled(t, a.table().unsettled(), a.site)
	} else if newest == 0 {
		return true, nil
	}
	a.save()
	t.GuardAll()
	t.touch(t.log.Head)
	return inHead, t.CheckSentAfter(newest)
}

// applyToHead gives the failed loads without those that the waiver selects and that have no record but the head, and reports whether there were any.
func (w Waiver) applyToHead(t *Txn, h History, site piece.Site) (left []FailedLoad, found bool, err error) {
	left, found, err = w.withoutRemovedSites(t, h.Latest().unsettled())
	for i, s := range left {
		if s.Site == site && !s.Dropped && !s.sumsUp(site) {
			left[i].Partitions = Except(s.Partitions, func(name string) bool { return w.covers("", name) })
			found = found || len(left[i].Partitions) < len(s.Partitions)
		}
	}
	return left, found, err
}

// applyToOpen narrows some open loads and their commands' debts. It gives the revision at which the newest began, or 0 if none is open.
func (w Waiver) applyToOpen(t *LogTxn, silent []piece.Owner) (newest int64, err error) {
	done := map[piece.Owner]bool{}
	for _, load := range t.log.open {
		if !slices.Contains(silent, load.ID) {
			continue
		}
		newest = max(newest, load.created)
		t.Put(load.key, load.Only(func(p Partition) bool { return !w.covers(load.LoaderName, p.Name) }))
		if !load.Listed || done[load.run()] {
			continue
		}
		r, err := t.readRun(load.run())
		if err != nil {
			return 0, err
		}
		r.Debt = r.without(func(part OwedPart) bool { return w.covers(load.LoaderName, part.Partition) })
		r.Known, done[r.id] = min(r.Known, bySearch), true // so that a report of its failure counts
		r.save()
	}
	return newest, nil
}

// misspelled is the error of a waiver that selects nothing although the site has other failures.
func (w Waiver) misspelled(t *LogTxn, open []FailedLoad, site piece.Site) error {
	i := slices.IndexFunc(open, func(s FailedLoad) bool { return s.Site == site && !s.Dropped })
	if i < 0 || t.Unsure {
		return nil
	}
	asked, other := "", "in "+cmp.Or(open[i].Partitions[0], "partitions that are not known")
	if len(w.Partitions) > 0 {
		asked = " into " + strings.Join(w.Partitions, " or ")
	}
	if w.Loader != "" {
		if asked += " by loader " + w.Loader; len(open[i].Owing) > 0 {
			other = "where " + open[i].Owing[0].String()
		}
	}
	return fmt.Errorf("%w: no load%s has failed at %s, but one has failed %s; check the spelling, or name no partition and no loader to do without them all",
		core.ErrInvalid, asked, site, other)
}
