package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/duck"
)

// A Source is a user's file. Package fileformat says which format it has.
type Source struct {
	Path      string
	Partition string // such as "day=2027-01-04/region=eu", or empty
	// A rejected line is recorded under Name, with LinesBefore added to its number, since Path may be a copy of a part of the file.
	Name        string
	LinesBefore int64
	// RejectedBefore counts the earlier lines that were rejected, and DoublesQuotes says that one showed how quotes are escaped.
	RejectedBefore int64
	DoublesQuotes  bool
}

// options adds what the earlier lines of its file have shown.
func (s Source) options(text textfile.Options) textfile.Options {
	if s.DoublesQuotes {
		text.Escape = cmp.Or(text.Escape, text.Quote, `"`)
	}
	return text
}

// formatOf names the file in its error.
func formatOf(path string, text textfile.Options) (fileformat.Format, error) {
	format, err := fileformat.Of(path, text.Format)
	if err != nil {
		return "", errorf(Input, "%v", err)
	}
	return format, nil
}

// A batch is files of one format.
type batch struct {
	format  fileformat.Format
	paths   []string
	sources []Source
	bytes   int64
}

// batches divides sources by format, in order of first appearance.
func batches(sources []Source, text textfile.Options) (all []batch, err error) {
	for _, source := range sources {
		info, err := os.Stat(source.Path)
		if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		format, err := formatOf(source.Path, text)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(all, func(b batch) bool { return b.format == format })
		if i < 0 {
			i, all = len(all), append(all, batch{format: format})
		}
		all[i].paths, all[i].sources, all[i].bytes = append(all[i].paths, source.Path), append(all[i].sources, source), all[i].bytes+info.Size()
	}
	return all, nil
}

var globbing = lazy.Regexp(`[*?\[]`)

// literally keeps DuckDB from taking paths for patterns or URLs.
func literally(paths []string) []string {
	plain := make([]string, len(paths))
	for i, path := range paths {
		if absolute, err := filepath.Abs(path); err == nil {
			path = absolute
		}
		plain[i] = globbing.ReplaceAllString(path, "[$0]")
	}
	return plain
}

// ownRows is a query for a Parquet file's rows, in the types that it has.
func ownRows(path string) string {
	return fmt.Sprintf("FROM read_parquet(%s, hive_partitioning = false)", sqltext.List(literally([]string{path})))
}

// advice is where DuckDB's messages turn to options that braid does not have, or to its stack.
var advice = lazy.Regexp(`(?s)\s*(\n\s*\n|\nPossible|\nThis error signals|\nStack Trace|\nTry |\. Try ).*`)

// blame finds the file that made DuckDB fail on some files, by trying each alone.
func blame(paths []string, err error, try func(path string) error) error {
	if _, fromDuckDB := errors.AsType[duck.Error](err); !fromDuckDB {
		return err
	}
	// DuckDB's reader fails an assertion on some odd values, and would at every try.
	if class := classify(err).Class; class != Query && class != Input && !strings.HasPrefix(err.Error(), "INTERNAL Error: ") {
		return err
	}
	culprit := paths[0]
	if len(paths) > 1 {
		culprit = fmt.Sprintf("%s and %d more files", paths[0], len(paths)-1)
		for _, path := range paths {
			if alone := try(path); alone != nil {
				culprit, err = path, alone
				break
			}
		}
	}
	if ClassOf(err) == Input { // it has the file's name already
		return err
	}
	what := strings.TrimPrefix(advice.ReplaceAllString(err.Error(), ""), "Invalid Input Error: ")
	what = strings.Join(strings.Fields(strings.ReplaceAll(what, "\n", "; ")), " ")
	return errorf(Input, "%s: %s; correct the file or leave it out, and load again", culprit, strings.TrimRight(what, ".;"))
}
