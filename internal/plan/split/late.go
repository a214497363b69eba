package split

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var lateMaterialization = &rule.Rule{
	Name: "late-materialization",
	Why: "Where conditions beyond the key drop nearly all pairs, the join runs without one input's wide columns, which are " +
		"fetched only for the matches. No statistic tells how many pairs pass, so the join is first tried on a sample of its " +
		"keys.",
	Before: `SELECT id, note, amount FROM orders JOIN bills USING (id) WHERE amount <> price`,
	After: `SELECT id, note, amount FROM orders JOIN (SELECT id, price, amount
		FROM (SELECT DISTINCT id, price FROM orders) JOIN bills USING (id) WHERE amount <> price) USING (id, price)`,
	Saving: piece.LateColumns,
}

func (s *splitter) materializeLate(j join) (flow, bool) {
	if !s.allows(lateMaterialization) || j.Kind != rel.Inner || len(j.Conds) == len(j.Pairs) || j.combine[0].sql+j.combine[1].sql != "" || j.in[0].draft != nil || j.in[1].draft != nil {
		return flow{}, false
	}
	compared := rel.Uses(j.Conds...)
	wide := func(input int) float64 {
		return j.in[input].size.Rows * rel.Width(rel.Without(j.in[input].columns, compared)) * s.copies.uncopied(j, input)
	}
	x := 0
	if wide(1) > wide(0) {
		x = 1
	}
	narrow := rel.Among(j.in[x].columns, compared)
	if s.moved(wide(x)) < lateStages*s.detourBytes() || wide(x) < j.in[x].bytes()/wideShare ||
		!rel.All(narrow, func(c *rel.Column) bool { return rel.IsPlain(c.Type) }) {
		return flow{}, false
	}
	first := j.giving(rel.Merge(narrow, rel.Among(j.Out, j.in[1-x].columns)))
	if !s.mayBroadcast(first.Out...) { // the wide columns would be shuffled after all
		return flow{}, false
	}
	first.in[x] = j.in[x].pick(narrow)
	trial := s.trial(first)
	seen := s.Observed[trial.branches[0].from]
	matches := rel.Exactly(float64(seen.Rows * trialShare))
	// Many of the wide bytes would not have moved anyway, hence the margin.
	if s.broadcastCost(matches.Rows*rel.Width(first.Out))*slack > s.moved(wide(x)) {
		return flow{}, false
	}
	s.applied.Add(lateMaterialization)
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
		j.in[i] = s.exchange(j.in[i], "try the "+j.step()+" on a sample", keys(j.Pairs, i), combiner{})
	}
	f, rows := merge(j.in[:]...)
	return s.close(f.reading(j.Out, "("+j.sql(rows[0], rows[1])+")").pick(nil))
}

// fetch joins the matches back to the input that has the wide columns.
func (s *splitter) fetch(j join, x int, narrow []*rel.Column, found flow) flow {
	renamed := slices.Clone(found.columns)
	again := &rel.Node{Op: rel.Join, JoinSpec: &rel.JoinSpec{Kind: rel.Inner}, Out: j.Out, Inputs: []*rel.Node{{Out: j.in[x].columns}, {Out: renamed}}}
	for _, c := range narrow {
		match := *c
		match.Name += "_match"
		renamed[slices.Index(found.columns, c)] = s.derive(&match, c)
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
