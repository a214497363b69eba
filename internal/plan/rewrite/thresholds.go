package rewrite

import (
	"slices"
	"strconv"

	"braid/internal/plan/rel"
)

// markThresholds tells each Group that the node above it keeps only rows with a large
// sum or count. The rules top-k-threshold and having-threshold of package split use that.
func markThresholds(q *rel.Query) {
	q.Walk(func(n *rel.Node) {
		switch n.Op {
		case rel.Sort:
			markTopK(n)
		case rel.Filter:
			markHaving(n)
		}
	})
}

func markTopK(sort *rel.Node) {
	below := sort.Inputs[0]
	for below.Op == rel.Project && !slices.ContainsFunc(rel.Defs(below.Computed()), (*rel.Expr).Expands) {
		below = below.Inputs[0]
	}
	if top := sort.Limit + sort.Offset; len(sort.Order) > 0 && sort.Limit > 0 && top <= maxTop && sort.Order[0].Descending && !sort.Order[0].NullsFirst {
		if a := total(below, sort.Order[0].Expr.Column); a != nil {
			below.Threshold = &rel.Threshold{Aggregate: a, Top: top}
		}
	}
}

func markHaving(filter *rel.Node) {
	below := filter.Inputs[0]
	for _, b := range boundsOf(filter) {
		if a := total(below, b.column); a != nil && b.fromBelow && (a.Function == "sum" || b.value >= leastCount) {
			below.Threshold = &rel.Threshold{Aggregate: a, Least: rel.Cast(b.literal, "DOUBLE")}
		}
	}
}

// markRankLimits tells each Window that computes only a rank that the filter above
// it keeps only the first ranks. The rule rank-limit-pushdown of package split uses that.
func markRankLimits(q *rel.Query) {
	q.Walk(func(n *rel.Node) {
		if n.Op != rel.Filter || n.Inputs[0].Op != rel.Window {
			return
		}
		window := n.Inputs[0]
		for _, b := range boundsOf(n) {
			if b.fromAbove && slices.Equal(window.Computed(), []*rel.Column{b.column}) && b.column.Def.IsRanking() {
				window.MaxRank = int64(b.value + 0.5)
			}
		}
	})
}

// A bound is a condition that compares a column with a positive number. An equality bounds it from both sides.
type bound struct {
	column               *rel.Column
	literal              *rel.Expr
	value                float64 // which an int64 can hold
	fromBelow, fromAbove bool
}

func boundsOf(filter *rel.Node) (bounds []bound) {
	for _, cond := range filter.Conds {
		c, op, constant := cond.Comparison()
		if c == nil || constant.Op != rel.Literal || constant.IsText() { // a text is rounded to the column's type
			continue
		}
		if value, err := strconv.ParseFloat(constant.Value, 64); err == nil && value > 0 && value < 1e18 {
			bounds = append(bounds, bound{c, constant, value, op == ">" || op == ">=" || op == "=", op == "<" || op == "<=" || op == "="})
		}
	}
	return bounds
}

// total finds the exact sum or count that a Group gives as the column.
func total(group *rel.Node, c *rel.Column) *rel.Aggregate {
	if group.Op != rel.Group {
		return nil
	}
	for _, a := range group.Aggregates {
		if a.Out == c && !a.Distinct && len(group.Keys) > 0 && len(group.Sets) == 0 && len(a.States) == 1 &&
			(a.Function == "sum" || a.Function == "count" || a.Function == "count_star") && !rel.IsFloat(c.Type) && rel.IsPlain(c.Type) {
			return a
		}
	}
	return nil
}
