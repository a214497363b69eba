package rewrite

import (
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// blindToDuplicates are aggregates to which a row adds nothing the second time.
var blindToDuplicates = syntax.Set("min max bool_and bool_or bit_and bit_or approx_count_distinct")

// markIgnoredDuplicates finds the joins of whose rows only the distinct
// ones count. The rule eager-distinct of package split uses that.
func markIgnoredDuplicates(q *rel.Query) { markDuplicates(q.Root, false) }

// markDuplicates marks the joins of a tree. Ignored says whether that is so of n's own rows.
func markDuplicates(n *rel.Node, ignored bool) {
	switch n.Op {
	case rel.Group:
		ignored = rel.All(n.Aggregates, func(a *rel.Aggregate) bool { return a.Distinct || blindToDuplicates[a.Function] && len(a.Args) == 1 })
	case rel.Join:
		n.DuplicatesIgnored = ignored
	case rel.Filter, rel.Project, rel.Union:
	default:
		ignored = false
	}
	for i, input := range n.Inputs {
		right := n.Op == rel.Join && i == 1
		markDuplicates(input, ignored && !(right && n.Kind == rel.Scalar) || right && n.Kind.Tests())
	}
}
