package bind

import (
	"cmp"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// isUnconditional reports whether a join is a comma, a CROSS JOIN, or [LEFT] JOIN ... ON true.
// Only there is a right side followed that reads the left one.
func isUnconditional(join syntax.Node) bool {
	how, form := join.Text("join_type"), join.Text("ref_type")
	return (how == "INNER" || how == "LEFT") && join.Child("right")["sample"] == nil &&
		(form == "CROSS" || form == "REGULAR" && join.Child("condition").Child("literal").Text("text") == "true")
}

// listers are the table functions that give the items of a list.
var listers = syntax.Set("unnest range generate_series")

// unnest binds the right side of "FROM t, unnest(t.list) u(item)" and its like, which need no join.
// It reports whether ref is one of those.
func (k *block) unnest(ref syntax.Node, kind rel.Kind) bool {
	call, names := ref.Child("function"), ref.Texts("column_name_alias")
	function, numbered := syntax.Fold(call.Text("function_name")), ref.Text("with_ordinality") == "WITH_ORDINALITY"
	table := cmp.Or(ref.Text("alias"), function)
	if len(names) == 0 {
		names = []string{table}
	}
	isSeries := listers[function] && function != "unnest" && call.Any(func(n syntax.Node) bool { return n.Text("class") == "COLUMN_REF" })
	if kind == rel.Left && numbered || len(names) > 2 || len(names) == 2 != numbered ||
		!isSeries && (function != "unnest" || len(call.List("arguments")) != 1) {
		return false
	}
	list := k.expr(call)
	if !isSeries {
		list = list.Args[0]
	}
	if kind == rel.Left {
		list = rel.SQL("CASE WHEN len(?) > 0 THEN (?)[:] ELSE [NULL] END", list, list) // the slice makes an array a list
	}
	items := []*rel.Expr{rel.Call("unnest", list), rel.Call("unnest", rel.SQL("generate_series(1, len(?))", list))}
	k.addTable(relation{fields: unnamed(k.compute(items[:len(names)]...))}.renamed(table, names))
	return true
}

func (k *block) addTable(r relation) { k.fields = slices.Concat(k.fields, r.fields) }

// joinLateral joins a subquery in FROM that reads the block's rows: expressions
// alone, aggregates, or rows of which there may be a LIMIT.
func (k *block) joinLateral(ref syntax.Node, kind rel.Kind) {
	body := ref.Child("subquery").Child("node")
	if body.Text("type") != "SELECT_NODE" || Collates(body) {
		giveUp("a LATERAL of this form")
	}
	sub := k.newBlock(body, k.ctes, k)
	values := sub.itemExprs()
	var columns []*rel.Column
	if sub.isBare() && (kind == rel.Inner || !slices.ContainsFunc(values, (*rel.Expr).Expands)) {
		columns = k.compute(values...)
	} else if m := sub.simple(); m.distinct || len(sub.correlated) == 0 {
		giveUp("a LATERAL of this form")
	} else if len(sub.aggregates) > 0 {
		columns = k.compute(k.joinAggregates(sub, values...)...)
	} else {
		columns = k.joinRows(sub, kind, m)
	}
	r := relation{fields: unnamed(columns)}
	for i, it := range sub.items {
		r.fields[i].name = it.name
	}
	k.addTable(r.renamed(ref.Text("alias"), ref.Texts("column_name_alias")))
}

// isBare reports whether a block is only a select list of plain expressions.
func (k *block) isBare() bool {
	t := k.tree
	return t.Child("from_table").Text("type") == "EMPTY" && t["where_clause"] == nil && t["having"] == nil && t["qualify"] == nil &&
		len(t.List("modifiers"))+len(t.List("group_sets"))+len(k.aggregates)+len(k.windows) == 0
}

// joinRows joins the rows of a correlated block, and gives its select list.
func (k *block) joinRows(sub *block, kind rel.Kind, m modifiers) []*rel.Column {
	columns := sub.compute(sub.itemExprs()...)
	var conds []*rel.Expr
	if m.limit == rel.NoLimit {
		conds = rel.Each(sub.correlated, sub.resolve)
	} else {
		for i, c := range sub.compute(rel.Terms(m.order)...) {
			m.order[i].Expr = rel.Ref(c)
		}
		var keys []*rel.Column
		keys, conds = sub.untie(k)
		sub.keepFirst(m.limit, keys, m.order)
	}
	need(slices.Concat(k.node.Out, sub.node.Out), conds...)
	k.node = rel.NewJoin(kind, k.node, sub.node, nil, conds...)
	return columns
}
