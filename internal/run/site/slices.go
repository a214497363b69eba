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
	units, parts := make([][]piece.Unit, len(reads)), make([][]piece.Part, len(reads))
	var all errgroup.Group
	all.SetLimit(fetches)
	for i, read := range reads {
		all.Go(func() error {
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
	r.Parts, sliced = parts, make([][]piece.Unit, len(r.Feed.Stage.Sides))
	for i, read := range reads {
		if sliced[read.Side] = append(sliced[read.Side], units[i]...); len(units[i]) == 0 {
			r.Unread = append(r.Unread, read.Attempt)
		}
	}
	return sliced
}

// toScan leaves of a pinned table's loads what a feed scans: all but the units of its slices, or only those of the slice that it makes.
func (t *leadership) toScan(ctx context.Context, r lead.Resolve, loads []tabledb.Load, sliced []piece.Unit) ([]tabledb.Load, error) {
	if !r.Feed.MakesSlice {
		_, rest, err := ledger.DivideLoads(loads, sliced)
		return rest, err
	}
	slice, err := ledger.SlicesOf(t.ledger.Local()).Get(ctx, r.Attempt)
	if err != nil {
		return nil, err
	}
	own, _, err := ledger.DivideLoads(loads, slice.Units)
	return own, err
}
