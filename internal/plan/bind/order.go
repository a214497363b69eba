package bind

import (
	"slices"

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
	if !followItems[function] || k.node.RowOrder() != nil {
		return nil
	}
	for n := k.node; n.Op == rel.Project || n.Op == rel.Filter; n = n.Inputs[0] {
		if position := n.Position(); position != nil {
			return []rel.Order{{Expr: rel.Ref(position)}}
		}
	}
	return nil
}
