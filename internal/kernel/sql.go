package kernel

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

func cast(expr, typ string) string { return "CAST(" + expr + " AS " + typ + ")" }

// join writes something for each item, with commas between.
func join[T any](items []T, write func(int, T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = write(i, item)
	}
	return strings.Join(texts, ", ")
}

// named selects c0, c1, ... of a relation under the columns' names and types.
func named(columns []piece.Column, relation string) string {
	return "SELECT " + join(columns, func(i int, c piece.Column) string {
		return cast(fmt.Sprint("c", i), c.Type) + " AS " + sqltext.Name(c.Name)
	}) + " FROM " + relation
}

// shaped gives a query's columns, by position, the declared names and types.
func shaped(columns []piece.Column, query string) string {
	positions := join(columns, func(i int, _ piece.Column) string { return fmt.Sprint("c", i) })
	return named(columns, fmt.Sprintf("(%s\n) AS shaped(%s)", query, positions))
}

// noRows is a query with the columns and nothing in them.
func noRows(columns []piece.Column) string {
	return shaped(columns, "SELECT "+join(columns, func(int, piece.Column) string { return "NULL" })+" WHERE false")
}

// readParquet reads files as the columns. Each file is cast by itself, so a
// value never depends on which other files are read with it. Most writers leave NaN out of
// a row group's bounds, and DuckDB, which sorts it above all numbers, must be told not to skip by those.
func readParquet(paths []string, columns []piece.Column) string {
	if len(paths) == 0 {
		return noRows(columns)
	}
	schema := join(columns, func(_ int, c piece.Column) string {
		return fmt.Sprintf("%s: {name: %[1]s, type: %s, default_value: NULL}", sqltext.Quote(c.Name), sqltext.Quote(c.Type))
	})
	return fmt.Sprintf("FROM read_parquet(%s, hive_partitioning = false, can_have_nan = true, schema = MAP {%s})", sqltext.List(paths), schema)
}

// described reads the rows that DESCRIBE gives.
func described(rows [][]string, err error) (columns []piece.Column, _ error) {
	for _, row := range rows {
		columns = append(columns, piece.Column{Name: row[0], Type: row[1]})
	}
	return columns, err
}

// find matches a name in any case, but prefers the column that DuckDB would take, which tells É from é.
func find(columns []piece.Column, name string) int {
	if i := slices.IndexFunc(columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, name) }); i >= 0 {
		return i
	}
	return slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) })
}
