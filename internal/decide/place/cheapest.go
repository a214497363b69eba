package place

import (
	"slices"
	"time"
)

// A Budget asks for the placement that costs least, among those that take no longer than Within. If none is found, the fastest is taken.
type Budget struct {
	// Prices has, by site, what a byte costs that leaves it, in any unit.
	Prices []float64
	Within time.Duration
}

// patiences says, for each placement that is tried, how many times the fastest one's time it would be worth to save all of its cost.
// With the last the cost is within 1% of the least; see journal/egress.md.
var patiences = []float64{2, 8, 32, 128, 1e5}

// Cost is what a placement's bytes would cost.
func (b Budget) Cost(p Placement) (cost float64) {
	for from, links := range p.Load {
		for _, bytes := range links {
			cost += b.Prices[from] * float64(bytes)
		}
	}
	return cost
}

// solve compares the fastest placement with some that trade its time for money.
func (b Budget) solve(p Problem) Placement {
	p.Budget = nil
	best := Solve(p)
	if best.Time > b.Within || b.Cost(best) == 0 {
		return best
	}
	for _, variant := range b.variants(p, best) {
		other := Solve(variant)
		placesAll := slices.EqualFunc(other.Routes, best.Routes, func(a, b Route) bool { return a.Reducer < 0 == (b.Reducer < 0) })
		if placesAll && other.Time <= b.Within && b.Cost(other) < b.Cost(best) {
			best, best.Delays = other, nil // it has time to spare, so other jobs need not spare its links
		}
	}
	return best
}

// variants turns prices into tolls. A lone group heeds no tolls, and so is tried at each site instead.
func (b Budget) variants(p Problem, fastest Placement) (all []Problem) {
	p.Groups = slices.Clone(p.Groups)
	for g := range p.Groups {
		p.Groups[g].Was = -1 // or it would stay at any reducer that is no slower
	}
	if len(p.Groups) == 1 {
		for site := range p.Sites {
			if group := p.Groups[0]; group.Reducers == 0 || siteSet(group.Reducers).has(site) {
				variant := p
				group.Reducers = 1 << site
				variant.Groups, variant.Without.Relays = []Group{group}, true
				all = append(all, variant)
			}
		}
		return all
	}
	for _, patience := range patiences {
		variant, seconds := p, patience*fastest.Time.Seconds()/b.Cost(fastest)
		variant.Links = nil
		for from, links := range p.Links {
			variant.Links = append(variant.Links, slices.Clone(links))
			for to := range links {
				variant.Links[from][to].Toll += seconds * b.Prices[from]
			}
		}
		all = append(all, variant)
	}
	return all
}
