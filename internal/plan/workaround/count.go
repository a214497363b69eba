package workaround

// This file rewrites count(t.*).

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// countedTable gives the t of count(t.*), and nothing for any other node.
func countedTable(n syntax.Node) string {
	if args := n.Children("arguments"); functionOf(n) == "count" && len(args) == 1 && !n.Flag("distinct") && !args[0].Child("expression").Flag("columns") {
		return syntax.Fold(args[0].Child("expression").Text("relation_name"))
	}
	return ""
}

// countedIn is countedTable for a node of a SELECT. A window over its groups counts no table's rows, and could not read the added column.
func countedIn(selection, n syntax.Node) string {
	if n.Text("class") == "WINDOW" && (len(selection.List("group_sets")) > 0 || selection.Text("aggregate_handling") != "STANDARD_HANDLING") {
		return ""
	}
	return countedTable(n)
}

// ownNodes lists the nodes of a SELECT, but not those of its subqueries.
func ownNodes(selection syntax.Node) (nodes []syntax.Node) {
	selection.Walk(func(n syntax.Node) bool {
		isOwn := len(nodes) == 0 || n["cte_map"] == nil
		if isOwn {
			nodes = append(nodes, n)
		}
		return isOwn
	})
	return nodes
}

// markCountedRows has count(t.*) count a column that is added to t, and that only an outer join can make NULL.
func (q *query) markCountedRows() error {
	var selections []syntax.Node
	counts := func(n syntax.Node) bool { return countedTable(n) != "" }
	if !q.tree.Any(counts) {
		return nil
	}
	err := q.rewrite(func(n syntax.Node) bool {
		if n.Child("from_table").Text("type") == "JOIN" {
			selections = append(selections, n)
		}
		return counts(n) // so that its column keeps its name
	}, func(syntax.Node) error { return nil })
	for _, selection := range selections {
		for _, n := range ownNodes(selection) {
			if table := countedIn(selection, n); table != "" && err == nil {
				err = q.markRows(selection, table)
			}
		}
	}
	return err
}

// findTable finds what a FROM has under a name.
func findTable(ref syntax.Node, name string) syntax.Node {
	switch {
	case syntax.Fold(cmp.Or(ref.Text("alias"), ref.Text("table_name"))) == name:
		return ref
	case ref.Text("type") != "JOIN":
		return nil
	}
	if found := findTable(ref.Child("left"), name); found != nil {
		return found
	}
	return findTable(ref.Child("right"), name)
}

// mayReadWholeRow reports whether a SELECT has a table's bare name, other than to sort by an alias of that name.
func mayReadWholeRow(selection syntax.Node, table string) bool {
	uses := 0
	selection.Walk(func(n syntax.Node) bool {
		if syntax.WordOf(n) == table || syntax.Fold(n.Text("schema")) == table { // as in t.to_json()
			uses++
		}
		return true
	})
	isAlias := slices.ContainsFunc(selection.Children("select_list"), func(item syntax.Node) bool { return syntax.Fold(item.Text("alias")) == table })
	for _, term := range sortTerms(selection) {
		if isAlias && syntax.WordOf(term) == table {
			uses--
		}
	}
	return uses > 0
}

func (q *query) markRows(selection syntax.Node, table string) error {
	ref, mark := findTable(selection.Child("from_table"), table), "braid_row_of_"+table
	if ref == nil { // it is a struct
		return nil
	}
	holder, err := syntax.Parse(q.ask, fmt.Sprintf("SELECT %s FROM (SELECT *, true AS %[1]s FROM t) AS %s", sqltext.Name(mark), sqltext.Name(table)))
	if err != nil {
		return err
	}
	// An alias or a column of the table's name hides the table as a value.
	isHidden := slices.ContainsFunc(q.stored, func(c piece.Column) bool { return syntax.Fold(c.Name) == table }) ||
		q.tree.Any(func(n syntax.Node) bool { return n.Text("class") != "" && syntax.Fold(n.Text("alias")) == table })
	inner, field := holder.Child("from_table").Child("subquery").Child("node"), "from_table"
	isApart := mayReadWholeRow(selection, table)
	if isApart { // the column is joined to the table, since it would otherwise be a field of that row
		if holder, err = syntax.Parse(q.ask, fmt.Sprintf("SELECT %s FROM t CROSS JOIN (SELECT true AS %[1]s) AS %s", sqltext.Name(mark), sqltext.Name("braid_beside_"+table))); err != nil {
			return err
		}
		inner, field = holder.Child("from_table"), "left"
	}
	for _, n := range ownNodes(selection) {
		switch of := syntax.Fold(n.Text("relation_name")); {
		case countedIn(selection, n) == table:
			recall(n, "count", holder.Children("select_list")[0].Clone())
		case syntax.WordOf(n) == table && !isHidden, isStar(n) && n["expr"] != nil:
			return refuse(fmt.Sprintf("count(%s.*) after a join cannot stand beside COLUMNS(...) or the bare name %[1]s; count a column of %[1]s that is never NULL", table))
		case isStar(n) && (of == "" || of == table && !isApart):
			n["exclude_list"] = append(n.List("exclude_list"), mark)
		}
	}
	inner[field] = map[string]any(maps.Clone(ref))
	clear(ref)
	maps.Copy(ref, holder.Child("from_table"))
	return nil
}
