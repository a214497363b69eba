package kernel

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/kernel/duck"
	"braid/internal/piece"
)

// unknownType is the type of a column that has held no value.
const unknownType = `"NULL"`

// Infer gives the columns that DuckDB would, reading the sources together by
// name, with their partitions' columns. One that holds no value has the type
// "NULL", so that it clashes with nothing. Errors name the file and the remedy.
func (p *Pool) Infer(ctx context.Context, sources []Source) ([]piece.Column, error) {
	// JSON is quick to sniff, and its files must be seen together: see witness.
	isJSON := func(s Source) bool { return readerOf(s.Path) == jsonReader }
	lots := slices.Collect(slices.Chunk(slices.DeleteFunc(slices.Clone(sources), isJSON), FilesAtOnce))
	if json := slices.DeleteFunc(slices.Clone(sources), func(s Source) bool { return !isJSON(s) }); len(json) > 0 {
		at := len(lots)
		if isJSON(sources[0]) { // the first file's columns come first
			at = 0
		}
		lots = slices.Insert(lots, at, json)
	}
	all := inference{Sources: sources, Found: make([][]piece.Column, len(lots))}
	group, each := errgroup.WithContext(ctx)
	for i, lot := range lots {
		group.Go(func() error {
			rep, err := p.ask(each, request{Sniff: lot}, nil)
			if err == nil {
				all.Found[i] = rep.Columns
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

// An inference has the columns that were found, in each lot of sources.
type inference struct {
	Sources []Source
	Found   [][]piece.Column
}

// A clerk works on the user's own files. It runs no SQL of a job's, so its
// instance is not locked.
type clerk struct {
	db  *duck.DB
	dir string
	// atOnce is how many text files DuckDB may open together. It keeps 32 MiB for
	// each that it has sniffed, however small.
	atOnce int
}

// handfuls cuts a batch into those that DuckDB can read together.
func (c clerk) handfuls(b batch) (all []batch) {
	if b.reader == parquetReader {
		return []batch{b}
	}
	for paths := range slices.Chunk(b.paths, c.atOnce) {
		all = append(all, batch{b.reader, paths})
	}
	return all
}

func (w *worker) withClerk(use func(clerk) error) (err error) {
	if w.unlocked == nil {
		if w.unlocked, err = duck.Open(w.settings(filepath.Join(w.dir, "clerk-spill"))); err != nil {
			return errorf(Crash, "%v", err)
		}
	}
	c := clerk{w.unlocked, filepath.Join(w.dir, "clerk"), int(min(max(duckMemory(w.memory)/(96<<20), 1), 16))}
	defer os.RemoveAll(c.dir)
	return use(c)
}

func (c clerk) describe(query string) (columns []piece.Column, err error) {
	rows, err := c.db.Script("DESCRIBE " + query)
	for _, row := range rows {
		columns = append(columns, piece.Column{Name: row[0], Type: row[1]})
	}
	return columns, err
}

func (c clerk) sniff(sources []Source) ([]piece.Column, error) {
	all, err := batches(sources)
	if err != nil {
		return nil, err
	}
	var columns []piece.Column
	for _, b := range all {
		var witnesses []string
		var shown []piece.Column
		for _, some := range c.handfuls(b) {
			if b.reader != jsonReader || len(witnesses) > c.atOnce {
				if columns, err = c.unite(columns, shown); err != nil {
					return nil, err
				}
				witnesses, shown = nil, nil
			}
			if witnesses, shown, err = c.witness(witnesses, shown, some); err != nil {
				return nil, blame(some.paths, err, func(path string) error {
					_, err := c.inferBatch(batch{b.reader, []string{path}})
					return err
				})
			}
		}
		if columns, err = c.unite(columns, shown); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func (c clerk) infer(all *inference) (columns []piece.Column, err error) {
	for _, found := range all.Found {
		if columns, err = c.unite(columns, found); err != nil {
			return nil, err
		}
	}
	if columns == nil {
		return nil, nil
	}
	return c.addPartitions(columns, all.Sources)
}

func (c clerk) unite(a, b []piece.Column) ([]piece.Column, error) {
	switch {
	case a == nil:
		return b, nil
	case b == nil, slices.Equal(a, b):
		return a, nil
	}
	return c.describe("(" + noRows(a) + ") UNION ALL BY NAME (" + noRows(b) + ")")
}

// witness gives the columns of some more files together with the witnesses,
// which have shown the columns so far. JSON's types unite by rules that only its
// reader knows, so the few files that changed them are read again with the rest.
func (c clerk) witness(witnesses []string, shown []piece.Column, more batch) ([]string, []piece.Column, error) {
	all, err := c.inferBatch(batch{more.reader, slices.Concat(witnesses, more.paths)})
	for _, path := range more.paths {
		if err != nil || more.reader != jsonReader || slices.Equal(shown, all) {
			break
		}
		var with []piece.Column
		if with, err = c.inferBatch(batch{jsonReader, append(slices.Clip(witnesses), path)}); !slices.Equal(with, shown) {
			witnesses, shown = append(witnesses, path), with
		}
	}
	return witnesses, all, err
}

func (c clerk) inferBatch(b batch) ([]piece.Column, error) {
	columns, err := c.describe(b.query(""))
	switch {
	case err != nil:
		return nil, err
	case b.reader == csvReader:
		return c.markEmpty(b, columns)
	case b.reader == jsonReader && len(columns) == 1 && columns[0].Name == "json": // as DuckDB describes a file without lines
		if rows, err := c.db.Script(b.query("") + " LIMIT 1"); len(rows) == 0 {
			return nil, err
		}
	}
	return columns, nil
}

// markEmpty finds the CSV columns that DuckDB calls text for want of any value.
// Real text mostly shows in the first rows.
func (c clerk) markEmpty(b batch, columns []piece.Column) ([]piece.Column, error) {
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
		seen, err := c.db.Script("SELECT DISTINCT lower(name) FROM (UNPIVOT (SELECT nullif(count(COLUMNS(*)), 0) FROM (" + rows + ")) ON COLUMNS(*))")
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
	added, err := c.describe(query)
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
