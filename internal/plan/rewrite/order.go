package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var orderPropagation = &rule.Rule{
	Name: "order-propagation",
	Why: "SQL gives the ORDER BY of a subquery no meaning, but DuckDB keeps the order through filters and select lists, and " +
		"users rely on that. Braid moves rows between steps, so the LIMIT, aggregate or window that depends on the order is " +
		"told of it.",
	Before: `SELECT item, list(id) FROM (FROM orders ORDER BY price, id) GROUP BY item`,
	After:  `SELECT item, list(id ORDER BY price, id) FROM orders GROUP BY item`,
}

func (w *rewriter) propagateOrders() {
	w.query.Walk(func(n *rel.Node) {
		for _, input := range n.Inputs {
			if sort := sortOf(input); sort != nil && takeOrder(n, sort) {
				w.applied.Add(orderPropagation)
			}
		}
	})
}

// takeOrder reports whether n depends on the order of a sort below it. If so it gives n
// that order or, where n cannot state one, keeps the sorted rows in one place.
func takeOrder(n, sort *rel.Node) (depends bool) {
	switch {
	case n.Op == rel.Sort && n.Order == nil:
		n.Order = sort.Order
		return true
	case n.Op == rel.Opaque, n.Op == rel.Window && !n.OwnOrder, n.Op == rel.Group && slices.ContainsFunc(n.Aggregates, isOrderlyDistinct):
		sort.Together = true
		return true
	case n.Op == rel.Group:
		for _, a := range n.Aggregates {
			if rel.Orderly[a.Function] && showsTies(a) {
				a.Order, a.States, depends = slices.Concat(a.Order, sort.Order), nil, true
			}
		}
	}
	return depends
}

var sortElimination = &rule.Rule{
	Name: "sort-elimination",
	Why: "A sort exchanges all of its rows. If it has no LIMIT, and its order reaches neither the output nor a step that must " +
		"see the rows in that order, it has no effect.",
	Before: `SELECT sum(price) FROM (FROM orders ORDER BY note)`,
	After:  `SELECT sum(price) FROM orders`,
}

func (w *rewriter) eliminateSorts() {
	w.query.Root = w.withoutSorts(w.query.Root, true)
	for _, shared := range w.query.Shared {
		shared.Node = w.withoutSorts(shared.Node, false)
	}
}

// withoutSorts removes the needless sorts of a tree. Shown says that its rows reach the output in their order.
func (w *rewriter) withoutSorts(n *rel.Node, shown bool) *rel.Node {
	if n.Op == rel.Sort && !n.Cuts() && !n.Together && (!shown || restatesOrder(n)) {
		w.applied.Add(sortElimination)
		return w.withoutSorts(n.Inputs[0], shown)
	}
	for i, input := range n.Inputs {
		n.Inputs[i] = w.withoutSorts(input, shown && (n.Op == rel.Project || n.Op == rel.Filter))
	}
	return n
}

// restatesOrder reports whether a Sort only puts rows in the order in which its input has just numbered them.
func restatesOrder(n *rel.Node) bool {
	position := n.Inputs[0].Position()
	return position != nil && position == n.Order[len(n.Order)-1].Expr.Column
}

// showsTies reports whether an aggregate reads anything by which its own ORDER BY does not sort.
func showsTies(a *rel.Aggregate) bool {
	return len(a.Order) == 0 || !rel.All(a.Args, func(arg *rel.Expr) bool {
		return arg.IsConstant() || slices.ContainsFunc(rel.Terms(a.Order), arg.Equal)
	})
}

func isOrderlyDistinct(a *rel.Aggregate) bool { return a.Distinct && rel.Orderly[a.Function] }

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
