package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/crash"
	"braid/internal/base/drift"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/load"
	"braid/internal/source/origin"
)

const (
	// A lot's files are on one node's disk together, since their types are inferred together.
	lotBytes    = 256 << 20
	filesAtOnce = 4
)

// A lot is new files for one node to read.
type lot struct {
	Table string
	Load  piece.Owner
	First int // the place of its first file among all that are read
	Files []file
	// SplitBytes is for each file, should it be converted.
	SplitBytes []int64
	// Columns and Widenings are the table's so far.
	Columns       []piece.Column
	Widenings     drift.Widenings
	PartitionedBy []string
	EndsLines     bool
	Types         map[string]string
	Text          textfile.Options
}

// A yield is what came of a lot.
type yield struct {
	load.Choice
	Splits []piece.Split
	// Allows has the widenings that all the splits allow.
	Allows drift.Widenings
	// Contents has a fingerprint for each file, by its source's ID.
	Contents map[piece.ID]tabledb.Fingerprint
	Refused  string
	// Unfetched says why the node could not get a file's bytes. It has then stored nothing, so another may take the lot.
	Unfetched string
	// Archived names the files that were left out, since their store gives them to no node.
	Archived []string
	// Sightings are of the files that had grown since they were listed. Growing, if set, says why one of them has yet to be read.
	Sightings map[string]sighting
	Growing   string
}

func (y *yield) schema() drift.Schema { return drift.Schema{Columns: y.Columns, Widenings: y.Allows} }

func (l *lister) lots(table string, files []file) (lots []lot) {
	sizer := load.Sizer{Slots: len(l.Mesh.Roster()) * l.Pool.Slots()}
	for _, f := range files {
		sizer.Add(f.Partition, f.Name, f.Size)
	}
	var size int64
	for i, f := range files {
		if i == 0 || size+f.Size > lotBytes || len(lots[len(lots)-1].Files) == kernel.FilesAtOnce {
			lots, size = append(lots, lot{Table: table, Load: l.Load, First: i, PartitionedBy: l.partitionedBy, EndsLines: l.endsLines, Types: l.Types, Text: l.Text}), 0
		}
		last := &lots[len(lots)-1]
		last.Files, last.SplitBytes, size = append(last.Files, l.logs.describe(f)), append(last.SplitBytes, sizer.SplitBytes(f.Partition)), size+f.Size
	}
	return lots
}

// readAll deals the lots to the site's nodes. Each agrees with the table as a load
// would. A new table's first lot goes alone, so that the rest have its types.
func (l *lister) readAll(ctx context.Context, table string, files []file) error {
	nodes := newCrew(l.Mesh)
	var done atomic.Int64
	progress := func(more int) {
		l.tell(fmt.Sprintf("reading new files in %s: %d of %d done", l.Location, done.Add(int64(more)), len(files)))
	}
	progress(0)
	var all []*yield
	archived := map[string]bool{}
	for lots := l.lots(table, files); len(lots) > 0; {
		round := lots
		if len(l.Columns) == 0 {
			round = lots[:1]
		}
		lots = lots[len(round):]
		yields, err := l.readRound(ctx, round, nodes, progress)
		if err != nil {
			return err
		}
		for _, y := range yields {
			both, err := tabledb.AgreeByValues(drift.Schema{Columns: l.Columns, Widenings: l.Widenings}, y.schema())
			if l.Columns, l.Widenings = both.Columns, both.Widenings; err != nil {
				return fmt.Errorf("the files in %s differ: %w", l.Location, err)
			}
			maps.Copy(l.contents, y.Contents)
			for _, name := range y.Archived {
				archived[name] = true
			}
			if l.Splits, all = append(l.Splits, y.Splits...), append(all, y); len(l.notes) == 0 {
				l.notes = y.Gaps // one lot's are enough for an example
			}
		}
	}
	l.archived = append(l.archived, slices.DeleteFunc(slices.Clone(files), func(f file) bool { return !archived[f.Name] })...)
	for _, y := range all { // a later lot may have widened a column
		l.notes = append(l.notes, slices.DeleteFunc(y.Cuts, func(cut string) bool { return slices.Contains(l.notes, cut) })...)
		if err := tabledb.CheckSpelling(y.Columns, l.Columns); err != nil {
			return fmt.Errorf("the files in %s differ: %w", l.Location, err)
		}
		drifted := tabledb.Drifted(y.schema(), l.Columns)
		for _, split := range y.Splits {
			if err := tabledb.CheckWidening(drifted, l.Columns, split.Stats); err != nil {
				return fmt.Errorf("%s: %w", split.Origin.Name, err)
			}
		}
	}
	return nil
}

func (l *lister) readRound(ctx context.Context, lots []lot, nodes *crew, progress func(int)) ([]*yield, error) {
	yields := make([]*yield, len(lots))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(cap(nodes.idle))
	for i, next := range lots {
		all.Go(func() (err error) {
			next.Columns, next.Widenings = l.Columns, l.Widenings
			if yields[i], err = nodes.read(ctx, next); err != nil {
				return err
			}
			if why := yields[i].Refused; why != "" {
				return refusal{unreadable{errors.New(why)}}
			}
			progress(len(next.Files))
			return l.refuseArchived(yields[i].Archived...)
		})
	}
	err := all.Wait()
	for i, y := range yields { // a growing file stops no other lot, so that one listing finds them all
		if y == nil || y.Unfetched != "" {
			continue
		}
		if l.logs.note(y.Sightings); y.Growing != "" {
			err = cmp.Or(err, errors.New(y.Growing))
		} else {
			l.logs.forgetRested(lots[i].Files, y.Sightings)
		}
	}
	return yields, err
}

// A reader works through one lot, at the node that was given it.
type reader struct {
	*desk
	*lot
	sources   []kernel.Source // the local copies
	fetched   []piece.File
	sightings map[string]sighting
	allowed   [][]drift.Widenings // by each split of each file
}

func (d *desk) read(ctx context.Context, given *lot) (*yield, error) {
	if mesh.Caller(ctx).Site() != d.site {
		return nil, errOtherSite
	}
	if len(given.SplitBytes) != len(given.Files) {
		return nil, errors.New("a lot must give the size of each file's splits")
	}
	dir, err := d.Store.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	r := reader{desk: d, lot: given, fetched: make([]piece.File, len(given.Files)), sightings: map[string]sighting{}}
	var trueNames []string
	for i, f := range r.Files {
		local := filepath.Join(dir, fmt.Sprint(i, "-copy", fileformat.Suffix(f.Name)))
		r.sources, trueNames = append(r.sources, kernel.Source{Path: local, Partition: f.Partition, Name: f.Name}), append(trueNames, local, f.Name)
	}
	y, err := r.run(ctx)
	crash.LotRead.Reach()
	renamer := strings.NewReplacer(trueNames...)
	if errors.Is(err, errGrowing) {
		return &yield{Sightings: r.sightings, Growing: err.Error()}, nil
	} else if isRefusal(err) && len(r.sightings) > 0 { // a value of several lines may be half written
		return &yield{Sightings: r.sightings, Growing: "a file is still growing, and as it is now: " + renamer.Replace(err.Error())}, nil
	} else if isRefusal(err) {
		return &yield{Refused: renamer.Replace(err.Error())}, nil
	}
	y.Sightings = r.sightings
	for i, gap := range y.Gaps {
		y.Gaps[i] = renamer.Replace(gap)
	}
	return &y, err
}

func (r reader) run(ctx context.Context) (y yield, err error) {
	archived, err := r.fetchAll(ctx)
	if errors.Is(err, origin.ErrChanged) || isRefusal(err) { // no other node would fare better
		return y, err
	} else if err != nil {
		return yield{Unfetched: err.Error()}, nil
	} else if len(r.Files) == 0 {
		return yield{Archived: archived}, nil
	}
	err = kernel.WithChecked(ctx, load.ByPath(r.sources, r.fetched), func(ctx context.Context) (err error) {
		y, err = r.readCopies(ctx)
		return err
	})
	y.Archived = archived
	return y, err
}

func (r reader) readCopies(ctx context.Context) (y yield, err error) {
	if y.Choice, err = load.Columns(ctx, r.Pool, r.target(), r.sources); err != nil {
		return y, err
	}
	r.allowed = make([][]drift.Widenings, len(r.Files))
	splits, contents := make([][]piece.Split, len(r.Files)), make([]tabledb.Fingerprint, len(r.Files))
	err = r.each(ctx, func(ctx context.Context, i int) error {
		if len(y.Columns) == 0 { // none of the files has even a header
			return nil
		}
		stays, err := r.canStay(ctx, r.sources[i].Path, y.Columns)
		if stays {
			splits[i], err = r.survey(ctx, i, y.Choice)
		} else if err == nil {
			splits[i], err = r.convert(ctx, i, y.Choice)
		}
		if err == nil {
			contents[i], err = load.Describe(ctx, r.Pool, r.sources[i], r.Files[i].Name, r.Text)
		}
		return err
	})
	y.Allows = y.Widenings(slices.Concat(r.allowed...))
	y.Splits, y.Contents = slices.Concat(splits...), map[piece.ID]tabledb.Fingerprint{}
	for i, f := range r.Files {
		contents[i].Empty = len(splits[i]) == 0
		y.Contents[f.source().ID] = contents[i]
	}
	return y, err
}

func (r reader) target() load.Target {
	return load.Target{Table: r.Table, Has: r.Columns, Widenings: r.Widenings, PartitionedBy: r.PartitionedBy, EndsLines: r.EndsLines, Types: r.Types, Text: r.Text}
}

func (r reader) each(ctx context.Context, do func(context.Context, int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(filesAtOnce)
	for i := range r.Files {
		all.Go(func() error { return do(ctx, i) })
	}
	return all.Wait()
}

// canStay reports whether a file can be a split as it is. One that needs more
// than widening cannot: its values would change with the table's type.
func (r reader) canStay(ctx context.Context, local string, columns []piece.Column) (bool, error) {
	if format, err := fileformat.Of(local, r.Text.Format); format != fileformat.Parquet {
		return false, err
	}
	own, err := r.Pool.Infer(ctx, []kernel.Source{{Path: local}}, r.Text, textfile.Whole)
	fits := func(own []piece.Column) bool {
		agreed, differ := tabledb.Agree(columns, own)
		return differ == nil && slices.Equal(agreed, columns)
	}
	return err == nil && (fits(own.Columns) || fits(own.Schemas[0].Stored)), err
}

func (r reader) survey(ctx context.Context, i int, chosen load.Choice) ([]piece.Split, error) {
	found, err := r.Pool.Survey(ctx, r.target().Conversion(r.sources[i:i+1], chosen, ""))
	if found.Respelled {
		return r.convert(ctx, i, chosen)
	} else if err != nil || found.Rows == 0 {
		return nil, err
	}
	split := r.split(i, r.fetched[i], found)
	split.Origin.InPlace, split.Origin.Fixed = true, found.Fixed
	return []piece.Split{split}, nil
}

func (r reader) split(i int, stored piece.File, c kernel.Converted) piece.Split {
	f := r.Files[i]
	r.allowed[i] = append(r.allowed[i], c.Widenings)
	return piece.Split{File: stored, Rows: c.Rows, Partition: f.Partition, Stats: c.Stats, Origin: &piece.Origin{Name: f.Name, Version: f.Version}}
}

// convert gives each file splits of its own, so that a change to one touches no other.
func (r reader) convert(ctx context.Context, i int, chosen load.Choice) (splits []piece.Split, err error) {
	dir, err := r.Store.TempDir()
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	conversion := r.target().Conversion(r.sources[i:i+1], chosen, dir)
	conversion.SplitBytes = r.SplitBytes[i]
	converted, err := r.Pool.Convert(ctx, conversion)
	for n, c := range converted {
		home, err := load.Store(ctx, r.Mesh, r.Store, r.Load, r.First+i+n, c)
		if err != nil {
			return nil, fmt.Errorf("store a split of %s: %w", r.Files[i].Name, err)
		}
		split := r.split(i, c.File, c)
		split.Home = home
		splits = append(splits, split)
	}
	return splits, err
}
