package rewrite

import (
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// blindToRepeats are aggregates to which a row adds nothing the second time.
var blindToRepeats = syntax.Set("min max bool_and bool_or bit_and bit_or approx_count_distinct")

// markRepeats finds the joins of whose rows only the distinct ones count. Set says
// whether that is so of n's own rows.
func markRepeats(n *rel.Node, set bool) {
	switch n.Op {
	case rel.Group:
		set = rel.All(n.Aggregates, func(a *rel.Aggregate) bool { return a.Distinct || blindToRepeats[a.Function] && len(a.Args) == 1 })
	case rel.Join:
		n.Set = set
	case rel.Filter, rel.Project, rel.Union:
	default:
		set = false
	}
	for i, input := range n.Inputs {
		right := n.Op == rel.Join && i == 1
		markRepeats(input, set && !(right && n.Kind == rel.Scalar) || right && n.Kind.Tests())
	}
}
