// Package slicing says which sides of a stage can be computed ahead of time, and how the results are read.
//
// A side's Map may run on any division of its table's rows, and its Combine any number of times. So Combine(Map(rows)) over
// a fixed set of units can be published once, as a slice, and stand for those rows in every job whose side computes the same.
// A Recipe names that computation. Two sides that could give different rows must never have the same one, so a recipe is the
// hash of the very stage that the slice job runs. That stage begins as a copy of the real one, and loses only what is shown
// here not to matter. A field that is added to piece.Stage, Side or Scan is therefore in the recipe until someone takes it out.
//
// journal/slices-recipes.md has the reasons and the measurements.
package slicing

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A Recipe is all that decides what one side of a stage makes of a unit.
type Recipe struct {
	ID    piece.ID
	Table string
	// Needs has a bit for each of the real side's Scan.Terms that the recipe leaves out.
	// A slice may stand for a unit only if all the unit's rows meet all of those.
	Needs uint64
	// Stage is the whole plan of a slice job. Its keys have the same bytes as the real side's.
	// Recipes with one ID have the same Stage, but for its title and its guesses.
	Stage piece.Stage
}

// RecipeOf gives the recipe of a stage's side, or says in a user's words why that side can have no slice.
// Release names the versions of braid and DuckDB. Dated is the table's DateColumns.
// Terms on those are left out, as are terms on any column whose type is a date or a timestamp.
func RecipeOf(stage *piece.Stage, side int, release string, dated ...string) (_ Recipe, why string) {
	if why := WhyNot(stage, side); why != "" {
		return Recipe{}, why
	}
	own, needs := withoutDates(stage.Sides[side], dated)
	own = renumbered(own)
	// Whether a sum is loose depends on what reads it. Nothing in a slice job does, and its parts never change once published.
	for i, c := range own.Columns {
		own.Columns[i].Loose = c.Type == "DOUBLE" && i < len(own.Folds) && own.Folds[i] == piece.Sum
	}
	made := *stage
	made.Sides = []piece.Side{own}
	// These describe what follows the exchange.
	made.Reduce, made.Columns, made.Wholes, made.Filter, made.KeyColumns = combining(own), partColumns(own), nil, nil, nil
	made.Ungrouped, made.Summary, made.DividedBy, made.Colocated = ungrouped(stage, side, own, dated), "", "", false
	made.Title, made.Yield, made.Bytes, made.SideBytes = "slice "+own.Scan.Table, 1, SideBytes(stage, side), nil
	made.ID = NameOf(made, release)
	return Recipe{ID: made.ID, Table: own.Scan.Table, Needs: needs, Stage: made}, ""
}

// NameOf gives the ID of the recipe that has a stage. Whoever runs a stored stage checks it, so that no other release adds to a series.
func NameOf(stage piece.Stage, release string) piece.ID {
	// These are the names and the guesses, on which no row depends.
	stage.ID, stage.Title, stage.Yield, stage.Bytes, stage.SideBytes, stage.Extremes = piece.ID{}, "", 0, 0, nil, nil
	stage.Ungrouped, stage.KeyColumns, stage.Reads = nil, nil, piece.Region{}
	return piece.Name(stage, release)
}

// WhyNot is the reason that RecipeOf gives, or is empty if the side has a recipe.
func WhyNot(stage *piece.Stage, number int) string {
	side := stage.Sides[number]
	if why := WhyNoCopy(stage, number); why != "" {
		return why
	} else if len(side.Wholes) > 0 {
		return "its rows are joined with or filtered by other rows before they are sent"
	} else if side.Python().MayVary() {
		return "it calls a Python function that is not declared DETERMINISTIC"
	}
	for _, c := range side.Columns {
		if !survivesParquet(c.Type) {
			return fmt.Sprintf("it sends values of type %s, which Parquet may not hold exactly", c.Type)
		}
	}
	return ""
}

// ungrouped carries a side's ungrouped Map over to its recipe, whose side is own. The two Maps differ
// only above their filter, so each loses the same terms. If they did not, the recipe would do without.
func ungrouped(stage *piece.Stage, number int, own piece.Side, dated []string) []piece.Ungrouped {
	u, side := stage.UngroupedOf(number), stage.Sides[number]
	if u == nil {
		return nil
	}
	_, want := withoutDates(side, dated)
	side.Map = u.Map
	side, needs := withoutDates(side, dated)
	if needs != want || !slices.Equal(side.Scan.Columns, own.Scan.Columns) {
		return nil
	}
	return []piece.Ungrouped{{For: piece.Name(own.Map), Map: side.Map, Keys: u.Keys}}
}

// SideBytes guesses the size of one side's pieces.
func SideBytes(stage *piece.Stage, side int) int64 {
	if side < len(stage.SideBytes) {
		return stage.SideBytes[side]
	}
	return stage.Bytes / int64(len(stage.Sides))
}

// combining is a Reduce that only combines. It sorts by the key, so that parts are small and each row group has a narrow range.
func combining(side piece.Side) string {
	return combined(side, "SELECT * FROM side0") + side.OrderBy()
}

// combined applies a side's Combine, if it has one, to a query's rows. The query may itself read a view called input.
func combined(side piece.Side, rows string) string {
	if side.Combine == "" {
		return rows
	}
	return "WITH uncombined AS (" + rows + ") SELECT * FROM (WITH input AS (FROM uncombined) " + side.Combine + ")"
}

// partColumns are those of a slice's parts: the side's own, named by position.
func partColumns(side piece.Side) []piece.Column {
	columns := slices.Clone(side.Columns)
	for i := range columns {
		columns[i].Name = fmt.Sprint("c", i)
	}
	return columns
}

// ReadSide is the side that maps a slice's parts, read as splits, into the columns and the key of a side that has a recipe.
// Like any Map it gives combined rows, since one task reads the same keys in many slices.
func ReadSide(stage *piece.Stage, side int) piece.Side {
	read := stage.Sides[side]
	read.Scan = &piece.Scan{Table: read.Scan.Table, Columns: partColumns(read), TimeZone: read.Scan.TimeZone}
	var items []string
	for i, c := range read.Scan.Columns {
		items = append(items, c.Name+" AS "+sqltext.Name(read.Columns[i].Name))
	}
	read.Map = combined(read, "SELECT "+strings.Join(items, ", ")+" FROM input")
	return read
}
