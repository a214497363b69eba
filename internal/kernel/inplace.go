package kernel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/sqltext"
)

// A Plain is a user's own Parquet file, read as it is.
type Plain struct {
	Path string
	// Fixed stands in for the partition's columns, which the file need not hold. It is from Survey.
	Fixed map[string]string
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
	if err = v.checkParquet(path); err == nil {
		split, err = c.measure(path, v.Columns, v.fixed)
	}
	if err != nil {
		return nil, blame([]string{path}, err, nil)
	}
	split.Fixed = v.fixed
	return []Converted{split}, nil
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
func (e *engine) scan(t *Task, columns []piece.Column) (string, error) {
	splits, err := e.admit(t.Inputs)
	nulls := map[string]string{}
	for _, column := range t.Hidden {
		nulls[column] = "NULL"
	}
	if len(t.Plain) == 0 || err != nil {
		return readFixed(splits, columns, nulls), err
	}
	var reads, alike []string
	if len(splits) > 0 {
		reads = append(reads, readFixed(splits, columns, nulls))
	}
	for i, file := range t.Plain {
		if alike = append(alike, file.Path); i+1 < len(t.Plain) && maps.Equal(file.Fixed, t.Plain[i+1].Fixed) {
			continue
		}
		cells, err := e.admit(alike)
		if err != nil {
			return "", err
		}
		reads, alike = append(reads, readFixed(cells, columns, file.Fixed)), nil
	}
	return strings.Join(reads, " UNION ALL "), nil
}
