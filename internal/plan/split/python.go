package split

// Several ways to send less read one flow twice, as a semi-join filter does for its keys and again for its rows. Each reader runs the
// flow's SQL anew, and a Python function might answer them differently. Rather than have every such rule know that, the finished
// plan is checked. If it has more calls than the query, it is made again with each call's values kept as a stage's output.

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// repeatsCalls reports whether the stages make more calls that may vary than the query has.
func repeatsCalls(q *rel.Query, stages []piece.Stage) bool {
	var planned, written []string
	for _, stage := range stages {
		planned = append(planned, stage.Reduce)
		for _, side := range stage.Sides {
			planned = append(planned, side.Map)
		}
	}
	made := piece.PythonIn(planned...)
	if !made.MayVary() {
		return false
	}
	q.Walk(func(n *rel.Node) { written = append(written, n.PythonSQL()...) })
	return made.Varying() > piece.PythonIn(written...).Varying()
}

// calls places those of Python.
type calls struct{ *splitter }

// kept gives a node's rows as a stage's output, if it makes such a call and the plan must not repeat it.
func (s calls) kept(n *rel.Node, f flow) flow {
	if !s.keepsCalls || !n.MayVary() {
		return f
	}
	size := f.size
	if f = f.opened(); f.draft == nil {
		f = s.atHome(f).pick(f.columns)
	}
	if f.size = size; f.isTogether() { // the step above may count on the order of its rows
		return f
	}
	return s.close(f)
}

// inFullBatches gathers the rows that a Project shows to Python, if a step below may have thinned them. DuckDB passes on what a filter
// leaves of each 2,048 rows, and a model takes nearly as long over twenty rows as over all. A positional join is its cheapest
// step that fills chunks again: it keeps its right input, in order, and can spill. The OFFSET keeps it from becoming a scan.
func inFullBatches(n *rel.Node, f flow) flow {
	if len(n.PythonSQL()) == 0 || !thins(n.Inputs[0]) {
		return f
	}
	return f.then(f.columns, func(rows string) string {
		return "SELECT " + list(f.columns) + " FROM (SELECT true AS no_row LIMIT 0) POSITIONAL JOIN (FROM " + rows + " OFFSET 0)"
	})
}

// thins reports whether a node may give chunks of few rows. A filter on dates mostly passes all of a split or none.
func thins(n *rel.Node) bool {
	switch n.Op {
	case rel.Join:
		return true
	case rel.Reuse:
		return thins(n.Shared.Node)
	case rel.Filter:
		return slices.ContainsFunc(rel.Uses(n.Conds...), func(c *rel.Column) bool { return c.Type != "DATE" }) || thins(n.Inputs[0])
	case rel.Project, rel.Union:
		return len(n.PythonSQL()) == 0 && slices.ContainsFunc(n.Inputs, thins)
	}
	return false
}
