package rewrite

import (
	"slices"
	"strconv"
	"strings"

	"braid/internal/plan/rel"
)

// maxTop is the largest LIMIT that is worth telling a Group of.
const maxTop = 100_000

// markBars tells a Group or a Window that the node above it will keep only
// some of its rows, so that the others need not be exchanged.
func markBars(n *rel.Node) {
	if n.Op != rel.Filter && n.Op != rel.Sort {
		return
	}
	below := n.Inputs[0]
	for n.Op == rel.Sort && below.Op == rel.Project && !slices.ContainsFunc(rel.Defs(below.Computed()), (*rel.Expr).Expands) {
		below = below.Inputs[0]
	}
	if top := n.Limit + n.Offset; len(n.Order) > 0 && n.Limit > 0 && top <= maxTop && n.Order[0].Descending && !n.Order[0].NullsFirst {
		if a := total(below, n.Order[0].Expr.Column); a != nil {
			below.Bar = &rel.Bar{Aggregate: a, Top: top}
		}
	}
	for _, cond := range n.Conds {
		c, op, constant := cond.Comparison()
		if c == nil || constant.Op != rel.Literal {
			continue
		}
		bound, err := strconv.ParseFloat(constant.Value, 64)
		switch a := total(below, c); {
		case err != nil || !(bound > 0 && bound < 1e18):
		case a != nil && (op == ">" || op == ">=" || op == "=") && (a.Function == "sum" || bound >= leastCount):
			below.Bar = &rel.Bar{Aggregate: a, Least: rel.Cast(constant, "DOUBLE")}
		case isRanking(below, c) && (op == "<" || op == "<=" || op == "="):
			below.Limit = int64(bound + 0.5)
		}
	}
}

// leastCount is the lowest bar on a count that rules out any key at a handful of sites.
const leastCount = 10

// total finds the exact sum or count that a Group gives as the column.
func total(group *rel.Node, c *rel.Column) *rel.Aggregate {
	for _, a := range group.Aggregates {
		if a.Out == c && !a.Distinct && len(group.Keys) > 0 && len(group.Sets) == 0 && len(a.States) == 1 &&
			(a.Function == "sum" || a.Function == "count" || a.Function == "count_star") && !rel.IsFloat(c.Type) && rel.IsPlain(c.Type) {
			return a
		}
	}
	return nil
}

// isRanking reports whether a Window computes only the column, and as a rank
// that more rows could only raise.
func isRanking(window *rel.Node, c *rel.Column) bool {
	if window.Op != rel.Window || !slices.Equal(window.Computed(), []*rel.Column{c}) {
		return false
	}
	function, _, _ := strings.Cut(c.Def.String(), "() OVER ")
	return function == "row_number" || function == "rank" || function == "dense_rank" || function == "rank_dense"
}
