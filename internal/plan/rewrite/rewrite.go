// Package rewrite improves a bound query without changing its answer, by the logical rules in passes.
//
// It uses only the tables' statistics, never what a running job has observed,
// so every plan of one job starts from the same tree. Afterwards filters lie as
// low as they can, joins are ordered and know their keys, and each node's Out
// holds only what is read above it.
package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// A pass is one walk over the query. Rules share a pass where each makes work for
// the others: a filter that is pushed down may turn an outer join into an inner one, which
// may then be reordered, by sizes that depend on that filter.
type pass struct {
	run   func(*rewriter)
	rules []*rule.Rule
}

// passes run once each, in this order.
var passes = []pass{
	// An order must be handed to whatever depends on it before its sort is removed.
	{(*rewriter).propagateOrders, []*rule.Rule{orderPropagation}},
	{(*rewriter).eliminateSorts, []*rule.Rule{sortElimination}},
	{(*rewriter).inlineConstants, []*rule.Rule{constantInlining}},
	{(*rewriter).keyByPython, nil},
	{(*rewriter).pushPredicates, []*rule.Rule{
		predicatePushdown, outerJoinSimplification, transitivePredicates, disjunctionPredicates,
		ctePredicates, semiJoinPushdown, joinReordering, outerJoinReordering,
	}},
	{(*rewriter).shareCalls, nil},
	// Only now is it settled which join has which condition.
	{(*rewriter).extractJoinKeys, []*rule.Rule{joinKeyExtraction}},
	// This comes last, because the others move and add what reads a column.
	{(*rewriter).pruneColumns, []*rule.Rule{columnPruning, subqueryElimination}},
}

// analyses follow the passes. They change no operator, but note on one what those above
// it need of its rows, because package split works from the leaves up and cannot see that.
var analyses = []func(*rel.Query){markThresholds, markRankLimits, markIgnoredDuplicates, markLoose, markDynamicFilters}

// Rules lists the logical rules, in the order of their passes.
var Rules = slices.Concat(rel.Each(passes, func(p pass) []*rule.Rule { return p.rules })...)

type rewriter struct {
	query   *rel.Query
	typist  *rel.Typist
	applied rule.Trace
}

// Query rewrites a query in place, and says which rules applied.
func Query(t *rel.Typist, q *rel.Query) rule.Trace {
	w := &rewriter{query: q, typist: t}
	for _, p := range passes {
		p.run(w)
	}
	for _, analyze := range analyses {
		analyze(q)
	}
	return w.applied
}
