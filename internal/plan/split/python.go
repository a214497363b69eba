package split

// Several ways to send less read one flow twice, as a semi-join filter does for its keys and again for its rows. Each reader runs the
// flow's SQL anew, and a Python function might answer them differently. Rather than have every such rule know that, the finished
// plan is checked. If it has more calls than the query, it is made again with each call's values kept as a stage's output.

import (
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
