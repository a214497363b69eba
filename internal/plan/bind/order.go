package bind

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// DuckDB keeps rows in order through steps where SQL promises nothing, and users rely on
// that. Braid moves rows between any two steps, so it can keep only an order that is written
// in the rows' columns. After a filter or a join with a subquery, the terms of the ORDER BY below
// still say it. After the steps in this file they do not, and so the rows are numbered.
// Where nothing turns out to depend on the order, package rewrite drops the sort and the numbers.

func (b *binder) newPosition() *rel.Column {
	position := b.Column("position", rel.Position)
	position.Type, position.Shape = "BIGINT", rel.Shape{Distinct: rel.Unknown, Width: rel.TypeWidth("BIGINT")}
	return position
}

// asTheyCome preserves the order of a step that has all of its ordered rows in one place:
// a window over all rows, or SQL that is not split.
func (b *binder) asTheyCome(n *rel.Node) *rel.Node {
	position := b.newPosition()
	return rel.InOrder(rel.Extend(n, position), []rel.Order{{Expr: rel.Ref(position)}})
}

// numberItems follows a select list. If that has unnested lists, their items are numbered,
// which refines any order that the rows had before.
func (k *block) numberItems(before *rel.Node) {
	if n := k.node; n == before || n.Op != rel.Project || !slices.ContainsFunc(rel.Defs(n.Computed()), (*rel.Expr).Expands) {
		return
	}
	if slices.ContainsFunc(k.groups, (*rel.Expr).Expands) { // DuckDB may take it for the key, or not
		giveUp("unnest both in GROUP BY and after it")
	}
	position := k.newPosition()
	k.node.Out = append(k.node.Out, position)
	if order := k.node.RowOrder(); order != nil {
		k.node = rel.InOrder(k.node, slices.Concat(order, []rel.Order{{Expr: rel.Ref(position)}}))
	}
}

// followItems are the functions that are used to put an unnested list together again, or to
// number its items. Others, such as any_value, would only be made dearer by an order.
var followItems = syntax.Set("list array_agg string_agg group_concat listagg first last row_number lag lead")

// itemOrder gives a function without an ORDER BY the order of the items that were unnested
// below it, if the rows have no other order. Those of one list then stay together and in place.
func (k *block) itemOrder(function string) []rel.Order {
	if !followItems[function] {
		return nil
	}
	return itemOrder(k.node)
}

func itemOrder(n *rel.Node) []rel.Order {
	if n.RowOrder() != nil {
		return nil
	}
	return rel.Each(positions(n), func(c *rel.Column) rel.Order { return rel.Order{Expr: rel.Ref(c)} })
}

// positions lists the numbers that a node's rows have been given, the earliest first.
func positions(n *rel.Node) []*rel.Column {
	return rel.Keep(n.Out, (*rel.Column).IsPosition)
}

// staysPut reports whether a node's rows have not moved since they were first numbered.
func staysPut(n *rel.Node) bool {
	return len(positions(n)) == 0 || (n.Op == rel.Project || n.Op == rel.Filter) && staysPut(n.Inputs[0])
}

// keepOrder follows a finished Opaque node. Only DuckDB knows what its SQL does to an order, be that
// of an input, of an ORDER BY within it, or of unnested items. So it is given its inputs in
// their order, and if any order may be at work, its rows keep the one in which they come.
func (o *opaque) keepOrder(r relation) relation {
	sorted := o.tree.Any(hasOrderBy)
	items := o.tree.Any(func(n syntax.Node) bool { return rel.Expanders[syntax.Fold(n.Text("function_name"))] })
	for i, input := range o.node.Inputs {
		order := itemOrder(input)
		sorted, items = sorted || input.RowOrder() != nil, items || len(order) > 0
		if !o.node.RowByRow || !staysPut(input) {
			o.node.Inputs[i] = rel.InOrder(input, order)
		}
	}
	// DuckDB runs a subquery in an expression as a join, which upsets the order if it swaps the sides.
	// Where the query's own ORDER BY comes last, the swap is harmless and may save much memory.
	if (sorted || items) && !hasOrderBy(o.tree) && o.tree.Any(func(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }) {
		o.node.SQL = piece.KeepJoinSides + " " + o.node.SQL
	}
	switch {
	case sorted:
		r.node = o.asTheyCome(r.node)
	case items:
		r.node = rel.Extend(r.node, o.newPosition())
	}
	return r
}

func hasOrderBy(query syntax.Node) bool {
	return slices.ContainsFunc(query.Children("modifiers"), func(m syntax.Node) bool { return m.Text("type") == "ORDER_MODIFIER" })
}
