package lake

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

// A Reader reads the logs of tables.
type Reader struct {
	Places *origin.Places
	Pool   *kernel.Pool
	// Dir is an empty folder for it to use, until its one snapshot is closed.
	Dir string
	// TrustNewest allows an Iceberg table whose commits a catalog decides to be read without that catalog.
	TrustNewest bool
	// WriterZone is the zone of those of a Delta table's partition times that have no offset.
	WriterZone string
}

// A Snapshot is one state of a table.
type Snapshot struct {
	// Table is the ID that the table has been given by its writers.
	Table string
	// Name is what they call the snapshot, such as "version 12".
	Name string
	// ID differs between snapshots with other files, or another schema.
	ID     piece.ID
	Schema *piece.Schema
	// WritesIceberg says that a Delta table has UniForm, so that Iceberg's log in its folder is only a copy.
	WritesIceberg bool
	// Sinks has the time that each Kafka sink in its ancestry has last reported. It is zero for one that has stopped reporting.
	Sinks map[string]time.Time
	// Files calls back with each data file that has rows, until that gives an error. It may be called once.
	Files func(ctx context.Context, each func(File) error) error
	// IsKnown may be set before that, to say of which files no statistics are needed.
	IsKnown func(File) bool
	// Close must be called, whether or not Files was.
	Close func()
}

// A File is a data file of a snapshot. Its deletes have no versions.
type File struct {
	Name string
	Size int64
	piece.TableFile
	// Partition is named as a Hive folder would be.
	Partition string
	// Added is higher for a file that came later: Iceberg's sequence number, or the time of writing in Delta's log.
	Added int64
	// Commit is the same for the files of one commit. It is zero for those in a Delta table's checkpoint.
	Commit int64

	stats     []piece.Stats
	readStats func(*File) // in the child
}

// Stats are of all the rows that the file has. Deleting some leaves them true of the rest. They are
// decoded only when asked for, since most files of a snapshot are known from the one before.
func (f File) Stats() (stats []piece.Stats) {
	defer func() { _ = recover() }() // as in survive; without statistics the file is only never skipped
	if f.readStats != nil {
		f.readStats(&f)
	}
	return f.stats
}

// bytesPerRow is a guess for a file whose rows were not counted. It only sizes tasks and plans.
const bytesPerRow = 32

// EstimatedRows is the number that the file's Stats go with.
func (f File) EstimatedRows() int64 {
	if f.Rows < 0 {
		return 1 + f.Size/bytesPerRow
	}
	return f.Rows
}

// A decoder does a Reader's work, in the child process.
type decoder struct {
	outside     outside
	dir         string
	trustNewest bool
	writerZone  string
}

// outside is what a decoder has its node do.
type outside interface {
	Entries(ctx context.Context, folder, after string) ([]origin.Entry, error)
	Stat(ctx context.Context, name string) (origin.File, error)
	LoadTable(ctx context.Context, location string) ([]byte, error)
	// Copy writes a file to a local path, and stops after so many bytes.
	Copy(ctx context.Context, name, to string, most int64) (piece.File, error)
	Transcribe(ctx context.Context, from string, file piece.File, to string, columns []string) (piece.Hash, error)
}

func (r decoder) open(ctx context.Context, format origin.Format, location string) (s *Snapshot, err error) {
	defer survive("the log of "+location, &err)
	switch format {
	case origin.Delta:
		s, err = r.openDelta(ctx, location)
	case origin.Iceberg:
		s, err = r.openIceberg(ctx, location)
	default:
		err = unimplemented(location, "the format "+string(format), "")
	}
	if err != nil {
		return nil, err
	}
	files := s.Files
	s.Files = func(ctx context.Context, each func(File) error) (err error) {
		defer survive("the log of "+location, &err)
		kept, surplus := listingAllowance(), surplusAllowance()
		return files(ctx, func(f File) error {
			if err := cmp.Or(kept.spend(location, f.weight()), surplus.spend(location, f.weight()-usualFile)); err != nil {
				return err
			}
			return each(f)
		})
	}
	return s, nil
}

func unimplemented(location, feature, remedy string) error {
	if remedy != "" {
		remedy = "; " + remedy
	}
	return fmt.Errorf("%s %w: it uses %s, which braid does not implement%s", location, origin.ErrRefused, feature, remedy)
}

// nameOf turns a URI, whose escapes have been undone, into the name that package origin has for the file.
func nameOf(location, uri string) (string, error) {
	scheme, rest, found := strings.Cut(uri, ":")
	switch {
	case !found || strings.Contains(scheme, "/") || origin.InStore(uri):
		rest = uri
	case scheme != "file" || strings.HasPrefix(rest, "//") && !strings.HasPrefix(rest, "///"):
		return "", unimplemented(location, "a file system other than S3, GCS, Azure or a mounted one ("+uri+")", "")
	}
	name, err := origin.Clean(rest)
	if err != nil {
		return "", unimplemented(location, "a relative path ("+uri+")", "")
	}
	return name, nil
}

func newSchema(location string, byID bool, fields []piece.Field) (*piece.Schema, error) {
	if depthOf(fields) > mostNesting {
		return nil, tooDeep(location)
	}
	return &piece.Schema{Version: piece.Name(byID, fields), ByID: byID, Fields: fields}, checkFields(location, "the table", fields)
}

// checkFields refuses what DuckDB has no type for.
func checkFields(location, within string, fields []piece.Field) error {
	if len(fields) == 0 {
		return unimplemented(location, "a struct without fields ("+within+")", "")
	}
	seen := map[string]bool{}
	for _, f := range fields {
		if seen[strings.ToLower(f.Name)] {
			return unimplemented(location, fmt.Sprintf("names that differ only in case (%q in %s)", f.Name, within), "rename one")
		}
		if decimalType.MatchString(f.Type) && !isDecimal(f.Type) {
			return unimplemented(location, fmt.Sprintf("the type %.40s (in %q)", f.Type, f.Name), "")
		}
		if seen[strings.ToLower(f.Name)] = true; f.Type == piece.StructField || len(f.Fields) > 0 {
			if err := checkFields(location, f.Name, f.Fields); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDecimal says whether DuckDB has a DECIMAL of that width and scale.
func isDecimal(typ string) bool {
	const mostDigits = 38
	digits := decimalType.FindStringSubmatch(typ)
	width, _ := strconv.Atoi(digits[1]) // too many digits give the greatest int
	scale, _ := strconv.Atoi(digits[2])
	return 1 <= width && width <= mostDigits && scale <= width
}
