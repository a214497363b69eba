package slicing

import (
	"fmt"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// CopyRecipe is the recipe of a table's copy, whose Map changes nothing. It needs no terms, since each reader applies its own whole filter.
func CopyRecipe(table string, c piece.Copy, release string) Recipe {
	side := piece.Side{Scan: &piece.Scan{Table: table, Columns: c.Columns}, Key: []piece.KeyTerm{{Expr: "copied0"}}}
	items := make([]string, len(c.Columns))
	for i, column := range c.Columns {
		name := fmt.Sprint("copied", i)
		side.Columns = append(side.Columns, piece.Column{Name: name, Type: column.Type})
		items[i] = sqltext.Name(column.Name) + " AS " + name
	}
	side.Map = "SELECT " + strings.Join(items, ", ") + " FROM input"
	stage := piece.Stage{Title: "copy " + table, Sides: []piece.Side{side}, Reduce: combining(side), Columns: partColumns(side), Yield: 1}
	stage.ID = NameOf(stage, release)
	return Recipe{ID: stage.ID, Table: table, Stage: stage}
}
