package attach

// This file lists an Iceberg or Delta table. Its log stands in for a listing of its folder, and the log's statistics
// for reading each new file. From there on, a snapshot takes the way of any listing: what has changed is recorded as a
// load, in one write, so every version of the table in the ledger has exactly one snapshot of each site.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
	"braid/internal/source/lake"
	"braid/internal/source/origin"
)

// statsAtOnce is how many new files are asked for their versions at a time. At 20 ms each, a night's 33,000 take 10 s.
const statsAtOnce = 64

// mostPartitions keeps a first listing, which is one record in the ledger and is read by every job, to a few megabytes.
// It is over five years of hours.
const mostPartitions = 50_000

// checkFormat finds what kind of table a new attachment is, if any, and refuses the flags that do not suit it.
func (d *desk) checkFormat(ctx context.Context, at *tabledb.Attachment) error {
	format, err := d.Places.FormatAt(ctx, at.Location)
	switch at.Format = string(format); {
	case err != nil:
		return unseen{err}
	case format != "" && (len(at.Types) > 0 || at.Text.String() != ""):
		return refusal{fmt.Errorf("%s has a schema of its own, as %s tables do; leave out --type and the flags for text", at.Location, format)}
	}
	return nil
}

func (l *lister) listSnapshot(ctx context.Context, q Question, table tabledb.Table, at tabledb.Attachment) (Answer, error) {
	dir, err := l.Store.TempDir()
	if err != nil {
		return Answer{}, err
	}
	defer os.RemoveAll(dir)
	l.tell("reading the log of " + at.Location)
	before := at
	if q.New != nil {
		at.Append, at.TrustNewest = at.Append || q.Append, at.TrustNewest || q.New.TrustNewest
		at.WriterZone = cmp.Or(q.New.WriterZone, at.WriterZone)
	}
	snapshot, err := lake.Reader{Places: l.Places, Pool: l.Pool, Dir: dir, TrustNewest: at.TrustNewest, WriterZone: at.WriterZone}.Open(ctx, origin.Format(at.Format), at.Location)
	if err != nil {
		return Answer{}, unseen{err}
	}
	defer snapshot.Close()
	records, err := l.records(ctx, table)
	if err != nil {
		return Answer{}, err
	}
	sound := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.isLost(l.holders) })
	same := at.Snapshot != nil && at.Snapshot.ID == snapshot.ID && at.Append == before.Append && at.TrustNewest == before.TrustNewest && at.WriterZone == before.WriterZone
	sinks := sinksAfter(at.Snapshot, snapshot, q.New != nil)
	same = same && maps.EqualFunc(sinks, at.Snapshot.KnownSinks(), time.Time.Equal)
	if same = same && !confirmsAhead(q, at, records); same && len(sound) == len(records) && q.New == nil {
		return Answer{Since: at.Since, Listings: at.Listings}, nil
	}
	isSameTable := at.Snapshot != nil && at.Snapshot.Table == snapshot.Table
	found, err := l.newFinder(ctx, sound, q.New != nil || !isSameTable)
	if err != nil {
		return Answer{}, err
	} else if isSameTable {
		found.addedBefore = at.Snapshot.Added
	}
	if err := found.run(ctx, at.Location, snapshot); err != nil {
		return Answer{}, unseen{err}
	}
	if at.Since == 0 {
		if err := l.refuseLoaded(ctx, table, found.listed); err != nil {
			return Answer{}, err
		}
	}
	change, kept, fresh := compare(found.listed, records, l.holders)
	change.Attachment = at
	if l.Listing = change; !same || len(l.Retired)+len(fresh) > 0 {
		if err := l.prepare(ctx, q, records, kept, fresh); err != nil {
			return Answer{}, err
		}
		for _, f := range fresh {
			l.Splits = append(l.Splits, found.splits[f.source().ID])
		}
		l.Deliveries = found.deliveries.counts(time.Now())
		if at, err = l.recordSnapshot(ctx, q.Table, l.Attachment, snapshot, sinks, found.added); err != nil {
			return Answer{}, err
		}
		l.notes = load.Changes(table.Columns, l.Columns)
	}
	answer := Answer{Since: at.Since, Listings: at.Listings, Files: len(found.listed)}
	if q.New != nil { // then the asker is at this site
		answer.Notes = append([]string{fmt.Sprintf("%s table, %s", at.Format, snapshot.Name)}, l.notes...)
	}
	return answer, nil
}

// sinksAfter keeps a sink whose snapshots have all expired, since it may only be down. Attaching the table again says that it is retired.
func sinksAfter(before *tabledb.Snapshot, now *lake.Snapshot, attachedAgain bool) map[string]time.Time {
	sinks := map[string]time.Time{}
	if before != nil && before.Table == now.Table && !attachedAgain {
		sinks = before.KnownSinks()
	}
	if len(now.Sinks) > 0 { // a time without a name was one of theirs
		delete(sinks, "")
	}
	maps.Copy(sinks, now.Sinks)
	maps.DeleteFunc(sinks, func(_ string, reached time.Time) bool { return reached.IsZero() })
	return sinks
}

func (l *lister) recordSnapshot(ctx context.Context, table string, at tabledb.Attachment, snapshot *lake.Snapshot, sinks map[string]time.Time, added int64) (_ tabledb.Attachment, err error) {
	if l.Columns, err = l.Pool.ColumnsOf(ctx, snapshot.Schema); err != nil {
		return at, err
	}
	at.Snapshot = &tabledb.Snapshot{ID: snapshot.ID, Table: snapshot.Table, Columns: l.Columns, FieldIDs: map[string]int{}, Added: added, Sinks: sinks}
	for _, field := range snapshot.Schema.Fields {
		at.Snapshot.FieldIDs[field.Name] = field.ID
	}
	l.Attachment = at
	return l.record(ctx, table, nil, func() error { return nil })
}

// A finder turns the files of a snapshot into splits.
//
// A table's files never change, by the rules of its format. Braid still pins the version that each has in its store, so
// that a job fails rather than read a file that was overwritten. That takes one request for each new file, and no byte of it.
type finder struct {
	*lister
	known map[piece.ID]bool // the sources that the ledger has
	// A known name stands for another file if the log has another size for it, or has added it since the last listing.
	sizes       map[string]int64
	addedBefore int64

	mu         sync.Mutex
	versions   map[string]string // by a file's name
	listed     []file
	deliveries deliveries
	added      int64                    // the highest of those listed
	splits     map[piece.ID]piece.Split // of the other sources
}

// newFinder takes over the versions that were pinned before, unless it is to look at every file afresh.
func (l *lister) newFinder(ctx context.Context, records []record, afresh bool) (*finder, error) {
	f := &finder{lister: l, known: map[piece.ID]bool{}, sizes: map[string]int64{}, versions: map[string]string{}, splits: map[piece.ID]piece.Split{}, deliveries: deliveries{}}
	for _, r := range records {
		splits, err := l.Ledger.Splits(ctx, r.load)
		if err != nil {
			return nil, err
		}
		for _, s := range splits {
			if f.known[sourceOf(s)] = true; afresh {
				continue
			}
			f.versions[s.Origin.Name], f.sizes[s.Origin.Name] = s.Origin.Version, s.Size
			for _, deletes := range s.Origin.Table.Deletes {
				f.versions[deletes.Name] = deletes.Version
			}
		}
	}
	return f, nil
}

func (f *finder) run(ctx context.Context, location string, snapshot *lake.Snapshot) error {
	all, looking := errgroup.WithContext(ctx)
	all.SetLimit(statsAtOnce)
	seen, partitions := map[string]bool{}, map[string]bool{}
	snapshot.IsKnown = f.isKnown
	err := snapshot.Files(looking, func(from lake.File) error {
		if seen[from.Name] {
			return refusal{fmt.Errorf("%s lists the file %s twice, so its rows would count twice; take one of the two out of the table", location, from.Name)}
		}
		if partitions[from.Partition] = true; len(partitions) > mostPartitions {
			return refusal{fmt.Errorf("%s has more than %d partitions, such as %s, which is the most that braid keeps track of; partition it more coarsely", location, mostPartitions, from.Partition)}
		}
		if seen[from.Name] = true; len(seen)%1000 == 0 {
			f.tell(fmt.Sprintf("reading the log of %s: %d files so far", location, len(seen)))
		}
		all.Go(func() error { return f.add(looking, from) })
		return looking.Err()
	})
	err = cmp.Or(all.Wait(), err)
	slices.SortFunc(f.listed, func(a, b file) int {
		return cmp.Or(strings.Compare(a.Partition, b.Partition), strings.Compare(a.Name, b.Name))
	})
	return err
}

func (f *finder) isNew(from lake.File) bool {
	return from.Added > f.addedBefore || from.Size != f.sizes[from.Name]
}

func (f *finder) add(ctx context.Context, from lake.File) error {
	f.mu.Lock()
	if f.added = max(f.added, from.Added); f.isNew(from) {
		delete(f.versions, from.Name)
	}
	f.mu.Unlock()
	version, err := f.versionOf(ctx, from.Name, from.Size)
	for i := 0; i < len(from.Deletes) && err == nil; i++ {
		if name := from.Deletes[i].Name; name != "" {
			from.Deletes[i].Version, err = f.versionOf(ctx, name, -1)
		}
	}
	if err != nil {
		return err
	}
	split := splitOf(from, version)
	id := sourceOf(split)
	if !f.known[id] {
		split.Stats = from.Stats()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listed = append(f.listed, file{File: origin.File{Name: from.Name, Version: split.Hash.String(), Size: from.Size}, Partition: from.Partition})
	f.deliveries.add(from.Partition, writing{from.Commit, from.Added})
	if !f.known[id] {
		f.splits[id] = split
	}
	return nil
}

func splitOf(from lake.File, version string) piece.Split {
	// A file is another source when it is to be read otherwise, as after a delete or a change of the schema.
	reading := piece.Name(from.Name, version, from.Partition, from.Schema.Version, from.Rows, from.Values, from.Deletes)
	return piece.Split{
		File: piece.File{Hash: sha256.Sum256(reading[:]), Size: from.Size}, Rows: from.EstimatedRows(), Partition: from.Partition,
		Origin: &piece.Origin{Name: from.Name, Version: version, InPlace: true, Table: new(from.TableFile)},
	}
}

// isKnown reports whether add will find a file among the ledger's sources, as far as that is sure without asking its store.
func (f *finder) isKnown(from lake.File) bool {
	from.Deletes = slices.Clone(from.Deletes)
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, deletes := range from.Deletes {
		from.Deletes[i].Version = f.versions[deletes.Name]
	}
	return !f.isNew(from) && f.known[sourceOf(splitOf(from, f.versions[from.Name]))]
}

// versionOf also checks a new file's size, unless that is negative.
func (f *finder) versionOf(ctx context.Context, name string, size int64) (string, error) {
	f.mu.Lock()
	version, known := f.versions[name]
	f.mu.Unlock()
	if known {
		return version, nil
	}
	now, err := f.Places.Stat(ctx, name)
	if err != nil {
		return "", fmt.Errorf("a file that the table's log names: %w", err)
	} else if size >= 0 && now.Size != size {
		return "", fmt.Errorf("%s has %d bytes, and its table's log says %d; restore the file that was committed", name, now.Size, size)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.versions[name] = now.Version
	return now.Version, nil
}
