package split

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// A draft is a stage that can still take on more work. Its key may be
// reordered or shortened until it is closed: rows that were together stay so.
type draft struct {
	sides   []side
	key     []term // empty if there is one group
	steps   []string
	warning string
	filter  *piece.Filter // if its output is one
	ordered bool          // its groups must follow an ORDER BY
	joins   bool          // see joining
}

// A term is one column of a draft's key.
type term struct {
	equal                  []*rel.Column // the columns of the flow that hold its value
	descending, nullsFirst bool
	outer                  rel.Pair // of the left join that it is the key of, if any
}

type side struct {
	branch
	columns []*rel.Column
	combine combiner
	key     []*rel.Column // one for each of the draft's terms
	view    string        // stands for the side in SQL until its number is known
	bytes   float64       // to choose by
	likely  float64       // to show to people
}

// A combiner is a side's Combine and Folds. The zero one only gathers rows.
type combiner struct {
	sql   string
	folds []piece.Fold
	// These are set if it merges states by keys. Any other combiner passes all columns on.
	keys   []*rel.Column
	states []rel.State
}

// mergingBy combines rows of keys and then states.
func mergingBy(keys []*rel.Column, states []rel.State) combiner {
	c := combiner{sql: "SELECT " + merging(keys, states) + " FROM input" + groupBy(keys, nil), keys: keys, states: states}
	if rel.All(states, func(s rel.State) bool { return s.Fold != "" }) {
		c.folds = append(slices.Repeat([]piece.Fold{piece.GroupBy}, len(keys)), rel.Each(states, func(s rel.State) piece.Fold { return s.Fold })...)
	}
	return c
}

// name is the same for sides with the same rows, whatever their key or stage.
func (s side) name() piece.ID { return piece.Name(s.scan, s.from, s.rows, s.combine.sql) }

func (d *draft) bytes() (bytes float64) {
	if d != nil {
		for _, side := range d.sides {
			bytes += side.bytes
		}
	}
	return bytes
}

func (d *draft) rows() (rows float64) {
	if d != nil {
		for _, side := range d.sides {
			rows += side.bytes / rel.Width(side.columns)
		}
	}
	return rows
}

// exchange begins a stage that brings rows with equal keys together. Combine,
// if not empty, must already have been applied to the flow.
func (s *splitter) exchange(f flow, step string, key []*rel.Column, combine combiner) flow {
	f = s.stored(f)
	d := &draft{steps: []string{step}}
	for _, c := range key {
		d.key = append(d.key, term{equal: []*rel.Column{c}})
	}
	var views []string
	for _, b := range f.branches {
		fresh := side{branch: b, columns: f.columns, combine: combine, key: key}
		fresh.bytes, fresh.likely = f.bytes()/float64(len(f.branches)), f.likelyBytes()/float64(len(f.branches))
		name := fresh.name()
		fresh.view = "side_" + hex.EncodeToString(name[:])
		views = append(views, fresh.view)
		d.add(fresh)
	}
	return flow{branches: []branch{{rows: unionOf(views)}}, draft: d, columns: f.columns, size: f.size}
}

func (d *draft) add(sides ...side) {
	for _, s := range sides {
		if !slices.ContainsFunc(d.sides, func(other side) bool { return other.view == s.view }) {
			d.sides = append(d.sides, s)
		}
	}
}

// merge makes one stage of open flows whose keys match term by term. It
// returns the SQL of each flow's rows; the new flow has none yet.
func merge(flows ...flow) (merged flow, rows []string) {
	merged.branches = []branch{{}}
	for _, f := range flows {
		rows = append(rows, f.branches[0].rows)
		merged = merged.needing(f.branches[0].wholes)
		if merged.draft == nil {
			merged.draft = f.draft
		} else if f.draft != nil {
			merged = merged.edit(func(d *draft) {
				d.add(f.draft.sides...)
				d.steps, d.warning = rel.Merge(d.steps, f.draft.steps), cmp.Or(d.warning, f.draft.warning)
			})
		}
	}
	return merged, rows
}

// together brings all rows of the flows to one reducer.
func (s *splitter) together(step string, flows ...flow) (merged flow, rows []string) {
	if s.clash(flows...) {
		flows = rel.Each(flows, s.close)
	}
	merged, rows = merge(rel.Each(flows, func(f flow) flow {
		if f, ok := s.regrouped(s.settled(f), nil); ok {
			return f
		}
		return s.exchange(f, step, nil, combiner{})
	})...)
	return merged.doing(step), rows
}

var shuffleReuse = &rule.Rule{
	Name: "shuffle-reuse",
	Why: "Rows that were shuffled by a key are together by any part of it. A later join, aggregation, window or sort on that " +
		"part runs in the same stage, if the part alone still spreads the rows evenly.",
	Before: `SELECT id, max(note), max(receipt) FROM orders JOIN bills USING (id) GROUP BY id`,
	After:  `SELECT id, max(note), max(receipt) FROM orders JOIN bills USING (id) GROUP BY id /* in the stage of the join */`,
}

var singleReducer = &rule.Rule{
	Name: "single-reducer",
	Why: "A stage costs several round trips, however few its rows. So a stage with few bytes gets one reducer, which sees all " +
		"rows and can run the operators above it too.",
	Before: `SELECT max(total) FROM (SELECT item, sum(price) AS total FROM orders GROUP BY item)`,
	After:  `SELECT max(total) FROM (SELECT item, sum(price) AS total FROM orders GROUP BY item /* all items at one reducer */)`,
}

// regroup is regrouped for a caller that is sure to use the result.
func (s *splitter) regroup(f flow, keys []*rel.Column) (flow, bool) {
	regrouped, ok := s.regrouped(f, keys)
	switch {
	case !ok || f.isTogether():
	case regrouped.isTogether():
		s.applied.Add(singleReducer)
	default:
		s.applied.Add(shuffleReuse)
	}
	return regrouped, ok
}

// regrouped makes rows with equal keys meet in the flow's own stage, if it can:
// by shortening the stage's key, or by dropping it where the stage is small.
func (s *splitter) regrouped(f flow, keys []*rel.Column) (flow, bool) {
	if f.isTogether() || f.draft == nil {
		return f, f.isTogether()
	}
	var shared []*rel.Column
	for _, t := range f.draft.key {
		if among := rel.Among(t.equal, keys); len(among) > 0 {
			shared = append(shared, among[0])
		}
	}
	if rekeyed, ok := s.rekey(f, shared); ok {
		return rekeyed, true
	}
	if s.fits(f) {
		return f.edit(func(d *draft) { d.key = nil }), true
	}
	return f, false
}

// termOf finds the term whose value a column holds, or gives -1.
func (f flow) termOf(c *rel.Column) int {
	if f.draft == nil {
		return -1
	}
	return slices.IndexFunc(f.draft.key, func(t term) bool { return slices.Contains(t.equal, c) })
}

// rekey makes the columns the key of the flow's stage, if they are of its key
// and spread its rows about as well.
func (s *splitter) rekey(f flow, columns []*rel.Column) (flow, bool) {
	places := rel.Each(columns, f.termOf)
	if len(places) == 0 || slices.Contains(places, -1) {
		return f, false
	}
	rekeyed := f.edit(func(d *draft) {
		d.key = rel.Each(places, func(i int) term { return f.draft.key[i] })
		for j, old := range d.sides {
			d.sides[j].key = rel.Each(places, func(i int) *rel.Column { return old.key[i] })
		}
	})
	if len(rel.Merge(places)) == len(f.draft.key) ||
		rel.Groups(rel.Exactly(rel.Unknown), columns).Rows >= manyKeys && !s.isSkewed(rekeyed) {
		return rekeyed, true
	}
	return f, false
}

// detourBytes is stageBytes for the rules that spare the processors nothing, and so must
// gain on the links all the time that their stages take. A semi-join filter may pay
// without that, since the rows that it drops are not sorted and coded either.
func (s *splitter) detourBytes() float64 {
	if (changes{s}).apply() {
		return changeBytes
	}
	return max(stageBytes, stageSeconds*float64(s.Rate))
}

// fits reports whether a flow's stage is small enough for one reducer.
func (s *splitter) fits(f flow) bool {
	if f.draft == nil {
		return f.isInline()
	}
	small := changes{s}.atMost(smallBytes)
	return f.draft.bytes() <= small && s.seenBytes(f) <= slack*small
}

func (s *splitter) seenBytes(f flow) (bytes float64) {
	for _, side := range f.draft.sides {
		bytes += float64(s.seen[side.name()].Bytes)
	}
	return bytes
}

func (d *draft) finish(s side) piece.Side {
	done := piece.Side{Scan: s.scan, From: s.from, Map: sqltext.Query(s.rows), Wholes: s.wholes, Combine: s.combine.sql, Folds: s.combine.folds, Columns: declare(s.columns)}
	for i, t := range d.key {
		done.Key = append(done.Key, piece.KeyTerm{Expr: s.key[i].Name, Descending: t.descending, NullsFirst: t.nullsFirst})
	}
	return done
}

// close ends an open flow's stage, and gives the flow of its parts.
func (s *splitter) close(f flow) flow {
	if f.draft == nil {
		return f
	}
	id := s.closeAs(f, declare(f.columns))
	if seen := s.Observed[id]; seen.Reduced {
		f.size = rel.Exactly(float64(seen.Rows))
	}
	f.draft, f.branches = nil, []branch{{from: id, rows: "input", asStored: true}}
	return f
}

// stored gives a flow that Map can read.
func (s *splitter) stored(f flow) flow { return s.close(f.opened()) }

// settled closes a flow if its stage has started just as it stands, since
// giving it more work now would waste what it has done.
func (s *splitter) settled(f flow) flow {
	if done := s.close(f); f.draft != nil && len(s.Observed[done.branches[0].from].Sides) > 0 {
		return done
	}
	return f
}

func (s *splitter) closeAs(f flow, columns []piece.Column) piece.ID {
	if id, ok := (colocation{splitter: s}).closeAtHome(f, columns); ok {
		return id
	}
	d, b := f.draft, f.branches[0]
	c := closed{sides: d.sides, output: f.likelyBytes(), warning: d.warning}
	c.Stage = piece.Stage{Reduce: sqltext.Query(b.rows), Wholes: b.wholes, Columns: columns, Single: len(d.key) == 0, Filter: d.filter, TimeZone: s.TimeZone}
	read := 1.0
	for _, side := range d.sides {
		c.Sides, read = append(c.Sides, d.finish(side)), read+side.likely
	}
	s.confine(&c, d, f.columns, s.closed)
	for i, side := range d.sides {
		c.Reduce = strings.ReplaceAll(c.Reduce, side.view, fmt.Sprint("side", i))
	}
	c.ID = piece.Name(c.Stage) // before the guesses, which change while the stage does not
	c.Title, c.Bytes, c.Yield = strings.Join(d.steps, ", then "), int64(min(read, rel.Unknown)), min(c.output/read, maxYield)
	c.SideBytes = rel.Each(d.sides, func(s side) int64 { return int64(min(s.likely, rel.Unknown)) })
	c.Extremes, c.Ungrouped, c.KeyColumns = extremes(d.sides), ungroupedMaps(d.sides), d.keyColumns()
	s.closed = append(s.closed, c)
	return c.ID
}
