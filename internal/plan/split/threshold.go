package split

import (
	"fmt"
	"slices"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

// contenders keeps only the keys that could clear a Group's bar. Each site first
// totals its own rows. A key whose grand total reaches t has at least t/sites at
// some site, so only such keys are named to all sites and then exchanged.
// It gives rows of states, or fails if that would save too little.
func (s *splitter) contenders(n *rel.Node, b bundle) (flow, bool) {
	if s.forgoes(piece.Bars) || n.Bar == nil || !b.summed || s.moved(b.bytes()) < 3*s.detourBytes() {
		return flow{}, false
	}
	states, total := statesOf(n.Aggregates), n.Bar.Aggregate.States[0].Column
	by := slices.Concat([]*rel.Column{s.site()}, n.Keys)
	columns := slices.Concat(by, stateColumns(states))
	totals := b.query(columns, computing(columns, by[:1]), "")
	totals = s.exchange(totals, "total at each site by "+labels(n.Keys), by, "SELECT "+merging(by, states)+" FROM input"+groupBy(by, nil))
	totals = s.close(totals.query(columns, merging(by, states), groupBy(by, nil)))

	bar, likely := n.Bar.Least, totals
	if bar == nil {
		whole := s.topBar(n, totals.pick(append(by, total)), total)
		bar, likely = rel.Form("", "(FROM "+whole.rows+")"), totals.needing(whole.wholes)
	}
	totals = totals.pick(columns[1:])
	clears := rel.SQL(fmt.Sprintf("CAST(? AS DOUBLE) * %d.000001 >= ?", s.sites), rel.Ref(total), bar)
	likely = likely.where(rel.SQL("(? IS NULL OR ?)", bar, clears)).pick(n.Keys)
	likely.size = likely.size.Times(rel.Size{Rows: 0.01, Low: 0.001})
	named := s.gather(&likely, "the keys that could qualify", n.Keys, true)
	f, ok := s.meet(totals, named, meeting{"keep the keys that could qualify", n.Keys, n.Keys, totals.columns,
		func(rows, copied string, _ ...*rel.Expr) string { // any site's copy of a key will do
			return fmt.Sprintf("SELECT %s FROM %s r SEMI JOIN %s b ON %s", list(totals.columns), rows, copied, sameKeys(n.Keys))
		}})
	if !ok || s.meetCost(named, totals.bytes()) > s.moved(totals.bytes())/2 {
		return totals, true
	}
	f.size = likely.size.Times(rel.Exactly(float64(s.sites))).AtMost(totals.size.Rows)
	return f, true
}

// topBar finds a total that at least Top keys reach, or NULL. The sites' largest
// totals give one, unless some total is negative and so could lower another.
func (s *splitter) topBar(n *rel.Node, totals flow, total *rel.Column) branch {
	step := "find a bar for the first " + fmt.Sprint(n.Bar.Top)
	first := fmt.Sprintf(" QUALIFY row_number() OVER (PARTITION BY %s ORDER BY %s DESC) <= %d", home[0], total, n.Bar.Top)
	best := totals.query(totals.columns, list(totals.columns), first)
	best.size = best.size.AtMost(float64(n.Bar.Top) * float64(s.sites))
	best = s.exchange(best, step, nil, "SELECT * FROM input"+first)
	worst := s.top(totals.pick([]*rel.Column{total}), step, " ORDER BY "+total.Name, 1)
	f, rows := merge(best, worst)
	f = f.reading([]*rel.Column{{Name: "bar", Type: "DOUBLE"}}, fmt.Sprintf(
		"(SELECT CAST(sum(%[1]s) AS DOUBLE) AS bar FROM %[2]s WHERE (SELECT min(%[1]s) FROM %[3]s) >= 0%[4]s ORDER BY bar DESC LIMIT 1 OFFSET %[5]d)",
		total, rows[0], rows[1], groupBy(n.Keys, nil), n.Bar.Top-1))
	f.size = rel.Exactly(1)
	return s.gather(&f, "", nil, false).whole
}
