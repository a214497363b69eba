package slicer

// This file registers the series of tables' copies, and finds their chores.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
)

// looksEachLoad is how many times a copy is looked at between two loads of one site.
const looksEachLoad = 16

// A copier is the part of a round that sees to copies.
type copier struct {
	*round
	// isBusy reports whether users' jobs are running. It reads all open jobs, so it is asked only if a wave is due.
	isBusy func() bool
}

// A wantedCopy is one that should exist, with the table's present columns.
type wantedCopy struct {
	table  *table
	copy   piece.Copy
	recipe slicing.Recipe
	family piece.ID
}

// chores takes the series that are copies.
func (c copier) chores(ctx context.Context, have []ledger.Series) (chores []*chore, err error) {
	wanted, err := c.wanted(ctx)
	if err != nil || len(wanted)+len(have) == 0 {
		return nil, err
	}
	c.isBusy = sync.OnceValue(func() bool {
		open, _ := c.Ledger.Local().OpenJobs(ctx) // without them, a wave only begins too soon
		return slices.ContainsFunc(open, func(j ledger.Job) bool { return j.State == ledger.Running && !j.IsSlice() })
	})
	for _, w := range wanted {
		at := slices.IndexFunc(have, func(s ledger.Series) bool { return s.Recipe == w.recipe.ID })
		if at < 0 {
			err, c.pause = errors.Join(err, c.register(ctx, w)), leastPause
		} else {
			next, plan := c.decide(have[at], w)
			chores, have = append(chores, next), slices.Delete(have, at, at+1)
			if plan.Uncopied < plan.Wanted/8 {
				continue
			}
		}
		// Until it has caught up, jobs that need no new column can read the copy that it follows.
		have = slices.DeleteFunc(have, w.follows)
	}
	for _, series := range have {
		slog.Info("a copy is obsolete", "table", series.Table, "key", series.Copy.Key().Name)
		err = errors.Join(err, ledger.SlicesOf(c.Ledger).Remove(ctx, series.Recipe))
	}
	return chores, err
}

// follows reports whether a series differs only in that the table has gained columns since.
func (w wantedCopy) follows(old ledger.Series) bool {
	return sqltext.SameName(old.Table, w.table.Name) && old.Copy.Key() == w.copy.Key() && !driver.IsObsolete(old, w.copy.Columns)
}

func (c copier) wanted(ctx context.Context) (wanted []wantedCopy, _ error) {
	declared, err := c.book.DeclaredKeys(ctx)
	if err != nil || len(declared) == 0 {
		return nil, err
	}
	rules, err := ledger.ResidencyOf(c.Ledger.Local()).Rules(ctx)
	if err != nil {
		return nil, err
	}
	for _, keys := range declared {
		table, err := c.tables.get(ctx, keys.Table)
		if errors.Is(err, core.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		wanted = append(wanted, copiesOf(table, keys.Columns, rules)...)
	}
	return wanted, nil
}

func copiesOf(table *table, keys []string, rules tabledb.Rules) (wanted []wantedCopy) {
	for _, key := range keys {
		if described, why := slicing.CopyOf(table.Columns, key, rules.OfTable(table.Name)); why == "" {
			family := piece.Name("copies by", strings.ToLower(key), described.Key().Type)
			wanted = append(wanted, wantedCopy{table, described, driver.RecipeOfCopy(table.Name, described), family})
		}
	}
	return wanted
}

// register names no user, since a copy belongs to its table.
func (c copier) register(ctx context.Context, w wantedCopy) error {
	plan, err := driver.SeriesPlan(w.recipe)
	if err == nil {
		slog.Info("a copy begins", "table", w.table.Name, "key", w.copy.Key().Name)
		_, err = ledger.SlicesOf(c.Ledger).Register(ctx, ledger.Series{Recipe: w.recipe.ID, Table: w.table.Name, Family: w.family, Plan: plan, Copy: &w.copy, LastRead: c.now})
	}
	return err
}

func (c copier) decide(series ledger.Series, w wantedCopy) (*chore, waves.CopyPlan) {
	have, attempts := liveOf(c.slices[series.Recipe])
	plan := waves.Copying{Units: w.table.unitsBy(""), Have: have, Began: series.Registered, IsBusy: c.isBusy}.Plan(c.now)
	if c.now.Sub(w.table.lastArrival()) < 4*max(plan.Gap, idlePause) || len(plan.Begin) > 0 {
		c.pause = min(c.pause, max(leastPause, plan.Gap/looksEachLoad))
	}
	if slices.ContainsFunc(have, isRunning) {
		c.pause = leastPause
	}
	return c.choreOf(series, attempts, plan.Decisions), plan
}
