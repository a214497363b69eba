package split

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// extremes lists the wide minimums and maximums of a stage that only rolls up one side.
func extremes(sides []side) (found []piece.Extreme) {
	if len(sides) != 1 {
		return nil
	}
	s := sides[0]
	for i, fold := range s.combine.folds {
		if bytes := s.extremeBytes(i); fold.IsExtreme() && bytes >= wideExtreme {
			found = append(found, piece.Extreme{Column: i, Bytes: bytes})
		}
	}
	slices.SortStableFunc(found, func(a, b piece.Extreme) int { return cmp.Compare(b.Bytes, a.Bytes) })
	found = found[:min(len(found), piece.MaxExtremes)]
	var row float64
	for i := range s.combine.folds {
		row += s.extremeBytes(i)
	}
	for i, x := range found {
		found[i].Share = x.Bytes / row
	}
	return found
}

// extremeBytes is the width of a column, which for an extreme goes by the columns that it is taken from. The minimum
// and the maximum of one column are often the same value, which a piece has once, so they share its bytes.
func (s side) extremeBytes(i int) float64 {
	c, fold := s.columns[i], s.combine.folds[i]
	if !fold.IsExtreme() || c.Def == nil {
		return c.Width
	}
	sources := rel.Uses(c.Def)
	bytes, alike := rel.Width(sources), 0.0
	if (fold == piece.Min || fold == piece.Max) && (len(sources) != 1 || sources[0].Type != c.Type) {
		bytes = min(bytes, c.Width)
	}
	for j, other := range s.columns {
		if s.combine.folds[j].IsExtreme() && other.Def != nil && slices.Equal(rel.Uses(other.Def), sources) {
			alike++
		}
	}
	return bytes / alike
}
