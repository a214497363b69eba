package split

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
	"braid/internal/plan/syntax"
)

var eagerAggregation = &rule.Rule{
	Name: "eager-aggregation",
	Why: "If the aggregates above a join read only one input, that input is partially aggregated before it is shuffled. " +
		"Pairing a partial result with n rows repeats it n times, as it would have repeated each row that it sums up.",
	Before: `SELECT batch, sum(price) FROM orders JOIN bills ON shelf = bills.id GROUP BY batch`,
	After: `SELECT batch, sum(part) FROM (SELECT shelf, sum(price) AS part FROM orders GROUP BY region, shelf)
		JOIN bills ON shelf = bills.id GROUP BY batch`,
	Saving: piece.EarlySums,
}

// An aggregation is a Group that reads a join, perhaps through a select list that computes its aggregates' operands.
type aggregation struct {
	*rel.Node
	project *rel.Node
}

// aggregating finds the join that a node aggregates. The operands may be computed below the join only if they cannot fail on the rows that it drops.
func aggregating(n, input *rel.Node, typist *rel.Typist) (above *aggregation, join *rel.Node) {
	switch {
	case n.Op != rel.Group:
	case input.Op == rel.Join:
		return &aggregation{Node: n}, input
	case input.Op == rel.Project && input.Inputs[0].Op == rel.Join:
		own := slices.Concat(n.Keys, stateColumns(statesOf(n.Aggregates))) // rows that were summed first have their states computed there
		isOperand := func(c *rel.Column) bool {
			return !slices.Contains(own, c) && !c.IsPosition() && !c.Def.Expands() && !typist.MayFail(c.Def)
		}
		if rel.All(input.Computed(), isOperand) {
			return &aggregation{n, input}, input.Inputs[0]
		}
	}
	return nil, nil
}

func (a *aggregation) computed() []*rel.Column {
	if a.project == nil {
		return nil
	}
	return a.project.Computed()
}

// rowsOf gives the Group's input, or else its keys and states.
func (a *aggregation) rowsOf(s *splitter, join *rel.Node) flow {
	f, ok := s.dynamic.rowsOf(join)
	if !ok {
		f = s.join(join, a)
	}
	if a.project == nil || f.holds(statesOf(a.Aggregates)) {
		return f
	}
	return s.project(a.project, f)
}

// aggregateEagerly aggregates one input, if that makes its rows much fewer. The join then passes on states.
func (s *splitter) aggregateEagerly(j *join) bool {
	if !s.allows(eagerAggregation) || j.above == nil || !rel.All(j.above.Aggregates, func(a *rel.Aggregate) bool { return len(a.States) > 0 && !a.Distinct }) {
		return false
	}
	_, kept := s.align(*j)
	states := statesOf(j.above.Aggregates)
	for x, f := range j.in {
		computed := j.above.computed()
		operands := slices.Concat(f.columns, computed)
		if kept[x] || !j.canSum(x) || !j.treatsAlike(x) || !rel.And(rel.Defs(computed)...).Within(f.columns) ||
			!rel.All(states, func(s rel.State) bool { return s.Def.Within(operands) }) {
			continue
		}
		rows := f
		if len(computed) > 0 {
			rows = f.query(operands, computing(operands, computed), "")
		}
		by := keyFirst(rel.Among(f.columns, slices.Concat(rel.Uses(j.Conds...), j.above.Keys)), keys(j.Pairs, x))
		if summed, combine := s.aggregatePartially(rows, by, states); summed.bytes() < maxAggregatedShare*f.bytes() {
			*j = j.giving(slices.Concat(j.above.Keys, stateColumns(states)))
			j.in[x], j.combine[x] = summed, combine
			j.applied.Add(eagerAggregation)
			return true
		}
	}
	return false
}

var eagerDistinct = &rule.Rule{
	Name: "eager-distinct",
	Why: "If nothing above a join counts how often a row comes, as DISTINCT, min and max do not, each site sends each " +
		"distinct row of an input once.",
	Before: `SELECT count(DISTINCT shelf) FROM orders WHERE shelf NOT IN (SELECT amount * 2 FROM bills)`,
	After:  `SELECT count(DISTINCT shelf) FROM (SELECT shelf FROM orders GROUP BY region, shelf) WHERE shelf NOT IN (SELECT amount * 2 FROM bills)`,
	Saving: piece.EarlySums,
}

// deduplicateEagerly drops the duplicates of each input in which they are many.
func (s *splitter) deduplicateEagerly(j *join) {
	_, kept := s.align(*j)
	for x, f := range j.in {
		plain := rel.All(f.columns, func(c *rel.Column) bool { return rel.IsPlain(c.Type) })
		if !s.allows(eagerDistinct) || !j.DuplicatesIgnored || !plain || kept[x] || j.combine[x].sql != "" || j.ignoresDuplicates(x) {
			continue
		}
		if distinct, combine := s.aggregatePartially(f, keyFirst(f.columns, keys(j.Pairs, x)), nil); distinct.bytes() < maxAggregatedShare*f.bytes() {
			j.in[x], j.combine[x] = distinct, combine
			j.applied.Add(eagerDistinct)
		}
	}
}

var skipNulls = syntax.Set("count sum avg min max")

// ignoresNulls reports whether a row of NULLs adds nothing to an aggregate.
func ignoresNulls(a *rel.Aggregate) bool {
	return skipNulls[a.Function] && len(a.Args) == 1 && a.Args[0].Column != nil
}

func (j join) canSum(input int) bool {
	switch {
	case j.Kind == rel.Inner, input == 0 && j.Kind != rel.Full:
		return true
	case j.Kind == rel.Left: // what is computed from a row of NULLs need not be NULL
		return j.above.project == nil && rel.All(j.above.Aggregates, ignoresNulls)
	}
	return false
}
