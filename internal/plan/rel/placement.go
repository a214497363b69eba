package rel

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
)

// A Placement has a sketch of the values that each site holds of a table's column. Its guesses are good to about a tenth.
type Placement map[piece.Site]piece.Sketch

// AreColocated guesses whether most values of two columns lie at one site each, which is the same in both.
func AreColocated(a, b *Column) bool {
	return IsPlain(a.Type) && a.Placement.isDisjoint() && b.Placement.isDisjoint() && a.Placement.isBeside(b.Placement)
}

// with is the placement of the values of two columns together.
func (p Placement) with(other Placement) Placement {
	both := maps.Clone(p)
	for site, sketch := range other {
		if own, held := p[site]; held {
			sketch = sketch.With(own)
		}
		both[site] = sketch
	}
	return both
}

// count guesses the distinct values, and the sum of each site's own.
func (p Placement) count() (overall, atSites float64) {
	all := piece.NewSketch(nil)
	for _, site := range slices.Sorted(maps.Keys(p)) {
		all, atSites = all.With(p[site]), atSites+p[site].Count()
	}
	return all.Count(), atSites
}

// isDisjoint guesses whether most values lie at only one site.
func (p Placement) isDisjoint() bool {
	overall, atSites := p.count()
	return overall > 0 && atSites < mostSitesForAValue*overall
}

// isBeside guesses whether the values that two disjoint columns share mostly lie at the same site in both.
func (p Placement) isBeside(other Placement) bool {
	overall, atSites := p.count()
	otherOverall, otherAtSites := other.count()
	bothOverall, bothAtSites := p.with(other).count()
	// Both are shares of the smaller column. Where its values are all among the other's, the sketches' errors cancel.
	shared := (overall + otherOverall - bothOverall) / min(overall, otherOverall)
	sharedAtHome := (atSites + otherAtSites - bothAtSites) / min(atSites, otherAtSites)
	return sharedAtHome >= leastShareAtHome*shared
}
