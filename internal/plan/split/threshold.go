package split

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var topKThreshold = &rule.Rule{
	Name: "top-k-threshold",
	Why: "Each site totals its own rows, and the sites' k largest totals give a threshold t that at least k keys reach. A key " +
		"whose grand total reaches t has at least t/sites at some site, so only such keys are named to all sites and " +
		"shuffled.",
	Before: `SELECT shelf, sum(price) AS total, max(note) FROM orders GROUP BY shelf ORDER BY total DESC, shelf LIMIT 10`,
	After: `WITH totals AS (SELECT region, shelf, sum(price) AS part, max(note) AS note FROM orders GROUP BY region, shelf),
		best AS (FROM totals QUALIFY row_number() OVER (PARTITION BY region ORDER BY part DESC) <= 10),
		threshold AS (SELECT sum(part) AS t FROM best GROUP BY shelf ORDER BY t DESC LIMIT 1 OFFSET 9)
		SELECT shelf, sum(part) AS total, max(note) FROM totals WHERE shelf IN (SELECT shelf FROM totals, threshold WHERE part * 3 >= t)
		GROUP BY shelf ORDER BY total DESC, shelf LIMIT 10`,
	Saving: piece.Bars,
}

var havingThreshold = &rule.Rule{
	Name:   "having-threshold",
	Why:    "HAVING states the threshold that top-k-threshold has to find. It must be positive, and the sum or count exact.",
	Before: `SELECT shelf, max(note) FROM orders GROUP BY shelf HAVING count(*) >= 50`,
	After: `WITH totals AS (SELECT region, shelf, count(*) AS part, max(note) AS note FROM orders GROUP BY region, shelf)
		SELECT shelf, max(note) FROM totals WHERE shelf IN (SELECT shelf FROM totals WHERE part * 3 >= 50)
		GROUP BY shelf HAVING sum(part) >= 50`,
	Saving: piece.Bars,
}

// candidates keeps only the keys that could clear a Group's threshold. It
// gives rows of states, or fails if that would save too little.
func (s *splitter) candidates(n *rel.Node, b bundle) (flow, bool) {
	if n.Threshold == nil {
		return flow{}, false
	}
	which := havingThreshold
	if n.Threshold.Least == nil {
		which = topKThreshold
	}
	if !s.allows(which) || !b.summed || s.moved(b.bytes())*(1-s.copies.most(b.flow, n.Keys)) < thresholdStages*s.detourBytes() {
		return flow{}, false
	}
	states, total := statesOf(n.Aggregates), n.Threshold.Aggregate.States[0].Column
	if !s.mayBroadcast(n.Keys...) || n.Threshold.Least == nil && !s.mayBroadcast(total) {
		return flow{}, false
	}
	by := slices.Concat([]*rel.Column{s.site()}, n.Keys)
	columns := slices.Concat(by, stateColumns(states))
	totals := b.query(columns, computing(columns, by[:1]), "")
	totals = s.exchange(totals, "total at each site by "+labels(n.Keys), by, mergingBy(by, states))
	totals = s.close(totals.query(columns, merging(by, states), groupBy(by, nil)))

	least, likely := n.Threshold.Least, totals
	if least == nil {
		whole := s.findThreshold(n, totals.pick(append(by, total)), total)
		least, likely = rel.Form("", "(FROM "+whole.rows+")"), totals.needing(whole.wholes)
	}
	totals = totals.pick(columns[1:])
	clears := rel.SQL(fmt.Sprintf("CAST(? AS DOUBLE) * %d.000001 >= ?", s.sites), rel.Ref(total), least)
	likely = likely.where(rel.SQL("(? IS NULL OR ?)", least, clears)).pick(n.Keys)
	likely.size = likely.size.Times(rel.Size{Rows: candidateShare, Low: leastCandidateShare})
	named := s.collect(&likely, "the keys that could qualify", n.Keys, true)
	applied := rule.Trace{which}
	f, ok := s.meet(totals, named, meeting{"keep the keys that could qualify", n.Keys, n.Keys, totals.columns,
		func(rows, copied string, _ ...*rel.Expr) string { // any site's copy of a key will do
			return fmt.Sprintf("SELECT %s FROM %s r SEMI JOIN %s b ON %s", list(totals.columns), rows, copied, sameKeys(n.Keys))
		}}, &applied)
	if !ok || s.meetCost(named, totals.bytes()) > s.moved(totals.bytes())/2 {
		return totals, true
	}
	s.applied.Add(applied...)
	f.size = likely.size.Times(rel.Exactly(float64(s.sites))).AtMost(totals.size.Rows)
	return f, true
}

// findThreshold finds a total that at least Top keys reach, or NULL. The sites' largest
// totals give one, unless some total is negative and so could lower another.
func (s *splitter) findThreshold(n *rel.Node, totals flow, total *rel.Column) branch {
	step := "find a bar for the first " + fmt.Sprint(n.Threshold.Top)
	first := fmt.Sprintf(" QUALIFY row_number() OVER (PARTITION BY %s ORDER BY %s DESC) <= %d", home[0], total, n.Threshold.Top)
	best := totals.query(totals.columns, list(totals.columns), first)
	best.size = best.size.AtMost(float64(n.Threshold.Top) * float64(s.sites))
	best = s.exchange(best, step, nil, combiner{sql: "SELECT * FROM input" + first})
	worst := s.top(totals.pick([]*rel.Column{total}), step, " ORDER BY "+total.Name, 1)
	f, rows := merge(best, worst)
	f = f.reading([]*rel.Column{s.derive(&rel.Column{Name: "bar", Type: "DOUBLE"}, total)}, fmt.Sprintf(
		"(SELECT CAST(sum(%[1]s) AS DOUBLE) AS bar FROM %[2]s WHERE (SELECT min(%[1]s) FROM %[3]s) >= 0%[4]s ORDER BY bar DESC LIMIT 1 OFFSET %[5]d)",
		total, rows[0], rows[1], groupBy(n.Keys, nil), n.Threshold.Top-1))
	f.size = rel.Exactly(1)
	return s.collect(&f, "", nil, false).whole
}
