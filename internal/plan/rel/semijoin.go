package rel

import "slices"

// NeedsAllPairs reports whether a join may meet semi-join-on-ranges or semi-join-on-intervals, which package duckbug describes.
// A hash join has neither bug. Nor has a join on at most two comparisons and nothing else, unless those are of intervals.
func (t *Typist) NeedsAllPairs(n *Node) bool {
	if n.Kind != Semi && n.Kind != Anti || len(n.Pairs) > 0 {
		return false
	}
	compares := func(e *Expr) bool { return mirrored[e.Op] != "" || e.Op == Between || e.Op == "IS DISTINCT FROM" }
	var comparisons []*Expr
	And(n.Conds...).Any(func(e *Expr) bool {
		if compares(e) {
			comparisons = append(comparisons, e.Bounds()...)
		}
		return false
	})
	isInterval := func(e *Expr) bool { return t.typeOf(e) == "INTERVAL" }
	return len(comparisons) > 2 || len(comparisons) == 2 && !All(n.Conds, compares) ||
		slices.ContainsFunc(comparisons, func(e *Expr) bool { return slices.ContainsFunc(e.Args, isInterval) })
}
