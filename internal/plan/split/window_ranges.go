package split

// This file spreads a window with few partitions over many reducers. See journal/windows-by-range.md.

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var windowByRanges = &rule.Rule{
	Name: "window-by-ranges",
	Why: "Each partition of a window is one task, however large. A first stage samples bounds that cut the window's order into " +
		"ranges, and each range is computed alone. Ranks and running totals then get the totals of the ranges before them. " +
		"The few rows whose frames cross a bound are computed again.",
	Before: `SELECT id, row_number() OVER (ORDER BY id) FROM orders`,
	After: `SELECT id, row_number() OVER (PARTITION BY id >= 100 ORDER BY id) + if(id >= 100, (SELECT count(*) FROM orders WHERE id < 100), 0)
		FROM orders`,
	Saving: piece.Copies,
}

// A rangedWindow is a Window whose functions all go by one order of plain columns.
type rangedWindow struct {
	*rel.Node
	order []rel.Order
	// A row is at some place, from 1 to count, among those of its partition in its span. Peers are always in one span.
	span, place, count *rel.Column
	// The running functions depend on all rows before, and the sliding ones only on those within reach.
	running, sliding []*rel.Column
	reach            rel.Reach
}

// ranged reports whether a Window can be cut into ranges, and has partitions so large that it should be.
func ranged(s *splitter, n *rel.Node, f flow) (w rangedWindow, ok bool) {
	partitions := rel.Groups(f.size, rel.Each(n.Keys, boundedByModulus)).Rows
	if !s.allows(windowByRanges) || n.MaxRank > 0 || partitions >= manyKeys || f.likelyRows() < partitions*largePartitionRows ||
		!s.mayBroadcast(rel.Merge(f.columns, n.Out)...) {
		return w, false
	}
	w.Node = n
	for _, c := range n.Computed() {
		reach, known := n.Reaches[c]
		if !known || w.order != nil && rel.List(w.order) != rel.List(reach.OrderOf(c.Def)) {
			return w, false
		}
		w.order, w.reach.Before, w.reach.After = reach.OrderOf(c.Def), max(w.reach.Before, reach.Before), max(w.reach.After, reach.After)
		if !reach.Running {
			w.sliding = append(w.sliding, c)
		} else if w.running = append(w.running, c); carries[c.Def.Op].final == "" || !hasSortKey(c) {
			return w, false
		}
	}
	column := func(name string) *rel.Column { return s.derive(&rel.Column{Name: "window_" + name, Type: "BIGINT"}) }
	w.span, w.place, w.count = column("span"), column("place"), column("count")
	return w, len(w.order) > 0 && rel.All(n.Keys, hasSortKey) && rel.All(w.order, func(o rel.Order) bool { return hasSortKey(o.Expr.Column) })
}

// boundedByModulus corrects the guess at the distinct values of a key such as id % 3.
func boundedByModulus(c *rel.Column) *rel.Column {
	bounded := *c
	if c.Def != nil && c.Def.Op == "%" && c.Def.Args[1].Op == rel.Literal && rel.IsInteger(c.Type) {
		if modulus, ok := rel.Measure(c.Def.Args[1].Value); ok && modulus >= 1 {
			bounded.Distinct = min(c.Distinct, modulus)
		}
	}
	return &bounded
}

// hasSortKey reports whether a column's values are equal exactly if their create_sort_key is.
func hasSortKey(c *rel.Column) bool { return c != nil && (rel.IsPlain(c.Type) || rel.IsFloat(c.Type)) }

func (w rangedWindow) compute(s *splitter, f flow, step string) flow {
	s.applied.Add(windowByRanges)
	f = s.exchange(w.withSpans(s, s.stored(f)), step+" in ranges", []*rel.Column{w.span}, combiner{})
	within := rel.SQL(partitionBy(slices.Concat([]*rel.Column{w.span}, w.Keys)) + " ORDER BY " + rel.List(w.order))
	columns := slices.Concat(rel.Merge(w.Out, w.Keys, rel.Uses(rel.Defs(w.sliding)...)), []*rel.Column{w.span, w.place, w.count})
	// These share one sort, and so agree on the order of peers.
	f = s.close(f.query(columns, defining(columns, func(c *rel.Column) *rel.Expr {
		switch {
		case c == w.place:
			return rel.SQL("row_number() OVER (?)", within)
		case c == w.count:
			return rel.SQL("count(*) OVER (? ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)", within)
		case !slices.Contains(w.Computed(), c):
			return nil
		case carries[c.Def.Op].local != "":
			return rel.Cast(rel.SQL(carries[c.Def.Op].local+" OVER (?)", within), c.Type)
		}
		return over(c, within)
	}), ""))
	rows := f
	if w.reach.Before+w.reach.After > 0 {
		rows = w.redoEdges(s, f)
	}
	if len(w.running) == 0 {
		return rows.pick(w.Out)
	}
	return w.carry(s, f, rows)
}

// over is a window column's function and frame, with another partition and order.
func over(c *rel.Column, clauses *rel.Expr) *rel.Expr {
	return rel.Over(c.Def.Op, c.Def.Args[0], clauses, c.Def.Args[2])
}

// withSpans numbers each row's range. The sample is the keys with the least hashes, so it is the same however the rows are batched.
func (w rangedWindow) withSpans(s *splitter, f flow) flow {
	order := slices.Concat(rel.Each(w.Keys, func(c *rel.Column) rel.Order { return rel.Order{Expr: rel.Ref(c)} }), w.order)
	// Without the last term, a short key would be a BIGINT.
	sortKey := "create_sort_key(" + strings.Join(rel.Each(order, sortKeyArguments), ", ") + ", '', 'ASC NULLS LAST')"
	spans := 1 << bits.Len(uint(min(max(f.size.Rows/spanRows, fewestSpans), mostSpans)-1))
	keys := rel.Uses(rel.Terms(order)...)
	sampled := fmt.Sprintf(" ORDER BY hash(%[1]s), %[1]s LIMIT %d", list(keys), spans*samplesPerSpan)
	sample := f.query(keys, "DISTINCT "+list(keys), "").query(keys, list(keys), sampled)
	sample.size = sample.size.AtMost(float64(spans * samplesPerSpan * s.sites))
	sample = s.exchange(sample, "cut a window's order into ranges", nil, combiner{sql: "SELECT * FROM (SELECT DISTINCT * FROM input)" + sampled})
	sample = sample.query(keys, "DISTINCT "+list(keys), "").query(keys, list(keys), sampled)
	sample = sample.then([]*rel.Column{s.derive(&rel.Column{Name: "window_bounds", Type: "BLOB[]"}, keys...)}, func(rows string) string {
		return fmt.Sprintf(`SELECT list(bound ORDER BY bound) AS window_bounds FROM (SELECT min(k) AS bound
FROM (SELECT k, ntile(%d) OVER (ORDER BY k) AS tile FROM (SELECT %s AS k FROM %s)) WHERE tile > 1 GROUP BY tile)`, spans, sortKey, rows)
	})
	sample.size = rel.Exactly(1)
	bounds := s.collect(&sample, "", nil, false).whole
	columns := slices.Concat(f.columns, []*rel.Column{w.span})
	return f.needing(bounds.wholes).then(columns, func(rows string) string {
		rows = fmt.Sprintf("(SELECT %s, %s AS window_key, (FROM %s) AS window_bounds, 0::BIGINT AS %s FROM %s)", list(f.columns), sortKey, bounds.rows, w.span, rows)
		for step := spans / 2; step > 0; step /= 2 { // a binary search
			rows = fmt.Sprintf("(SELECT * REPLACE (%[1]s + if(window_key >= window_bounds[%[1]s + %[2]d], %[2]d, 0) AS %[1]s) FROM %[3]s)", w.span, step, rows)
		}
		return "SELECT " + list(columns) + " FROM " + rows
	})
}

func sortKeyArguments(o rel.Order) string {
	direction, nulls := "ASC", "LAST"
	if o.Descending {
		direction = "DESC"
	}
	if o.NullsFirst {
		nulls = "FIRST"
	}
	return fmt.Sprintf("%s, '%s NULLS %s'", o.Expr, direction, nulls)
}

// redoEdges computes the sliding functions again for the rows whose frames leave their span. Their neighbours go with them.
func (w rangedWindow) redoEdges(s *splitter, f flow) flow {
	near := func(start, end int64) *rel.Expr {
		return rel.SQL(fmt.Sprintf("(%[1]s <= %[2]d OR %[1]s > %[3]s - %[4]d)", w.place, start, w.count, end))
	}
	atEdge, width := near(w.reach.Before, w.reach.After), w.reach.Before+w.reach.After
	edges := f.where(near(width, width))
	edges.size = edges.size.AtMost(float64(2*width) * max(f.size.Rows/spanRows, fewestSpans))
	inOrder := rel.SQL(fmt.Sprintf("%s ORDER BY %s, %s", partitionBy(w.Keys), w.span, w.place))
	edges = s.exchange(edges, "compute windows at the ranges' edges", w.Keys, combiner{}).query(f.columns, defining(f.columns, func(c *rel.Column) *rel.Expr {
		if slices.Contains(w.sliding, c) {
			return over(c, inOrder)
		}
		return nil
	}), "")
	f = f.where(rel.Not(atEdge))
	f.branches = slices.Concat(f.branches, s.close(edges.where(atEdge)).branches)
	return f
}

// A carrier says how a running function's value in its span becomes that in its partition.
type carrier struct {
	// local is computed in the span, if not the function itself.
	local string
	// merge, if any, aggregates the last values of the earlier spans.
	merge string
	// final is a format of SQL. It is given the row's own value, that aggregate, the rows in earlier spans, those in all, and ntile's argument.
	final string
}

var carries = map[string]carrier{
	"row_number":   {final: "%[1]s + %[3]s"},
	"rank":         {final: "%[1]s + %[3]s"},
	"dense_rank":   {merge: "sum", final: "%[1]s + coalesce(%[2]s, 0)"},
	"count":        {merge: "sum", final: "%[1]s + coalesce(%[2]s, 0)"},
	"count_star":   {merge: "sum", final: "%[1]s + coalesce(%[2]s, 0)"},
	"sum":          {merge: "sum", final: "coalesce(%[1]s + %[2]s, %[1]s, %[2]s)"},
	"min":          {merge: "min", final: "list_min([%[2]s, %[1]s])"}, // least would compare intervals wrongly
	"max":          {merge: "max", final: "list_max([%[2]s, %[1]s])"},
	"cume_dist":    {local: "count(*)", final: "(%[1]s + %[3]s) / %[4]s"},
	"percent_rank": {local: "rank()", final: "(%[1]s + %[3]s - 1) / greatest(%[4]s - 1, 1)"},
	// The first total % n tiles have one row more than the others.
	"ntile": {local: "row_number()", final: "1 + greatest((%[1]s + %[3]s - 1) // (%[4]s // %[5]d + 1), " +
		"(%[1]s + %[3]s - 1 - %[4]s %% %[5]d) // nullif(%[4]s // %[5]d, 0))"},
}

// carry completes the running functions of some rows, from the last row of each of the spans.
func (w rangedWindow) carry(s *splitter, spans, rows flow) flow {
	merged := rel.Keep(w.running, func(c *rel.Column) bool { return carries[c.Def.Op].merge != "" })
	key := slices.Concat(w.Keys, []*rel.Column{w.span})
	// In the totals, place stands for the rows before the span, and count for all of the partition's.
	columns := slices.Concat(key, []*rel.Column{w.place, w.count}, merged)
	totals := spans.where(rel.Infix("=", rel.Ref(w.place), rel.Ref(w.count))).pick(columns)
	totals.size = totals.size.AtMost(mostSpans)
	earlier := fmt.Sprintf(" OVER (%s ORDER BY %s ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)", partitionBy(w.Keys), w.span)
	totals = s.exchange(totals, "add up the ranges", nil, combiner{}).query(columns, defining(columns, func(c *rel.Column) *rel.Expr {
		switch {
		case c == w.place:
			return rel.Cast(rel.SQL("coalesce(sum(?)"+earlier+", 0)", rel.Ref(w.count)), c.Type)
		case c == w.count:
			return rel.Cast(rel.SQL("sum(?) OVER ("+partitionBy(w.Keys)+")", rel.Ref(c)), c.Type)
		case slices.Contains(merged, c):
			return rel.Cast(rel.SQL(carries[c.Def.Op].merge+"(?)"+earlier, rel.Ref(c)), c.Type)
		}
		return nil
	}), "")
	whole := s.collect(&totals, "", nil, false).whole
	return rows.needing(whole.wholes).then(w.Out, func(rows string) string {
		return fmt.Sprintf("SELECT %s FROM %s r JOIN %s b ON %s", defining(w.Out, w.final), rows, whole.rows, sameKeys(key))
	})
}

// final reads a column of the join in carry.
func (w rangedWindow) final(c *rel.Column) *rel.Expr {
	if !slices.Contains(w.running, c) {
		return rel.SQL("r." + c.Name)
	}
	sql := fmt.Sprintf(carries[c.Def.Op].final, "r."+c.Name, "b."+c.Name, "b."+w.place.Name, "b."+w.count.Name, w.Reaches[c].Tiles)
	return rel.Cast(rel.SQL(sql), c.Type)
}
