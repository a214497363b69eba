package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var constantInlining = &rule.Rule{
	Name: "constant-inlining",
	Why: "A query often takes its date from a WITH entry or a subquery that reads no table. Joining that one row only adds constant columns. " +
		"Once a filter has the constant itself, it skips splits, and names the partitions that the job must wait for.",
	Before: `WITH params AS (SELECT 5 AS most) SELECT sum(price) FROM orders, params WHERE item < most`,
	After:  `SELECT sum(price) FROM orders WHERE item < 5`,
}

func (w *rewriter) inlineConstants() {
	w.query.Root = w.inline(w.query.Root)
	for _, shared := range w.query.Shared {
		shared.Node = w.inline(shared.Node)
	}
}

// inline works from the leaves up, so that a constant may be made of others.
func (w *rewriter) inline(n *rel.Node) *rel.Node {
	n.Inputs = rel.Each(n.Inputs, w.inline)
	if n.Op != rel.Join || n.Kind != rel.Inner && n.Kind != rel.Scalar {
		return n
	}
	rows, constants := n.Inputs[0], n.Inputs[1]
	if n.Kind == rel.Inner && !isConstantRow(constants) {
		rows, constants = constants, rows
	}
	if !isConstantRow(constants) {
		return n
	}
	w.applied.Add(constantInlining)
	return rel.NewFilter(computeOver(rows, constants), n.Conds...)
}

// isConstantRow reports whether a node is select lists over a SELECT without FROM. A row number is no
// constant once there are more rows, and a scalar subquery may change the sign of a zero within a list.
func isConstantRow(n *rel.Node) bool {
	if n.Op != rel.Project {
		return n.IsOneRow()
	}
	return isConstantRow(n.Inputs[0]) && !slices.ContainsFunc(n.Computed(), func(c *rel.Column) bool {
		return c.IsPosition() || c.Def.Expands() || c.Def.Raises() || rel.NestsFloat(c.Type)
	})
}

// computeOver adds a constant row's columns to each of some rows.
func computeOver(rows, constants *rel.Node) *rel.Node {
	if constants.Op != rel.Project {
		return rows
	}
	return rel.Extend(computeOver(rows, constants.Inputs[0]), constants.Computed()...)
}
