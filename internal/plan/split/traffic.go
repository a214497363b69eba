package split

import (
	"cmp"
	"maps"
	"slices"

	"braid/internal/piece"
	"braid/internal/plan/rel"
)

// Traffic is the bytes that a job is expected to send over one link.
type Traffic struct {
	From, To piece.Site
	Bytes    int64
}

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

// A forecast adds up bytes by link. It takes each site to reduce as much of a
// stage as it holds, and knows nothing of relays or of the output's second copy.
type forecast struct {
	links  map[[2]piece.Site]float64
	parts  map[piece.ID]spread
	bytes  map[piece.ID]float64
	copied map[piece.ID]spread // the sites that have the whole
}

func (s *splitter) traffic(stages []closed) (all []Traffic) {
	f := forecast{map[[2]piece.Site]float64{}, map[piece.ID]spread{}, map[piece.ID]float64{}, map[piece.ID]spread{}}
	for _, stage := range stages {
		held := spread{}
		for i, side := range stage.Sides {
			from := f.parts[side.From]
			if side.Scan != nil {
				from = spread(s.Rows[side.Scan.Table]).normal()
			}
			for site, share := range from {
				held[site] += share * max(1, stage.sides[i].likely)
			}
			f.copy(side.Wholes, from)
		}
		f.exchange(stage, held)
		f.copy(stage.Wholes, f.parts[stage.ID])
	}
	for link, bytes := range f.links {
		if link[0] != link[1] && bytes >= 1 {
			all = append(all, Traffic{link[0], link[1], int64(bytes)})
		}
	}
	slices.SortFunc(all, func(a, b Traffic) int { return slices.Compare([]piece.Site{a.From, a.To}, []piece.Site{b.From, b.To}) })
	return all
}

func (f forecast) exchange(stage closed, held spread) {
	reducers := held.normal()
	if sites := slices.Sorted(maps.Keys(held)); stage.Single && len(sites) > 0 {
		reducers = spread{slices.MaxFunc(sites, func(a, b piece.Site) int { return cmp.Compare(held[a], held[b]) }): 1}
	}
	f.parts[stage.ID], f.bytes[stage.ID], f.copied[stage.ID] = reducers, stage.output, spread{}
	if stage.staysHome() {
		return
	}
	for from, bytes := range held {
		for to, share := range reducers {
			f.links[[2]piece.Site{from, to}] += bytes * share
		}
	}
}

func (c closed) staysHome() bool {
	return rel.All(c.sides, func(s side) bool { return len(s.key) > 0 && s.key[0].Local })
}

func (f forecast) copy(wholes []piece.ID, readers spread) {
	for _, id := range wholes {
		for to := range readers {
			for from, share := range f.parts[id] {
				f.links[[2]piece.Site{from, to}] += f.bytes[id] * share * (1 - f.copied[id][to])
			}
			f.copied[id][to] = 1
		}
	}
}
