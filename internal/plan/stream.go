package plan

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/lineage"
	"braid/internal/plan/rel"
)

// Stream plans a map-reduce program over a table. The mapper gets a line for each
// row: its values with tabs between, NULL as \N, and a line break, tab or backslash within a
// value as \n, \r, \t or \\. A table of one column keeps its tabs and backslashes, as its rows are lines.
// The output has the columns key and value.
func Stream(table Table, program piece.Program) *Plan {
	fields, rows := make([]string, len(table.shown())), "input"
	if piece.MayHaveRejects(table.Columns) {
		rows += " WHERE " + isTrueRow
	}
	for i, c := range table.shown() {
		field := sqltext.Name(c.Name) + "::VARCHAR"
		if len(fields) > 1 {
			field = fmt.Sprintf(`replace(replace(%s, '\', '\\'), chr(9), '\t')`, field)
		}
		fields[i] = fmt.Sprintf(`coalesce(replace(replace(%s, chr(10), '\n'), chr(13), '\r'), '\N')`, field)
	}
	side := piece.Side{
		Scan:    &piece.Scan{Table: table.Name, Columns: table.Columns},
		Map:     "SELECT concat_ws(chr(9), " + strings.Join(fields, ", ") + ") FROM " + rows,
		Key:     []piece.KeyTerm{{Expr: "key"}},
		Columns: kernel.ProgramColumns(),
	}
	if program.Combiner != "" {
		side.Combine = "FROM input"
	}
	stage := piece.Stage{Sides: []piece.Side{side}, Reduce: "FROM side0", Columns: side.Columns, Program: &program}
	stage.ID = piece.Name(stage)
	stage.Title, stage.Yield = "run a program over "+table.Name, 0.5
	for _, site := range table.Sites {
		stage.Bytes += site.Bytes
	}
	all := rel.Each(table.shown(), func(c piece.Column) Origin { return lineage.NewOrigin(table.Name, c.Name) })
	slices.SortFunc(all, Origin.Compare)
	return &Plan{Stages: []piece.Stage{stage}, Columns: stage.Columns, Lineage: slices.Repeat([][]Origin{all}, len(stage.Columns))}
}
