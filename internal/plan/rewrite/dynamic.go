package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// markDynamicFilters tells each scan what the small inputs of joins demand of its columns.
// The rules dynamic-pruning, dynamic-filter and subquery-folding of package split use that.
func markDynamicFilters(q *rel.Query) {
	known := repeatability{}
	known.mark(q.Root)
	for _, shared := range q.Shared {
		known.mark(shared.Node)
	}
}

// mark works from the leaves up. It gives the filters that the values of n's columns pass, NULL aside.
func (known repeatability) mark(n *rel.Node) (passed []rel.DynamicFilter) {
	below := rel.Each(n.Inputs, known.mark)
	passed = slices.Concat(below...)
	switch {
	case n.Op == rel.Union, n.Op == rel.Opaque:
		return nil
	case raises(n):
	case n.Op == rel.Filter:
		passed = append(passed, comparing(n.Conds, rel.Keep(scalarsBelow(n), known.isSource), n.Inputs[0])...)
	case n.Op == rel.Join:
		for x := range n.Inputs {
			if n.DropsUnmatched(x) {
				passed = append(passed, known.demanded(n, x, below[1-x])...)
			}
		}
	}
	return rel.Keep(passed, func(f rel.DynamicFilter) bool { return slices.Contains(n.Out, f.Column) })
}

// demanded marks the scans of a join's input with what the other input demands of it: its own keys, and all that those keys have passed.
func (known repeatability) demanded(join *rel.Node, x int, passed []rel.DynamicFilter) (filters []rel.DynamicFilter) {
	sources := rel.Keep([]rel.JoinInput{{Join: join, Input: 1 - x}}, known.isSource)
	for _, p := range rel.Keep(join.Pairs, isPlainEquality) {
		own, other := p.Of(x), p.Of(1-x)
		var onOwn []rel.DynamicFilter
		for _, f := range passed {
			if f.Distant = true; f.Column == other {
				onOwn = append(onOwn, f.On(own))
			}
		}
		if len(sources) > 0 {
			keys := rel.DynamicFilter{Column: own, Sources: sources, Key: other}
			onOwn, filters = append(onOwn, keys), append(filters, keys.On(other))
		}
		for _, f := range onOwn {
			sink(join.Inputs[x], f)
		}
		filters = append(filters, onOwn...)
	}
	if join.Kind.BreaksTies() {
		return filters
	}
	ranges := rel.Keep(join.Conds, func(cond *rel.Expr) bool { return cond.Op != "=" })
	return append(filters, comparing(ranges, sources, join.Inputs[x])...)
}

func isPlainEquality(p rel.Pair) bool { return !p.Nulls && rel.IsOrdered(p.Left.Type) }

// scalarsBelow lists the scalar subqueries whose values a filter is sure to see as they are.
func scalarsBelow(n *rel.Node) (scalars []rel.JoinInput) {
	for ; n.Op == rel.Filter || n.Op == rel.Join && n.Kind == rel.Scalar; n = n.Inputs[0] {
		if n.Op == rel.Join {
			scalars = append(scalars, rel.JoinInput{Join: n, Input: 1})
		}
	}
	return scalars
}

// comparing marks the scans of some rows with the conditions that compare one of their columns with values of the sources.
func comparing(conds []*rel.Expr, sources []rel.JoinInput, rows *rel.Node) (filters []rel.DynamicFilter) {
	for _, cond := range conds {
		f, used := rel.DynamicFilter{Cond: cond.AsWritten()}, rel.Uses(cond)
		own := used
		for _, source := range sources {
			if read := f.Reads(source); len(read) > 0 {
				f.Sources, own = append(f.Sources, source), rel.Without(own, read)
			}
		}
		if len(f.Sources) > 0 && len(own) == 1 && !cond.IsLate() && !cond.EscapesTry() && rel.All(used, func(c *rel.Column) bool { return rel.IsOrdered(c.Type) }) {
			f.Column = own[0]
			sink(rows, f)
			filters = append(filters, f)
		}
	}
	return filters
}

// sink takes a filter on a node's rows down to the scans that its column comes from, wherever predicate pushdown could.
// A shared tree has other readers, so the filter stops there.
func sink(n *rel.Node, f rel.DynamicFilter) {
	if raises(n) || !slices.Contains(n.Out, f.Column) {
		return
	}
	switch n.Op {
	case rel.Scan:
		// Each source is then computed from smaller tables than the scan that waits for it, so no two wait for each other.
		if rel.All(f.Sources, func(source rel.JoinInput) bool { return filterableRows(source.Node())*leastSourceRatio < n.Table.Rows }) {
			n.Dynamic = append(n.Dynamic, f)
		}
	case rel.Filter:
		sink(n.Inputs[0], f)
	case rel.Project:
		if def := f.Column.Def; slices.Contains(n.Computed(), f.Column) && f.Key != nil && !f.ByDate && (isWidenedInteger(f.Column) || def.DateOf() != nil) {
			f.Column, f.ByDate = def.Args[0].Column, def.DateOf() != nil
		}
		sink(n.Inputs[0], f)
	case rel.Group, rel.Window:
		if f.Distant = true; slices.Contains(n.CommonKeys(), f.Column) {
			sink(n.Inputs[0], f)
		}
	case rel.Sort:
		if f.Distant = true; !n.Cuts() {
			sink(n.Inputs[0], f)
		}
	case rel.Union:
		for i, input := range n.Inputs {
			if from := n.From[i][slices.Index(n.Out, f.Column)]; from.Type == f.Column.Type {
				sink(input, f.On(from))
			}
		}
	case rel.Join:
		sinkThroughJoin(n, f)
	}
}

func sinkThroughJoin(n *rel.Node, f rel.DynamicFilter) {
	x := slices.IndexFunc(n.Inputs, func(input *rel.Node) bool { return slices.Contains(input.Out, f.Column) })
	if x < 0 || n.Kind == rel.Full || x == 1 && n.Kind != rel.Inner {
		return
	}
	f.Distant = f.Distant || n.Inputs[1-x].Size.Rows > mostBroadcastRows
	sink(n.Inputs[x], f)
	for _, p := range rel.Keep(n.Pairs, isPlainEquality) {
		// In any other join, a row that lost its partner would come out.
		if p.Of(x) == f.Column && (n.Kind == rel.Inner || n.Kind == rel.Semi) {
			partner := f.On(p.Of(1 - x))
			partner.Distant = true
			sink(n.Inputs[1-x], partner)
		}
	}
}

// isWidenedInteger reports whether a column is another's integers, cast as a join's key is.
func isWidenedInteger(c *rel.Column) bool {
	return c.Def.Op == rel.CastOp && c.Def.Args[0].Column != nil && rel.IsInteger(c.Type) && rel.IsInteger(c.Def.Args[0].Column.Type) && c.Def.Equal(rel.Cast(c.Def.Args[0], c.Type))
}

// raises reports whether a node fails on purpose for some rows, and so must be shown them all.
func raises(n *rel.Node) bool {
	return slices.ContainsFunc(n.Conds, (*rel.Expr).Raises) || n.Op == rel.Project && slices.ContainsFunc(rel.Defs(n.Computed()), (*rel.Expr).Raises)
}

// filterableRows is the size of the largest table that a filter from outside a tree could sink to.
func filterableRows(n *rel.Node) (rows float64) {
	switch {
	case n.Op == rel.Scan:
		return n.Table.Rows
	case n.Op == rel.Group && len(n.Keys) == 0, n.Cuts():
		return 0
	}
	for _, input := range n.Inputs {
		rows = max(rows, filterableRows(input))
	}
	return rows
}

// exactAggregates give one value for the same rows in any order, if that value is of a plain type.
var exactAggregates = syntax.Set("min max sum count count_star bool_and bool_or")

// repeatability remembers which nodes give the same rows however often they are computed. A stage may be run again
// after a failure, and values that have gone into another stage's SQL must then still be its own.
type repeatability map[*rel.Node]bool

func (known repeatability) isSource(in rel.JoinInput) bool { return known.repeats(in.Node()) }

func (known repeatability) repeats(n *rel.Node) bool {
	if _, seen := known[n]; !seen {
		known[n] = repeatsItself(n) && len(n.PythonSQL()) == 0 && rel.All(n.Inputs, known.repeats) && (n.Op != rel.Reuse || known.repeats(n.Shared.Node))
	}
	return known[n]
}

func repeatsItself(n *rel.Node) bool {
	isPlain := func(c *rel.Column) bool { return rel.IsPlain(c.Type) }
	switch n.Op {
	case rel.Opaque, rel.Window:
		return false
	case rel.Project:
		return n.Position() == nil
	case rel.Join:
		return !n.Kind.BreaksTies() && rel.All(n.Pairs, func(p rel.Pair) bool { return isPlain(p.Left) })
	case rel.Group:
		return rel.All(n.Keys, isPlain) && rel.All(n.Aggregates, func(a *rel.Aggregate) bool { return exactAggregates[a.Function] && isPlain(a.Out) })
	case rel.Sort: // rows that tie are then equal in all that is read of them
		ordered := rel.Each(n.Order, func(o rel.Order) *rel.Column { return o.Expr.Column })
		return !n.Cuts() || rel.All(n.Out, isPlain) && len(rel.Without(n.Out, ordered)) == 0
	}
	return true
}
