package driver

// This file chooses the segments of SQL tables that a job reads, and describes those that it writes.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/run/site"
)

const (
	censusesAtOnce = 32
	// mostPlaces bounds the sum, over a statement's parts, of the partitions in each. Every node that reads the table keeps that list.
	mostPlaces = 2_000_000
	// mostDoubts keeps a query of ten years from repeating every night's warning.
	mostDoubts = 8
)

// ChooseSegments gives each outline of a SQL table the segments in which the job's scans may find rows. It reads those at sites without
// the flaws, which are given with the worst last. It also gives the warnings that the job takes over from those segments.
func ChooseSegments(ctx context.Context, from *ledger.Ledger, pool *kernel.Pool, spec ledger.Spec, tables []tabledb.Table,
	flaws ...func(piece.Site) bool) (_ []tabledb.Table, warnings []string, _ error) {
	plans := sync.OnceValues(func() (*plan.Plan, error) { return plan.Make(ctx, pool, Query(spec, tables)) })
	chosen := slices.Clone(tables)
	for i, table := range tables {
		if table.Reading.Log() == nil {
			continue
		}
		snapshot, err := ledger.SegmentsOf(from).Behind(ctx, table)
		if err != nil {
			return nil, nil, err
		}
		var filters []tabledb.Filter
		if spec.Program == (core.Blob{}) && len(snapshot.Segments) > 0 {
			p, err := plans()
			if err != nil {
				return nil, nil, err
			}
			filters = filtersOn(pool, p.Stages, table.Name)
		}
		places, err := snapshot.Passing(ctx, filters...)
		if err != nil {
			return nil, nil, err
		} else if spec.Does(ledger.Compact) {
			places = snapshot.Places(spec.Writes.Segments)
		}
		located, err := ledger.SegmentsOf(from).Locate(ctx, snapshot, places)
		if err != nil {
			return nil, nil, err
		}
		chosen[i], warnings = located.AsTable(table.Name, toAvoid(located.Sites(), flaws...)), append(warnings, WarningsOfWriters(located.Jobs)...)
		if spec.Does(ledger.Compact) { // it would pass the table's marks on to rows that outlast them
			continue
		}
		if chosen[i].Partial, err = snapshot.Lacking(ctx, chosen[i].Partial, filters...); err != nil {
			return nil, nil, err
		}
	}
	return chosen, warnings, nil
}

// DoubtsOf lists the latest warnings of some jobs that they may lack rows.
func DoubtsOf(jobs ...ledger.Job) (doubts []string) {
	for _, j := range slices.Backward(jobs) {
		for _, warning := range j.Warnings {
			if len(doubts) < mostDoubts && doubtForm.MatchString(warning) && !slices.Contains(doubts, warning) {
				doubts = append(doubts, warning)
			}
		}
	}
	return doubts
}

// filtersOn gives those of all scans of a table.
func filtersOn(pool *kernel.Pool, stages []piece.Stage, table string) []tabledb.Filter {
	return filtersOf(pool, scansOn(stages, table)...)
}

func filtersOf(pool *kernel.Pool, scans ...*piece.Scan) (filters []tabledb.Filter) {
	for _, scan := range scans {
		filters = append(filters, plan.NewPruner(pool, scan))
	}
	return filters
}

func scansOn(stages []piece.Stage, table string) (scans []*piece.Scan) {
	for _, stage := range stages {
		for _, side := range stage.Sides {
			if side.Scan != nil && sqltext.SameName(side.Scan.Table, table) {
				scans = append(scans, side.Scan)
			}
		}
	}
	return scans
}

// written describes the attempt's output as segments. It gives a refusal if that can be none.
func (a *attempt) written(j ledger.Job, rules tabledb.Rules, m piece.Manifest) (ledger.Written, error) {
	req, err := censusRequest(j, rules, m.Columns)
	if err != nil {
		return ledger.Written{}, err
	}
	censuses := make([]piece.Census, len(m.Parts))
	taking, ctx := errgroup.WithContext(a.ctx)
	taking.SetLimit(censusesAtOnce)
	for i, part := range m.Parts {
		req := req
		req.File = part.File
		if known, found := a.censuses.Load(piece.Name(req)); found {
			censuses[i] = known.(piece.Census)
		} else if part.Rows > 0 {
			taking.Go(func() (err error) {
				if censuses[i], err = site.TakeCensus(ctx, a.term.Mesh, a.record.Attempt, part.Sites, req); err == nil {
					a.censuses.Store(piece.Name(req), censuses[i])
				}
				return err
			})
		}
	}
	if err := taking.Wait(); errors.Is(err, site.ErrNoCensus) {
		return ledger.Written{}, refusal{err}
	} else if err != nil {
		return ledger.Written{}, err
	}
	w, err := writtenBy(a.record.Spec, m.Parts, censuses, req.Deletes)
	if err == nil {
		// The doubts of a statement pass to the readers of the rows that it left, so its record must stay for as long as its vectors.
		w.Dead, err = deadOf(censuses, len(j.Partial)+len(DoubtsOf(j)) == 0)
	}
	for i := range w.Adds {
		w.Adds[i].DividedBy = m.DividedBy
	}
	w.Filters, w.Scans = a.ownFilters, a.ownScans
	w.FilterOf = func(scan *piece.Scan) tabledb.Filter { return plan.NewPruner(a.term.Pool, scan) }
	return w, err
}

// asPinned reads the job's record again, since its pin may have added to its lineage, and the rules of residency.
func (a *attempt) asPinned() (j ledger.Job, rules tabledb.Rules, err error) {
	book := a.term.Ledger.Local()
	j, err = book.Job(a.ctx, a.record.ID)
	if err == nil && (j.Attempt != a.record.Attempt || j.State == ledger.Waiting) {
		book = a.term.Ledger
		j, err = book.Job(a.ctx, a.record.ID)
	}
	if err == nil {
		rules, err = ledger.ResidencyOf(book).Rules(a.ctx)
	}
	j.Attempt, j.Epoch = a.record.Attempt, a.record.Epoch // which the ledger checks
	return j, rules, err
}

// censusRequest leaves out the columns whose values must stay at some sites, since the ledger is at all.
func censusRequest(j ledger.Job, rules tabledb.Rules, output []piece.Column) (req kernel.CensusRequest, err error) {
	columns, regions := j.TableColumns(output), ledger.RegionsOf(rules, j)
	if req.PartitionBy, err = piece.PartitionColumns(ledger.AsStored(columns), j.PartitionBy()); err != nil {
		return req, refusal{err}
	}
	for _, c := range req.PartitionBy {
		if region := regions.Of(c.Name); region.Restricts() {
			return req, refusal{fmt.Errorf("column %s cannot name a partition, since every site sees those names, and %v", c.Name, region)}
		}
	}
	req.Marked, req.Bounded = j.Does(ledger.Rewrite), slices.Clone(req.PartitionBy)
	req.Deletes = slices.ContainsFunc(output[len(columns):], func(c piece.Column) bool { return c.Name == piece.DeadColumn })
	for _, c := range columns {
		isListed := slices.ContainsFunc(req.PartitionBy, func(by piece.Column) bool { return by.Name == c.Name })
		if !isListed && c.Collation == "" && !regions.Of(c.Name).Restricts() {
			req.Bounded = append(req.Bounded, c)
		}
	}
	return req, nil
}

var errManyPartitions = refusal{fmt.Errorf("a statement may write %d partitions, whose names have at most %d bytes each and %d together; "+
	"partition the table by a column with fewer or shorter values", piece.MostPartitions, piece.MostPartitionBytes, piece.MostNameBytes)}

// writtenBy works out a statement's edit from the census of each of its parts.
func writtenBy(spec ledger.Spec, parts []piece.Part, censuses []piece.Census, byRow bool) (w ledger.Written, _ error) {
	replaces, places, nameBytes := map[string]bool{}, 0, 0
	for i, part := range parts {
		segment, counted := ledger.Segment{Part: i, File: part.File, FileRows: part.Rows, Bounds: censuses[i].Bounds}, int64(0)
		for _, p := range censuses[i].Partitions {
			if _, seen := replaces[p.Name]; !seen {
				nameBytes += len(p.Name)
			}
			replaces[p.Name] = replaces[p.Name] || p.Markers > 0 && !byRow || spec.Does(ledger.OverwriteGiven)
			if len(replaces) > piece.MostPartitions || len(p.Name) > piece.MostPartitionBytes || nameBytes > piece.MostNameBytes {
				return w, errManyPartitions
			}
			if w.Changed, counted = w.Changed+p.Changed, counted+p.Rows+p.Markers; p.Rows > 0 {
				segment.Partitions = append(segment.Partitions, ledger.PartitionRows{Name: p.Name, Rows: p.Rows})
			}
		}
		if counted != part.Rows {
			return w, refusal{fmt.Errorf("a bug in braid: part %d has %d rows, but its partitions have %d; the table is as it was", i, part.Rows, counted)}
		}
		if places += len(segment.Partitions); places > mostPlaces {
			return w, refusal{errors.New("the statement has spread its partitions over too many files; add an ORDER BY of the partition's columns")}
		}
		if len(segment.Partitions) > 0 {
			w.Adds = append(w.Adds, segment)
		}
	}
	maps.DeleteFunc(replaces, func(_ string, replaced bool) bool { return !replaced })
	if w.Replaces = slices.Sorted(maps.Keys(replaces)); spec.Does(ledger.OverwriteNamed) {
		w.Replaces = []string{strings.Join(spec.Writes.Named, "/")}
	} else if spec.Does(ledger.Compact) {
		w.Absorbs, w.Changed = spec.Writes.Segments, 0
	}
	return w, nil
}

// deadOf gathers, by segment, the rows that a statement's parts delete. It may give their bitmaps, if those are small.
func deadOf(censuses []piece.Census, mayInline bool) (dead []ledger.Deleted, err error) {
	byPlace, bitmaps, bytes := map[int]*ledger.Deleted{}, map[int][][]byte{}, 0
	for part, census := range censuses {
		for _, d := range census.Deletes {
			if byPlace[d.Place] == nil {
				byPlace[d.Place] = &ledger.Deleted{Vector: piece.Vector{First: part, Place: d.Place}, Partitions: map[string]int64{}}
			}
			one := byPlace[d.Place]
			for _, p := range d.Partitions {
				one.Rows, one.Partitions[p.Name] = one.Rows+p.Rows, one.Partitions[p.Name]+p.Rows
			}
			one.Last, bitmaps[d.Place], bytes = part, append(bitmaps[d.Place], d.Bitmap), bytes+len(d.Bitmap)
			mayInline = mayInline && d.Bitmap != nil && bytes <= site.MostInlineBytes
		}
	}
	for _, place := range slices.Sorted(maps.Keys(byPlace)) {
		if mayInline {
			if byPlace[place].Bitmap, err = site.Union(bitmaps[place], byPlace[place].Rows); err != nil {
				return nil, refusal{err}
			}
		}
		dead = append(dead, *byPlace[place])
	}
	return dead, nil
}

// ownFilters gives those of the job's scans of the table that it writes to.
func (a *attempt) ownFilters(ctx context.Context) ([]tabledb.Filter, error) {
	scans, err := a.ownScans(ctx)
	return filtersOf(a.term.Pool, scans...), err
}

func (a *attempt) ownScans(ctx context.Context) (scans []*piece.Scan, _ error) {
	var query plan.Query
	a.term.with(func() { query = a.query })
	p, err := plan.Make(ctx, a.term.Pool, query)
	for name, id := range a.record.Inputs {
		if err == nil && id == a.record.TableID() {
			scans = append(scans, scansOn(p.Stages, name)...)
		}
	}
	return scans, err
}

// writer gives the write that publishes a manifest. If a large output's census outlasts the sites' confirmation, the next try has it already.
func (a *attempt) writer(m piece.Manifest, finalStatus []byte) (func(context.Context, ledger.Answers) (ledger.Job, error), error) {
	book, j := a.term.Ledger, a.record
	if !j.HasSegments() {
		return func(ctx context.Context, answers ledger.Answers) (ledger.Job, error) {
			return book.Publish(ctx, j.Attempt, j.Epoch, m, finalStatus, answers)
		}, nil
	}
	j, rules, err := a.asPinned()
	if err != nil {
		return nil, err
	}
	written, err := a.written(j, rules, m)
	return func(ctx context.Context, answers ledger.Answers) (ledger.Job, error) {
		return ledger.SegmentsOf(book).Publish(ctx, j, m, finalStatus, written, answers)
	}, err
}
