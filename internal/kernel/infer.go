package kernel

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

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
