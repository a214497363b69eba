package split

import (
	"slices"

	"braid/internal/plan/rel"
)

// rollUp computes grouping sets that have no key in common. Each bundle is
// exchanged once, and each reducer sums its own rows up into every set. A second
// stage merges those sums.
func (s *splitter) rollUp(n *rel.Node, all []bundle) flow {
	keys := append(s.keyOrder(slices.Clone(n.Keys)), n.SetID)
	f, rows := merge(rel.Each(all, func(b bundle) flow {
		states := statesOf(b.aggregates)
		f := s.sumSets(n, b, keys[:len(n.Keys)], states)
		size := f.size
		f = s.close(f).pick(slices.Concat(keys, stateColumns(states)))
		f.size = size
		return s.exchange(f, "merge the grouping sets", keys, "SELECT "+merging(keys, states)+" FROM input"+groupBy(keys, nil))
	})...)
	return grouped(&rel.Node{Keys: keys, Aggregates: n.Aggregates, Out: n.Out}, f.reading(nil, unionOf(rows)), (*rel.Aggregate).Merged)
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
