package split

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

func (s *splitter) window(n *rel.Node, f flow) flow {
	step := "compute windows by " + labels(n.Keys)
	if len(n.Keys) == 0 {
		step = "compute windows"
	}
	f, ok := s.regroup(f, n.Keys)
	if w, cut := ranged(s, n, f); cut && !ok {
		return w.compute(s, f, step)
	} else if !ok {
		f = s.partition(n, f, step)
	}
	return f.doing(step).query(n.Out, computing(n.Out, n.Computed()), "")
}

var rankLimitPushdown = &rule.Rule{
	Name: "rank-limit-pushdown",
	Why: "A row that is not among the first n of its partition at its own site is not among the first n overall. So each site " +
		"sends only its own first n of each partition.",
	Before: `SELECT item, id FROM orders QUALIFY row_number() OVER (PARTITION BY item ORDER BY id DESC) <= 2`,
	After: `SELECT item, id FROM (FROM orders QUALIFY row_number() OVER (PARTITION BY region, item ORDER BY id DESC) <= 2)
		QUALIFY row_number() OVER (PARTITION BY item ORDER BY id DESC) <= 2`,
}

// partition shuffles a Window's rows.
func (s *splitter) partition(n *rel.Node, f flow, step string) flow {
	var combine combiner
	if n.MaxRank > 0 {
		s.applied.Add(rankLimitPushdown)
		first := fmt.Sprintf(" QUALIFY %s <= %d", n.Computed()[0].Def, n.MaxRank)
		f, combine = s.close(f).query(f.columns, list(f.columns), first), combiner{sql: "SELECT * FROM input" + first}
		f.size = f.size.AtMost(rel.Groups(f.size, n.Keys).Rows * float64(n.MaxRank) * float64(s.sites))
	}
	f = s.exchange(f, step, s.keyOrder(f, n.Keys), combine)
	if len(n.Keys) == 0 && !s.fits(f) {
		return f.warn("a window without PARTITION BY")
	}
	return f
}

func (s *splitter) sort(n *rel.Node, f flow) flow {
	order, columns := "", rel.Uses(rel.Terms(n.Order)...)
	if len(n.Order) > 0 {
		order = " ORDER BY " + rel.List(n.Order)
	}
	step, tail := "order by "+labels(columns), order
	if n.Limit != rel.NoLimit {
		step, tail = fmt.Sprintf("take the first %d", n.Limit), fmt.Sprintf("%s LIMIT %d", order, n.Limit)
	}
	// DuckDB 2.0 drops a LIMIT if its statistics say that the input has no more rows than that, and they say
	// too few for grouping sets and some joins. It keeps a LIMIT that has an OFFSET, even one of 0.
	if n.Cuts() {
		tail += fmt.Sprint(" OFFSET ", n.Offset)
	}
	together, ok := s.regroup(f, nil)
	switch {
	case ok:
		f = together
	case n.Limit != rel.NoLimit:
		s.applied.Add(limitPushdown)
		f = s.top(f, step, order, n.Limit+n.Offset)
	case n.Offset > 0:
		f = s.exchange(f, step, nil, combiner{}).warn("an OFFSET without a LIMIT")
	case n.Together:
		f = s.exchange(f, step, nil, combiner{}).warn("a step that depends on a subquery's ORDER BY")
	default:
		f = s.ordered(f, step, n.Order)
	}
	return f.doing(step).query(n.Out, list(n.Out), tail)
}

var limitPushdown = &rule.Rule{
	Name: "limit-pushdown",
	Why: "The first n rows overall are among the first n of each site, so only those go to the one reducer that applies the " +
		"LIMIT.",
	Before: `SELECT id FROM orders ORDER BY note LIMIT 5`,
	After:  `SELECT id FROM (FROM orders QUALIFY row_number() OVER (PARTITION BY region ORDER BY note) <= 5) ORDER BY note LIMIT 5`,
}

// top sends to one reducer only the first rows of each site.
func (s *splitter) top(f flow, step, order string, rows int64) flow {
	tail := fmt.Sprintf("%s LIMIT %d", order, rows)
	first := func(f flow) flow {
		f.size = f.size.AtMost(float64(rows) * float64(s.sites))
		return f.query(f.columns, list(f.columns), tail)
	}
	if f.draft != nil {
		f = s.close(first(f))
	}
	return s.exchange(first(f), step, nil, combiner{sql: "SELECT * FROM input" + tail})
}

// ordered gives a stage whose groups follow the order. That is the open stage
// if the order begins with its key.
func (s *splitter) ordered(f flow, step string, order []rel.Order) flow {
	columns := rel.Each(order, func(o rel.Order) *rel.Column { return o.Expr.Column })
	shared := 0
	for shared < len(columns) && f.termOf(columns[shared]) >= 0 {
		shared++
	}
	f, ok := s.rekey(f, columns[:shared])
	if ok {
		s.applied.Add(shuffleReuse)
	} else {
		f = s.exchange(f, step, columns, combiner{})
	}
	return f.edit(func(d *draft) {
		d.ordered = true
		for i := range d.key {
			d.key[i].descending, d.key[i].nullsFirst = order[i].Descending, order[i].NullsFirst
		}
	})
}

var localKeyFirst = &rule.Rule{
	Name: "local-key-first",
	Why: "Keys are cut into groups by range. If the column whose ranges follow the sites comes first in the key, most of each " +
		"group lies at one site already, and can be reduced there.",
	Before: `SELECT item, region, max(note) FROM orders GROUP BY item, region`,
	After:  `SELECT item, region, max(note) FROM orders GROUP BY region, item`,
	Saving: piece.KeyOrder,
}

// keyOrder gives the order in which the key of a flow's shuffle has its columns.
func (s *splitter) keyOrder(f flow, key []*rel.Column) []*rel.Column {
	if ordered, some := copiedFirst(s.copies, key, f.copied); some && f.draft == nil {
		if ordered[0] != key[0] {
			s.applied.Add(copiedKeyFirst)
		}
		return ordered
	}
	local, others := rel.Part(key, func(c *rel.Column) bool { return c.Local })
	ordered := slices.Concat(local, others)
	if !s.allows(localKeyFirst) || slices.Equal(ordered, key) {
		return key
	}
	s.applied.Add(localKeyFirst)
	return ordered
}
