package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
)

func settleOrders(q *rel.Query) {
	q.Root = settleOrder(q.Root, true)
	for _, shared := range q.Shared {
		shared.Node = settleOrder(shared.Node, false)
	}
}

// settleOrder deals with ORDER BY in subqueries. SQL gives it no meaning, but
// DuckDB keeps the order through filters and projections, and users rely on
// that. So the order is handed to whatever depends on it, and else dropped.
// Kept says that the rows reach the output in their order.
func settleOrder(n *rel.Node, kept bool) *rel.Node {
	if kept && restatesOrder(n) {
		return settleOrder(n.Inputs[0], true)
	}
	below := orderedInput(n)
	switch {
	case below == nil:
	case n.Op == rel.Sort && n.Order == nil:
		n.Order = below.Order
	case n.Op == rel.Window && !n.OwnOrder, n.Op == rel.Group && slices.ContainsFunc(n.Aggregates, isOrderlyDistinct):
		below.Together = true
	case n.Op == rel.Group:
		for _, a := range n.Aggregates {
			if rel.Orderly[a.Function] && len(a.Order) == 0 {
				a.Order, a.States = below.Order, nil
			}
		}
	}
	for i, input := range n.Inputs {
		if sort := sortOf(input); sort != nil && n.Op == rel.Opaque {
			sort.Together = true
		}
		n.Inputs[i] = settleOrder(input, kept && (n.Op == rel.Project || n.Op == rel.Filter))
	}
	if n.Op == rel.Sort && !n.Cuts() && !kept && !n.Together {
		return n.Inputs[0]
	}
	return n
}

// restatesOrder reports whether a Sort only puts rows in the order in which its input has just numbered them.
func restatesOrder(n *rel.Node) bool {
	if n.Op != rel.Sort || n.Cuts() || n.Together {
		return false
	}
	position := n.Inputs[0].Position()
	return position != nil && position == n.Order[len(n.Order)-1].Expr.Column
}

func isOrderlyDistinct(a *rel.Aggregate) bool { return a.Distinct && rel.Orderly[a.Function] }

func orderedInput(n *rel.Node) *rel.Node {
	if len(n.Inputs) != 1 {
		return nil
	}
	return sortOf(n.Inputs[0])
}

// sortOf finds the Sort without a limit in whose order a node's rows come.
func sortOf(n *rel.Node) *rel.Node {
	for n.Op == rel.Project || n.Op == rel.Filter {
		n = n.Inputs[0]
	}
	if n.Op == rel.Sort && !n.Cuts() {
		return n
	}
	return nil
}
