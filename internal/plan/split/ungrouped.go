package split

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
)

// An ungrouped is a branch's rows without their last GROUP BY: each row is a partial result of its own.
// A task sorts its rows in any case, and can fold equal keys then. Where most keys are rare, that spares
// a hash table that would hardly reduce the rows (journal/kernel-cpu.md).
type ungrouped struct {
	rows string
	keys float64 // a guess, for all of the input
}

// offerUngrouped notes in each branch of a flow, which groups another by keys, how it could do without that.
func offerUngrouped(grouped, f flow, keys []*rel.Column, states []rel.State) {
	count := rel.Groups(f.size, keys).Rows
	if count < leastUngroupedKeys || !rel.All(states, func(s rel.State) bool { return s.OfRow != nil }) {
		return
	}
	f = f.query(grouped.columns, defining(grouped.columns, func(c *rel.Column) *rel.Expr {
		if i := slices.Index(stateColumns(states), c); i >= 0 {
			return states[i].OfRow
		}
		return nil
	}), "")
	for i, b := range f.branches {
		grouped.branches[i].ungrouped = ungrouped{b.rows, count}
	}
}

// whereKey is where for a condition that reads only columns which the rows are grouped by, if they are grouped.
func (f flow) whereKey(cond *rel.Expr) flow {
	return f.onKeys(func(f flow) flow { return f.where(cond) })
}

// onKeys runs a step that reads only such columns, and so may as well come before the grouping.
func (f flow) onKeys(step func(flow) flow) flow {
	done := step(f)
	for i, b := range f.branches {
		if u := b.ungrouped; u.rows != "" {
			done.branches[i].ungrouped = ungrouped{step(f.reading(f.columns, u.rows)).branches[0].rows, u.keys}
		}
	}
	return done
}

func ungroupedMaps(sides []side) (maps []piece.Ungrouped) {
	for _, s := range sides {
		if u := s.ungrouped; u.rows != "" && s.combine.folds != nil {
			maps = append(maps, piece.Ungrouped{For: piece.Name(sqltext.Query(s.rows)), Map: sqltext.Query(u.rows), Keys: int64(min(u.keys, mostBytes))})
		}
	}
	return maps
}
