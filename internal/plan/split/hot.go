package split

import (
	"fmt"
	"slices"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

// hotShare of a side's rows on one key is worth mapping again for.
const hotShare = 0.05

// isSkewed reports whether the flow's stage has been seen to have a hot key.
func (s *splitter) isSkewed(f flow) bool {
	keys, _ := s.hotKeys(f)
	return len(keys) > 0
}

// hotKeys lists the keys that would send much of a side to one reducer, and
// gives the bytes that they have.
func (s *splitter) hotKeys(f flow) (keys []piece.Key, bytes float64) {
	worst := 0.0
	for _, side := range f.draft.sides {
		seen := s.seen[side.name()]
		for _, mark := range s.hot[piece.Name(f.draft.finish(side))] {
			share := float64(mark.Rows) / float64(max(1, seen.Rows))
			keys, bytes, worst = append(keys, mark.Key), bytes+share*float64(seen.Bytes), max(worst, share)
		}
	}
	if worst < hotShare || bytes < stageBytes {
		return nil, 0
	}
	return keys, bytes
}

// hasKey gives the condition that a row of the flow's first side has one of the keys.
func (s *splitter) hasKey(f flow, keys []piece.Key) *rel.Expr {
	return rel.In(rel.Form("", s.KeySQL(f.draft.finish(f.draft.sides[0]))), rel.Each(keys, func(key piece.Key) *rel.Expr {
		return rel.SQL(fmt.Sprintf("from_hex('%x')", key))
	})...)
}

// aroundHotKeys splits a join in two if one input has hot keys. Its rows with
// those keys stay where they are, and their partners are copied to them. The
// rest is exchanged as usual. In holds the inputs as they would be exchanged.
func (s *splitter) aroundHotKeys(j join, in [2]flow, kept [2]bool) (flow, bool) {
	for x := range in {
		hot, bytes := s.hotKeys(in[x])
		if len(hot) == 0 || kept[x] || kept[1-x] || !j.canCopy(1-x) {
			continue
		}
		cold, warm := j, j
		for i, f := range j.in {
			f, isHot := s.stored(f), s.hasKey(in[i], hot)
			cold.in[i], warm.in[i] = f.where(rel.Not(isHot)), f.where(isHot)
		}
		warm.in[1-x].size = rel.Exactly(float64(len(hot)))
		partners, size := s.gather(&warm.in[1-x], "the partners of hot keys", nil, j.Kind.Tests())
		if size > maxWholeBytes || s.copyCost(size) > bytes {
			continue // both inputs are hot, and the join's output dwarfs either
		}
		f := s.stored(s.shuffle(cold))
		f.branches = slices.Concat(f.branches, warm.beside(1-x, partners).branches)
		return f, true
	}
	return flow{}, false
}
