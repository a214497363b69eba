package load

// This file keeps a bad line, or a bad file, from costing more than itself. See journal/rejected-lines.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// An Original is the file of which a source is a copy, from some line on.
type Original struct {
	Path string `cbor:"1,keyasint"`
	// LinesBefore is what must be added to the number of a line of the copy.
	LinesBefore int64 `cbor:"2,keyasint,omitempty"`
}

func (s *source) trueName() string { return printable(cmp.Or(s.original.Path, s.path)) }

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

// errNewTable ends a load of some partitions that would fix a table's types without having seen the others.
var errNewTable = errors.New("the table has no columns yet")

// loadSoundPartitions is load, but goes on without the partitions of bad files, and then fails for those. A folder that is loaded
// every night would otherwise bring no later day until its bad file had been mended. A replacement is still all or nothing.
func (c *command) loadSoundPartitions(ctx context.Context, sources []*source, sofar Progress) (Progress, error) {
	var failures []error
	var held []string
	for len(sources) > 0 {
		done, err := sofar, firstUnreadable(sources)
		if err == nil {
			done.Skipped = len(sources)
			done, err = c.load(ctx, sources, done)
		}
		if err == nil && len(failures) == 0 {
			return done, nil
		} else if sofar.HealedFiles, sofar.HealedRows = done.HealedFiles, done.HealedRows; err == nil {
			sofar = done
			break
		}
		failures = append(failures, err)
		i := Blamed(err, pathsOf(sources))
		if isBad := kernel.ClassOf(err) == kernel.Input || errors.As(err, new(undecodable)); !isBad || i < 0 || c.Replace || len(failures) > mostBadPartitions {
			return sofar, failures[0]
		}
		bad := sources[i].partition
		c.leavesSome, sources = true, slices.DeleteFunc(slices.Clone(sources), func(s *source) bool {
			if s.partition == bad {
				held = append(held, s.path)
			}
			return s.partition == bad
		})
		if bad == "" || len(sources) == 0 && !c.extendsTable {
			return sofar, failures[0]
		}
	}
	if sofar.Files > 0 {
		failures = append(failures, fmt.Errorf("the other partitions' files are in table %s: %d, with %d rows, as %s", c.Table, sofar.Files, sofar.Rows, sofar.Load))
	}
	return sofar, Held{errors.Join(failures...), held}
}

func firstUnreadable(sources []*source) (err error) {
	for _, s := range sources {
		err = cmp.Or(err, s.unreadable)
	}
	return err
}

func pathsOf(sources []*source) (paths []string) {
	for _, s := range sources {
		paths = append(paths, s.path)
	}
	return paths
}
