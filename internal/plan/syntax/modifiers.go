package syntax

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// NestModifiers rewrites (SELECT ... LIMIT 5) ORDER BY x as a query around a subquery. DuckDB parses it as
// one SELECT with a list of modifiers, which it can run but prints without the brackets.
//
// A term of the outer ORDER BY that is not one of the output's columns is computed by the subquery,
// as DuckDB would compute it, and left out of the output again.
func NestModifiers(ask Ask, query Node) (err error) {
	hidden := 0
	query.Any(func(n Node) bool {
		last := outermostModifiers(n.Children("modifiers"))
		if last == 0 {
			return false
		}
		var names []string
		for _, term := range n.Children("modifiers")[last].Children("orders") {
			if namesOutput(n, term.Child("expression")) {
				continue
			}
			if !takesMoreColumns(n) || term.Any(func(part Node) bool { return part.Text("class") == "STAR" }) {
				err = &Refusal{"an ORDER BY after this bracketed query may name only that query's columns: " +
					"write SELECT ... FROM (query) ORDER BY ... instead"}
				return true
			}
			hidden++
			names = append(names, fmt.Sprint("braid_order_", hidden))
			moveToSelectList(n, term, names[len(names)-1])
		}
		around := "FROM (SELECT 1)"
		if len(names) > 0 {
			around = "SELECT * EXCLUDE (" + strings.Join(names, ", ") + ") " + around
		}
		var outer Node
		if outer, err = Parse(ask, around); err != nil {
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

// WithOffsets copies a query, and gives OFFSET 0 to each LIMIT that has none. DuckDB 2.0 drops a bare LIMIT
// if its statistics say that the input has no more rows than that, and they sometimes say too few.
func WithOffsets(ask Ask, query Node) (Node, error) {
	isBare := func(n Node) bool { return n.Text("type") == "LIMIT_MODIFIER" && n["offset"] == nil }
	if !query.Any(isBare) {
		return query, nil
	}
	zero, err := Parse(ask, "SELECT 0")
	if err != nil {
		return nil, err
	}
	query = query.Clone()
	query.Walk(func(n Node) bool {
		if isBare(n) {
			n["offset"] = zero.List("select_list")[0]
		}
		return true
	})
	return query, nil
}

// takesMoreColumns reports whether one more item in a query's select list would leave its rows
// as they are. A star that changes its columns might also give a term's names another meaning.
func takesMoreColumns(query Node) bool {
	isStar := func(n Node) bool { return n.Text("class") == "STAR" }
	changesColumns := func(n Node) bool {
		return isStar(n) && (n.Flag("columns") || len(n.List("replace_list"))+len(n.List("rename_list")) > 0)
	}
	return query.Text("type") == "SELECT_NODE" && query.Text("aggregate_handling") == "STANDARD_HANDLING" &&
		!slices.ContainsFunc(query.Children("select_list"), func(item Node) bool { return item.Any(changesColumns) }) &&
		!slices.ContainsFunc(query.Children("modifiers"), func(m Node) bool { return m.Text("type") == "DISTINCT_MODIFIER" || m.Any(isStar) })
}

// moveToSelectList has a query compute a term of its ORDER BY as a column, which the term then names.
func moveToSelectList(query, term Node, name string) {
	item := term.Child("expression")
	item["alias"] = name
	query["select_list"] = append(query.List("select_list"), map[string]any(item))
	term["expression"] = map[string]any{"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": []any{name}}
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
