package site

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// slicesWithin is how long the site tries to look up a feed's slices. The job then goes on without those that were not found.
const slicesWithin = 5 * time.Second

// lookUpSlices sets a request's Parts or Unread, and returns by side the units that its feed's slices stand for.
func (t *leadership) lookUpSlices(r *lead.Resolve) (sliced [][]piece.Unit) {
	ctx, cancel := context.WithTimeout(t.ctx, slicesWithin)
	defer cancel()
	reads := r.Feed.Slices
	units, parts, masks := make([][]piece.Unit, len(reads)), make([][]piece.Part, len(reads)), make([][]*piece.Mask, len(reads))
	var all errgroup.Group
	all.SetLimit(fetches)
	for i, read := range reads {
		all.Go(func() (err error) {
			if !ledger.IsSlice(read.Attempt) {
				parts[i], masks[i], units[i], err = t.lookUpOutput(ctx, *r, read)
				return err
			}
			slice, manifest, err := ledger.SlicesOf(t.ledger.Local()).Read(ctx, read.Attempt)
			if err == nil {
				units[i], parts[i] = slice.Units, manifest.Parts
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		slog.Info("a job goes on without a slice that this site cannot look up", "attempt", r.Attempt, "err", err)
	}
	r.Parts, r.Masks, sliced = parts, masks, make([][]piece.Unit, len(r.Feed.Stage.Sides))
	for i, read := range reads {
		if sliced[read.Side] = append(sliced[read.Side], units[i]...); len(units[i]) == 0 {
			r.Unread = append(r.Unread, read.Attempt)
		}
	}
	return sliced
}

// toScan leaves of a pinned table's loads what a feed scans: all but the units of its slices, or only those of the slice that it makes.
func (t *leadership) toScan(ctx context.Context, r lead.Resolve, table tabledb.Table, sliced []piece.Unit) ([]tabledb.Load, error) {
	if table.IsOutput() {
		return ledger.WithoutParts(table.Loads, sliced)
	} else if !r.Feed.MakesSlice {
		_, rest, err := ledger.DivideLoads(table.Loads, sliced)
		return rest, err
	}
	slice, err := ledger.SlicesOf(t.ledger.Local()).Get(ctx, r.Attempt)
	if err != nil {
		return nil, err
	}
	own, _, err := ledger.DivideLoads(table.Loads, slice.Units)
	return own, err
}
