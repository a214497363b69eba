package plan

// A table's splits have its rejected lines as rows (piece.RejectedLine). This file keeps the two apart: the table's name gives only
// its true rows and its visible columns, and the same name in the schema rejects gives only those lines.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// rejectsView has the first columns of rejects.TABLE, with the SQL for each. The table's own follow, for a filter on its partitions.
var rejectsView = []struct {
	piece.Column
	sql string
}{
	{piece.Column{Name: "file", Type: "VARCHAR"}, "struct_extract(" + piece.RejectedDetail + ", 'file')"},
	{piece.Column{Name: "line", Type: "BIGINT"}, piece.RejectedLine},
	{piece.Column{Name: "error", Type: "VARCHAR"}, "struct_extract(" + piece.RejectedDetail + ", 'cause')"},
	{piece.Column{Name: "text", Type: "VARCHAR"}, "struct_extract(" + piece.RejectedDetail + ", 'written')"},
}

const isTrueRow = piece.RejectedLine + " IS NULL"

// shown gives the columns that the table's name has in a query.
func (t Table) shown() []piece.Column {
	if t.separated {
		return t.Columns
	}
	return piece.Visible(t.Columns)
}

// ofRejects gives the columns of rejects.TABLE, and a select list for them.
func (t Table) ofRejects() (columns []piece.Column, items []string) {
	for _, c := range rejectsView {
		if !piece.MayHaveRejects(t.Columns) {
			c.sql = "CAST(NULL AS " + c.Type + ")"
		}
		columns, items = append(columns, c.Column), append(items, c.sql+" AS "+sqltext.Name(c.Name))
	}
	for _, c := range piece.Visible(t.Columns) {
		if !slices.ContainsFunc(columns[:len(rejectsView)], func(own piece.Column) bool { return sqltext.SameName(own.Name, c.Name) }) {
			columns, items = append(columns, c), append(items, sqltext.Name(c.Name))
		}
	}
	return columns, items
}

// emptyRejects is a script that makes a stand-in for each table's rejected lines, if some SQL may name them.
func emptyRejects(tables []Table, sql string) string {
	if !strings.Contains(syntax.Fold(sql), syntax.Rejects) {
		return ""
	}
	script := "CREATE SCHEMA IF NOT EXISTS " + syntax.Rejects + ";"
	for _, t := range tables {
		columns, _ := t.ofRejects()
		script += fmt.Sprintf("CREATE OR REPLACE VIEW %s;", emptyView(syntax.Rejects+"."+sqltext.Name(t.Name), columns))
	}
	return script
}

// separateRejects turns each reading of a table that may have rejected lines, and each of those lines, into a subquery with a filter.
// It gives the tables as the new tree reads them.
func separateRejects(ask syntax.Ask, tree syntax.Node, tables []Table) (stored []Table, _ error) {
	stored = slices.Clone(tables)
	var refs []syntax.Node
	var queries []string
	syntax.FreeTables(tree, func(ref syntax.Node) {
		t := &stored[slices.IndexFunc(stored, func(t Table) bool { return syntax.Fold(t.Name) == syntax.Fold(ref.Text("table_name")) })]
		switch t.separated = true; {
		case syntax.NamesRejects(ref):
			_, items := t.ofRejects()
			filter := "false"
			if piece.MayHaveRejects(t.Columns) {
				filter = piece.RejectedLine + " IS NOT NULL"
			}
			refs, queries = append(refs, ref), append(queries, "SELECT "+strings.Join(items, ", ")+" FROM t WHERE "+filter)
		case piece.MayHaveRejects(t.Columns):
			names := rel.Each(piece.Visible(t.Columns), func(c piece.Column) string { return sqltext.Name(c.Name) })
			refs, queries, t.hidesRejects = append(refs, ref), append(queries, "SELECT "+strings.Join(names, ", ")+" FROM t WHERE "+isTrueRow), true
		}
	})
	if len(refs) == 0 {
		return stored, nil
	} else if err := syntax.KeepNames(ask, tree); err != nil {
		return nil, err
	}
	for i, ref := range refs {
		if syntax.NamesRejects(ref) {
			syntax.Qualify(ref, "main")
		}
		if err := replaceBy(ask, ref, queries[i]); err != nil {
			return nil, err
		}
	}
	return stored, nil
}
