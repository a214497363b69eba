package split

import (
	"fmt"
	"math"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var broadcastJoin = &rule.Rule{
	Name: "broadcast-join",
	Why: "A small input is sent to every site, and the large one stays where it lies. The join must not keep the small " +
		"input's unmatched rows, since no one task knows which those are.",
	Before: `SELECT max(note || receipt) FROM orders LEFT JOIN (FROM bills WHERE id < 10) b USING (id)`,
	After:  `SELECT /*+ BROADCAST(b) */ max(note || receipt) FROM orders LEFT JOIN (FROM bills WHERE id < 10) b USING (id)`,
	Saving: piece.Copies,
}

func (s *splitter) broadcastCost(bytes float64) float64 {
	return bytes * float64(s.sites-1) * broadcastPenalty
}

func (s *splitter) moved(bytes float64) float64 { return bytes * float64(s.sites-1) / float64(s.sites) }

// A broadcast is the output of a stage, to be copied to every site.
type broadcast struct {
	whole branch // reads all of it
	parts flow   // reads it where it lies
	bytes float64
	large bool // for a whole
}

// collect makes a flow the output of a stage. It corrects the flow's size by what
// that stage has shown.
func (s *splitter) collect(f *flow, what string, key []*rel.Column, distinct bool) broadcast {
	g := broadcast{parts: *f}
	fresh := f.draft == nil && (len(f.branches) > 1 || !f.branches[0].asStored)
	switch {
	case fresh && distinct && len(f.columns) > 0:
		rows, combine := s.aggregatePartially(*f, f.columns, nil)
		g.parts = alike(s.Residency, s.exchange(rows, "gather "+what, rel.Merge(key), combine).query(f.columns, "DISTINCT "+list(f.columns), ""), key)
	case fresh:
		g.parts = alike(s.Residency, s.exchange(*f, "gather "+what, rel.Merge(key), combiner{}), key)
	}
	rows := g.parts.size.Rows
	g.parts, g.bytes = s.close(g.parts), rows*rel.Width(f.columns)
	id := g.parts.branches[0].from
	switch seen := s.Observed[id]; {
	case fresh && len(seen.Sides) > 0: // and it stays that, so that no choice changes later
		rows, g.bytes = 0, 0
		for _, side := range seen.Sides {
			rows, g.bytes = rows+float64(side.Rows), g.bytes+float64(side.Bytes)
		}
		f.size = rel.Exactly(rows)
	case seen.Reduced:
		rows, g.bytes = float64(seen.Rows), float64(seen.Bytes)
		f.size = rel.Exactly(rows)
	}
	g.whole, g.large = branch{rows: piece.WholeView(id), wholes: []piece.ID{id}}, rows > maxBroadcastRows || g.bytes > maxBroadcastBytes
	if stored := g.parts.columns; !slices.Equal(stored, f.columns) {
		g.whole = flow{branches: []branch{g.whole}}.renamed(stored, f.columns).branches[0]
		g.parts = g.parts.renamed(stored, f.columns)
	}
	g.parts.size = rel.Exactly(rows)
	return g
}

// alike makes the same rows the same file, whichever query gathers them and in
// whatever order their pieces come. A site that has that file is not sent it again.
func alike(r Residency, f flow, key []*rel.Column) flow {
	stored := slices.Clone(f.columns)
	for i, c := range f.columns {
		if c.Label != "" { // its name is the query's own
			stored[i] = r.derive(&rel.Column{Name: fmt.Sprint("copied", i), Type: c.Type, Loose: c.Loose}, c)
		}
	}
	if order := rel.Merge(key, rel.Keep(f.columns, func(c *rel.Column) bool { return rel.IsPlain(c.Type) })); len(order) > 0 {
		f = f.query(f.columns, list(f.columns), " ORDER BY "+rel.List(order))
	}
	if slices.Equal(stored, f.columns) {
		return f
	}
	return f.renamed(f.columns, stored)
}

// wholeCost is what it costs to have all of a copy in every task.
func (s *splitter) wholeCost(g broadcast) float64 {
	if g.large {
		return math.Inf(1)
	}
	return s.broadcastCost(g.bytes)
}

// meetCost is what it costs for so many bytes of rows to meet a copy by a key.
func (s *splitter) meetCost(g broadcast, bytes float64) float64 {
	if g.large {
		return s.broadcastCost(g.bytes) + bytes*localPenalty
	}
	return s.broadcastCost(g.bytes)
}

// A meeting joins rows, where they lie, to a copy.
type meeting struct {
	step         string
	key, copyKey []*rel.Column // equal in every pair
	out          []*rel.Column
	// sql joins the two. It must pair only those for which also holds.
	sql func(rows, copied string, also ...*rel.Expr) string
}

func (m meeting) inEachTask(f flow, whole branch) flow {
	return f.needing(whole.wholes).then(m.out, func(rows string) string { return m.sql(rows, whole.rows) })
}

var partitionedBroadcast = &rule.Rule{
	Name: "partitioned-broadcast",
	Why: "A broadcast that no task can hold may still be far smaller than the rows that it meets. It is repeated for each " +
		"site, and both are shuffled by site and key. The large input is then only sorted within its site.",
	Before: `SELECT max(note || receipt) FROM orders LEFT JOIN (FROM bills WHERE id < 300) USING (id)`,
	After: `SELECT max(note || receipt)
		FROM orders LEFT JOIN (FROM bills, (SELECT DISTINCT region FROM orders) WHERE id < 300) USING (region, id)`,
}

// meet runs a meeting: in each task if one can hold the broadcast, and else by partitioned-broadcast,
// which it adds to the trace. That fails if a key is hot.
func (s *splitter) meet(f flow, g broadcast, m meeting, applied *rule.Trace) (flow, bool) {
	if !g.large {
		return m.inEachTask(f, g.whole), true
	}
	site, each := s.site(), s.derive(&rel.Column{Name: "for_share", Type: home[0].Type})
	tagged := slices.Concat(f.columns, []*rel.Column{site})
	f = s.stored(f).query(tagged, computing(tagged, []*rel.Column{site}), "")
	tagged = slices.Concat(g.parts.columns, []*rel.Column{each})
	copies := g.parts.query(tagged, list(tagged), fmt.Sprintf(", (SELECT CAST(range AS %s) AS %s FROM range(%d))", each.Type, each, s.sites))
	copies.size = copies.size.Times(rel.Exactly(float64(s.sites)))
	f, rows := merge(
		s.exchange(f, m.step+" at each site", slices.Concat([]*rel.Column{site}, m.key), combiner{}),
		s.exchange(copies, m.step+" at each site", slices.Concat([]*rel.Column{each}, m.copyKey), combiner{}))
	f = f.reading(m.out, "("+m.sql(rows[0], rows[1], rel.Infix("=", rel.Ref(site), rel.Ref(each)))+")")
	if s.isSkewed(f) {
		return f, false
	}
	applied.Add(partitionedBroadcast)
	// A later step that took up a part of the key would bring the sites' rows together.
	return f.edit(func(d *draft) { d.key = make([]term, len(d.key)) }), true
}

// site numbers the site where a row is mapped. The remainder makes sure that there
// are no more numbers than the sites reckoned with. Another stage may number them
// otherwise, so it is drawn once for each row.
func (s *splitter) site() *rel.Column {
	number := rel.SQL(fmt.Sprint("? % ", s.sites), home[0].Def)
	return s.derive(&rel.Column{Name: home[0].Name, Type: home[0].Type, Def: number, Shape: home[0].Shape})
}

// source names a flow's rows for people.
func source(f flow) string {
	if scan := f.branches[0].scan; scan != nil {
		return scan.Table
	}
	return "rows"
}
