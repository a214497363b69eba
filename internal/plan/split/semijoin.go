package split

import (
	"fmt"
	"math"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var semiJoinFilter = &rule.Rule{
	Name: "semi-join-filter",
	Why: "A Bloom filter of one input's keys is broadcast, and the other input drops the rows that fail it before it is " +
		"shuffled. A row that passes wrongly only finds no partner in the join. So a filter of very many keys can be coarse.",
	Before: `SELECT max(note), count(*) FROM orders o RIGHT JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt`,
	After: `SELECT max(note), count(*) FROM (FROM orders WHERE hash(id) % 65536 IN (SELECT hash(id) % 65536 FROM bills WHERE batch = 3)) o
		RIGHT JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt`,
	Saving: piece.Sieves,
}

var semiJoinFilterBelowAggregation = &rule.Rule{
	Name: "semi-join-filter-below-aggregation",
	Why: "If a join's input is itself shuffled by the join's key, as an aggregation by that key is, the filter is applied " +
		"before that shuffle. It drops whole keys, so the groups that remain are complete.",
	Before: `SELECT name, last FROM customers c LEFT JOIN (SELECT agent, max(note) AS last FROM orders GROUP BY agent) ON agent = c.customer
		WHERE credit < 100`,
	After: `SELECT name, last FROM customers c LEFT JOIN (SELECT agent, max(note) AS last FROM orders
		WHERE hash(agent) % 4096 IN (SELECT hash(customer) % 4096 FROM customers WHERE credit < 100) GROUP BY agent) ON agent = c.customer
		WHERE credit < 100`,
	Saving: piece.Sieves,
}

// filterBySemiJoin applies a semi-join filter to one input, if that pays. If below is set the
// input is an open stage, and the filter goes on its sides. It gives the join as it is
// then, and the bytes that shuffling it may come to.
func (s *splitter) filterBySemiJoin(j join, below bool) (filtered join, cost float64) {
	which := semiJoinFilter
	if below {
		which = semiJoinFilterBelowAggregation
	}
	_, kept := s.align(j)
	for _, y := range j.bySize() {
		x := 1 - y
		f, pairs, bytes := j.in[x], rel.Keep(j.Pairs, hashesAlike), j.in[x].bytes()
		rows := f.size.Rows
		if below {
			pairs = rel.Keep(pairs, func(p rel.Pair) bool { return f.termOf(keys([]rel.Pair{p}, x)[0]) >= 0 })
			bytes, rows = f.draft.bytes(), f.draft.rows()
		}
		if !s.allows(which) || !j.DropsUnmatched(x) || len(pairs) == 0 || !below && kept[x] || !s.mayBroadcast(keys(pairs, y)...) || s.copies.isMappedAtHome(j, x) {
			continue
		}
		bytes, rows = bytes*s.copies.uncopied(j, x), rows*s.copies.uncopied(j, x)
		v := s.newKeyFilter(j, y, pairs, bytes)
		// Hope that few pass. The filter's own map will tell, and is all that is lost if not.
		own, passes := s.moved(j.in[y].bytes())*s.copies.uncopied(j, y), max(v.passes.Low, v.passes.Rows/maxHope)
		with, without := own+s.moved(bytes)*passes+s.meetCost(v.broadcast, bytes)+changes{s}.atMost(stageBytes), own+s.moved(bytes)
		if kept[y] { // its rows are together already, and would have to be exchanged again
			without -= own
		}
		if with >= without || passes >= maxPassing || s.moved(bytes) < s.detourBytes() && !v.sparesProcessors(bytes, rows, passes) {
			continue
		}
		applied := j.applied
		if f, ok := s.through(v, f, keys(pairs, x), below, &applied); ok {
			applied.Add(which)
			j.applied = applied
			j.in[x], j.in[y] = s.settled(f), s.close(j.in[y])
			return j, with
		}
	}
	return j, s.shuffleCost(j)
}

// sparesProcessors reports whether filtering an input saves more processor time than it takes. That is all
// that a filter can gain if the links would soon have carried the input anyway.
func (v keyFilter) sparesProcessors(bytes, rows, passes float64) bool {
	return v.keys*rowsPerFilterKey < (1-passes)*max(rows, bytes/bytesPerRow)
}

func hashesAlike(p rel.Pair) bool { return rel.HashesAlike(p.Left.Type) }

// A keyFilter holds hash(key) % Hashes of one input's rows. It is a Bloom filter, unless it is
// large: then its rows are the hashes themselves, which are read by ranges.
type keyFilter struct {
	broadcast
	piece.Filter
	passes rel.Size // the share of rows
	keys   float64  // likely
}

func (v keyFilter) hash(key []*rel.Column) *rel.Expr {
	return rel.Cast(rel.SQL(fmt.Sprint("? % ", v.Hashes), rel.Call("hash", rel.Refs(key)...)), "BIGINT")
}

// newKeyFilter collects the hashes of an input's keys, to filter so many bytes of the other.
func (s *splitter) newKeyFilter(j join, input int, pairs []rel.Pair, bytes float64) (v keyFilter) {
	f, key := s.close(j.in[input]), keys(pairs, input)
	count := rel.Groups(f.size, key)
	// It is best that one row in so many passes wrongly: to halve those rows would cost each key about one more bit at every site.
	oneIn := min(max(s.moved(bytes)*math.Ln2/s.broadcastCost(max(count.Rows, 1)/8), coarsestFilter), finestFilter)
	v.Hashes = piece.FilterHashes << int(math.Round(math.Log2(min(max(count.Rows, manyKeys)*oneIn, 1<<60))))
	v.MostBytes = maxFilterBytes
	hash := s.derive(&rel.Column{Name: "sieve", Type: "BIGINT", Def: v.hash(key)}, key...)
	hash.Distinct, hash.Width = count.Rows, (math.Log2(oneIn*piece.FilterHashes)+2)/8
	hashes := f.query([]*rel.Column{hash}, computing([]*rel.Column{hash}, []*rel.Column{hash}), "")
	hashes.size = count
	what := "the keys of " + source(f)
	v.broadcast = s.collectFilter(&hashes, what, v.Filter)
	wrongly := v.FalsePositives(hashes.size.Rows)
	if v.large {
		v.broadcast = s.collect(&hashes, what, hashes.columns, true)
		v.large, wrongly = true, hashes.size.Rows/float64(v.Hashes)
	}
	v.keys = min(hashes.size.Rows, f.likelyRows())
	possible := max(1, values(key), values(keys(pairs, 1-input)))
	v.passes = hashes.size.Times(rel.Exactly(1 / possible)).Plus(rel.Exactly(wrongly)).AtMost(1)
	return v
}

// collectFilter is collect for hashes that are to be a Bloom filter. Only keys that have been
// counted make that large, since a guess is often far too high and the other way is far dearer.
func (s *splitter) collectFilter(hashes *flow, what string, filter piece.Filter) (g broadcast) {
	rows, combine := s.aggregatePartially(*hashes, hashes.columns, nil)
	f := s.exchange(rows, "gather "+what, hashes.columns, combine).query(hashes.columns, "DISTINCT "+list(hashes.columns), "")
	id := s.closeAs(f.edit(func(d *draft) { d.filter = &filter }), declare(f.columns))
	if sides := s.Observed[id].Sides; len(sides) > 0 { // and it stays that, so that no choice changes later
		hashes.size = rel.Exactly(0)
		for _, side := range sides {
			hashes.size = hashes.size.Plus(rel.Exactly(float64(side.Rows)))
		}
		g.large = hashes.size.Rows*piece.LeastFilterBits/8 > maxFilterBytes
	}
	g.whole = branch{rows: piece.WholeView(id), wholes: []piece.ID{id}}
	g.bytes = hashes.size.Rows * filter.BitsPerKey(hashes.size.Rows) / 8
	return g
}

// values guesses how many values a key has before any filter.
func values(key []*rel.Column) float64 {
	most := 0.0
	for _, c := range key {
		most = max(most, c.TableRows)
	}
	return min(most, rel.Groups(rel.Exactly(rel.Unknown), key).Rows)
}

// through filters a flow by its key.
func (s *splitter) through(v keyFilter, f flow, key []*rel.Column, below bool, applied *rule.Trace) (_ flow, ok bool) {
	size := f.size.Times(v.passes)
	if !below {
		f, ok = s.passing(v, s.stored(f), key, applied)
		f.size = size
		return f, ok
	}
	f.size, ok = size, true
	// Whole keys go from every side, so the stage's other rows are as before.
	f = f.edit(func(d *draft) {
		for i, side := range d.sides {
			own := rel.Each(key, func(c *rel.Column) *rel.Column { return side.key[f.termOf(c)] })
			rows := flow{branches: []branch{side.branch}, columns: side.columns, size: rel.Exactly(side.bytes / rel.Width(side.columns))}
			rows, filtered := s.passing(v, rows, own, applied)
			d.sides[i].branch, ok = rows.branches[0], ok && filtered
			d.sides[i].bytes, d.sides[i].likely = side.bytes*v.passes.Rows, side.likely*v.passes.Rows
		}
	})
	return f, ok
}

// passing keeps those rows of a stored flow whose keys are in the filter.
func (s *splitter) passing(v keyFilter, f flow, key []*rel.Column, applied *rule.Trace) (flow, bool) {
	out, hash := f.columns, v.hash(key)
	if !v.large {
		return f.needing(v.whole.wholes).whereKey(rel.Call(piece.InFilter, rel.SQL(sqltext.Quote(v.whole.rows)), hash)), true
	}
	hashed := s.derive(&rel.Column{Name: "mesh", Type: "BIGINT", Def: hash}, key...)
	key = []*rel.Column{hashed}
	f = f.query(slices.Concat(out, key), computing(slices.Concat(out, key), key), "")
	f, ok := s.meet(f, v.broadcast, meeting{"sift", key, v.parts.columns, out,
		func(rows, copied string, _ ...*rel.Expr) string { // any site's copy of a hash will do
			return fmt.Sprintf("SELECT %s FROM %s WHERE %s IN (SELECT sieve FROM %s)", list(out), rows, hashed, copied)
		}}, applied)
	return s.close(f), ok
}
