package ledger

// This file lets a job read a SQL table's segments. They are pruned before the pin, which names only those that are left and the site
// that reads each. So a query of one day reads only that day's jobs' records, and waits for no site that holds just other days.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

func (s *TableSnapshot) rows() (rows int64) {
	for _, segment := range s.Segments {
		rows += segment.Rows()
	}
	return rows
}

// Outline gives the table with its columns and no rows, to plan from. It cannot be pinned.
func (s *TableSnapshot) Outline(name string) tabledb.Table {
	seen := tabledb.LogState{Written: s.log.written, Trimmed: s.log.trimmed, Sources: s.sources()}
	reading := &tabledb.Reading{Segments: &tabledb.SegmentPin{Table: s.Table, Version: s.Version}, Seen: seen}
	return tabledb.Table{Name: name, Version: -s.Version, Columns: s.Columns, Reading: reading, ReadAt: s.readAt}
}

// Passing lists the places of the segments in which a row may pass one of some filters. With none it lists all.
func (s *TableSnapshot) Passing(ctx context.Context, filters ...tabledb.Filter) ([]int, error) {
	files := make([]piece.Split, len(s.Segments))
	for i, segment := range s.Segments {
		files[i] = piece.Split{Rows: segment.FileRows, Stats: segment.Bounds}
	}
	places, err := passingAny(ctx, files, filters)
	if err != nil || len(s.PartitionBy) == 0 || len(filters) == 0 {
		return places, err
	}
	passes := map[string]bool{}
	for _, i := range places {
		for _, p := range s.Segments[i].Partitions {
			passes[p.Name] = false
		}
	}
	names, err := passingPartitions(ctx, s.PartitionBy, slices.Sorted(maps.Keys(passes)), filters)
	for _, name := range names {
		passes[name] = true
	}
	return slices.DeleteFunc(places, func(i int) bool {
		return !slices.ContainsFunc(s.Segments[i].Partitions, func(p PartitionRows) bool { return passes[p.Name] })
	}), err
}

// passingPartitions goes by their names alone.
func passingPartitions(ctx context.Context, by []piece.Column, names []string, filters []tabledb.Filter) (passing []string, _ error) {
	standIns := make([]piece.Split, len(names))
	for i, name := range names {
		standIns[i] = partitionStandIn(by, name)
	}
	places, err := passingAny(ctx, standIns, filters)
	for _, i := range places {
		passing = append(passing, names[i])
	}
	return passing, err
}

func passingAny(ctx context.Context, splits []piece.Split, filters []tabledb.Filter) (places []int, _ error) {
	passes := slices.Repeat([]bool{len(filters) == 0}, len(splits))
	for _, filter := range filters {
		verdicts, err := filter.Judge(ctx, splits)
		if err != nil {
			return nil, err
		}
		for i, verdict := range verdicts {
			passes[i] = passes[i] || !verdict.Skip
		}
	}
	for i, passed := range passes {
		if passed {
			places = append(places, i)
		}
	}
	return places, nil
}

// A SegmentPart is a segment with the sites that hold it. Its Rows are those that the mask leaves.
type SegmentPart struct {
	piece.Part
	Attempt piece.Owner
	// Index is its place in that attempt's manifest.
	Index int
	Mask  piece.Mask

	place int
}

// Located is some of a snapshot's segments.
type Located struct {
	*TableSnapshot
	Parts []SegmentPart
	// Jobs have written them, or hold their vectors.
	Jobs []Job
}

// Locate finds the holders of the segments at some places, which are in order. It gives ErrChanged if one has been dropped since it was read.
func (s Segments) Locate(ctx context.Context, snapshot *TableSnapshot, places []int) (located Located, err error) {
	var segments []LiveSegment
	for _, i := range places {
		segments = append(segments, snapshot.Segments[i])
	}
	var attempts []piece.Owner
	owners := neededFor(segments...)
	for _, c := range snapshot.log.commits {
		if owners[c.Attempt] {
			attempts = append(attempts, c.Attempt)
		}
	}
	from := s.l.Local()
	from.Store.Floor = snapshot.readAt
	if located.Jobs, err = readKept(ctx, from, attempts); err != nil {
		return located, err
	}
	for _, j := range located.Jobs {
		var holders []Holders
		if len(j.Output.Spread) != 1 && len(places) > 0 && snapshot.Segments[places[0]].Attempt == j.Attempt { // which is rare in the small outputs, of which a table has most
			catalog, _, err := from.catalogOf(ctx, j)
			if err != nil {
				return located, err
			}
			holders = catalog.holders()
		}
		for ; len(places) > 0 && snapshot.Segments[places[0]].Attempt == j.Attempt; places = places[1:] {
			segment := snapshot.Segments[places[0]]
			part := piece.Part{File: segment.File, Rows: segment.Rows(), Sites: j.Output.Sites}
			if segment.Part < len(holders) {
				part.Sites = holders[segment.Part].Sites
			}
			located.Parts = append(located.Parts, SegmentPart{part, j.Attempt, segment.Part, segment.mask(snapshot.PartitionBy), places[0]})
		}
	}
	located.TableSnapshot = snapshot
	return located, nil
}

// readKept reads the jobs of some attempts, or gives ErrChanged if one has no output.
func readKept(ctx context.Context, from *Ledger, attempts []piece.Owner) (jobs []Job, _ error) {
	for some := range slices.Chunk(attempts, kv.RecordsPerRead) {
		keys := make([]string, len(some))
		for i, attempt := range some {
			id, _ := tabledb.JobOf(attempt)
			keys[i] = keptPrefix + string(id)
		}
		found, err := view(ctx, from, func(t *txn) ([]Job, error) {
			kvs, err := t.Peek(keys...)
			if err != nil {
				return nil, err
			}
			return decodeJobs(kvs, kv.PassOverNone)
		})
		if err != nil || !slices.EqualFunc(found, some, func(j Job, attempt piece.Owner) bool { return j.Attempt == attempt }) {
			return nil, cmp.Or(err, fmt.Errorf("a table's segments have %w", core.ErrChanged))
		}
		jobs = append(jobs, found...)
	}
	return jobs, nil
}

// Sites lists those that hold any of the parts.
func (l Located) Sites() (sites []piece.Site) {
	for _, part := range l.Parts {
		for _, site := range part.Sites {
			sites = withSite(sites, site)
		}
	}
	return sites
}

// AsTable gives the parts as a table to pin. The last two are as in a Reading.
func (l Located) AsTable(name string, avoid []piece.Site, except ...tabledb.PartAt) tabledb.Table {
	pin := &tabledb.SegmentPin{Table: l.Table, Version: l.Version, Runs: map[piece.Site][]int{}, Count: len(l.Segments), Rows: l.rows()}
	readAt := (&tabledb.Reading{Avoid: avoid, Except: except}).Chooser()
	for _, part := range l.Parts {
		site := readAt(part.Part)
		if runs, n := pin.Runs[site], len(pin.Runs[site]); n > 0 && runs[n-2]+runs[n-1] == part.place {
			runs[n-1]++
		} else {
			pin.Runs[site] = append(runs, part.place, 1)
		}
	}
	table := l.pinned(name, pin)
	table.Partial = l.Partial()
	return table
}

// Partial lists the input that the parts' jobs ran without.
func (l Located) Partial() []tabledb.Shortfall {
	var all tabledb.Table
	for _, j := range l.Jobs {
		all.Partial = append(all.Partial, j.Partial...)
	}
	return partialOf(nil, []tabledb.Table{all})
}

// pinned gives each site's segments as one load.
func (s *TableSnapshot) pinned(name string, pin *tabledb.SegmentPin) tabledb.Table {
	table := s.Outline(name)
	table.Reading.Segments = pin
	for _, site := range slices.Sorted(maps.Keys(pin.Runs)) {
		for _, i := range pin.Places(site) {
			segment := s.Segments[i]
			table.Loads = tabledb.AddPart(table.Loads, site, piece.Split{
				File: segment.File, Rows: segment.FileRows, Stats: segment.Bounds, Owner: segment.Attempt, Part: segment.Part, Place: i,
				Mask: segment.mask(s.PartitionBy).OrNil(), DividedBy: segment.DividedBy,
			}, segment.Rows(), segment.Bytes())
		}
	}
	isMeasured := s.areMeasured(pin.AllPlaces())
	for at := range table.Loads {
		load := &table.Loads[at]
		for _, part := range load.Parts {
			load.Splits.Rows += part.Rows
		}
		if isMeasured {
			load.Stats = statsOf(s.Columns, load.Parts)
		}
		// Every lead must skip the same files, and a residency rule may take any bounds away but those of the partition's columns.
		for i, part := range load.Parts {
			load.Parts[i].Stats = tabledb.Except(part.Stats, func(stats piece.Stats) bool { return !isAmong(s.PartitionBy, stats.Column) })
		}
		// A map's files have one mask.
		slices.SortStableFunc(load.Parts, func(a, b piece.Split) int { return a.Mask.Compare(b.Mask) })
	}
	return table
}

// areMeasured reports whether most rows of some segments have statistics. If not, the planner would take those of a few changed rows for the table's.
func (s *TableSnapshot) areMeasured(places []int) bool {
	var with, without int64
	for _, i := range places {
		if segment := s.Segments[i]; len(segment.Bounds) > 0 {
			with += segment.Rows()
		} else {
			without += segment.Rows()
		}
	}
	return with >= without
}

// statsOf sums up segments, which have no sketches. The less each repeats a column's values, the fewer of them they are taken to share.
func statsOf(columns []piece.Column, segments []piece.Split) []piece.Stats {
	apart, rows := map[string]float64{}, 1.0
	for _, segment := range segments {
		rows += float64(segment.Rows)
		for _, stats := range segment.Stats {
			apart[stats.Column] += float64(stats.Distinct)
		}
	}
	merged := splitlist.Merge(columns, segments)
	for i, stats := range merged {
		merged[i].Distinct = max(stats.Distinct, int64(apart[stats.Column]*min(1, apart[stats.Column]/rows)))
	}
	return merged
}

// snapshotOf gives ErrNotFound for a version that is no longer whole.
func (s Segments) snapshotOf(ctx context.Context, pin *tabledb.SegmentPin) (*TableSnapshot, error) {
	return view(ctx, s.l.Local(), func(t *txn) (*TableSnapshot, error) {
		g, err := readLog(t, pin.Table)
		if err != nil {
			return nil, err
		}
		snapshot := g.snapshot(pin.Version, t.Revision)
		if g.Version < pin.Version || len(snapshot.Segments) != pin.Count || snapshot.rows() != pin.Rows {
			return nil, fmt.Errorf("version %d of the table that job %s created: %w", pin.Version, pin.Table, core.ErrNotFound)
		}
		return snapshot, nil
	})
}

// LocatePinned finds where the segments of a pin are by now.
func (s Segments) LocatePinned(ctx context.Context, pin *tabledb.SegmentPin) (Located, error) {
	snapshot, err := s.snapshotOf(ctx, pin)
	if err != nil {
		return Located{}, err
	}
	return s.Locate(ctx, snapshot, pin.AllPlaces())
}

// pinOutput adds what pins an output or a SQL table to a job's write, or gives ErrChanged.
//
// A job must see every statement that ended before it was submitted. So one that is pinned as it is submitted takes the latest
// version. One that has waited takes any version that was read since, or a table that is written all the time could never be pinned.
func pinOutput(t *txn, j Job, table tabledb.Table) error {
	s, seen := table.Reading.Segments, table.Reading.Seen
	if s == nil {
		if id, _ := tabledb.JobOf(table.Reading.Attempt); j.Seq == 0 || j.State == Waiting { // a job that moves to other copies keeps its version
			if grown, err := t.Get(logHeadKey(id), new(logHead)); grown || err != nil {
				return cmp.Or(err, fmt.Errorf("table %s has %w", table.Name, core.ErrChanged))
			}
		}
		return t.beginReading(table.Reading)
	}
	if s.Runs == nil {
		return fmt.Errorf("%w: the segments of table %s have not been chosen", core.ErrInvalid, table.Name)
	}
	kvs, err := t.Peek(trimmedKey(s.Table))
	if err != nil {
		return err
	} else if kvs[0].GetModRevision() != seen.Trimmed || table.ReadAt < j.revision {
		return fmt.Errorf("table %s has %w", table.Name, core.ErrChanged)
	}
	if t.Guard(trimmedKey(s.Table), seen.Trimmed); j.Seq == 0 {
		t.Guard(logHeadKey(s.Table), seen.Written)
	}
	// One job may read a table under two names, and etcd refuses a key twice.
	if key := pinnedKey(s.Table); !slices.ContainsFunc(t.Writes, func(op clientv3.Op) bool { return string(op.KeyBytes()) == key }) {
		t.Put(key, true)
	}
	return nil
}

// versionRead gives the version of a SQL table that the job has pinned, or 0.
func (j Job) versionRead(table tabledb.JobID) (version int64) {
	for _, pin := range j.Pin {
		if pin.Reads(table) {
			return tabledb.FirstVersion
		} else if p := pin.Segments(); p != nil && p.Table == table {
			version = min(cmp.Or(version, p.Version), p.Version)
		}
	}
	return version
}

// AsJob gives the record of the table's creator as if it had made this version, for those who download the table or read it with no job.
func (s *TableSnapshot) AsJob(creator Job) Job {
	creator.Lineage, creator.Output = &s.log.Lineage, Output{Rows: s.log.Rows, Bytes: s.log.Bytes}
	creator.Partial, creator.Warnings = nil, nil
	return creator
}

// Blank names, for a table without rows, the job that left it so. Its output is kept, so that a download has a file with the columns.
func (s *TableSnapshot) Blank() (id tabledb.JobID) {
	if n := len(s.log.commits); n > 0 {
		id, _ = tabledb.JobOf(s.log.commits[n-1].Attempt)
	}
	return id
}

// IsAsCreated reports whether no statement has changed the table's rows.
func (s *TableSnapshot) IsAsCreated() bool { return s.log.Changed == tabledb.FirstVersion }

// LastWrite is the last version that a statement made, rather than a compaction. It is zero for a table as it was created.
func (s *TableSnapshot) LastWrite() int64 {
	if s.IsAsCreated() {
		return 0
	}
	return s.log.Changed
}

// FormOf gives the columns of the table that has a job's part as a segment, and the part's mask when so many of its rows had been
// deleted. That mask leaves out no partitions.
func (s Segments) FormOf(ctx context.Context, id tabledb.JobID, part int, deleted int64) (columns []piece.Column, mask piece.Mask, err error) {
	columns, err = view(ctx, s.l, func(t *txn) ([]piece.Column, error) {
		j, err := t.job(id)
		if err != nil {
			return nil, err
		}
		g, err := readLog(t, j.TableID())
		vectors, found := g.vectorsOf(j.Attempt, part, deleted)
		if mask = (piece.Mask{Markers: j.Does(Rewrite), By: g.PartitionBy, Deleted: deleted, Vectors: vectors}); err == nil && (!g.exists() || !found) {
			err = fmt.Errorf("that version of the table of job %s: %w", id, core.ErrNotFound)
		}
		return g.Columns, err
	})
	return columns, mask, err
}
