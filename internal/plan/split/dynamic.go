package split

// This file applies dynamic filters. A scan that has one waits for its sources' stages, and is planned again with the values that they report.
// Those only narrow what the query's own text lets the scan read, so a job never reads a partition that it has not waited for.

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var dynamicPruning = &rule.Rule{
	Name: "dynamic-pruning",
	Why: "A small input of a join, or a scalar subquery, is computed first, and reports its keys or their bounds. The scan " +
		"that it is compared with then skips the splits in which no row can match.",
	Before: `SELECT sum(price * credit) FROM orders JOIN (FROM customers WHERE credit = 7) c ON orders.id = c.customer`,
	After: `SELECT sum(price * credit) FROM orders /* only splits that may have one of those customers as an id */
		JOIN (FROM customers WHERE credit = 7) c ON orders.id = c.customer`,
	Saving: piece.Findings,
}

var dynamicFilter = &rule.Rule{
	Name: "dynamic-filter",
	Why: "The keys of a small input hold for every column that joins make equal to them. Each scan of such a column drops the " +
		"other rows before they are aggregated or shuffled. It drops whole keys, so the groups that remain are complete.",
	Before: `SELECT sum(price * total) FROM orders JOIN (FROM customers WHERE credit = 7) c ON shelf = c.customer
		JOIN (SELECT amount, sum(batch) AS total FROM bills GROUP BY amount) ON amount = shelf`,
	After: `SELECT sum(price * total) FROM orders JOIN (FROM customers WHERE credit = 7) c ON shelf = c.customer
		JOIN (SELECT amount, sum(batch) AS total FROM bills WHERE amount IN (SELECT customer FROM customers WHERE credit = 7) GROUP BY amount) ON amount = shelf`,
	Saving: piece.Findings,
}

var subqueryFolding = &rule.Rule{
	Name: "subquery-folding",
	Why: "Once a scalar subquery or the subquery of an IN has reported all its values, the filter has them as constants. " +
		"Nothing is then broadcast, so the scan can use slices as it would with literals.",
	Before: `SELECT sum(price) FROM orders WHERE id > (SELECT max(customer) FROM customers)`,
	After:  `SELECT sum(price) FROM orders WHERE id > 5999`,
	Saving: piece.Findings,
}

// A consulted is a source of dynamic filters, with the stage that gathers it.
type consulted struct {
	stage piece.ID
	whole branch
	bytes float64
	// done says that the stage has finished, so that the finding is all that it will tell.
	done bool
	finding
}

// A narrower applies dynamic filters, and has what one pass over the tree has made of their sources.
type narrower struct {
	*splitter
	flows     map[*rel.Node]flow
	consulted map[*rel.Node]*consulted // nil for one that cannot be used
	// summarized has the columns that each of their stages must report, and stages lists those in the order of their first use.
	summarized map[piece.ID][]piece.Column
	stages     []piece.ID
}

func newNarrower(s *splitter) *narrower {
	return &narrower{splitter: s, flows: map[*rel.Node]flow{}, consulted: map[*rel.Node]*consulted{}, summarized: map[piece.ID][]piece.Column{}}
}

// rowsOf plans the nodes that dynamic filters bear on: sources, scans with their filters, and subqueries that fold.
func (s *narrower) rowsOf(n *rel.Node) (flow, bool) {
	if f, known := s.flows[n]; known {
		return f, true
	}
	if filter, ok := s.folded(n); ok {
		return s.flow(filter), true
	}
	if n.Op == rel.Scan || n.Op == rel.Filter && n.Inputs[0].Op == rel.Scan {
		return s.filteredScan(n), true
	}
	return flow{}, false
}

// consult has a source gathered, just as its own join would broadcast it, and has that stage report some of its columns.
func (s *narrower) consult(in rel.JoinInput, columns []*rel.Column) *consulted {
	n := in.Node()
	if _, known := s.consulted[n]; !known {
		s.consulted[n] = s.gatherSource(in)
	}
	c := s.consulted[n]
	if c != nil {
		stored := findStage(s.closed, c.stage).Columns
		wanted := rel.Each(columns, func(column *rel.Column) piece.Column { return stored[slices.Index(n.Out, column)] })
		s.summarized[c.stage], s.stages = rel.Merge(s.summarized[c.stage], wanted), rel.Merge(s.stages, []piece.ID{c.stage})
	}
	return c
}

func (s *narrower) gatherSource(in rel.JoinInput) *consulted {
	n := in.Node()
	f := s.close(s.flow(n).pick(n.Out))
	s.flows[n] = f
	if f.isInline() {
		return nil
	}
	j := join{Node: in.Join}
	j.in[in.Input] = f
	copied := s.collect(&f, source(f), keys(j.Pairs, in.Input), j.ignoresDuplicates(in.Input))
	id := copied.whole.wholes[0]
	seen := s.Observed[id]
	if (len(seen.Sides) > 0 || seen.Reduced) && copied.bytes > maxSourceBytes {
		return nil
	}
	return &consulted{id, copied.whole, copied.bytes, seen.Reduced, findingOf(seen, findStage(s.closed, id).Columns, n.Out)}
}

// isGathered reports whether one of a join's inputs is a tiny source, which has been gathered, and so can be broadcast to the other's maps without another stage.
func (s *narrower) isGathered(j join) bool {
	return slices.ContainsFunc([]int{0, 1}, func(i int) bool {
		source := s.consulted[j.Inputs[i]]
		return source != nil && source.bytes <= tinySourceBytes && j.canBroadcast(i) && j.in[1-i].draft == nil && s.allows(broadcastJoin)
	})
}

// worthWaiting goes by statistics alone, so that every plan of a job waits for the same sources.
func (s *narrower) worthWaiting(scan *rel.Node, f rel.DynamicFilter) bool {
	// Without semi-join filters a job is likely to read slices, which another night's keys must not change. Its dates are no part of those.
	if !s.allows(dynamicPruning) || !s.allows(semiJoinFilter) && f.Key != nil && !rel.IsInstant(f.Key.Type) {
		return false
	}
	isSmall := func(in rel.JoinInput) bool {
		guess := flow{columns: in.Node().Out, size: in.Node().Size}
		small := guess.bytes() <= maxSourceBytes && (join{Node: in.Join}.canBroadcast(in.Input) || guess.likelyBytes() <= tinySourceBytes)
		return small && !s.of(guess.columns...).Restricts() // the driver may be at any site
	}
	if scan.Size.Rows*rel.Width(scan.Out) <= smallBytes || !rel.All(f.Sources, isSmall) {
		return false
	}
	if f.Key == nil {
		return rel.All(f.Sources, func(in rel.JoinInput) bool { return in.Join.Kind == rel.Scalar || in.Node().Size.Low <= 1 })
	}
	_, distinct := f.Operand()
	// A calendar has far more days than the table, so it may pick few of the table's although it keeps many.
	return rel.Groups(f.Sources[0].Node().Size, []*rel.Column{f.Key}).Low < maxPassing*max(distinct, f.Key.Distinct)
}

// A narrowing is what a scan's dynamic filters come to in this plan.
type narrowing struct {
	keep    []*rel.Expr // for its splits
	conds   []*rel.Expr // for its rows
	lookups []*rel.Expr // the same, but they read wholes
	wholes  []piece.ID  // that it reads or waits for
	passes  float64     // the share of its rows that the conds and lookups leave
}

func (s *narrower) narrow(scan *rel.Node) narrowing {
	w := narrowing{passes: 1}
	for _, f := range scan.Dynamic {
		if !s.worthWaiting(scan, f) {
			continue
		}
		found := rel.Each(f.Sources, func(in rel.JoinInput) *consulted { return s.consult(in, f.Reads(in)) })
		if slices.Contains(found, nil) {
			continue
		}
		if waiting := rel.Keep(found, func(c *consulted) bool { return !c.done }); len(waiting) > 0 {
			s.applied.Add(dynamicPruning)
			w.wholes = rel.Merge(w.wholes, rel.Each(waiting, func(c *consulted) piece.ID { return c.stage }))
		} else if f.Key != nil {
			s.narrowByKeys(&w, f, found[0])
		} else if cond, ok := s.withConstants(f.Cond, f.Sources); ok {
			if w.keep = append(w.keep, cond); f.Distant && s.Typist.MayFailAsCondition(cond) {
				w.conds = append(w.conds, rel.Early(cond))
			} else if f.Distant {
				w.conds = append(w.conds, cond)
			}
		}
	}
	if len(w.keep) > 0 {
		s.applied.Add(dynamicPruning)
	}
	if len(w.conds)+len(w.lookups) > 0 {
		s.applied.Add(dynamicFilter)
	}
	return w
}

func (s *narrower) narrowByKeys(w *narrowing, f rel.DynamicFilter, source *consulted) {
	operand, distinct := f.Operand()
	conds, exact := source.among(operand, f.Key)
	if w.keep = append(w.keep, conds...); !f.Distant {
		return
	}
	w.conds = append(w.conds, conds...)
	passes := min(1, rel.Groups(rel.Exactly(float64(s.Observed[source.stage].Rows)), []*rel.Column{f.Key}).Rows/distinct)
	if !exact && passes < maxPassing && s.Observed[source.stage].Bytes <= maxLookupBytes && s.allows(semiJoinFilter) {
		w.lookups = append(w.lookups, rel.SQL("(? IN (SELECT "+f.Key.Name+" FROM ?))", operand, rel.Form("", source.whole.rows)))
		w.wholes, exact = rel.Merge(w.wholes, source.whole.wholes), true
	}
	if exact {
		w.passes = min(w.passes, passes)
	}
}

// withConstants puts the values of one-row sources into a condition. It fails if one of them is not known.
func (s *narrower) withConstants(cond *rel.Expr, from []rel.JoinInput) (_ *rel.Expr, ok bool) {
	values := map[*rel.Column]*rel.Expr{}
	for _, in := range from {
		source := s.consulted[in.Node()]
		for _, c := range rel.Among(in.Node().Out, rel.Uses(cond)) {
			if source == nil || source.constant(c) == nil {
				return nil, false
			}
			values[c] = source.constant(c)
		}
	}
	return cond.Replace(func(e *rel.Expr) *rel.Expr { return values[e.Column] }), true
}

// folded gives a stretch of filters, scalar subqueries and semi joins as filters alone, if its subqueries have reported all that it reads of them.
func (s *narrower) folded(top *rel.Node) (*rel.Node, bool) {
	var conds []*rel.Expr
	var scalars []rel.JoinInput
	n, subqueries := top, 0
	for ; !slices.ContainsFunc(n.Conds, (*rel.Expr).Raises); n = n.Inputs[0] {
		if n.Op == rel.Filter {
			conds = slices.Concat(n.Conds, conds)
		} else if among, ok := s.foldedJoin(n); !ok {
			break
		} else if conds, subqueries = slices.Concat(among, conds), subqueries+1; n.Kind == rel.Scalar {
			scalars = append(scalars, rel.JoinInput{Join: n, Input: 1})
		}
	}
	if subqueries == 0 || len(rel.Without(top.Out, n.Out)) > 0 {
		return nil, false
	}
	for i, cond := range conds {
		known, ok := s.withConstants(cond, scalars)
		if !ok {
			return nil, false
		}
		if conds[i] = known; known != cond && (known.Op == rel.EarlyOp || known.IsLate()) && !s.Typist.MayFailAsCondition(known.Args[0]) {
			conds[i] = known.Args[0]
		}
	}
	s.applied.Add(subqueryFolding)
	late, early := rel.Part(distinctConds(conds), (*rel.Expr).IsLate)
	filter := *rel.NewFilter(rel.NewFilter(n, early...), late...)
	filter.Out = top.Out
	return &filter, true
}

// foldedJoin reports whether a node is a join that a subquery's reported values can stand for, and gives the conditions that it then amounts to.
func (s *narrower) foldedJoin(n *rel.Node) (conds []*rel.Expr, ok bool) {
	if n.Op != rel.Join || n.Kind != rel.Scalar && (n.Kind != rel.Semi || len(n.Conds) != 1 || len(n.Pairs) != 1 || n.Pairs[0].Nulls) {
		return nil, false
	}
	n.Inputs[0].Walk(func(scan *rel.Node) {
		for _, f := range scan.Dynamic {
			if in := (rel.JoinInput{Join: n, Input: 1}); slices.Contains(f.Sources, in) && s.worthWaiting(scan, f) {
				s.consult(in, f.Reads(in))
			}
		}
	})
	switch source := s.consulted[n.Inputs[1]]; {
	case source == nil || len(source.sets) == 0:
		return nil, false
	case n.Kind == rel.Scalar:
		return nil, source.rows <= 1
	default:
		return source.among(rel.Ref(n.Pairs[0].Left), n.Pairs[0].Right)
	}
}
