package slicing

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// CopyOf describes a table's copy by a key, or says in a user's words why there can be none.
// It has every column that may leave its region and that Parquet holds exactly.
func CopyOf(columns []piece.Column, key string, regions piece.Regions) (c piece.Copy, why string) {
	at := slices.IndexFunc(columns, func(column piece.Column) bool { return sqltext.SameName(column.Name, key) })
	switch {
	case at < 0:
		return c, fmt.Sprintf("it has no column %s", key)
	case regions.Of(key).Restricts():
		return c, regions.Of(key).String()
	case !survivesParquet(columns[at].Type):
		return c, fmt.Sprintf("%s is of type %s, which Parquet may not hold exactly", key, columns[at].Type)
	}
	for _, column := range slices.Concat(columns[at:at+1], columns[:at], columns[at+1:]) {
		if survivesParquet(column.Type) && !regions.Of(column.Name).Restricts() {
			c.Columns = append(c.Columns, piece.Column{Name: column.Name, Type: column.Type})
		}
	}
	return c, ""
}
