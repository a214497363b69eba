package driver

// This file offers an output or a SQL table as a copy of itself, to a stage that divides it by the column which divides its parts.

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/homes"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

const (
	// leastDivided is the bytes of an output below which sending it costs less than every site's reading of its manifest.
	leastDivided = 128 << 10
	// manifestsAtOnce are read of a table's outputs, the largest first, until none of so many lies as the earlier ones do.
	manifestsAtOnce = 16
)

// An outputFinder serves a copyFinder.
type outputFinder struct {
	within time.Duration
	book   *ledger.Ledger
	pool   *kernel.Pool
	parts  sync.Map // []piece.Part, by attempt
}

// keysOfOutput lists the columns that divide some of a table's outputs which are worth reading at their homes.
func keysOfOutput(table *tabledb.Table) []string {
	keys := map[string]bool{}
	for _, files := range ledger.FilesByOutput(*table) {
		if key := files[0].DividedBy; key != "" && sizeOf(files) >= leastDivided {
			keys[key] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

func sizeOf(files []piece.Split) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

// offer has one unit for each output. That stands for those of its files which are pinned, and which the scan may find rows in.
func (f *outputFinder) offer(ctx context.Context, table *tabledb.Table, scan *piece.Scan, key string) job.Offer {
	ctx, cancel := context.WithTimeout(ctx, f.within)
	defer cancel()
	scanned, err := f.scanned(ctx, table, scan)
	if err != nil {
		return job.Offer{WhyNot: "its parts could not be looked up: " + err.Error()}
	}
	offer, stored := job.NewOffer(slicing.Recipe{}), piece.Stored{}
	for _, column := range scan.Columns {
		stored = append(stored, column.Name)
	}
	var divided []piece.Owner
	byRow := scan.Numbered && key == piece.RowColumn
	for attempt, files := range scanned {
		offer.Pin(piece.Unit{Load: attempt}, sizeOf(files), piece.FilterMatch{})
		if (byRow || sqltext.SameName(files[0].DividedBy, key)) && sizeOf(files) >= leastDivided {
			divided = append(divided, attempt)
		}
	}
	slices.SortFunc(divided, func(a, b piece.Owner) int {
		return cmp.Or(cmp.Compare(offer.Eligible[piece.Unit{Load: b}], offer.Eligible[piece.Unit{Load: a}]), cmp.Compare(a, b))
	})
	for attempt, parts := range f.alike(ctx, divided) {
		if byRow {
			parts = ledger.ByRow(parts, ledger.FilesByOutput(*table)[attempt])
		}
		slice := piece.Slice{Attempt: attempt, Units: []piece.Unit{{Load: attempt}}}
		offer.Slices = append(offer.Slices, job.Published{Slice: slice, Parts: onlyAmong(parts, scanned[attempt]), Stored: stored})
	}
	if offer.CopyKey = key; len(offer.Slices) < len(scanned) {
		offer.WhyNot = "those rows were written by statements that were small, or divided them otherwise"
	}
	return offer
}

// scanned lists, by output, the pinned files in which a scan may find rows.
func (f *outputFinder) scanned(ctx context.Context, table *tabledb.Table, scan *piece.Scan) (map[piece.Owner][]piece.Split, error) {
	passing := tabledb.Table{Loads: slices.Clone(table.Loads)}
	for i, load := range passing.Loads {
		var err error
		if passing.Loads[i].Parts, err = tabledb.ScanParts(ctx, load, plan.NewPruner(f.pool, scan)); err != nil {
			return nil, err
		}
	}
	return ledger.FilesByOutput(passing), nil
}

// onlyAmong gives an output's parts, with no rows in those that are not among some files.
func onlyAmong(parts []piece.Part, files []piece.Split) []piece.Part {
	among := map[int]bool{}
	for _, file := range files {
		among[file.Part] = true
	}
	parts = slices.Clone(parts)
	for i := range parts {
		if !among[i] {
			parts[i].Rows, parts[i].Size = 0, 0
		}
	}
	return parts
}

// alike yields the parts of those outputs that are divided much as the first is.
func (f *outputFinder) alike(ctx context.Context, attempts []piece.Owner) iter.Seq2[piece.Owner, []piece.Part] {
	return func(yield func(piece.Owner, []piece.Part) bool) {
		var cuts homes.Cuts
		for some := range slices.Chunk(attempts, manifestsAtOnce) {
			fitted := false
			for i, parts := range f.partsOf(ctx, some) {
				if parts == nil || !cuts.Admit(parts) {
					continue
				}
				if fitted = true; !yield(some[i], parts) {
					return
				}
			}
			if !fitted {
				return
			}
		}
	}
}

// partsOf gives nil for an output whose manifest cannot be read.
func (f *outputFinder) partsOf(ctx context.Context, attempts []piece.Owner) [][]piece.Part {
	all := make([][]piece.Part, len(attempts))
	var reading sync.WaitGroup
	for i, attempt := range attempts {
		if known, found := f.parts.Load(attempt); found {
			all[i] = known.([]piece.Part)
			continue
		}
		reading.Go(func() {
			parts, err := f.book.Copies().PartsOf(ctx, attempt)
			if err != nil {
				slog.Debug("read an output's manifest; a job scans its parts where it pinned them", "output", attempt, "err", err)
			}
			all[i] = parts
			f.parts.Store(attempt, parts)
		})
	}
	reading.Wait()
	return all
}
