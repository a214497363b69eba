package driver

// This file has what a driver does differently for the job that makes a slice.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/homes"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// SeriesPlan is a recipe's stage as ledger.Series keeps it.
func SeriesPlan(recipe slicing.Recipe) ([]byte, error) { return json.Marshal(recipe.Stage) }

// RecipeOfCopy is slicing.CopyRecipe in this release.
func RecipeOfCopy(table string, c piece.Copy) slicing.Recipe {
	return slicing.CopyRecipe(table, c, release())
}

// IsObsolete reports whether no job can have a series' recipe any more, since braid or a column that it scans has changed.
func IsObsolete(series ledger.Series, columns []piece.Column) bool {
	var stage piece.Stage
	if len(series.Plan) == 0 {
		return false
	} else if json.Unmarshal(series.Plan, &stage) != nil || slicing.NameOf(stage, release()) != series.Recipe {
		return true
	}
	return slices.ContainsFunc(stage.Sides[0].Scan.Columns, func(scanned piece.Column) bool {
		return !slices.ContainsFunc(columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, scanned.Name) && c.Type == scanned.Type })
	})
}

// prepareSlice is prepare for a slice's job. That was pinned when it was begun, and stands for nothing but its units. So it waits
// for no site, and asks none.
func (a *attempt) prepareSlice(recall bool) {
	config, stage, err := a.configureSlice(recall)
	if err != nil {
		a.fail(err.Error())
	} else if a.term.policy.await(a.ctx) {
		a.term.with(func() {
			a.config, a.stages = config, []piece.Stage{stage}
			a.waiting = wait{why: "it is queued behind other jobs", inTurn: true}
		})
	}
}

func (a *attempt) configureSlice(recall bool) (config *job.Config, stage piece.Stage, err error) {
	book := ledger.SlicesOf(a.term.Ledger.Local())
	series, err := book.Series(a.ctx, a.record.Slice)
	if err != nil {
		return nil, stage, err
	}
	if err := json.Unmarshal(series.Plan, &stage); err != nil {
		return nil, stage, fmt.Errorf("read the plan of its series: %w", err)
	}
	if slicing.NameOf(stage, release()) != series.Recipe {
		return nil, stage, errors.New("the plan of its series is from another release of braid")
	}
	stage.Reads = piece.Region{} // a rule may have been declared or ended since its series began
	for _, regions := range a.record.Regions {
		if stage.Reads = regions.Whole(); stage.Sides[0].Scan.ReadsRestricted(regions) {
			return nil, stage, fmt.Errorf("its series reads restricted columns: %v", stage.Reads)
		}
	}
	slice, err := book.Get(a.ctx, a.record.Attempt)
	if err != nil {
		return nil, stage, err
	}
	tables, err := a.term.Ledger.Input(a.ctx, a.record)
	if err != nil {
		return nil, stage, err
	}
	tables[0].Grants = nil // a tail is in no slice
	family, err := familyOf(a.ctx, book, series.Family, tables[0])
	if err != nil {
		return nil, stage, err
	}
	if tables[0].Loads, _, err = ledger.DivideLoads(tables[0].Loads, slice.Units); err != nil {
		return nil, stage, err
	}
	for _, h := range tables[0].Holdings() {
		a.input += h.Bytes
	}
	config, err = a.configure(a.record.PinID, tables, recall)
	config.MakesSlice, config.Family, a.family = true, family, series.Family
	return config, stage, err
}

func familyOf(ctx context.Context, book ledger.Slices, id piece.ID, table tabledb.Table) (*homes.Family, error) {
	family := &homes.Family{Input: map[piece.Site]int64{}}
	for _, h := range table.Holdings() {
		family.Input[h.Site] = h.Bytes
	}
	all, err := book.AllSeries(ctx)
	if err != nil {
		return nil, err
	}
	for _, series := range all {
		if series.Family != id {
			continue
		}
		family.Copies = series.Copy != nil
		published, err := book.Published(ctx, series.Recipe)
		if err != nil {
			return nil, err
		}
		for _, slice := range published {
			family.Rows += slice.Rows
		}
	}
	family.Homes, err = book.Homes(ctx, id)
	return family, err
}

// joinFamily is for a compaction that moves a SQL table. It may give homes to keys that have none, but however large it is, it changes no others.
func joinFamily(ctx context.Context, book ledger.Slices, c *job.Config, id piece.ID) error {
	known, err := book.Homes(ctx, id)
	c.Family, c.Unsliced, c.LongWay = &homes.Family{Homes: known, Rows: math.MaxInt64 >> 8, Copies: true}, true, true
	return err
}

// storeHomes may fail, and the family's next slice then chooses its own.
func (a *attempt) storeHomes(chosen piece.Homes) {
	if err := ledger.SlicesOf(a.term.Ledger).SetHomes(a.term.ctx, a.family, chosen); err != nil && a.term.ctx.Err() == nil {
		slog.Info("store the homes of a series", "job", a.record.ID, "err", err)
	}
}

// abandonIfStuck fails a slice's job that has been held up for as long as it had run. Nobody waits for it, and
// until it ends no other slice can have its units.
func (a *attempt) abandonIfStuck() {
	r, now := &a.rereading, a.term.now()
	if r.began == 0 {
		r.began, r.soundAt = now, now
	}
	if !a.heldUp {
		r.soundAt = now
	} else if now-r.soundAt >= max(leastReread, r.soundAt-r.began) && !r.looking {
		why := a.driver.Waiting()
		r.looking = true
		a.term.work.Go(func() { a.fail(why) })
	}
}
