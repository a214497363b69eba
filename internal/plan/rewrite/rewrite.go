// Package rewrite improves a bound query without changing its answer.
//
// It uses only the tables' statistics, never what a running job has observed,
// so every plan of one job starts from the same tree. Afterwards filters lie as
// low as they can, joins are ordered and know their keys, and each node's Out
// holds only what is read above it.
package rewrite

import (
	"slices"
	"strings"

	"braid/internal/plan/rel"
)

// Query rewrites a query in place.
func Query(t *rel.Typist, q *rel.Query) {
	q.Root = settleOrder(q.Root, true)
	for _, shared := range q.Shared {
		shared.Node = settleOrder(shared.Node, false)
	}

	p := pusher{wanted: map[*rel.Shared][]*rel.Expr{}}
	q.Root = p.push(q.Root, nil)
	for _, shared := range slices.Backward(q.Shared) {
		if wanted := p.wanted[shared]; len(wanted) > 0 {
			shared.Node = p.push(shared.Node, rel.Conjuncts(rel.Or(wanted...)))
		}
	}
	q.Shared = rel.Keep(q.Shared, func(shared *rel.Shared) bool { return len(p.wanted[shared]) > 0 }) // those that are read

	q.Walk(func(n *rel.Node) {
		if n.Op == rel.Join {
			findKeys(t, n)
		}
	})

	needs := pruner{}
	q.Root = needs.prune(q.Root, q.Columns)
	for _, shared := range slices.Backward(q.Shared) {
		shared.Node = needs.prune(shared.Node, needs[shared])
	}
	q.Walk(markBars)
	markRepeats(q.Root, false)
	markLoose(q)
}

// settleOrder deals with ORDER BY in subqueries. SQL gives it no meaning, but
// DuckDB keeps the order through filters and projections, and users rely on
// that. So the order is handed to whatever depends on it, and else dropped.
func settleOrder(n *rel.Node, kept bool) *rel.Node {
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
	if n.Op == rel.Sort && n.Limit == rel.NoLimit && n.Offset == 0 && !kept && !n.Together {
		return n.Inputs[0]
	}
	return n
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
	if n.Op == rel.Sort && n.Limit == rel.NoLimit && n.Offset == 0 {
		return n
	}
	return nil
}

// findKeys turns a join's equalities into pairs of columns.
func findKeys(t *rel.Typist, n *rel.Node) {
	n.Conds = slices.Clone(n.Conds)
	for i, cond := range n.Conds {
		left, right, ok := cond.Sides(n.Inputs[0].Out, n.Inputs[1].Out)
		if !ok {
			continue
		}
		if l, r, ok := t.Keys(left, right); ok {
			n.Inputs[0], n.Inputs[1] = rel.Extend(n.Inputs[0], l), rel.Extend(n.Inputs[1], r)
			n.Conds[i] = rel.Infix(cond.Op, rel.Ref(l), rel.Ref(r))
			n.Pairs = append(n.Pairs, rel.Pair{Left: l, Right: r, Nulls: cond.Op == rel.Same})
		}
	}
}

// markLoose finds the sums of floats that decide nothing: see piece.Column.
func markLoose(q *rel.Query) {
	sources := map[*rel.Column][]*rel.Column{}
	sums := map[*rel.Column]bool{}
	var deciding []*rel.Column
	q.Walk(func(n *rel.Node) {
		deciding = slices.Concat(deciding, n.Keys, rel.Uses(n.Conds...), rel.Uses(rel.Terms(n.Order)...))
		for _, view := range n.Views {
			deciding = append(deciding, view.Columns...)
		}
		for j, c := range n.Out {
			if c.Def != nil {
				sources[c] = rel.Merge(sources[c], rel.Uses(c.Def))
			}
			for _, from := range n.From {
				sources[c] = append(sources[c], from[j])
			}
			made := n.Op == rel.Opaque || (n.Op == rel.Group || n.Op == rel.Window) && !slices.Contains(n.Inputs[0].Out, c)
			sums[c] = sums[c] || made && holdsFloat(c) && !isExtreme(c)
		}
	})
	tight := lineage(sources, deciding...)
	q.Walk(func(n *rel.Node) {
		for _, c := range n.Out {
			c.Loose = slices.ContainsFunc(rel.Without(lineage(sources, c), tight), func(s *rel.Column) bool { return sums[s] })
		}
		for _, a := range n.Aggregates {
			for _, state := range a.States {
				state.Loose = a.Out.Loose && holdsFloat(state.Column)
			}
		}
	})
}

func holdsFloat(c *rel.Column) bool {
	return strings.Contains(c.Type, "DOUBLE") || strings.Contains(c.Type, "FLOAT")
}

func isExtreme(c *rel.Column) bool {
	return c.Def != nil && (strings.HasPrefix(c.Def.String(), "min(") || strings.HasPrefix(c.Def.String(), "max("))
}

// lineage lists the columns, and all that they are computed from.
func lineage(sources map[*rel.Column][]*rel.Column, columns ...*rel.Column) []*rel.Column {
	all := rel.Merge(columns)
	for i := 0; i < len(all); i++ {
		all = append(all, rel.Without(rel.Merge(sources[all[i]]), all)...)
	}
	return all
}
