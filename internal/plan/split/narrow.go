package split

import (
	"fmt"
	"slices"

	"braid/internal/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// trialShare is the share of keys on which a join is tried, as one in so many.
const trialShare = 256

// narrowFirst joins without one input's wide columns, and fetches them only for
// the rows that match. That pays where conditions beyond the key drop nearly
// all pairs, which no statistic tells. So the join is first tried on a sample
// of its keys.
func (s *splitter) narrowFirst(j join) (flow, bool) {
	if s.forgoes(piece.LateColumns) || j.Kind != rel.Inner || len(j.Conds) == len(j.Pairs) || j.combine != [2]string{} || j.in[0].draft != nil || j.in[1].draft != nil {
		return flow{}, false
	}
	compared := rel.Uses(j.Conds...)
	wide := func(input int) float64 {
		return j.in[input].size.Rows * rel.Width(rel.Without(j.in[input].columns, compared))
	}
	x := 0
	if wide(1) > wide(0) {
		x = 1
	}
	narrow := rel.Among(j.in[x].columns, compared)
	if s.moved(wide(x)) < 4*s.detourBytes() || wide(x) < j.in[x].bytes()/3 ||
		!rel.All(narrow, func(c *rel.Column) bool { return rel.IsPlain(c.Type) }) {
		return flow{}, false
	}
	first := j.giving(rel.Merge(narrow, rel.Among(j.Out, j.in[1-x].columns)))
	first.in[x] = j.in[x].pick(narrow)
	trial := s.trial(first)
	seen := s.Observed[trial.branches[0].from]
	matches := rel.Exactly(float64(seen.Rows * trialShare))
	// Many of the wide bytes would not have moved anyway, hence the margin.
	if s.copyCost(matches.Rows*rel.Width(first.Out))*slack > s.moved(wide(x)) {
		return flow{}, false
	}
	if !seen.Reduced { // wait for the trial
		first.in[x] = first.in[x].needing(rel.Each(trial.branches, func(b branch) piece.ID { return b.from }))
	}
	first.in[x] = s.distinct(first.in[x], keyFirst(narrow, keys(j.Pairs, x)))
	found := s.shuffle(first)
	found.size = matches
	return s.fetch(j, x, narrow, found), true
}

// trial joins the rows of a few keys, and keeps the matches where they fall.
func (s *splitter) trial(j join) flow {
	for i, f := range j.in {
		drawn := rel.SQL(fmt.Sprintf("? %% %d = 0", trialShare), rel.Call("hash", rel.Refs(keys(j.Pairs, i))...))
		j.in[i] = f.where(drawn)
		j.in[i].size = f.size.Times(rel.Exactly(1.0 / trialShare))
		j.in[i] = s.exchange(j.in[i], "try the "+j.step()+" on a sample", keys(j.Pairs, i), "")
	}
	f, rows := merge(j.in[:]...)
	return s.close(f.reading(j.Out, "("+j.sql(rows[0], rows[1])+")").pick(nil))
}

// fetch joins the matches back to the input that has the wide columns.
func (s *splitter) fetch(j join, x int, narrow []*rel.Column, found flow) flow {
	renamed := slices.Clone(found.columns)
	again := &rel.Node{Op: rel.Join, Kind: rel.Inner, Out: j.Out, Inputs: []*rel.Node{{Out: j.in[x].columns}, {Out: renamed}}}
	for _, c := range narrow {
		match := *c
		match.Name += "_match"
		renamed[slices.Index(found.columns, c)] = &match
		again.Pairs = append(again.Pairs, rel.Pair{Left: c, Right: &match, Nulls: true})
		again.Conds = append(again.Conds, rel.Infix(rel.Same, rel.Ref(c), rel.Ref(&match)))
	}
	found = s.close(found.renamed(found.columns, renamed))
	f := s.chooseJoin(join{Node: again, in: [2]flow{j.in[x], found}})
	f.size = found.size
	return f
}

// giving is the join with other columns for output.
func (j join) giving(out []*rel.Column) join {
	n := *j.Node
	n.Out = out
	j.Node = &n
	return j
}

func keyFirst(columns, key []*rel.Column) []*rel.Column { return rel.Merge(key, columns) }

// sumBelow aggregates one input before it is exchanged, if the Group above the
// join reads only that input's values and that makes its rows much fewer. The
// join then passes on states. Pairing a state with n rows repeats it n times,
// as it would have repeated each row that the state sums up.
func (s *splitter) sumBelow(j *join) {
	if s.forgoes(piece.EarlySums) || j.above == nil || !rel.All(j.above.Aggregates, func(a *rel.Aggregate) bool { return len(a.States) > 0 && !a.Distinct }) {
		return
	}
	_, kept := s.align(*j)
	states := statesOf(j.above.Aggregates)
	for x, f := range j.in {
		if kept[x] || !j.canSum(x) || !j.treatsAlike(x) || !rel.All(states, func(s rel.State) bool { return s.Def.Within(f.columns) }) {
			continue
		}
		by := keyFirst(rel.Among(f.columns, slices.Concat(rel.Uses(j.Conds...), j.above.Keys)), keys(j.Pairs, x))
		if summed, combine := s.condense(f, by, states); summed.bytes() < 0.7*f.bytes() {
			*j = j.giving(slices.Concat(j.above.Keys, stateColumns(states)))
			j.in[x], j.combine[x] = summed, combine
			return
		}
	}
}

// dropRepeats sends each distinct row of an input once, if that is all that counts
// and they are much fewer.
func (s *splitter) dropRepeats(j *join) {
	_, kept := s.align(*j)
	for x, f := range j.in {
		plain := rel.All(f.columns, func(c *rel.Column) bool { return rel.IsPlain(c.Type) })
		if s.forgoes(piece.EarlySums) || !j.Set || !plain || kept[x] || j.combine[x] != "" || j.ignoresRepeats(x) {
			continue
		}
		if distinct, combine := s.condense(f, keyFirst(f.columns, keys(j.Pairs, x)), nil); distinct.bytes() < 0.7*f.bytes() {
			j.in[x], j.combine[x] = distinct, combine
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
	case j.Kind == rel.Left:
		return rel.All(j.above.Aggregates, ignoresNulls)
	}
	return false
}
