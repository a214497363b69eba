package kernel

// This file reads a Parquet file whose columns DuckDB would not find under the table's names. It would fill those with NULL.
// That is so where a name differs in the case of a letter outside ASCII, and where DuckDB has made a name up, as it does
// for one that is empty or is there twice.

import (
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/sqltext"
)

// foundByName reports whether readParquet finds each of a file's own columns, given the names that it has stored.
// It refuses a file in which two have one place.
func (v converter) foundByName(path string, own []piece.Column, stored []string) (bool, error) {
	found := len(stored) == len(own)
	for i, c := range own {
		j := placeOf(v.Columns, c.Name)
		if first := find(own, c.Name); first != i && j == placeOf(v.Columns, own[first].Name) {
			return false, errorf(Input, "%s: the columns %q and %q have one name, since case does not count in SQL; rename one of them", path, own[first].Name, c.Name)
		}
		found = found && stored[i] == c.Name && (j < 0 || sqltext.SameName(c.Name, v.Columns[j].Name))
	}
	return found, nil
}

// placeOf is find among columns that may have both é and É, which DuckDB tells apart.
func placeOf(columns []piece.Column, name string) int {
	if i := slices.IndexFunc(columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, name) }); i >= 0 {
		return i
	}
	return find(columns, name)
}

// readParquetFiles has queries for the kept columns of some Parquet files, which give their rows in order.
func (v converter) readParquetFiles(paths []string, kept []piece.Column) (queries []string) {
	for len(paths) > 0 {
		n := slices.IndexFunc(paths, func(path string) bool { return v.respelled[path] != nil })
		if n < 0 {
			n = len(paths)
		}
		if n == 0 {
			queries, paths = append(queries, v.readRespelled(paths[0], kept)), paths[1:]
		} else {
			queries, paths = append(queries, readFixed(literally(paths[:n]), kept, v.fixed)), paths[n:]
		}
	}
	return queries
}

// readRespelled reads a file by the names that DuckDB gives its columns.
func (v converter) readRespelled(path string, kept []piece.Column) string {
	own := v.respelled[path]
	return "SELECT " + join(kept, func(_ int, c piece.Column) string {
		value := "NULL"
		if folder, inFolder := v.fixed[strings.ToLower(c.Name)]; inFolder {
			value = folder
		} else if i := slices.IndexFunc(own, func(o piece.Column) bool { return placeOf(v.Columns, o.Name) == placeOf(v.Columns, c.Name) }); i >= 0 {
			value = sqltext.Name(own[i].Name)
		}
		return cast(value, c.Type)
	}) + " " + ownRows(path)
}

// spelledAs gives some columns the names that they have among others.
func spelledAs(columns, others []piece.Column) []piece.Column {
	spelled := slices.Clone(columns)
	for i, c := range columns {
		if j := find(others, c.Name); j >= 0 && find(columns, c.Name) == i {
			spelled[i].Name = others[j].Name
		}
	}
	return spelled
}
