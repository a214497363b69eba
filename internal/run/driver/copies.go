package driver

// This file finds the copies by key that a job may read.

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/job"
	"braid/internal/decide/slicing"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// mostPassedOver bounds the bytes that a side scans of a copy's slice, for each byte of the units that it needs there.
const mostPassedOver = 32

// A copySlice is some units' rows, in parts that are divided by ranges of one column.
type copySlice struct {
	piece.Slice
	slicing.Copied
	job ledger.Job
	// size is the stored bytes of those of its units that the job has pinned.
	size int64
}

// A copyFinder serves a SliceFinder, and looks up each table's copies and each scan's units once.
type copyFinder struct {
	book    *ledger.Ledger
	series  func() []ledger.Series
	judge   func(context.Context, *piece.Scan) (job.Offer, error)
	outputs outputFinder
	within  time.Duration

	parts  sync.Map // by attempt
	mu     sync.Mutex
	slices map[string][]copySlice // by table
	judged map[piece.ID]job.Offer // by the name of the scan
}

// of lists the published slices of all of a table's copies.
func (f *copyFinder) of(ctx context.Context, table *tabledb.Table) []copySlice {
	f.mu.Lock()
	defer f.mu.Unlock()
	found, known := f.slices[table.Name]
	if !known {
		for _, series := range f.series() {
			if series.Copy != nil && sqltext.SameName(series.Table, table.Name) {
				found = append(found, f.ofSeries(ctx, table, series)...)
			}
		}
		f.slices[table.Name] = found
	}
	return found
}

func (f *copyFinder) ofSeries(ctx context.Context, table *tabledb.Table, series ledger.Series) (found []copySlice) {
	ctx, cancel := context.WithTimeout(ctx, f.within)
	defer cancel()
	all, err := ledger.SlicesOf(f.book).Of(ctx, series.Recipe)
	if err != nil {
		slog.Debug("list a copy's slices; a job goes on without them", "table", table.Name, "err", err)
	}
	sizes := unitSizes(table)
	for _, slice := range all {
		if !slice.Published() || len(slice.Job.Pin) != 1 {
			continue
		}
		// Only units that both versions have are read, and the earlier one's columns hold all their values.
		then := table.Shapes.At(min(slice.Job.Pin[0].Version, table.Version))
		found = append(found, copySlice{slice.Slice, slicing.CopiedBy(*series.Copy, then, table.Columns), slice.Job, slicing.Covered([]piece.Slice{slice.Slice}, sizes)})
	}
	return found
}

// keys lists the columns by which a table is copied, or is about to be.
func (f *copyFinder) keys(ctx context.Context, table *tabledb.Table) []string {
	if table.IsOutput() {
		return keysOfOutput(table)
	}
	keys := map[string]bool{}
	for _, series := range f.series() {
		if series.Copy != nil && sqltext.SameName(series.Table, table.Name) {
			keys[series.Copy.Key().Name] = true
		}
	}
	for _, slice := range f.of(ctx, table) {
		keys[slice.Key.Name] = true
	}
	return slices.Sorted(maps.Keys(keys))
}

// units gives an offer that has a scan's pinned units, and no slices. All are eligible, since a side filters a copy's rows itself.
func (f *copyFinder) units(ctx context.Context, scan *piece.Scan) (offer job.Offer, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	name := piece.Name(scan)
	offer, known := f.judged[name]
	if !known {
		if offer, err = f.judge(ctx, scan); err == nil {
			f.judged[name] = offer
		}
	}
	return offer, err
}

// offer gives what a scan can read from its table's copies by one column. It reads manifests only if withParts is set.
func (f *copyFinder) offer(ctx context.Context, table *tabledb.Table, scan *piece.Scan, key string, withParts bool) job.Offer {
	if table.IsOutput() {
		return f.outputs.offer(ctx, table, scan, key)
	}
	offer, err := f.units(ctx, scan)
	if err != nil {
		return job.Offer{WhyNot: "its copies could not be looked up: " + err.Error()}
	}
	ctx, cancel := context.WithTimeout(ctx, f.within)
	defer cancel()
	offer.CopyKey = key
	for _, slice := range f.of(ctx, table) {
		needed := slicing.Covered([]piece.Slice{slice.Slice}, offer.Eligible)
		if !sqltext.SameName(slice.Key.Name, key) || needed == 0 || needed*mostPassedOver < slice.size {
			continue
		}
		found, why := job.Published{Slice: slice.Slice}, ""
		if found.Stored, why = slice.StoredFor(scan); why != "" {
			offer.WhyNot = why
			continue
		}
		if withParts {
			if found.Parts, err = f.partsOf(ctx, slice); err != nil { // as when it has just been dropped
				slog.Debug("read a copy's manifest; a job goes on without it", "slice", slice.Attempt, "err", err)
				continue
			}
		}
		offer.Slices = append(offer.Slices, found)
	}
	return offer
}

// partsOf reads a manifest once, since a long window has hundreds and each plan of the job asks for them.
func (f *copyFinder) partsOf(ctx context.Context, slice copySlice) ([]piece.Part, error) {
	if parts, known := f.parts.Load(slice.Attempt); known {
		return parts.([]piece.Part), nil
	}
	manifest, err := f.book.Manifest(ctx, slice.job)
	if err == nil {
		f.parts.Store(slice.Attempt, manifest.Parts)
	}
	return manifest.Parts, err
}

func unitSizes(table *tabledb.Table) map[piece.Unit]int64 {
	sizes := map[piece.Unit]int64{}
	for load := range tabledb.EachUnfolded(table.Loads) {
		for _, p := range load.Partitions {
			sizes[ledger.UnitOf(load, p.Name)] = p.Bytes
		}
	}
	return sizes
}

// forSide is offer for a side of a stage. It gives a zero offer if the side's table has no copy.
func (f *copyFinder) forSide(ctx context.Context, table *tabledb.Table, stage *piece.Stage, side int, withParts bool) job.Offer {
	keys := f.keys(ctx, table)
	if stage.LeadsByRow(side) {
		keys = append(keys, piece.RowColumn)
	}
	if len(keys) == 0 {
		return job.Offer{}
	} else if why := slicing.WhyNoCopy(stage, side); why != "" {
		return job.Offer{WhyNot: why}
	}
	leading := stage.LeadingColumn(side)
	if !slices.ContainsFunc(keys, func(key string) bool { return sqltext.SameName(key, leading) }) {
		does := "divides it by " + cmp.Or(leading, "an expression, or in descending order")
		if stage.Single {
			does = "has one reducer"
		}
		return job.Offer{WhyNot: fmt.Sprintf("its table is copied by %s, and this stage %s", strings.Join(keys, " and "), does)}
	}
	return f.offer(ctx, table, stage.Sides[side].Scan, leading, withParts)
}

// judgeScan is the copyFinder's judge.
func (f *SliceFinder) judgeScan(ctx context.Context, scan *piece.Scan) (job.Offer, error) {
	return judgeUnits(ctx, f.Table(scan.Table).Loads, plan.NewPruner(f.pool, scan), slicing.Recipe{})
}

// copyOffer gives what a side can read from copies.
func (f *SliceFinder) copyOffer(ctx context.Context, stage *piece.Stage, side int, withParts bool) job.Offer {
	scan := stage.Sides[side].Scan
	if scan == nil || f.Table(scan.Table) == nil {
		return job.Offer{}
	}
	return f.copies.forSide(ctx, f.Table(scan.Table), stage, side, withParts)
}

// CopiedShare is the share of what a side scans, from 0 to 1, that it can read from a copy of its table.
func (f *SliceFinder) CopiedShare(ctx context.Context, stage *piece.Stage, side int) float64 {
	return f.copyOffer(ctx, stage, side, false).Share()
}

// WithCopies tells the planner how much of each table its copies have, of what the scans of a first plan read.
// A nil finder gives the tables as they are.
func (f *SliceFinder) WithCopies(ctx context.Context, tables []plan.Table, first []piece.Stage) []plan.Table {
	if f == nil {
		return tables
	}
	tables = slices.Clone(tables)
	for i := range tables {
		if table := f.Table(tables[i].Name); table != nil {
			tables[i].Copied = f.copies.shares(ctx, table, first)
		}
	}
	return tables
}

// WithFindings is WithCopies for a later plan. The values that stages have reported may narrow a scan to the dates
// that a copy has, as in an incremental model. A query that cannot be planned is left for its plan to refuse.
func (f *SliceFinder) WithFindings(ctx context.Context, q plan.Query) plan.Query {
	hasValues := func(o piece.Observed) bool { return len(o.Summaries) > 0 }
	if f == nil || !slices.ContainsFunc(slices.Collect(maps.Values(q.Observed)), hasValues) || !f.hasCopies(ctx) {
		return q
	}
	if narrowed, err := plan.Make(ctx, f.pool, q); err == nil {
		q.Tables = f.WithCopies(ctx, q.Tables, narrowed.Stages)
	}
	return q
}

func (f *copyFinder) shares(ctx context.Context, table *tabledb.Table, stages []piece.Stage) map[string]float64 {
	keys := f.keys(ctx, table)
	if len(keys) == 0 {
		return nil
	}
	shares := map[string]float64{}
	for _, key := range keys {
		var copied, all float64
		for _, scan := range scansOf(table.Name, key, stages) {
			offer := f.offer(ctx, table, scan, key, false)
			copied, all = copied+offer.Share()*float64(offer.Bytes), all+float64(offer.Bytes)
		}
		shares[sqltext.Fold(key)] = copied / max(all, 1)
	}
	return shares
}

// scansOf lists the scans of a table that read a column, and may send it anywhere.
func scansOf(table, column string, stages []piece.Stage) (scans []*piece.Scan) {
	isColumn := func(c piece.Column) bool { return sqltext.SameName(c.Name, column) }
	for _, stage := range stages {
		for _, side := range stage.Sides {
			if s := side.Scan; s != nil && sqltext.SameName(s.Table, table) && !s.Restricted && slices.ContainsFunc(s.Columns, isColumn) {
				scans = append(scans, s)
			}
		}
	}
	return scans
}

// hasCopies reports whether one of the job's tables is copied by some column.
func (f *SliceFinder) hasCopies(ctx context.Context) bool {
	for i := range f.tables {
		if len(f.copies.keys(ctx, &f.tables[i])) > 0 {
			return true
		}
	}
	return false
}
