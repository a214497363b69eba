package bind

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// expandColumns writes an item that holds COLUMNS(...) once for each column that it picks.
func (k *block) expandColumns(n syntax.Node) []syntax.Node {
	stars := columnStars(n)
	if len(stars) == 0 {
		return []syntax.Node{n}
	}
	alias := cmp.Or(n.Text("alias"), `\0`)
	if strings.Contains(strings.ReplaceAll(alias, `\0`, ""), `\`) || n.Any(keepsColumnsTogether) {
		giveUp("COLUMNS of this form")
	}
	// DuckDB demands that an item's stars be all alike.
	picks, table := picker(stars[0]), stars[0].Text("relation_name")
	fields := rel.Keep(k.fields, func(f field) bool { return f.isUnder(table) && picks(f.name) })
	if len(fields) == 0 || slices.ContainsFunc(k.fields, field.isUnnamed) || stars[0]["expr"] == nil && alias != `\0` {
		giveUp("COLUMNS of unclear names")
	}
	return rel.Each(fields, func(f field) syntax.Node {
		item, path := n.Clone(), []any{f.table, f.name}
		if f.table == "" {
			path = path[1:]
		}
		for _, star := range columnStars(item) {
			clear(star)
			star["class"], star["column_names"] = "COLUMN_REF", path
		}
		item["alias"] = strings.ReplaceAll(alias, `\0`, f.name)
		return item
	})
}

// keepsColumnsTogether reports whether a node takes all that COLUMNS picks at once:
// as arguments, as the terms of an ORDER BY, or as conditions that must all hold.
func keepsColumnsTogether(n syntax.Node) bool {
	return n.Text("type") == "OPERATOR_UNPACK" || n["null_order"] != nil && len(columnStars(n)) > 0 ||
		len(columnStars(n.Child("filter")))+len(columnStars(n.Child("filter_expr"))) > 0
}

// columnStars finds each COLUMNS(...) that is not a subquery's own.
func columnStars(n syntax.Node) (stars []syntax.Node) {
	n.Walk(func(m syntax.Node) bool {
		if m.Text("class") == "STAR" && m.Flag("columns") {
			stars = append(stars, m)
		}
		return m.Text("class") != "STAR" && m["cte_map"] == nil
	})
	return stars
}

// picker reads what COLUMNS is given: a star, a pattern or a list of names.
func picker(star syntax.Node) (picks func(name string) bool) {
	among := func(names []string) func(string) bool {
		return func(name string) bool { return slices.Contains(rel.Each(names, syntax.Fold), syntax.Fold(name)) }
	}
	isText := func(n syntax.Node) bool { return n.Child("literal").Text("kind") == "STRING" }
	text := func(n syntax.Node) string { return n.Child("literal").Text("text") }
	given := star.Child("expr")
	list := rel.Each(given.Children("arguments"), func(argument syntax.Node) syntax.Node { return argument.Child("expression") })
	switch {
	case len(star.List("replace_list"))+len(star.List("rename_list"))+len(star.List("qualified_exclude_list")) > 0:
	case given == nil:
		return func(name string) bool { return !among(star.Texts("exclude_list"))(name) }
	case isText(given):
		if pattern, err := regexp.Compile(text(given)); err == nil { // both use RE2
			return pattern.MatchString
		}
	case given.Text("function_name") == "list_value" && rel.All(list, isText):
		return among(rel.Each(list, text))
	}
	panic(unfollowed("COLUMNS of this form"))
}
