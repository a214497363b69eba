package syntax

import (
	"cmp"
	"slices"
)

// NestModifiers rewrites (SELECT ... LIMIT 5) ORDER BY x as a query around a subquery. DuckDB parses it as
// one SELECT with a list of modifiers, which it can run but prints without the brackets.
// An ORDER BY of anything but the output's columns would change its meaning, and is refused.
func NestModifiers(ask Ask, query Node) (err error) {
	query.Any(func(n Node) bool {
		last := outermostModifiers(n.Children("modifiers"))
		if last == 0 {
			return false
		}
		for _, term := range n.Children("modifiers")[last].Children("orders") {
			if !namesOutput(n, term.Child("expression")) {
				err = &Refusal{"an ORDER BY after a bracketed query with its own ORDER BY or LIMIT may name only that query's columns: " +
					"write SELECT ... FROM (query) ORDER BY ... instead"}
				return true
			}
		}
		var outer Node
		if outer, err = Parse(ask, "FROM (SELECT 1)"); err != nil {
			return true
		}
		inner, modifiers := n.Clone(), n.List("modifiers")
		inner["modifiers"], outer["modifiers"] = inner.List("modifiers")[:last], modifiers[last:]
		inner["cte_map"], outer["cte_map"] = outer["cte_map"], n["cte_map"] // a LIMIT may read them
		outer.Child("from_table").Child("subquery")["node"] = map[string]any(inner)
		n.become(outer)
		return false
	})
	return err
}

// outermostModifiers gives the place where the last run of DISTINCT, ORDER BY and LIMIT, in that sequence, begins.
func outermostModifiers(modifiers []Node) int {
	rank := func(i int) int {
		return slices.Index([]string{"DISTINCT_MODIFIER", "ORDER_MODIFIER", "LIMIT_MODIFIER"}, modifiers[i].Text("type"))
	}
	for i := len(modifiers) - 1; i > 0; i-- {
		if rank(i) <= rank(i-1) {
			return i
		}
	}
	return 0
}

// namesOutput reports whether a term of ORDER BY is a position, ALL, or surely the name of one of a query's columns.
func namesOutput(query, term Node) bool {
	for query.Text("type") == "SET_OPERATION_NODE" {
		query = query.Children("children")[0]
	}
	path := term.Texts("column_names")
	if len(path) != 1 {
		return term.Text("class") == "CONSTANT" || term.Flag("columns") && IsBareStar(term)
	}
	return slices.ContainsFunc(query.Children("select_list"), func(item Node) bool {
		names := append([]string{""}, item.Texts("column_names")...)
		return item.Text("class") == "STAR" && IsBareStar(item) || Fold(cmp.Or(item.Text("alias"), names[len(names)-1])) == Fold(path[0])
	})
}

// IsBareStar reports whether a star stands for all columns as they are.
func IsBareStar(n Node) bool {
	return n["expr"] == nil && n.Text("relation_name") == "" &&
		len(n.List("exclude_list"))+len(n.List("qualified_exclude_list"))+len(n.List("replace_list"))+len(n.List("rename_list")) == 0
}
