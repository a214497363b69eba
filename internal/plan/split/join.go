package split

import (
	"fmt"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// A join is a Join node with the flows of its left and right input.
type join struct {
	*rel.Node
	in      [2]flow
	combine [2]combiner  // for an input that has been partially aggregated
	above   *aggregation // that reads the join, if one does
	shrunk  bool         // see shrink
	// cold says that hot keys were taken out. Among the rest others may seem hot, and so on without end.
	cold bool
	// applied has the rules that made the inputs what they are. They count if this join is the one that runs.
	applied rule.Trace
}

// keys lists one input's columns of the pairs.
func keys(pairs []rel.Pair, input int) []*rel.Column {
	return rel.Each(pairs, func(p rel.Pair) *rel.Column { return p.Of(input) })
}

// canBroadcast reports whether an input may be copied to wherever the other lies,
// which needs that none of its rows comes out without a partner.
func (j join) canBroadcast(input int) bool {
	return j.Kind == rel.Inner || input == 1 && j.Kind != rel.Full
}

// treatsAlike reports whether rows of an input that GROUP BY would put together
// are sure to have the same partners.
func (j join) treatsAlike(input int) bool {
	return !rel.And(j.Conds...).TellsApart(j.in[input].columns)
}

// ignoresDuplicates reports whether one of an input's equal rows will do for all.
func (j join) ignoresDuplicates(input int) bool {
	return input == 1 && j.Kind.Tests() && j.treatsAlike(1)
}

// bySize lists the inputs, the smaller first.
func (j join) bySize() []int {
	if j.in[0].bytes() < j.in[1].bytes() {
		return []int{0, 1}
	}
	return []int{1, 0}
}

func (j join) step() string {
	if len(j.Pairs) == 0 {
		return "join"
	}
	return "join on " + labels(keys(j.Pairs, 0))
}

func (j join) sql(left, right string, also ...*rel.Expr) string {
	on := rel.And(slices.Concat(j.Conds, also)...)
	switch j.Kind {
	case rel.Scalar, rel.Mark:
		return "SELECT " + defining(j.Out, func(c *rel.Column) *rel.Expr {
			switch {
			case c == j.Mark:
				return rel.Form("", fmt.Sprintf("EXISTS (FROM %s WHERE %s)", right, on))
			case slices.Contains(j.in[1].columns, c) && rel.NestsFloat(c.Type) && isTotal(j.Inputs[1]):
				// DuckDB passes a subquery's value through first(), which turns -0.0 within a list or
				// a struct into 0.0. It spares an aggregate without keys, so this must remain one.
				return rel.Form("", fmt.Sprintf("(SELECT list(%s)[1] FROM %s)", c, right))
			case slices.Contains(j.in[1].columns, c):
				return rel.Form("", fmt.Sprintf("(SELECT %s FROM %s)", c, right))
			}
			return nil
		}) + " FROM " + left
	}
	if j.ByAllPairs {
		return j.byAllPairs(left, right, on)
	}
	return fmt.Sprintf("SELECT %s FROM %s %s JOIN %s ON %s", list(j.Out), left, j.Kind, right, on)
}

// byAllPairs writes a Semi or Anti join as one that gives all matching pairs. It uses no WITH entry, beside which DuckDB would not join by ranges.
func (j join) byAllPairs(left, right string, on *rel.Expr) string {
	if j.Kind == rel.Anti {
		return fmt.Sprintf("SELECT %s FROM %s LEFT JOIN (SELECT *, true AS partner FROM %s) ON %s WHERE partner IS NULL", list(j.Out), left, right, on)
	}
	pairs := fmt.Sprintf("%s FROM (SELECT *, row_number() OVER () AS probed FROM %s) JOIN %s ON %s", list(j.Out), left, right, on)
	if slices.ContainsFunc(j.Out, func(c *rel.Column) bool { return rel.NestsFloat(c.Type) || !rel.HashesAlike(c.Type) }) {
		return "SELECT " + pairs + " QUALIFY row_number() OVER (PARTITION BY probed) = 1" // DISTINCT ON may give an equal value for such a one
	}
	return "SELECT DISTINCT ON (probed) " + pairs
}

// isTotal reports whether a node gives the one row of an aggregate without keys.
func isTotal(n *rel.Node) bool {
	for n.Op == rel.Project {
		n = n.Inputs[0]
	}
	return n.Op == rel.Group && len(n.Keys) == 0 && len(n.Sets) == 0
}

var existsLimit = &rule.Rule{
	Name:   "exists-limit",
	Why:    "An EXISTS that reads nothing of the outer row only asks whether there is a row, so each site sends one at most.",
	Before: `SELECT count(*) FROM customers WHERE EXISTS (FROM bills WHERE batch = 3)`,
	After:  `SELECT count(*) FROM customers WHERE EXISTS (FROM bills WHERE batch = 3 LIMIT 1)`,
}

// join gives a Join's rows. For a Group above it, it may give that Group's keys
// and states instead.
func (s *splitter) join(n *rel.Node, above *aggregation) flow {
	left, right := (&placer{s, s.flow(n.Inputs[0])}).before(n, 0), (&placer{s, s.flow(n.Inputs[1])}).before(n, 1)
	if n.Kind.Tests() && len(right.columns) == 0 {
		s.applied.Add(existsLimit)
		right = s.sort(&rel.Node{Op: rel.Sort, SortSpec: &rel.SortSpec{Limit: 1}}, right)
		right.size = rel.Exactly(1)
	}
	if s.clash(left, right) {
		left, right = s.close(left), s.close(right)
	}
	j := join{Node: n, in: [2]flow{s.settled(left), s.settled(right)}, above: above}
	return s.chooseJoin(j)
}

var inlineJoin = &rule.Rule{
	Name: "inline-join",
	Why: "An input that reads no table, such as VALUES, can be computed by every task for itself. The join then runs where " +
		"the other input lies, and nothing is sent for it.",
	Before: `SELECT sum(price * rate) FROM orders JOIN (VALUES (1, 10), (2, 20)) v(item, rate) USING (item)`,
	After:  `SELECT sum(price * rate) FROM orders JOIN /* in each map task */ (VALUES (1, 10), (2, 20)) v(item, rate) USING (item)`,
}

// chooseJoin picks the way to join that sends the fewest bytes.
func (s *splitter) chooseJoin(j join) flow {
	for _, small := range []int{1, 0} {
		if j.in[small].isInline() && j.canBroadcast(small) {
			s.applied.Add(inlineJoin)
			return j.sized(j.beside(s, small, j.in[small].branches[0]))
		}
	}
	atOnePlace, rows := s.together(j.step(), j.in[:]...)
	atOnePlace = j.sized(atOnePlace.reading(j.Out, "("+j.sql(rows[0], rows[1])+")"))
	if s.fits(atOnePlace) && !s.dynamic.isGathered(j) {
		s.applied.Add(singleReducer)
		return atOnePlace
	}
	j, _ = s.filterBySemiJoin(j, true)
	if f, ok := s.broadcastOrShuffle(j); ok {
		return f
	}
	if j.in[0].bytes()+j.in[1].bytes() <= smallBytes {
		return atOnePlace
	}
	return atOnePlace.warn("a join without an equality, or of types that differ in kind")
}

func (j join) sized(f flow) flow {
	f.size = j.SizeFrom(j.in[0].size, j.in[1].size)
	return f
}

// broadcastOrShuffle fails only for a join without a key whose inputs are both large.
func (s *splitter) broadcastOrShuffle(j join) (flow, bool) {
	var copies [2]broadcast
	// A join without a key has no other way to be split, so the job cannot forgo that one.
	copiable := rel.Keep(j.bySize(), func(i int) bool {
		return j.canBroadcast(i) && (len(j.Pairs) == 0 || s.allows(broadcastJoin) && s.mayBroadcast(j.in[i].columns...))
	})
	for _, i := range copiable {
		copies[i] = s.collect(&j.in[i], source(j.in[i]), keys(j.Pairs, i), j.ignoresDuplicates(i))
	}
	reduced, cost := s.filterBySemiJoin(j, false)
	least := cost
	if summed := j; len(j.Pairs) > 0 && s.aggregateEagerly(&summed) {
		least = min(cost, s.shuffleCost(summed)+stageBytes)
	}
	for _, i := range copiable {
		if j.Kind == rel.Scalar || s.wholeCost(copies[i]) < least {
			s.applied.Add(j.applied...)
			s.applied.Add(broadcastJoin)
			if f := j.in[1-i]; f.draft == nil && !f.isInline() && !s.mayBroadcast(j.in[i].columns...) {
				j.in[1-i] = s.atHome(f).pick(f.columns) // so the join runs in reducers, which can be placed in the region
			}
			return j.sized(j.beside(s, i, copies[i].whole)), true
		}
	}
	if len(j.Pairs) == 0 {
		return flow{}, false
	}
	if cost == s.shuffleCost(j) && s.shrink(&j) {
		return s.broadcastOrShuffle(j)
	}
	s.aggregateEagerly(&reduced)
	s.deduplicateEagerly(&reduced)
	if f, ok := s.materializeLate(reduced); ok {
		s.applied.Add(reduced.applied...)
		return f, true
	}
	for _, i := range copiable {
		if s.meetCost(copies[i], j.in[1-i].bytes()) < min(cost, s.shuffleCost(reduced)) {
			if f, ok := s.meet(j.in[1-i], copies[i], j.meeting(i), &j.applied); ok {
				s.applied.Add(j.applied...)
				s.applied.Add(broadcastJoin)
				return j.sized(f), true
			}
		}
	}
	s.applied.Add(reduced.applied...)
	return j.sized(s.shuffle(reduced)), true
}

// shrink corrects the size of an input that mapping for a plain exchange has
// shown to be far smaller than was guessed. It does so once for a join.
func (s *splitter) shrink(j *join) (shrunk bool) {
	pairs, kept := s.align(*j)
	for i, f := range j.in {
		if kept[i] || j.shrunk {
			continue
		}
		rows, all := 0.0, true
		for _, side := range s.joinSide(*j, i, pairs).draft.sides {
			seen, known := s.seen[side.name()]
			rows, all = rows+float64(seen.Rows), all && known
		}
		if all && rows*slack < f.size.Rows {
			j.in[i].size, shrunk = rel.Exactly(rows), true
		}
	}
	j.shrunk = true
	return shrunk
}

func (s *splitter) shuffleCost(j join) (bytes float64) {
	_, kept := s.align(j)
	for i, f := range j.in {
		if !kept[i] {
			bytes += s.moved(f.bytes()) * s.copies.uncopied(j, i)
		}
	}
	return bytes
}

// meeting joins one input's rows, where they lie, to a copy of the other.
func (j join) meeting(small int) meeting {
	return meeting{j.step(), keys(j.Pairs, 1-small), keys(j.Pairs, small), j.Out, func(rows, copied string, also ...*rel.Expr) string {
		if small == 0 {
			return j.sql(copied, rows, also...)
		}
		return j.sql(rows, copied, also...)
	}}
}

// beside is that meeting for a copy that every task holds.
func (j join) beside(s *splitter, small int, whole branch) flow {
	f := j.in[1-small]
	// A stored flow's SQL is run again by each reader, and each could break the ties in its own way. A reducer's output is kept.
	if j.Kind.BreaksTies() {
		if f = f.opened(); f.draft == nil {
			f = s.atHome(f).pick(f.columns)
		}
	}
	f = j.meeting(small).inEachTask(f, whole)
	if j.Kind == rel.Scalar {
		return f
	} else if j.Kind == rel.Inner {
		f = f.passing(keys(j.Pairs, 1-small), keys(j.Pairs, small))
	}
	return j.equating(f.doing(j.step()))
}

// equating records that an inner join makes the columns of each pair equal.
func (j join) equating(f flow) flow {
	return f.edit(func(d *draft) {
		for i, t := range d.key {
			for _, p := range j.Pairs {
				if j.Kind == rel.Inner && (slices.Contains(t.equal, p.Left) || slices.Contains(t.equal, p.Right)) {
					d.key[i].equal = rel.Merge(d.key[i].equal, []*rel.Column{p.Left, p.Right})
				}
			}
		}
	})
}

// align picks the pairs to exchange by, and says which inputs are together by
// them already: both if possible, else the larger.
func (s *splitter) align(j join) (pairs []rel.Pair, kept [2]bool) {
	tries := [][2]bool{{true, true}, {true, false}, {false, true}}
	if j.in[0].bytes() < j.in[1].bytes() {
		slices.Reverse(tries[1:])
	}
	for _, kept := range tries {
		pairs = rel.Keep(j.Pairs, func(p rel.Pair) bool {
			return (!kept[0] || j.in[0].termOf(p.Left) >= 0) && (!kept[1] || j.in[1].termOf(p.Right) >= 0)
		})
		if rel.All([]int{0, 1}, func(i int) bool {
			_, ok := s.rekey(j.in[i], keys(pairs, i))
			return ok || !kept[i]
		}) {
			return s.copies.order(j, pairs), kept
		}
	}
	local, others := rel.Part(j.Pairs, func(p rel.Pair) bool { return p.Left.Local || p.Right.Local })
	return s.copies.order(j, append(local, others...)), [2]bool{}
}

// shuffle exchanges both inputs by the join's key.
func (s *splitter) shuffle(j join) flow {
	pairs, kept := s.align(j)
	s.copies.note(j, pairs)
	var in [2]flow
	for i := range in {
		if kept[i] {
			s.applied.Add(shuffleReuse)
			in[i], _ = s.rekey(j.in[i], keys(pairs, i))
		} else {
			in[i] = s.joinSide(j, i, pairs)
		}
	}
	if f, ok := s.aroundHotKeys(j, in, kept); ok {
		return f
	}
	f, rows := merge(in[:]...)
	f = f.joining().doing(j.step()).reading(j.Out, "("+j.sql(rows[0], rows[1])+")").edit(func(d *draft) {
		for i := range d.key {
			switch j.Kind {
			case rel.Inner:
				d.key[i].equal = rel.Merge(d.key[i].equal, in[1].draft.key[i].equal)
			case rel.Left:
				d.key[i].outer = pairs[i]
			case rel.Full: // either side's key may have turned NULL
				d.key[i].equal, d.key[i].outer = nil, rel.Pair{}
			}
		}
	})
	return j.equating(f)
}

func (s *splitter) joinSide(j join, input int, pairs []rel.Pair) flow {
	f, combine := s.stored(j.in[input]), j.combine[input]
	if strict := rel.Keep(j.Pairs, func(p rel.Pair) bool { return !p.Nulls }); j.DropsUnmatched(input) && len(strict) > 0 {
		f = f.where(rel.And(rel.Each(keys(strict, input), func(c *rel.Column) *rel.Expr { return rel.Postfix(rel.Ref(c), rel.IsNotNull) })...))
	}
	if j.ignoresDuplicates(input) {
		f, combine = s.aggregatePartially(f, f.columns, nil)
	}
	return s.exchange(f, j.step(), keys(pairs, input), combine)
}
