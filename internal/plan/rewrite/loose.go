package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
)

// markLoose finds the sums of floats that decide nothing: see piece.Column.
func markLoose(q *rel.Query) {
	sources := map[*rel.Column][]*rel.Column{}
	sums := map[*rel.Column]bool{}
	var deciding []*rel.Column
	q.Walk(func(n *rel.Node) {
		deciding = append(deciding, n.Controls()...)
		for j, c := range n.Out {
			if c.Def != nil {
				sources[c] = rel.Merge(sources[c], rel.Uses(c.Def))
			}
			for _, from := range n.From {
				sources[c] = append(sources[c], from[j])
			}
			made := n.Op == rel.Opaque || (n.Op == rel.Group || n.Op == rel.Window) && !slices.Contains(n.Inputs[0].Out, c)
			sums[c] = sums[c] || made && rel.HoldsFloat(c.Type) && !isExtreme(n, c)
		}
	})
	tight := lineage(sources, deciding...)
	q.Walk(func(n *rel.Node) {
		for _, c := range n.Out {
			c.Loose = slices.ContainsFunc(rel.Without(lineage(sources, c), tight), func(s *rel.Column) bool { return sums[s] })
		}
		if n.Op != rel.Group {
			return
		}
		for _, a := range n.Aggregates {
			for _, state := range a.States {
				state.Loose = a.Out.Loose && rel.HoldsFloat(state.Type)
			}
		}
	})
}

// isExtreme reports whether a node makes the column by min or max, which no order of the rows can change.
func isExtreme(n *rel.Node, c *rel.Column) bool {
	is := func(function string) bool { return function == "min" || function == "max" }
	if n.Op == rel.Group {
		return slices.ContainsFunc(n.Aggregates, func(a *rel.Aggregate) bool { return a.Out == c && is(a.Function) })
	}
	return n.Op == rel.Window && is(c.Def.Op)
}

// lineage lists the columns, and all that they are computed from.
func lineage(sources map[*rel.Column][]*rel.Column, columns ...*rel.Column) []*rel.Column {
	all := rel.Merge(columns)
	for i := 0; i < len(all); i++ {
		all = append(all, rel.Without(rel.Merge(sources[all[i]]), all)...)
	}
	return all
}
