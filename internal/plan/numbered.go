package plan

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// rowWidth guesses the bytes of a value of piece.RowColumn on a link.
const rowWidth = 3

// numberRows gives a statement's table piece.RowColumn, if the query asks for it by ending the table's column aliases with that name.
// Every other reading of the table then leaves the column out, since the user wrote those. It returns the SQL of the tree.
func numberRows(ask syntax.Ask, tree syntax.Node, sql, target string, tables []Table) (string, error) {
	i := slices.IndexFunc(tables, func(t Table) bool { return sqltext.SameName(t.Name, target) })
	if i < 0 {
		return sql, nil
	}
	var numbered, plain []syntax.Node
	syntax.FreeTables(tree, func(ref syntax.Node) {
		switch aliases := ref.Texts("column_name_alias"); {
		case !sqltext.SameName(ref.Text("table_name"), target):
		case len(aliases) == len(tables[i].Columns)+1 && aliases[len(aliases)-1] == piece.RowColumn:
			numbered = append(numbered, ref)
		default:
			plain = append(plain, ref)
		}
	})
	if len(numbered) == 0 {
		return sql, nil
	}
	if err := syntax.KeepNames(ask, tree); err != nil {
		return "", err
	}
	syntax.DropSchemas(tree, tableNames(tree))
	for _, ref := range plain {
		if err := replaceBy(ask, ref, "SELECT * EXCLUDE ("+piece.RowColumn+") FROM t"); err != nil {
			return "", err
		}
	}
	tables[i].Columns, tables[i].numbered = append(slices.Clip(tables[i].Columns), piece.Column{Name: piece.RowColumn, Type: "BIGINT"}), true
	if err := syntax.NestModifiers(ask, tree); err != nil {
		return "", err
	}
	return syntax.Print(ask, tree)
}
