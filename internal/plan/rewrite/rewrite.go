// Package rewrite improves a bound query without changing its answer.
//
// It uses only the tables' statistics, never what a running job has observed,
// so every plan of one job starts from the same tree. Afterwards filters lie as
// low as they can, joins are ordered and know their keys, and each node's Out
// holds only what is read above it.
package rewrite

import (
	"braid/internal/plan/rel"
)

// Query rewrites a query in place.
func Query(t *rel.Typist, q *rel.Query) {
	settleOrders(q)
	pushFilters(q)
	q.Walk(func(n *rel.Node) {
		if n.Op == rel.Join {
			findKeys(t, n)
		}
	})
	pruneColumns(q)
	q.Walk(markBars)
	markRepeats(q.Root, false)
	markLoose(q)
}
