package split

// This file counts on the copies of tables by key. Rows that a copy has are together by its column already, so a shuffle
// whose key begins with that column sends only the others.

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

const (
	// leastCopied is the share of a table that a copy must have to change a plan.
	leastCopied = 0.25
	// mostCopied keeps a shuffle from looking free. It takes a stage, and a later step can then use no other copy.
	mostCopied = 0.98
)

var copiedKeyFirst = &rule.Rule{
	Name: "copied-key-first",
	Why: "A table's copy lies in ranges of one column. If that column comes first in the key, each group lies at one site " +
		"already, and only the rows that are not copied yet are sent.",
	Before: `SELECT item, shelf, max(note) FROM orders GROUP BY item, shelf`,
	After:  `SELECT item, shelf, max(note) FROM orders GROUP BY shelf, item`,
	Saving: piece.KeyOrder,
}

var copiedJoin = &rule.Rule{
	Name: "copied-join",
	Why: "An input that is copied by the join's key costs only its newest rows to shuffle. That may be less than a broadcast " +
		"or a semi-join filter would send.",
	Before: `SELECT max(note || name) FROM orders JOIN customers ON shelf = customers.customer`,
	After:  `SELECT /*+ SHUFFLE(customers) */ max(note || name) FROM orders JOIN customers ON shelf = customers.customer`,
	Saving: piece.CopiedJoins,
}

// copied is the share of a branch's rows that lie in a copy by a column.
func (b branch) copied(c *rel.Column) float64 {
	if origin := b.origins.of(c); origin != nil && origin.Copied >= leastCopied {
		return min(origin.Copied, mostCopied)
	}
	return 0
}

// copied is the share of a flow's rows that lie in a copy by a column. For an open flow it is that of its stage's sides.
func (f flow) copied(c *rel.Column) (share float64) {
	if term := f.termOf(c); term >= 0 {
		for _, side := range f.draft.sides {
			share += side.copied(side.key[term]) * side.bytes / max(1, f.draft.bytes())
		}
		return share
	}
	for _, b := range f.branches {
		share += b.copied(c) / float64(len(f.branches))
	}
	return share
}

// A copyCosts makes the choices that depend on copies.
type copyCosts struct{ *splitter }

// copiedFirst moves to the front the item of a key that has the most bytes in copies. It reports whether any has some.
func copiedFirst[T comparable](s copyCosts, key []T, copied func(T) float64) (_ []T, some bool) {
	if len(key) == 0 || !s.allows(copiedKeyFirst) {
		return key, false
	}
	best := slices.MaxFunc(key, func(a, b T) int { return cmp.Compare(copied(a), copied(b)) })
	if copied(best) == 0 {
		return key, false
	}
	at := slices.Index(key, best)
	return slices.Concat(key[at:at+1], key[:at], key[at+1:]), true
}

// order sorts a join's pairs.
func (s copyCosts) order(j join, pairs []rel.Pair) []rel.Pair {
	ordered, _ := copiedFirst(s, pairs, func(p rel.Pair) float64 {
		return j.in[0].copied(p.Left)*j.in[0].bytes() + j.in[1].copied(p.Right)*j.in[1].bytes()
	})
	return ordered
}

// uncopied is the share of a join's input that its shuffle would send.
func (s copyCosts) uncopied(j join, input int) float64 {
	pairs, kept := s.align(j)
	if f := j.in[input]; len(pairs) > 0 && s.allows(copiedJoin) && (f.draft == nil || kept[input]) {
		return 1 - f.copied(keys(pairs, input)[0])
	}
	return 1
}

// isMappedAtHome reports whether all of a join's input lies in a copy by the key, and its map has begun.
// A filter would spare the links nothing, and the whole stage would be mapped again.
func (s copyCosts) isMappedAtHome(j join, input int) bool {
	pairs, kept := s.align(j)
	if kept[input] || j.in[input].draft != nil || len(pairs) == 0 || j.in[input].copied(keys(pairs, input)[0]) < mostCopied {
		return false
	}
	return rel.All(s.joinSide(j, input, pairs).draft.sides, func(one side) bool { _, seen := s.seen[one.name()]; return seen })
}

// note records the rules by which copies have shaped a join that is shuffled.
func (s copyCosts) note(j join, pairs []rel.Pair) {
	if s.uncopied(j, 0)*s.uncopied(j, 1) < 1 {
		s.applied.Add(copiedJoin)
		if pairs[0] != j.Pairs[0] {
			s.applied.Add(copiedKeyFirst)
		}
	}
}

// most is the largest share of a stored flow that lies in a copy by one of some columns.
func (s copyCosts) most(f flow, columns []*rel.Column) float64 {
	if ordered, some := copiedFirst(s, columns, f.copied); some && f.draft == nil {
		return f.copied(ordered[0])
	}
	return 0
}

// spreads reports whether a Group's distinct values lie in a copy by themselves, and not by its keys, so that
// counting them there and sending the counts is much the cheaper way.
func (s copyCosts) spreads(n *rel.Node, all []bundle, f flow) bool {
	counts := n.SizeFrom(f.size).Rows * float64(s.sites)
	return s.most(f, n.Keys) == 0 && slices.ContainsFunc(all, func(b bundle) bool {
		return b.spreads() && counts*slack < b.size.Rows*s.most(f, b.operands)
	})
}
