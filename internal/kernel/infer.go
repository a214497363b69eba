package kernel

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/kernel/duck"
	"braid/internal/piece"
)

// unknownType is the type of a column that has held no value.
const unknownType = `"NULL"`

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
	return fmt.Sprintf("FROM %s(%s, union_by_name = true, hive_partitioning = false%s)", b.reader, duck.List(literally(b.paths)), options)
}

// Infer gives the columns that DuckDB would, reading the sources together by
// name, with their partitions' columns. One that holds no value has the type
// "NULL", so that it clashes with nothing. Errors name the file and the remedy.
func (p *Pool) Infer(ctx context.Context, sources []Source) ([]piece.Column, error) {
	lots := slices.Collect(slices.Chunk(sources, FilesAtOnce))
	all := inference{Sources: sources, Found: make([][][]piece.Column, len(lots))}
	group, each := errgroup.WithContext(ctx)
	for i, lot := range lots {
		group.Go(func() error {
			rep, err := p.ask(each, request{Sniff: lot}, nil)
			if err == nil {
				all.Found[i] = rep.Sniffed
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	rep, err := p.ask(ctx, request{Infer: &all}, nil)
	if err != nil {
		return nil, err
	}
	return rep.Columns, nil
}

// FilesAtOnce is about a second's work, however small the files: DuckDB guesses
// each one's form by itself.
const FilesAtOnce = 200

// An inference has the columns that were found, by lot of sources and by format.
type inference struct {
	Sources []Source
	Found   [][][]piece.Column
}

// A clerk works on the user's own files. It runs no SQL of a job's, so its
// instance is not locked.
type clerk struct {
	db  *duck.DB
	dir string
}

func (w *worker) withClerk(use func(clerk) error) (err error) {
	if w.unlocked == nil {
		if w.unlocked, err = duck.Open(w.settings(filepath.Join(w.dir, "clerk-spill"))); err != nil {
			return errorf(Crash, "%v", err)
		}
	}
	c := clerk{w.unlocked, filepath.Join(w.dir, "clerk")}
	defer os.RemoveAll(c.dir)
	return use(c)
}

// sniff gives the columns of the sources of each format.
func (c clerk) sniff(sources []Source) (found [][]piece.Column, err error) {
	all, err := batches(sources)
	if err != nil {
		return nil, err
	}
	for _, b := range all {
		columns, err := c.inferBatch(b)
		if err != nil {
			return nil, blame(b.paths, err, func(path string) error {
				_, err := c.inferBatch(batch{b.reader, []string{path}})
				return err
			})
		}
		found = append(found, columns)
	}
	return found, nil
}

func (c clerk) infer(all *inference) ([]piece.Column, error) {
	var queries []string
	for _, columns := range slices.Concat(all.Found...) {
		if query := "(" + noRows(columns) + ")"; !slices.Contains(queries, query) {
			queries = append(queries, query)
		}
	}
	if len(queries) == 0 {
		return nil, nil
	}
	columns, err := describe(c.db, strings.Join(queries, " UNION ALL BY NAME "))
	if err != nil {
		return nil, err
	}
	return c.addPartitions(columns, all.Sources)
}

func (c clerk) inferBatch(b batch) ([]piece.Column, error) {
	columns, err := describe(c.db, b.query(""))
	if err != nil || b.reader != csvReader {
		return columns, err
	}
	// DuckDB calls an empty CSV column text. Most text shows in the first rows.
	var empty []int
	for i, column := range columns {
		if column.Type == "VARCHAR" {
			empty = append(empty, i)
		}
	}
	for _, rows := range []string{batch{csvReader, b.paths[:1]}.query("") + " LIMIT 100", b.query("")} {
		if len(empty) == 0 {
			break
		}
		seen, err := c.db.Texts("SELECT DISTINCT lower(name) FROM (UNPIVOT (SELECT nullif(count(COLUMNS(*)), 0) FROM (" + rows + ")) ON COLUMNS(*))")
		if err != nil {
			return nil, err
		}
		empty = slices.DeleteFunc(empty, func(i int) bool { return slices.Contains(slices.Concat(seen...), strings.ToLower(columns[i].Name)) })
	}
	for _, i := range empty {
		columns[i].Type = unknownType
	}
	return columns, nil
}

// readPartitions is a query with a row for each partition. It reads made-up
// files in folders of those names, so that types and escapes are DuckDB's own.
func (c clerk) readPartitions(partitions []string, options string) (string, error) {
	var paths []string
	for _, partition := range partitions {
		if !filepath.IsLocal(partition) {
			return "", errorf(Input, "%q is no partition; keep all of a table's files in folders named column=value, or none", partition)
		}
		path := filepath.Join(c.dir, partition, "row.csv")
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return "", err
		}
		if err := os.WriteFile(path, []byte("1\n"), 0o600); err != nil {
			return "", err
		}
		paths = append(paths, path)
	}
	return fmt.Sprintf("SELECT * EXCLUDE (braid_row) FROM read_csv(%s, columns = {braid_row: 'INT'}, auto_detect = false, hive_partitioning = true%s)",
		duck.List(literally(paths)), options), nil
}

func (c clerk) addPartitions(columns []piece.Column, sources []Source) ([]piece.Column, error) {
	partitions := map[string]bool{}
	for _, source := range sources {
		partitions[source.Partition] = true
	}
	if len(partitions) == 1 && partitions[""] {
		return columns, nil
	}
	query, err := c.readPartitions(slices.Sorted(maps.Keys(partitions)), "")
	if err != nil {
		return nil, err
	}
	added, err := describe(c.db, query)
	if err != nil {
		return nil, errorf(Input, "%s; give every file's folders the same columns", strings.ReplaceAll(firstLine(err), c.dir+"/", ""))
	}
	for _, column := range added {
		if i := find(columns, column.Name); i >= 0 {
			columns[i].Type = column.Type
		} else {
			columns = append(columns, column)
		}
	}
	return columns, nil
}

func find(columns []piece.Column, name string) int {
	return slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) })
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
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
