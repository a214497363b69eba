package kernel

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"braid/internal/sqltext"
)

// A Source is a user's file of Parquet, CSV or JSON lines, told by its name.
type Source struct {
	Path      string
	Partition string // such as "day=2027-01-04/region=eu", or empty
}

type reader string

const (
	parquetReader reader = "read_parquet"
	csvReader     reader = "read_csv"
	jsonReader    reader = "read_json"
)

func readerOf(path string) reader {
	switch filepath.Ext(strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(path), ".gz"), ".zst")) {
	case ".parquet":
		return parquetReader
	case ".csv", ".tsv":
		return csvReader
	case ".jsonl", ".ndjson", ".json":
		return jsonReader
	}
	return ""
}

// Loadable reports whether a file's name is that of a Source.
func Loadable(path string) bool { return readerOf(path) != "" }

// A batch is files of one format.
type batch struct {
	reader reader
	paths  []string
}

// batches divides sources by format, in order of first appearance. It leaves
// out empty text files, in which DuckDB would see a column.
func batches(sources []Source) (all []batch, err error) {
	for _, source := range sources {
		info, err := os.Stat(source.Path)
		r := readerOf(source.Path)
		switch {
		case err != nil:
			return nil, errorf(Input, "%v", err)
		case r == "":
			return nil, errorf(Input, "%s: unknown format; name it .parquet, .csv or .jsonl (the last two also with .gz or .zst)", source.Path)
		case info.Size() == 0 && r != parquetReader:
			continue
		}
		i := slices.IndexFunc(all, func(b batch) bool { return b.reader == r })
		if i < 0 {
			i, all = len(all), append(all, batch{reader: r})
		}
		all[i].paths = append(all[i].paths, source.Path)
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

func (b batch) query(options string) string {
	if b.reader == csvReader {
		options += ", header = true"
	}
	return fmt.Sprintf("FROM %s(%s, union_by_name = true, hive_partitioning = false%s)", b.reader, sqltext.List(literally(b.paths)), options)
}

// advice is where DuckDB's messages turn to options that braid does not have.
var advice = regexp.MustCompile(`(?s)\s*(\n\s*\n|\nPossible|\nTry |\. Try |\nThe search space).*`)

// blame finds the file that made a batch fail, by trying each alone.
func blame(paths []string, err error, try func(path string) error) error {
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
	what := strings.Join(strings.Fields(strings.ReplaceAll(advice.ReplaceAllString(err.Error(), ""), "\n", "; ")), " ")
	what = strings.Replace(what, " in line ", " near line ", 1) // DuckDB's count of JSON lines can be one too high
	return errorf(Input, "%s: %s; correct the file or leave it out, and load again", culprit, strings.TrimRight(what, ".;"))
}
