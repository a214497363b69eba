package kernel

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/sqltext"
	"braid/internal/textfile"
)

// A Source is a user's file of Parquet, CSV or JSON lines, told by its name.
type Source struct {
	Path      string
	Partition string // such as "day=2027-01-04/region=eu", or empty
}

// parquet stands beside the formats of text files.
const parquet textfile.Format = "Parquet"

func formatOf(path string) textfile.Format {
	if strings.EqualFold(filepath.Ext(path), ".parquet") {
		return parquet
	}
	return textfile.FormatOf(path)
}

// Loadable reports whether a file's name is that of a Source.
func Loadable(path string) bool { return formatOf(path) != "" }

// A batch is files of one format.
type batch struct {
	format textfile.Format
	paths  []string
	bytes  int64
}

// batches divides sources by format, in order of first appearance.
func batches(sources []Source) (all []batch, err error) {
	for _, source := range sources {
		info, err := os.Stat(source.Path)
		format := formatOf(source.Path)
		switch {
		case err != nil:
			return nil, errorf(Input, "%v", err)
		case format == "":
			return nil, errorf(Input, "%s: unknown format; name it .parquet, .csv or .jsonl (the last two also with .gz or .zst)", source.Path)
		}
		i := slices.IndexFunc(all, func(b batch) bool { return b.format == format })
		if i < 0 {
			i, all = len(all), append(all, batch{format: format})
		}
		all[i].paths, all[i].bytes = append(all[i].paths, source.Path), all[i].bytes+info.Size()
	}
	return all, nil
}

var globbing = regexp.MustCompile(`[*?\[]`)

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

// advice is where DuckDB's messages turn to options that braid does not have.
var advice = regexp.MustCompile(`(?s)\s*(\n\s*\n|\nPossible|\nTry |\. Try ).*`)

// blame finds the file that made DuckDB fail on some files, by trying each alone.
func blame(paths []string, err error, try func(path string) error) error {
	if _, fromDuckDB := errors.AsType[duck.Error](err); !fromDuckDB {
		return err
	}
	if class := classify(err).Class; class != Query && class != Input {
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
