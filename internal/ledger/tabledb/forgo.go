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

// OpenLoadsIn lists a site's open loads that would owe what a waiver selects.
func (l *Ledger) OpenLoadsIn(ctx context.Context, table string, site piece.Site, w Waiver) (ids []piece.Owner, err error) {
	h, err := view(ctx, l, func(t *Txn) (History, error) { return t.PeekHistory(TableID(table)) })
	for _, open := range h.Latest().Loading {
		if open.Site == site && !open.Healed && slices.ContainsFunc(open.Partitions, func(p Partition) bool { return w.covers(open.LoaderName, p.Name) }) {
			ids = append(ids, open.ID)
		}
	}
	return ids, err
}

// Forgo says that a site will do without the files of some failed loads. It also speaks for the sites that have been removed.
//
// The silent loads are open, but their loaders seem to have been killed. They only stop being owed, and stay open, so a loader
// that was merely stalled can still commit, and its files are owed again if it reports a failure.
func (l *Ledger) Forgo(ctx context.Context, table string, site piece.Site, w Waiver, silent ...piece.Owner) error {
	return l.update(ctx, func(t *Txn) error {
		h, err := t.History(TableID(table))
		if err != nil {
			return err
		}
		if h.Name == "" {
			return fmt.Errorf("table %s: %w; `braid tables` lists them", table, core.ErrNotFound)
		}
		newest, err := w.applyToOpen(t, h, silent)
		if err != nil {
			return err
		}
		var inHead bool // of the failures that have no record but the head
		if h.FailedLoads, inHead, err = w.withoutRemovedSites(t, h.Latest().unsettled()); err != nil {
			return err
		}
		a, err := readAccount(t, h, site)
		if err != nil {
			return err
		}
		a.strike(func(loader string, part OwedPart) bool {
			goes := w.covers(loader, part.Partition)
			if goes {
				newest = max(newest, a.written[loader])
			}
			return goes
		})
		for i, s := range h.FailedLoads {
			if s.Site == site && !s.Dropped && !s.sumsUp(site) {
				h.FailedLoads[i].Partitions = Except(s.Partitions, func(name string) bool { return w.covers("", name) })
				inHead = inHead || len(h.FailedLoads[i].Partitions) < len(s.Partitions)
			}
		}
		if inHead { // only then, since every site's failures write the head, and would turn a forgo back for as long as they go on
			newest = max(newest, h.headRevision)
		}
		if newest == 0 {
			return w.misspelled(t, h.FailedLoads, site)
		}
		next, _ := a.save()
		t.extend(next)
		return t.CheckSentAfter(newest)
	})
}

// applyToOpen narrows some open loads and their commands' debts. It gives the revision at which the newest began, or 0 if none is open.
func (w Waiver) applyToOpen(t *Txn, h History, silent []piece.Owner) (newest int64, err error) {
	done := map[piece.Owner]bool{}
	for _, load := range h.Latest().Loading {
		if !slices.Contains(silent, load.ID) {
			continue
		}
		newest = max(newest, load.created)
		t.Put(load.key, load.Only(func(p Partition) bool { return !w.covers(load.LoaderName, p.Name) }))
		if !load.Listed || done[load.run()] {
			continue
		}
		r, err := readRun(t, h, load.run())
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
func (w Waiver) misspelled(t *Txn, open []FailedLoad, site piece.Site) error {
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
