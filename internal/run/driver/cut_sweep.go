package driver

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// sweepCutsEvery is longer than a node tries to record a job.
const sweepCutsEvery = time.Minute

// sweepCuts deletes the cuts of jobs that have ended or started again, until the context ends.
func sweepCuts(ctx context.Context, book *ledger.Ledger) {
	for old := map[sitelog.CutKey]bool{}; ctxtime.Sleep(ctx, sweepCutsEvery); {
		sweeping, cancel := context.WithTimeout(ctx, sweepCutsEvery)
		if err := sweepCutsOnce(sweeping, book, old); err != nil && ctx.Err() == nil {
			slog.Debug("delete the cuts of jobs that have ended", "err", err)
		}
		cancel()
	}
}

// sweepCutsOnce deletes only cuts that the last sweep has seen, and leaves the map with those that stay.
func sweepCutsOnce(ctx context.Context, book *ledger.Ledger, old map[sitelog.CutKey]bool) error {
	all, err := sitelog.CutsOf(book.Log).All(ctx)
	if err != nil {
		return err
	}
	var dead []sitelog.CutKey
	for key, attempt := range all {
		if !old[key] {
			continue
		}
		// An attempt that began ahead of its record must not be recorded once its cut has gone.
		if err := ledger.Disown(ctx, book, attempt); err != nil {
			return err
		}
		dead = append(dead, key)
	}
	clear(old)
	for key := range all {
		old[key] = true
	}
	if len(dead) == 0 {
		return nil
	}
	pins, err := ledger.OpenPins(ctx, book)
	if err != nil {
		return err
	}
	alive := map[sitelog.CutKey]bool{}
	for _, pin := range pins {
		alive[sitelog.CutKey{TableID: tabledb.TableID(pin.Table), Name: pin.CutName}] = true
	}
	return sitelog.CutsOf(book.Log).Delete(ctx, slices.DeleteFunc(dead, func(key sitelog.CutKey) bool { return alive[key] }))
}
