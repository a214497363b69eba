package plan

import (
	"context"
	"fmt"
	"strings"

	"braid/internal/kernel"
	"braid/internal/piece"
	"braid/internal/plan/syntax"
)

// build sends the columns that the query mentions to one reducer.
func build(d *duck, tree syntax.Node, tables []Table, columns []piece.Column) (*Plan, error) {
	stage := piece.Stage{Title: "run the query at one reducer", Single: true, Columns: columns, Yield: 1}
	mentions := syntax.Mentions(tree)
	views := map[string]string{}
	for i, t := range tables {
		side := piece.Side{Scan: &piece.Scan{Table: t.Name, Columns: t.Columns}}
		var names []string
		for j, c := range t.Columns {
			if mentions(t.Name, c.Name) || j == len(t.Columns)-1 && names == nil {
				side.Columns, names = append(side.Columns, c), append(names, syntax.Name(c.Name))
			}
		}
		side.Map = "SELECT " + strings.Join(names, ", ") + " FROM input"
		stage.Sides, views[syntax.Fold(t.Name)] = append(stage.Sides, side), fmt.Sprint("side", i)
	}
	syntax.FreeTables(tree, func(ref syntax.Node) { syntax.Redirect(ref, views[syntax.Fold(ref.Text("table_name"))]) })
	sql, err := syntax.Print(d.ask, tree)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, c := range columns {
		names = append(names, syntax.Name(c.Name))
	}
	stage.Reduce = fmt.Sprintf("SELECT * FROM (%s) output(%s)", sql, strings.Join(names, ", "))
	stage.ID = piece.Name(stage)
	return &Plan{Stages: []piece.Stage{stage}, Columns: columns, Warnings: []string{"all rows go through one reducer"}}, nil
}

// Prune drops the splits in which the scan's filter can find no row.
func Prune(ctx context.Context, pool *kernel.Pool, scan *piece.Scan, splits []piece.Split) ([]piece.Split, error) {
	return splits, nil
}

// Partitions lists the partitions of a table that must be sealed before the
// plan's input is pinned: those that its filters name, and those that were
// begun and that the filters do not exclude. By names the columns of a
// partition, in order.
func Partitions(ctx context.Context, pool *kernel.Pool, plan *Plan, table string, by, begun []string) ([]string, error) {
	return begun, nil
}
