package split

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var groupingSetsRollup = &rule.Rule{
	Name: "grouping-sets-rollup",
	Why: "Grouping sets with no key in common would all meet at one reducer. Instead the finest groups are shuffled once, " +
		"each reducer rolls its own up into every set, and a second stage merges those far fewer rows.",
	Before: `SELECT shelf, item, sum(price) FROM orders GROUP BY ROLLUP (shelf, item)`,
	After: `SELECT shelf, item, sum(part) FROM (SELECT shelf, item, sum(price) AS part FROM orders GROUP BY shelf, item)
		GROUP BY ROLLUP (shelf, item)`,
}

// rollUp computes grouping sets that have no key in common, with one shuffle for each bundle.
func (s *splitter) rollUp(n *rel.Node, all []bundle) flow {
	s.applied.Add(groupingSetsRollup)
	keys := append(s.keyOrder(all[0].flow, slices.Clone(n.Keys)), n.SetID)
	f, rows := merge(rel.Each(all, func(b bundle) flow {
		states := statesOf(b.aggregates)
		f := s.sumSets(n, b, keys[:len(n.Keys)], states)
		size := f.size
		f = s.close(f).pick(slices.Concat(keys, stateColumns(states)))
		f.size = size
		return s.exchange(f, "merge the grouping sets", keys, mergingBy(keys, states))
	})...)
	merged := &rel.Node{Op: rel.Group, Keys: keys, Out: n.Out, GroupSpec: &rel.GroupSpec{Aggregates: n.Aggregates}}
	return grouped(merged, f.reading(nil, unionOf(rows)), (*rel.Aggregate).Merged)
}

// rollsUp reports whether a bundle's sums over some of its rows can be merged.
func (b bundle) rollsUp() bool {
	return b.summed || b.spreads() && rel.All(b.aggregates, func(a *rel.Aggregate) bool { return ignoresNulls(a) && a.Call().Within(b.operands) })
}

// sumSets exchanges states by the finest groups, or distinct values by value. No
// two reducers then have a value in common, so their counts add up in every set.
func (s *splitter) sumSets(n *rel.Node, b bundle, finest []*rel.Column, states []rel.State) flow {
	id := []*rel.Column{n.SetID}
	columns := slices.Concat(n.Keys, stateColumns(states), id)
	if b.summed {
		return s.exchange(b.flow, groupStep(n.Keys), finest, b.combine).query(columns, merging(n.Keys, states)+", "+computing(id, id), groupBy(n.Keys, n.Sets))
	}
	sets := rel.Each(n.Sets, func(set []*rel.Column) []*rel.Column { return slices.Concat(set, b.operands) })
	// The grand total has a row even if nothing else has.
	sets = append(sets, rel.Keep(n.Sets, func(set []*rel.Column) bool { return len(set) == 0 })...)
	values := slices.Concat(n.Keys, b.operands, id)
	f := s.exchange(b.flow, groupStep(b.operands), b.operands, b.combine).query(values, computing(values, id), groupBy(nil, sets))
	f = f.query(columns, computing(columns, stateColumns(states)), groupBy(slices.Concat(n.Keys, id), nil))
	f.size = rel.Groups(f.size, n.Keys)
	return f
}
