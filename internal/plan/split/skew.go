package split

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// isSkewed reports whether the flow's stage has been seen to have a key so hot that it
// is better to shuffle all rows once more, by another key.
func (s *splitter) isSkewed(f flow) bool {
	return s.hotKeys(f).share >= reshuffleShare
}

// A hotSet is the keys that would send much of a side to one reducer.
type hotSet struct {
	keys  []piece.Key
	bytes float64 // of all
	share float64 // of its side, that the heaviest has
}

// hotKeys is empty unless one of them is worth another plan.
func (s *splitter) hotKeys(f flow) (hot hotSet) {
	skewed := false
	for _, side := range f.draft.sides {
		seen := s.seen[side.name()]
		for _, mark := range s.hot[piece.Name(f.draft.finish(side))] {
			share, bytes := seen.Weigh(mark)
			hot = hotSet{append(hot.keys, mark.Key), hot.bytes + bytes, max(hot.share, share)}
			skewed = skewed || seen.Warrants(mark)
		}
	}
	if !skewed || hot.bytes < stageBytes {
		return hotSet{}
	}
	return hot
}

// hasKey gives the condition that a row of the flow's first side has one of the keys.
func (s *splitter) hasKey(f flow, keys []piece.Key) *rel.Expr {
	return rel.In(rel.Form("", s.KeySQL(f.draft.finish(f.draft.sides[0]))), rel.Each(keys, func(key piece.Key) *rel.Expr {
		return rel.SQL(fmt.Sprintf("from_hex('%x')", key))
	})...)
}

var skewJoin = &rule.Rule{
	Name: "skew-join",
	Why: "A shuffle would send all rows of a hot key to one reducer. So those rows stay where they lie and their few partners " +
		"are broadcast, while the other keys are shuffled as usual. Each key takes exactly one of the two ways.",
	Before: `SELECT id, name FROM orders JOIN customers USING (customer) WHERE price > credit`,
	After: `SELECT id, name FROM orders JOIN customers USING (customer) WHERE price > credit AND customer <> 0 UNION ALL
		SELECT /*+ BROADCAST(customers) */ id, name FROM orders JOIN customers USING (customer) WHERE price > credit AND customer = 0`,
}

// aroundHotKeys splits a join in two if one input has hot keys. In holds the inputs as they would be shuffled.
func (s *splitter) aroundHotKeys(j join, in [2]flow, kept [2]bool) (flow, bool) {
	// Hot and cold rows are read by different tasks, which would number the items of one list differently.
	if slices.ContainsFunc(slices.Concat(j.in[0].columns, j.in[1].columns), (*rel.Column).IsPosition) {
		return flow{}, false
	}
	for x := range in {
		hot := s.hotKeys(in[x])
		if j.cold || len(hot.keys) == 0 || kept[x] || kept[1-x] || !j.canBroadcast(1-x) && !j.canRecall(1-x) ||
			!s.mayBroadcast(j.in[1-x].columns...) {
			continue
		}
		cold, warm := j, j
		cold.cold = true
		for i, f := range j.in {
			f, isHot := s.stored(f), s.hasKey(in[i], hot.keys)
			cold.in[i], warm.in[i] = f.where(rel.Not(isHot)), f.where(isHot)
		}
		warm.in[1-x].size = rel.Exactly(float64(len(hot.keys)))
		partners := s.collect(&warm.in[1-x], "the partners of hot keys", nil, j.ignoresDuplicates(1-x))
		if s.wholeCost(partners) > hot.bytes {
			continue // both inputs are hot, and the join's output dwarfs either
		}
		s.applied.Add(skewJoin)
		f := s.stored(s.shuffle(cold))
		if j.canBroadcast(1 - x) {
			f.branches = slices.Concat(f.branches, s.stored(warm.beside(s, 1-x, partners.whole)).branches)
		} else {
			f.branches = slices.Concat(f.branches, s.recall(warm, 1-x, partners.whole))
		}
		return f, true
	}
	return flow{}, false
}

// canRecall reports whether an input's rows can be known again by the columns
// that the join compares.
func (j join) canRecall(input int) bool {
	return !j.Kind.BreaksTies() && j.treatsAlike(input)
}

// recall joins a copied input whose rows must come out once, or when they have
// no partner anywhere. No one site knows that, so the sites report which of them
// they matched, and the rest is settled where those rows lie.
func (s *splitter) recall(j join, small int, copied branch) (branches []branch) {
	own, large := j.in[small], j.in[1-small].needing(copied.wholes)
	compared, on := rel.Among(own.columns, rel.Uses(j.Conds...)), rel.And(j.Conds...)
	matched := large.then(compared, func(rows string) string {
		return fmt.Sprintf("SELECT %s FROM %s SEMI JOIN %s ON %s", list(compared), copied.rows, rows, on)
	})
	matched.size = own.size
	found := s.collect(&matched, "the partners that matched", nil, true).whole
	exists := rel.Form("", fmt.Sprintf("EXISTS (FROM %s b WHERE %s)", found.rows, sameKeys(compared)))
	where := " WHERE NOT " + exists.String()
	switch j.Kind {
	case rel.Semi:
		where = " WHERE " + exists.String()
	case rel.Mark:
		where = ""
	}
	branches = own.needing(found.wholes).query(j.Out, defining(j.Out, func(c *rel.Column) *rel.Expr {
		switch {
		case c == j.Mark:
			return exists
		case slices.Contains(large.columns, c):
			return rel.Cast(rel.SQL("NULL"), c.Type)
		}
		return nil
	}), " r"+where).branches
	if kind, pairs := map[rel.Kind]rel.Kind{rel.Left: rel.Inner, rel.Full: rel.Left}[j.Kind]; pairs {
		branches = append(branches, large.query(j.Out, list(j.Out), fmt.Sprintf(" %s JOIN %s ON %s", kind, copied.rows, on)).branches...)
	}
	return branches
}
