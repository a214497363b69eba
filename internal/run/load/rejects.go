package load

// This file keeps a bad line, or a bad file, from costing more than itself. See journal/rejected-lines.md.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

func (l chooser) refuseReservedNames() error {
	for _, c := range piece.RejectColumns() {
		if indexOf(l.Columns, c.Name) >= 0 {
			return misfit("%s: braid keeps the name %q for rejected lines; rename that column", l.fileWith(c.Name), c.Name)
		}
	}
	return nil
}

// withRejectColumns adds them whether or not a line is bad, so that the first bad one changes no column and can be confirmed at a dark site.
func (l chooser) withRejectColumns(c Choice) (Choice, error) {
	if !l.Text.Quarantines() {
		return c, nil
	} else if len(l.Schemas)+len(l.Has) == 0 {
		return c, misfit("every line of these files is bad, so they show no column of table %s; leave out --on-error to see why", l.Table)
	}
	c.Columns, c.Declared = slices.Concat(c.Columns, piece.RejectColumns()), append(c.Declared, piece.RejectedLine, piece.RejectedDetail)
	return c, nil
}

func rejectedIn(split *api.Split) int64 {
	if i := slices.IndexFunc(split.Stats, func(s *api.ColumnStats) bool { return s.Column == piece.RejectedLine }); i >= 0 {
		return split.Rows - split.Stats[i].Nulls
	}
	return 0
}

// withCounts adds to a map, which may be nil.
func withCounts(counts, more map[string]int64) map[string]int64 {
	if counts == nil {
		return more
	}
	maps.Copy(counts, more)
	return counts
}

var hasLineNumber = regexp.MustCompile(`: line \d+: `)

// HowToReject is a further remedy for an error that names a line, or else is empty.
func HowToReject(err error, text textfile.Options) string {
	if text.Quarantines() || !hasLineNumber.MatchString(err.Error()) {
		return ""
	}
	return "\nIf only a few rows are bad, --on-error quarantine sets them aside and reads the rest"
}

// Blamed gives the place of the path that an error names first, or -1. Errors come as text from DuckDB, from other nodes and from the ledger.
func Blamed(err error, paths []string) int {
	text, blamed, at := err.Error(), -1, 0
	for i, path := range paths {
		if j := strings.Index(text, path); j >= 0 && (blamed < 0 || j < at || j == at && len(path) > len(paths[blamed])) {
			blamed, at = i, j
		}
	}
	return blamed
}

// mostBadPartitions ends the search for sound ones, which takes a try for each bad one. So many are more likely a wrong flag.
const mostBadPartitions = 8

// A Held is the error of a command that has loaded all but the partitions of some bad files.
type Held struct {
	error
	// Paths are those of the files in these partitions.
	Paths []string
}

func (h Held) Unwrap() error { return h.error }

// A badFile is the failure of a run for one file's own sake, in a partition.
type badFile struct {
	error
	partition string
	// paths are those of the partition's files, and hasOthers says that the run has found more.
	paths     []string
	hasOthers bool
}

func (b badFile) Unwrap() error { return b.error }

// blame makes a badFile of an error if the other partitions may be loaded without that file's. A replacement is all or nothing.
// So is a table's first load, since some of its files would fix the types, and a flag that the others need would refuse those.
func (c *command) blame(err error, sources []*source) error {
	var paths []string
	for _, s := range sources {
		paths = append(paths, s.path)
	}
	i, isBad := Blamed(err, paths), kernel.ClassOf(err) == kernel.Input || errors.As(err, new(undecodable))
	if !isBad || i < 0 || sources[i].partition == "" || c.Replace || c.beginsTable {
		return err
	}
	bad := badFile{error: err, partition: sources[i].partition}
	for _, s := range sources {
		if s.partition == bad.partition {
			bad.paths = append(bad.paths, s.path)
		}
	}
	bad.hasOthers = len(bad.paths) < len(sources)
	return bad
}

var errNewTable = errors.New("the table has no columns yet")

// Files loads files at the client's site: all that are new, or none but for a Held. Those that the site's nodes do not
// convert, it does, as many at once as the pool has slots. What it has healed is in the result even with an error.
//
// After a bad file it runs again without that file's partition, or a folder that is loaded every night would bring no later day.
// The first run has failed as any other and owes all its files, and a later one pays only for those that it loads.
func Files(ctx context.Context, c *client.Client, pool *kernel.Pool, spec Spec) (Progress, error) {
	done, first := loadAll(ctx, c, pool, spec)
	failures, held := []error{first}, []string(nil)
	for err := first; err != nil; {
		bad, isBad := errors.AsType[badFile](err)
		if !isBad || len(spec.without) == mostBadPartitions {
			return done, first
		} else if len(spec.without) > 0 {
			failures = append(failures, bad)
		}
		if spec.without, held = append(spec.without, bad.partition), append(held, bad.paths...); !bad.hasOthers {
			break
		}
		var more Progress
		if more, err = loadAll(ctx, c, pool, spec); more.Files > 0 {
			failures = append(failures, fmt.Errorf("the files of the other partitions are in table %s: %d, with %d rows, as %s", spec.Table, more.Files, more.Rows, more.Load))
		}
		more.HealedFiles, more.HealedRows = more.HealedFiles+done.HealedFiles, more.HealedRows+done.HealedRows
		done = more
	}
	if first == nil {
		return done, nil
	}
	return done, Held{errors.Join(failures...), held}
}
