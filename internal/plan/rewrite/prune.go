package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
)

// A pruner drops unread columns. It gathers what is read of each shared tree.
type pruner map[*rel.Shared][]*rel.Column

func pruneColumns(q *rel.Query) {
	p := pruner{}
	q.Root = p.prune(q.Root, q.Columns)
	for _, shared := range slices.Backward(q.Shared) {
		shared.Node = p.prune(shared.Node, p[shared])
	}
}

func (p pruner) prune(n *rel.Node, needed []*rel.Column) *rel.Node {
	out := rel.Among(n.Out, needed)
	reads := slices.Concat(out, rel.Uses(n.Conds...), n.Keys, rel.Uses(rel.Terms(n.Order)...))
	switch n.Op {
	case rel.Project, rel.Window:
		computed := rel.Keep(n.Computed(), func(c *rel.Column) bool { return slices.Contains(out, c) || c.Def.Expands() })
		if len(computed) == 0 {
			return p.prune(n.Inputs[0], needed)
		}
		out, reads = rel.Merge(out, computed), append(reads, rel.Uses(rel.Defs(computed)...)...)
	case rel.Join:
		if (n.Kind == rel.Mark || n.Kind == rel.Scalar) && len(rel.Without(out, n.Inputs[0].Out)) == 0 {
			return p.prune(n.Inputs[0], needed)
		}
	case rel.Group:
		n.Aggregates = rel.Keep(n.Aggregates, func(a *rel.Aggregate) bool { return slices.Contains(out, a.Out) })
		reads = append(reads, rel.Uses(rel.Each(n.Aggregates, (*rel.Aggregate).Call)...)...)
	case rel.Opaque:
		for _, view := range n.Views {
			reads = append(reads, view.Columns...)
		}
	case rel.Union, rel.Reuse:
		for i, from := range n.From {
			n.From[i] = rel.Each(out, func(c *rel.Column) *rel.Column { return from[slices.Index(n.Out, c)] })
		}
		reads = slices.Concat(n.From...)
	}
	if n.Op == rel.Reuse {
		p[n.Shared] = rel.Merge(p[n.Shared], reads)
	}
	for i, input := range n.Inputs {
		n.Inputs[i] = p.prune(input, reads)
	}
	n.Out = out
	return n
}
