package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var columnPruning = &rule.Rule{
	Name: "column-pruning",
	Why: "A column that nothing above reads is not scanned, computed or sent. An unnest stays even so, because it changes the " +
		"number of rows.",
	Before: `SELECT item FROM (SELECT item, max(note) FROM orders GROUP BY item)`,
	After:  `SELECT item FROM (SELECT item FROM orders) GROUP BY item`,
}

var subqueryElimination = &rule.Rule{
	Name: "subquery-elimination",
	Why: "A scalar subquery, or an EXISTS or IN that gives a value, is a join that keeps each row exactly once. If nothing " +
		"reads its value, the join and the subquery can both go.",
	Before: `SELECT sum(price) FROM (SELECT price, (SELECT max(amount) FROM bills) AS most FROM orders)`,
	After:  `SELECT sum(price) FROM orders`,
}

// A pruner drops unread columns. It gathers what is read of each shared tree.
type pruner struct {
	*rewriter
	read map[*rel.Shared][]*rel.Column
}

func (w *rewriter) pruneColumns() {
	q, p := w.query, pruner{w, map[*rel.Shared][]*rel.Column{}}
	q.Root = p.prune(q.Root, q.Columns)
	for _, shared := range slices.Backward(q.Shared) {
		shared.Node = p.prune(shared.Node, p.read[shared])
	}
}

func (p pruner) prune(n *rel.Node, needed []*rel.Column) *rel.Node {
	out := rel.Among(n.Out, needed)
	if len(out) < len(n.Out) {
		p.applied.Add(columnPruning)
	}
	reads := slices.Concat(out, n.Controls())
	switch n.Op {
	case rel.Project, rel.Window:
		computed := rel.Keep(n.Computed(), func(c *rel.Column) bool { return slices.Contains(out, c) || c.Def.Expands() })
		if len(computed) == 0 {
			return p.prune(n.Inputs[0], needed)
		}
		out, reads = rel.Merge(out, computed), append(reads, rel.Uses(rel.Defs(computed)...)...)
	case rel.Join:
		if (n.Kind == rel.Mark || n.Kind == rel.Scalar) && len(rel.Without(out, n.Inputs[0].Out)) == 0 {
			p.applied.Add(subqueryElimination)
			return p.prune(n.Inputs[0], needed)
		}
	case rel.Group:
		n.Aggregates = rel.Keep(n.Aggregates, func(a *rel.Aggregate) bool { return slices.Contains(out, a.Out) })
		reads = append(reads, rel.Uses(rel.Each(n.Aggregates, (*rel.Aggregate).Call)...)...)
	case rel.Union, rel.Reuse:
		for i, from := range n.From {
			n.From[i] = rel.Each(out, func(c *rel.Column) *rel.Column { return from[slices.Index(n.Out, c)] })
		}
		reads = slices.Concat(n.From...)
	}
	if n.Op == rel.Reuse {
		p.read[n.Shared] = rel.Merge(p.read[n.Shared], reads)
	}
	for i, input := range n.Inputs {
		n.Inputs[i] = p.prune(input, reads)
	}
	n.Out = out
	return n
}
