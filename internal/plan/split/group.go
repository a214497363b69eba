package split

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// A bundle is some of a Group's aggregates, and the rows that they need sent:
// states if they have them, else their operands, each value once if they are
// DISTINCT. Every bundle has a row for every key, and its own sides.
type bundle struct {
	aggregates []*rel.Aggregate
	operands   []*rel.Column
	distinct   bool
	summed     bool // its rows are states
	quantile   bool // its rows are values, each with a weight
	unsortable bool // its quantiles cannot be found from weights, so the reducer repeats each value
	// carried are more aggregates, whose states its distinct rows carry (shared_key.go).
	carried []*rel.Aggregate

	flow
	combine combiner
}

// bundles divides a Group's aggregates. If apart is set, each column's quantiles have a bundle of their own.
func bundles(n *rel.Node, apart bool) (all []bundle) {
	for _, a := range n.Aggregates {
		b := bundle{distinct: a.Distinct, summed: !a.Distinct && len(a.States) > 0}
		operands := rel.Without(rel.Uses(a.Call()), n.Keys)
		_, quantile := fraction(a)
		b.quantile = apart && quantile && len(operands) == 1
		_, sortable := bySorting(a, nil)
		b.unsortable = b.quantile && !sortable
		i := slices.IndexFunc(all, func(other bundle) bool {
			alike := other.quantile == b.quantile && other.unsortable == b.unsortable && other.distinct == b.distinct && other.summed == b.summed
			return alike && (!b.distinct && !b.quantile || slices.Equal(other.operands, operands))
		})
		if i < 0 {
			i, all = len(all), append(all, b)
		}
		all[i].aggregates, all[i].operands = append(all[i].aggregates, a), rel.Merge(all[i].operands, operands)
	}
	if len(all) == 0 {
		return []bundle{{summed: true}}
	}
	return all
}

var partialAggregation = &rule.Rule{
	Name: "partial-aggregation",
	Why: "Each site aggregates its own rows, and sends one partial result for each key, which any later site can merge with " +
		"others. For a DISTINCT aggregate it sends each key and value once.",
	Before: `SELECT item, avg(price) FROM orders GROUP BY item`,
	After: `SELECT item, sum(total) / sum(n)
		FROM (SELECT item, sum(price) AS total, count(price) AS n FROM orders GROUP BY region, item) GROUP BY item`,
}

// group computes a Group from rows, or from states that something below it made.
func (s *splitter) group(n *rel.Node, f flow) flow {
	if len(n.Keys)+len(n.Aggregates) == 0 {
		return inline(rel.OneRow())
	}
	if f, ok := s.regroup(f, n.CommonKeys()); ok && f.holds(statesOf(n.Aggregates)) {
		return grouped(n, f, (*rel.Aggregate).Merged)
	} else if ok {
		var sorted []sortedQuantile
		for _, a := range n.Aggregates {
			if q, ok := bySorting(a, a.Filter); ok && len(n.Sets) == 0 && s.mayNotFit(f, f.size) {
				sorted = append(sorted, q)
			}
		}
		return s.groupedBySorting(n, f, sorted, (*rel.Aggregate).Call)
	}
	all := bundles(n, false)
	if slices.ContainsFunc(all, func(b bundle) bool { return b.summed || b.distinct }) {
		s.applied.Add(partialAggregation)
	}
	if len(all) > 1 {
		f = s.close(f)
	}
	all = rel.Each(all, func(b bundle) bundle { return s.fill(n, b, f) })
	if len(all) == 1 {
		if totals, ok := s.candidates(n, all[0]); ok {
			all[0].flow = totals
		}
	}
	all, shared := keySharing{s}.fold(n, all, f)
	direct := s.finishGroup(n, all)
	if len(n.Sets) > 0 || s.fits(direct) || rel.All(all, func(b bundle) bool { return b.summed }) {
		s.applied.Add(shared...)
		return direct
	}
	large := rel.True
	if hot := s.hotKeys(direct).keys; n.SizeFrom(f.size).Rows >= fewGroups && !s.copies.spreads(n, all, f) {
		if len(hot) == 0 {
			s.applied.Add(shared...)
			return direct
		}
		large = s.hasKey(direct, hot)
	}
	all = bundles(n, s.mayBroadcast(bracketed(n)...))
	if len(all) > 1 || !all[0].distinct {
		f = s.close(f)
	}
	return s.finishGroup(n, rel.Each(all, func(b bundle) bundle { return s.spread(n, b, f, large) }))
}

func (f flow) holds(states []rel.State) bool {
	return len(states) > 0 && slices.Contains(f.columns, states[0].Column)
}

func groupStep(keys []*rel.Column) string {
	if len(keys) == 0 {
		return "aggregate"
	}
	return "group by " + labels(keys)
}

// grouped runs a Group on rows that are together by its keys.
func grouped(n *rel.Node, f flow, value func(*rel.Aggregate) *rel.Expr) flow {
	defs := map[*rel.Column]*rel.Expr{}
	for _, a := range n.Aggregates {
		defs[a.Out] = value(a)
	}
	if len(n.Sets) > 0 {
		defs[n.SetID] = n.SetID.Def
	}
	f = f.doing(groupStep(n.Keys)).edit(func(d *draft) {
		for i, t := range d.key {
			d.key[i].equal = rel.Among(t.equal, n.CommonKeys())
		}
	})
	return f.query(n.Out, defining(n.Out, func(c *rel.Column) *rel.Expr { return defs[c] }), groupBy(n.Keys, n.Sets))
}

func groupBy(keys []*rel.Column, sets [][]*rel.Column) string {
	switch {
	case len(sets) > 0:
		return " GROUP BY GROUPING SETS ((" + strings.Join(rel.Each(sets, rel.List), "), (") + "))"
	case len(keys) > 0:
		return " GROUP BY " + rel.List(keys)
	}
	return ""
}

// fill gives a bundle its rows.
func (s *splitter) fill(n *rel.Node, b bundle, f flow) bundle {
	switch columns := slices.Concat(n.Keys, b.operands); {
	case b.summed && f.holds(statesOf(b.aggregates)):
		states := statesOf(b.aggregates)
		f = f.query(slices.Concat(n.Keys, stateColumns(states)), merging(n.Keys, states), groupBy(n.Keys, nil))
		b.flow, b.combine = s.mergePartially(f, n.Keys, states)
	case b.summed:
		b.flow, b.combine = s.aggregatePartially(f, n.Keys, statesOf(b.aggregates))
	case b.distinct && len(columns) > 0:
		b.flow, b.combine = s.aggregatePartially(f, columns, nil)
	default:
		b.flow = f.pick(columns)
	}
	return b
}

var twoLevelDistinct = &rule.Rule{
	Name: "two-level-distinct",
	Why: "With a hot key or few groups, one reducer would get most of the distinct values. They are first shuffled by key and " +
		"value, so that no two reducers share a pair, and the reducers' counts or sums are then merged.",
	Before: `SELECT region, count(DISTINCT note) FROM orders GROUP BY region`,
	After:  `SELECT region, count(note) FROM (SELECT DISTINCT region, note FROM orders) GROUP BY region`,
}

// spread fills a bundle without sending all the values of one key to one site.
// Distinct values are first brought together by key and value, and so counted
// in many groups. Large picks the rows of the keys that have too many.
func (s *splitter) spread(n *rel.Node, b bundle, f flow, large *rel.Expr) bundle {
	if b.quantile {
		return s.clamp(n, b, f, large)
	}
	if !b.spreads() {
		return s.fill(n, b, f)
	}
	s.applied.Add(twoLevelDistinct)
	b.distinct, b.summed = false, true
	return s.fill(n, b, s.distinct(f, s.pairOrder(f, n.Keys, b.operands)))
}

// pairOrder says whether keys or values lead when distinct pairs are exchanged. Pieces
// are sorted, so what leads is sent once however many pairs it is in. But if values
// lead, every site is left with every key, and the next exchange is the larger.
func (s *splitter) pairOrder(f flow, keys, values []*rel.Column) []*rel.Column {
	atASite := func(columns []*rel.Column) float64 {
		return rel.Groups(f.size.Times(rel.Exactly(1/float64(s.sites))), columns).Rows
	}
	pairs := atASite(slices.Concat(keys, values))
	saved := func(leading []*rel.Column) float64 { return (pairs - atASite(leading)) * rel.Width(leading) }
	if again := atASite(keys) * (rel.Width(keys) + rel.TypeWidth("BIGINT")); saved(values) > saved(keys)+again {
		return slices.Concat(values, keys)
	}
	return slices.Concat(keys, values)
}

func (b bundle) spreads() bool {
	return b.distinct && len(b.operands) > 0 &&
		rel.All(b.aggregates, func(a *rel.Aggregate) bool { return len(a.States) > 0 && len(a.Order) == 0 })
}

// distinct keeps one row for each value of the columns.
func (s *splitter) distinct(f flow, columns []*rel.Column) flow {
	n := &rel.Node{Op: rel.Group, Keys: columns, Out: columns, GroupSpec: &rel.GroupSpec{}}
	size := n.SizeFrom(f.size)
	f = s.group(n, f)
	f.size = size
	return f
}

func statesOf(aggregates []*rel.Aggregate) (states []rel.State) {
	for _, a := range aggregates {
		states = append(states, a.States...)
	}
	return states
}

func stateColumns(states []rel.State) []*rel.Column {
	return rel.Each(states, func(s rel.State) *rel.Column { return s.Column })
}

// merging is the select list that merges states by keys.
func merging(keys []*rel.Column, states []rel.State) string {
	return defining(slices.Concat(keys, stateColumns(states)), func(c *rel.Column) *rel.Expr {
		if i := slices.Index(stateColumns(states), c); i >= 0 {
			return states[i].Merge
		}
		return nil
	})
}

// aggregatePartially sums up rows by keys as far as that can be done where they lie. It
// gives a stored flow, and what combines its rows further.
func (s *splitter) aggregatePartially(f flow, keys []*rel.Column, states []rel.State) (flow, combiner) {
	columns := slices.Concat(keys, stateColumns(states))
	grouped := f.query(columns, computing(columns, stateColumns(states)), groupBy(keys, nil))
	offerUngrouped(grouped, f, keys, states)
	return s.mergePartially(grouped, keys, states)
}

// mergePartially is aggregatePartially for rows that hold states already.
func (s *splitter) mergePartially(f flow, keys []*rel.Column, states []rel.State) (flow, combiner) {
	sites := float64(s.sites)
	f.size = rel.Groups(f.size.Times(rel.Exactly(1/sites)), keys).Times(rel.Exactly(sites))
	if len(keys) == 1 && keys[0].AtSites > 0 && f.branches[0].scan != nil {
		f.size = f.size.AtMost(keys[0].AtSites)
	}
	if f.draft != nil {
		size := f.size
		f = s.close(f).query(f.columns, merging(keys, states), groupBy(keys, nil))
		f.size = f.size.AtMost(size.Rows)
	}
	return f, mergingBy(keys, states)
}

// finishGroup exchanges filled bundles, and computes the Group from them.
func (s *splitter) finishGroup(n *rel.Node, all []bundle) flow {
	key := s.keyOrder(all[0].flow, n.CommonKeys())
	f, rows := merge(rel.Each(all, func(b bundle) flow { return s.exchange(b.flow, groupStep(n.Keys), key, b.combine) })...)
	if len(key) == 0 && len(n.Sets) > 0 && rel.All(all, bundle.rollsUp) && !s.fits(f) {
		return s.rollUp(n, all)
	}
	values := map[*rel.Aggregate]*rel.Expr{}
	var sorted []sortedQuantile
	for i, b := range all {
		for _, a := range b.carried {
			values[a] = a.Merged()
		}
		for _, a := range b.aggregates {
			filter := a.Filter
			if own := rel.SQL(fmt.Sprint("bundle = ", i)); len(all) > 1 && filter == nil {
				filter = own
			} else if len(all) > 1 {
				filter = rel.And(own, filter)
			}
			switch q, sortable := bySorting(a, filter); {
			case b.summed:
				values[a] = a.Merged()
			case sortable && (b.quantile || len(n.Sets) == 0 && s.mayNotFit(f, b.size)):
				q.weighted = b.quantile
				sorted = append(sorted, q)
			default:
				values[a] = a.CallWhere(filter)
			}
		}
		if b.unsortable {
			rows[i] = fmt.Sprintf("(SELECT * EXCLUDE (weight), unnest(range(weight)) AS copy FROM %s)", rows[i])
		}
		if len(all) > 1 {
			rows[i] = fmt.Sprintf("(SELECT *, %d AS bundle FROM %s)", i, rows[i])
		}
	}
	if len(key) == 0 && !s.fits(f) && !rel.All(all, func(b bundle) bool { return b.summed || b.quantile }) {
		f = f.edit(func(d *draft) { d.warning = "an aggregate that needs all values, with no key to divide them by" })
	}
	return s.groupedBySorting(n, f.reading(nil, unionOf(rows)), sorted, func(a *rel.Aggregate) *rel.Expr { return values[a] })
}
