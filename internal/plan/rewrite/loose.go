package rewrite

import (
	"slices"
	"strings"

	"braid/internal/plan/rel"
)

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
