package slicer

// This file registers the series of tables' copies, and finds their chores.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

// looksEachLoad is how many times a copy is looked at between two loads of one site.
const looksEachLoad = 16

// A copier is the part of a round that sees to copies.
type copier struct {
	*round
	policy keep.Policy
	keys   keep.Keys
	// wasLost is what the last round knew of lost units.
	wasLost map[piece.ID]map[piece.Unit]bool
}

// A wantedCopy is one that should exist, with the table's present columns.
type wantedCopy struct {
	table  *table
	copy   piece.Copy
	recipe slicing.Recipe
	family piece.ID
	// series are those that hold it. Any but the recipe's were registered before the table's columns or braid changed.
	// They get no more slices, but those that they have still serve.
	series []ledger.Series
}

func (w *wantedCopy) key() waves.Key {
	return waves.Key{Table: strings.ToLower(w.table.Name), Column: strings.ToLower(w.copy.Key().Name)}
}

// isHeldBy is false for a series with a column that has since been dropped or restricted, so that such a series is removed.
func (w *wantedCopy) isHeldBy(s ledger.Series) bool {
	return sqltext.SameName(s.Table, w.table.Name) && s.Copy.Key() == w.copy.Key() && !slices.ContainsFunc(s.Copy.Columns, func(held piece.Column) bool {
		return !slices.ContainsFunc(w.copy.Columns, func(c piece.Column) bool { return c.Name == held.Name })
	})
}

// tendCopies takes the series that are copies.
func (r *round) tendCopies(ctx context.Context, policy keep.Policy, have []ledger.Series) (chores []*chore, _ error) {
	c := copier{round: r, policy: policy}
	wanted, err := c.wanted(ctx, have)
	if err != nil {
		return nil, err
	}
	c.wasLost, r.lost = r.lost, map[piece.ID]map[piece.Unit]bool{}
	for _, w := range wanted {
		w.series = tabledb.Except(have, func(s ledger.Series) bool { return !w.isHeldBy(s) })
	}
	c.relate(wanted)
	for _, w := range wanted {
		next, failed := c.tendCopy(ctx, w)
		chores, err = append(chores, next), errors.Join(err, failed)
		have = slices.DeleteFunc(have, func(s ledger.Series) bool {
			return s.Recipe == w.recipe.ID || w.isHeldBy(s) && len(r.slices[s.Recipe]) > 0
		})
	}
	for _, series := range have {
		slog.Info("a copy is obsolete", "table", series.Table, "key", series.Copy.Key().Name)
		err = errors.Join(err, ledger.SlicesOf(r.Ledger).Remove(ctx, series.Recipe))
	}
	return chores, err
}

func (c *copier) wanted(ctx context.Context, have []ledger.Series) (wanted []*wantedCopy, err error) {
	if declared, err := c.book.DeclaredKeys(ctx); err != nil || len(declared) == 0 && !c.policy.ChoosesCopies() {
		return nil, err
	}
	if c.keys, err = keep.ReadKeys(ctx, c.Ledger.Local(), c.now); err != nil {
		return nil, err
	}
	for _, name := range c.keys.Tables() {
		columns := c.keys.Declared[tabledb.TableID(name)].Columns
		if len(columns) == 0 && !c.policy.ChoosesCopies() {
			continue
		}
		table, err := c.tables.get(ctx, name)
		if errors.Is(err, core.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, choice := range c.keys.Choose(table.Table, have) {
			columns = append(columns, choice.Column)
		}
		for _, key := range columns {
			if described, why := slicing.CopyOf(table.Columns, key, c.keys.Rules.OfTable(name)); why == "" {
				wanted = append(wanted, &wantedCopy{table: table, copy: described, recipe: driver.RecipeOfCopy(table.Name, described)})
			}
		}
	}
	return wanted, nil
}

func (c *copier) tendCopy(ctx context.Context, w *wantedCopy) (*chore, error) {
	at := slices.IndexFunc(w.series, func(s ledger.Series) bool { return s.Recipe == w.recipe.ID })
	if at < 0 {
		c.pause = leastPause
		return nil, c.register(ctx, w)
	}
	series, use := w.series[at], c.keys.Uses[tabledb.TableID(w.table.Name)]
	if series.Family != w.family {
		slog.Info("a copy moves to the homes of one that it is joined with", "table", series.Table, "key", w.copy.Key().Name)
		c.pause = leastPause
		_, err := ledger.SlicesOf(c.Ledger).Update(ctx, series.Recipe, func(s *ledger.Series) { s.Family, s.Moved = w.family, c.now })
		return nil, err
	}
	copying := waves.Copying{
		Units: w.table.unitsBy(use.Clock), Began: series.Registered, Days: use.Days(w.key().Column), Pinned: use.Version,
		Room: series.Room.Bytes, Dark: tabledb.Except(c.Mesh.Sites(), c.isInReach), BusySince: c.busySince,
	}
	copying.Lost = c.lostUnits(w, copying.Units)
	var attempts []piece.Owner
	for _, holder := range w.series {
		for _, slice := range tabledb.Except(c.slices[holder.Recipe], func(s ledger.Slice) bool { return !s.Live() }) {
			have := waves.Slice{Units: slice.Units, Running: !slice.Published(), Astray: c.isAstray(w, holder, slice)}
			copying.Have, attempts = append(copying.Have, have), append(attempts, slice.Attempt)
		}
	}
	plan := copying.Plan(c.now)
	if slices.ContainsFunc(copying.Have, isRunning) || len(plan.Drop) > 0 {
		c.pause = leastPause
	} else if c.now.Sub(w.table.lastArrival()) < 4*max(plan.Gap, idlePause) {
		c.pause = min(c.pause, max(leastPause, plan.Gap/looksEachLoad))
	}
	return c.choreOf(series, attempts, plan.Decisions), nil
}

// isAstray reports whether a slice lies at another family's homes, has lost one of its own, or lacks a column that may now be copied.
func (c *copier) isAstray(w *wantedCopy, holder ledger.Series, slice ledger.Slice) bool {
	if holder.Family != w.family || slice.Job.Now.Before(holder.Moved) || c.hasLostAHome(slice) {
		return true
	} else if holder.Recipe == w.recipe.ID {
		return false
	}
	then := w.table.Shapes.At(min(slice.Job.Pin[0].Version, w.table.Version))
	_, why := slicing.CopiedBy(*holder.Copy, then, w.table.Columns).StoredFor(w.recipe.Stage.Sides[0].Scan)
	return why != ""
}

func (c *copier) hasLostAHome(slice ledger.Slice) bool {
	// A site that only this lead cannot reach would be chosen again, so a slice is made again once for each absence.
	return slices.ContainsFunc(slice.Job.Output.Sites, func(site piece.Site) bool {
		return c.away.length(site, c.now) >= c.policy.DarkSite && slice.Job.Now.Before(c.away[site])
	})
}

// lostUnits gives the value of waves.Copying.Lost. It remembers them, since a slice is dropped before it is made again.
func (c *copier) lostUnits(w *wantedCopy, units []waves.Unit) map[piece.Unit]bool {
	lost := map[piece.Unit]bool{}
	for _, u := range units {
		if c.wasLost[w.recipe.ID][u.Unit] {
			lost[u.Unit] = true
		}
	}
	for _, holder := range w.series {
		for _, slice := range tabledb.Except(c.slices[holder.Recipe], func(s ledger.Slice) bool { return !s.Published() }) {
			isLost := c.hasLostAHome(slice)
			for _, u := range slice.Units {
				if delete(lost, u); isLost {
					lost[u] = true
				}
			}
		}
	}
	c.lost[w.recipe.ID] = lost
	return lost
}

// register names no user, since a copy belongs to its table.
func (c *copier) register(ctx context.Context, w *wantedCopy) error {
	plan, err := driver.SeriesPlan(w.recipe)
	if err != nil {
		return err
	}
	series := ledger.Series{Recipe: w.recipe.ID, Table: w.table.Name, Family: w.family, Plan: plan, Copy: &w.copy, LastRead: c.now}
	for _, earlier := range w.series {
		series.Registered, series.Room = earlier.Registered, earlier.Room
	}
	slog.Info("a copy begins", "table", w.table.Name, "key", w.copy.Key().Name)
	_, err = ledger.SlicesOf(c.Ledger).Register(ctx, series)
	return err
}
