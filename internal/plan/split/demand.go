package split

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// A spread says what share of some rows lies at each site.
type spread map[piece.Site]float64

func (s spread) normal() spread {
	total, shares := 0.0, spread{}
	for _, site := range slices.Sorted(maps.Keys(s)) {
		total += s[site]
	}
	for site, part := range s {
		shares[site] = part / max(total, 1e-9)
	}
	return shares
}

// demands takes each site to reduce as much of a stage as it holds.
func (s *splitter) demands(stages []closed) (all []piece.Demand) {
	parts := map[piece.ID]spread{}
	for _, stage := range stages {
		held := spread{}
		for i, side := range stage.Sides {
			from := parts[side.From]
			if side.Scan != nil {
				from = spread(s.Rows[side.Scan.Table]).normal()
			}
			for site, share := range from {
				held[site] += share * max(1, stage.sides[i].likely)
			}
		}
		parts[stage.ID] = held.normal()
		demand := piece.Demand{Held: map[piece.Site]int64{}, Out: int64(min(stage.output, mostBytes)), Home: stage.staysHome()}
		for site, bytes := range held {
			demand.Held[site] = int64(min(bytes, mostBytes))
		}
		all = append(all, demand)
	}
	return all
}

func (c closed) staysHome() bool {
	return len(c.sides) > 0 && !c.Hashed && rel.All(c.sides, func(s side) bool { return len(s.key) > 0 && s.key[0].Local })
}
