package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// applyCutoffs turns each reading of a table that has a cutoff into a subquery with that filter. All later steps see an
// ordinary condition, so pruning, slices, copies and shared maps treat it as they would the user's own.
func applyCutoffs(ask syntax.Ask, tree syntax.Node, tables []Table) error {
	if !slices.ContainsFunc(tables, func(t Table) bool { return t.Cutoff != (piece.Cutoff{}) }) {
		return nil
	}
	if err := syntax.KeepNames(ask, tree); err != nil {
		return err
	}
	var refs []syntax.Node
	syntax.FreeTables(tree, func(ref syntax.Node) { refs = append(refs, ref) })
	for _, ref := range refs {
		i := slices.IndexFunc(tables, func(t Table) bool { return sqltext.SameName(t.Name, ref.Text("table_name")) })
		if i < 0 || tables[i].Cutoff == (piece.Cutoff{}) {
			continue
		}
		if err := cutOff(ask, ref, tables[i]); err != nil {
			return err
		}
	}
	return nil
}

func cutOff(ask syntax.Ask, ref syntax.Node, table Table) error {
	i := slices.IndexFunc(table.Columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, table.Cutoff.Column) })
	if i < 0 {
		return &Refusal{Reason: fmt.Sprintf("table %s has no column %q, which its watermark names", table.Name, table.Cutoff.Column)}
	}
	column := table.Columns[i]
	return replaceBy(ask, ref, fmt.Sprintf("FROM t WHERE %s < CAST(%s AS %s) OR %[1]s IS NULL", sqltext.Name(column.Name), sqltext.Quote(table.Cutoff.Before), column.Type))
}

// replaceBy turns a reading of a table into a subquery, in which t stands for that table.
func replaceBy(ask syntax.Ask, ref syntax.Node, query string) error {
	holder, err := syntax.Parse(ask, "FROM ("+query+")")
	if err != nil {
		return err
	}
	subquery, inner := holder.Child("from_table"), maps.Clone(ref)
	subquery["alias"] = cmp.Or(ref.Text("alias"), ref.Text("table_name"))
	subquery["column_name_alias"], subquery["sample"] = ref["column_name_alias"], ref["sample"]
	inner["alias"], inner["column_name_alias"], inner["sample"] = "", []any{}, nil
	subquery.Child("subquery").Child("node")["from_table"] = map[string]any(inner)
	clear(ref)
	maps.Copy(ref, subquery)
	return nil
}
