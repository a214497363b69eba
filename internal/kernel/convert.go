package kernel

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"braid/internal/piece"
	"braid/internal/sqltext"
)

const (
	// A split of about half a million rows is one short task. Its row groups let
	// a filter skip most of it.
	splitRowGroups = 8
	splitOptions   = "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2, ROW_GROUP_SIZE 63488, FILENAME_PATTERN '{i}'"
	maxSplitBytes  = 128 << 20
)

// A Conversion turns some sources of one partition into splits.
type Conversion struct {
	Sources []Source
	// Columns are the table's. They must include the sources', in types as wide.
	Columns []piece.Column
	Dir     string // an empty folder for the splits
}

// A Converted is one split, not yet named by its hash.
type Converted struct {
	Path  string
	Rows  int64
	Stats []piece.Stats
	Fixed map[string]string // from Survey, for a Plain
}

// Convert gathers small sources and cuts large ones, keeping the order of rows.
// No split is empty. Errors name the file, the line or column, and the remedy.
func (p *Pool) Convert(ctx context.Context, conversion Conversion) ([]Converted, error) {
	rep, err := p.ask(ctx, request{Convert: &conversion}, nil)
	if err != nil {
		return nil, err
	}
	return rep.Splits, nil
}

func (c clerk) convert(v *Conversion) (splits []Converted, err error) {
	if err := checkTypes(v.Columns); err != nil {
		return nil, err
	}
	all, err := batches(v.Sources)
	if err != nil || len(all) == 0 {
		return nil, err
	}
	fixed, err := c.partitionValues(v.Sources)
	if err != nil {
		return nil, err
	}
	// A split may lack a column, and so one without values is left out.
	columns := slices.DeleteFunc(slices.Clone(v.Columns), func(c piece.Column) bool { return c.Type == unknownType })
	if len(columns) == 0 {
		columns = v.Columns
	}
	var handfuls []batch
	for _, b := range all {
		handfuls = append(handfuls, c.handfuls(b)...)
	}
	rows, dir := handfuls[0], filepath.Join(v.Dir, "splits")
	if len(handfuls) > 1 {
		if rows, err = c.gather(handfuls, columns, fixed); err != nil {
			return nil, err
		}
	}
	if err := c.writeOrBlame(rows, columns, fixed, dir); err != nil {
		return nil, err
	}
	return c.measureAll(dir, columns)
}

// gather converts each handful by itself, and gives the results as one batch.
func (c clerk) gather(handfuls []batch, columns []piece.Column, fixed map[string]string) (batch, error) {
	all := batch{reader: parquetReader}
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return all, err
	}
	for i, b := range handfuls {
		dir := filepath.Join(c.dir, strconv.Itoa(i))
		if err := c.writeOrBlame(b, columns, fixed, dir); err != nil {
			return all, err
		}
		paths, err := splitsIn(dir)
		if err != nil {
			return all, err
		}
		all.paths = append(all.paths, paths...)
	}
	return all, nil
}

func (c clerk) writeOrBlame(b batch, columns []piece.Column, fixed map[string]string, dir string) error {
	if err := c.writeSplits(b, columns, fixed, dir); err != nil {
		return blame(b.paths, err, func(path string) error { return c.writeSplits(batch{b.reader, []string{path}}, columns, fixed, dir) })
	}
	return nil
}

func (c clerk) writeSplits(b batch, columns []piece.Column, fixed map[string]string, dir string) error {
	rows, present, err := c.read(b, slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool { return fixed[strings.ToLower(c.Name)] != "" }))
	if err != nil {
		return err
	}
	query := "SELECT " + join(columns, func(_ int, column piece.Column) string {
		value := "NULL"
		if find(present, column.Name) >= 0 {
			value = sqltext.Name(column.Name)
		}
		return cast(cmp.Or(fixed[strings.ToLower(column.Name)], value), column.Type)
	}) + " FROM (" + rows + ")"
	return exactly(columns, func(stored []piece.Column) error {
		write := func(limit string) error {
			if err := os.RemoveAll(dir); err != nil {
				return err
			}
			return c.db.Exec(fmt.Sprintf("COPY (%s) TO %s (%s, %s)", shaped(stored, query), sqltext.Quote(dir), splitOptions, limit))
		}
		// DuckDB takes one limit at a time, and few rows are so wide as to need the second.
		if err := write(fmt.Sprint("ROW_GROUPS_PER_FILE ", splitRowGroups)); err != nil || largestFile(dir) <= maxSplitBytes {
			return err
		}
		return write(fmt.Sprint("FILE_SIZE_BYTES ", maxSplitBytes/2))
	})
}

func largestFile(dir string) (size int64) {
	entries, _ := os.ReadDir(dir) // measureAll reports what cannot be read
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size = max(size, info.Size())
		}
	}
	return size
}

// read is a query for a batch's rows, and its columns. Text is parsed straight
// into the table's types where those are not what it looks like.
func (c clerk) read(b batch, columns []piece.Column) (query string, present []piece.Column, err error) {
	if b.reader == parquetReader && len(columns) > 0 {
		return readParquet(literally(b.paths), columns), columns, nil
	}
	if present, err = c.describe(b.query("")); err != nil {
		return "", nil, err
	}
	var differing []piece.Column
	for i, column := range present {
		j := find(columns, column.Name)
		if j < 0 || column.Type == columns[j].Type || column.Type == unknownType {
			continue
		}
		// Given types, the JSON reader stops detecting how dates are written. A cast loses only text.
		if b.reader == csvReader || strings.Contains(columns[j].Type, "VARCHAR") || strings.Contains(columns[j].Type, "JSON") {
			present[i].Type = columns[j].Type
			differing = append(differing, present[i])
		}
	}
	spell := func(_ int, c piece.Column) string { return sqltext.Quote(c.Name) + ": " + sqltext.Quote(c.Type) }
	switch {
	case len(differing) == 0:
		return b.query(""), present, nil
	case b.reader == csvReader:
		return b.query(", types = {" + join(differing, spell) + "}"), present, nil
	}
	return b.query(", auto_detect = true, columns = {" + join(present, spell) + "}"), present, nil
}

// splitsIn lists what writeSplits wrote, in the order of the rows.
func splitsIn(dir string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for i := range entries {
		paths = append(paths, filepath.Join(dir, fmt.Sprint(i, ".parquet")))
	}
	return paths, err
}
