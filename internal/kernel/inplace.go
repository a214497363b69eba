package kernel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// A Plain is a user's own Parquet file, read as it is.
type Plain struct {
	Path string
	// Fixed stands in for the partition's columns, which the file need not hold. It is from Survey.
	Fixed map[string]string
	// Table is set instead if it is a file of an Iceberg or Delta table.
	Table *TableFile
}

// Survey is Convert for one Parquet file that is to stay as it is. The file's
// own types must be no wider than the columns'.
func (p *Pool) Survey(ctx context.Context, conversion Conversion) (Converted, error) {
	rep, err := p.ask(ctx, request{Survey: &conversion}, nil)
	if err != nil {
		return Converted{}, err
	}
	return rep.Splits[0], nil
}

func (c clerk) survey(conversion *Conversion) ([]Converted, error) {
	v, err := c.converter(conversion)
	if err != nil {
		return nil, err
	}
	path := v.Sources[0].Path
	var split Converted
	var misleads bool
	if err = v.checkParquet(path); err == nil {
		misleads, err = footersOf(c.db).hasSignedBounds(literally([]string{path})[0])
	}
	if err == nil && (misleads || v.respelled[path] != nil) {
		return []Converted{{Respelled: true}}, nil
	} else if err == errNoRows {
		return []Converted{{}}, nil
	} else if err == nil {
		split, err = c.measure(path, v.Columns, v.fixed)
	}
	if err == nil {
		err = v.addWidenings(&split)
	}
	if err != nil {
		return nil, blame([]string{path}, err, nil)
	}
	split.Fixed = v.fixed
	return []Converted{split}, nil
}

// hasSignedBounds reports whether text or decimals have only Parquet's deprecated bounds. Old writers found those by comparing
// signed bytes, and DuckDB would skip rows by them. It takes the path as DuckDB should have it.
func (f *footers) hasSignedBounds(path string) (bool, error) {
	rows, err := f.ask(path, question{"1", "parquet_metadata",
		"type LIKE '%BYTE_ARRAY' AND (stats_min IS NOT NULL AND stats_min_value IS NULL OR stats_max IS NOT NULL AND stats_max_value IS NULL)"})
	return len(rows) > 0, err
}

// readFixed is readParquet with some columns' values given, by their names in lower case.
func readFixed(paths []string, columns []piece.Column, fixed map[string]string) string {
	var replaced []string
	stored := slices.Clone(columns)
	for i, c := range columns {
		if value, ok := fixed[strings.ToLower(c.Name)]; ok {
			replaced = append(replaced, cast(value, c.Type)+" AS "+sqltext.Name(c.Name))
			stored[i].Type = "VARCHAR" // whatever the file may have under that name casts to this
		}
	}
	if len(replaced) == 0 {
		return readParquet(paths, columns)
	}
	return fmt.Sprintf("FROM (SELECT * REPLACE (%s) %s)", strings.Join(replaced, ", "), readParquet(paths, stored))
}

// scan is a query for the rows of a task's splits and plain files.
func (e *engine) scan(t *Task, scan *piece.Scan) (string, error) {
	columns := scan.Columns
	splits, err := e.admit(t.Inputs)
	nulls := map[string]string{}
	for _, column := range t.Hidden {
		nulls[column] = "NULL"
	}
	if err != nil {
		return "", err
	}
	e.reads.begin(splits)
	var reads, alike []string
	if len(splits) > 0 || len(t.Plain) == 0 {
		rows, err := maskedFiles{e, splits, t.Masks, scan.Numbered}.read(columns, nulls)
		if err != nil {
			return "", err
		}
		reads = append(reads, rows)
	}
	ofTables, err := e.readTableFiles(t.Plain, columns)
	if err != nil {
		return "", err
	}
	plain := slices.DeleteFunc(slices.Clone(t.Plain), func(file Plain) bool { return file.Table != nil })
	cells, unzoned := make([]string, len(plain)), make([][]string, len(plain))
	for i, file := range plain {
		admitted, err := e.admit([]string{file.Path})
		if err != nil {
			return "", err
		}
		cells[i] = admitted[0]
		if unzoned[i], err = e.unzoned(cells[i], columns, file.Fixed); err != nil {
			return "", err
		}
	}
	for i, file := range plain {
		alike = append(alike, cells[i])
		if i+1 == len(plain) || !maps.Equal(file.Fixed, plain[i+1].Fixed) || !slices.Equal(unzoned[i], unzoned[i+1]) {
			reads, alike = append(reads, e.readPlain(alike, columns, file.Fixed, unzoned[i])), nil
		}
	}
	return strings.Join(append(reads, ofTables...), " UNION ALL "), nil
}

// readFields is readFixed for a query that may pick fields of a STRUCT.
//
// DuckDB 2.0 then reads only those fields, but finds them by their position in the table's type and not by name. In a file
// that lacks the column, or was written before the STRUCT gained a field, or has the fields in another order, it fails or
// gives another field's values. Such a column is put into a list and taken out again, which makes DuckDB read it whole,
// by name. Where every file has the table's very type, the quick way is right, and stays.
//
// A VARIANT is always read whole, since DuckDB would skip rows by wrong bounds of its fields.
func (e *engine) readFields(paths []string, columns []piece.Column, fixed map[string]string) string {
	return wholeWhereNeeded(e.db, readFixed(paths, columns, fixed), paths, columns)
}

func wholeWhereNeeded(db *duck.DB, rows string, paths []string, columns []piece.Column) string {
	alike := slices.DeleteFunc(slices.Clone(columns), func(c piece.Column) bool {
		return !strings.Contains(c.Type, "STRUCT(") || sqltext.Has(c.Type, "VARIANT")
	})
	var whole []string
	for _, c := range columns {
		if sqltext.Has(c.Type, "VARIANT") {
			whole = append(whole, readWhole(c))
		}
	}
	for i := 0; i < len(paths) && len(alike) > 0; i++ {
		own, _ := described(db.Script("DESCRIBE " + ownRows(paths[i]))) // if that fails, so will the query
		alike = slices.DeleteFunc(alike, func(c piece.Column) bool {
			j := find(own, c.Name)
			differs := j < 0 || own[j].Type != c.Type
			if differs {
				whole = append(whole, readWhole(c))
			}
			return differs
		})
	}
	if len(whole) == 0 {
		return rows
	}
	return fmt.Sprintf("FROM (SELECT * REPLACE (%s) %s)", strings.Join(whole, ", "), rows)
}

func readWhole(c piece.Column) string { return fmt.Sprintf("[%s][1] AS %[1]s", sqltext.Name(c.Name)) }
