package route

import (
	"cmp"
	"slices"

	"braid/internal/job/rules"
	"braid/internal/piece"
	"braid/internal/place"
)

// A hop is one file over one link, with what it was expected to cost.
type hop struct {
	rules.Hop
	size int64
	rate float64 // of the link when the hop was chosen
}

func (n *network) hop(from, to int, cover piece.Cover, size int64) hop {
	return hop{rules.Hop{From: from, To: to, Cover: cover}, size, n.links[from][to].Rate}
}

// A route brings a group's pieces to its reducer, or those of them that can go
// early. A hop comes after those that supply it.
type route struct {
	cover piece.Cover
	hops  []hop
}

// A tile is a piece that a route starts from.
type tile struct {
	site  int
	cover piece.Cover
	size  int64
}

// An offer is a route that the last placement proposed.
type offer struct {
	tiles []tile
	group place.Group
	place.Route
}

func coverOf(tiles []tile) (cover piece.Cover) {
	for _, t := range tiles {
		cover |= t.cover
	}
	return cover
}

// tiles picks pieces that add up to all of the group that live sites have, preferring
// those that have come furthest. A live site can always make its own pieces again.
func (r *Router) tiles(st *stage, g *group) (tiles []tile, ok bool) {
	var all []tile
	for i := range r.view.Live().All() {
		for p := range g.Pieces(i) {
			all = append(all, tile{i, p.Cover, max(p.Size, 1)})
		}
	}
	atOrigin := func(t tile) bool { return st.Own(t.site).Contains(t.cover) }
	slices.SortStableFunc(all, func(a, b tile) int {
		return cmp.Or(b.cover.Len()-a.cover.Len(), count(b.site == g.toward)-count(a.site == g.toward), count(atOrigin(a))-count(atOrigin(b)))
	})
	for i := range r.view.Live().All() {
		if own := st.Own(i); own != 0 {
			all = append(all, tile{i, own, st.sizes.apart(g, own)})
		}
	}
	covers, reach := make([]piece.Cover, len(all)), coverOf(all)&st.Whole()
	for i, t := range all {
		covers[i] = t.cover
	}
	mayGoEarly := !g.gathered.Contains(reach) && !st.HasFewGroups() && r.eager(st)
	if reach != st.Whole() && !mayGoEarly {
		return nil, false
	}
	picked, ok := reach.Tile(covers)
	for _, i := range picked {
		tiles = append(tiles, all[i])
	}
	return tiles, ok
}

// hops spells out an offer's tree, from its leaves to the reducer.
func (o *offer) hops(st *stage, g *group, net *network) (hops []hop) {
	var gather func(site int) []tile
	gather = func(site int) (carried []tile) {
		for _, t := range o.tiles {
			if t.site == site {
				carried = append(carried, t)
			}
		}
		for from, to := range o.Next {
			if to != site {
				continue
			}
			for _, t := range gather(from) {
				hops = append(hops, net.hop(from, site, t.cover, t.size))
				carried = append(carried, t)
			}
		}
		if len(carried) < 2 || !rules.SiteSet(o.Merge).Has(site) {
			return carried
		}
		cover := coverOf(carried)
		return []tile{{site, cover, st.sizes.merged(g, cover)}}
	}
	gather(o.Reducer)
	return hops
}

// unmade walks a route back from its reducer, and returns the hops that it still
// needs. It is sound if they can all be made.
func (r *Router) unmade(st *stage, g *group) (hops []hop, sound bool) {
	var supply func(site int, cover piece.Cover) bool
	supply = func(site int, cover piece.Cover) bool {
		if !r.isLive(site) {
			return false
		}
		covers := append(g.covers(site), st.Own(site))
		here := len(covers)
		if _, ok := cover.Tile(covers); ok {
			return true
		}
		var inbound []hop
		for _, h := range g.route.hops {
			if h.To == site {
				inbound, covers = append(inbound, h), append(covers, h.Cover)
			}
		}
		picked, ok := cover.Tile(covers)
		for _, i := range picked {
			if i >= here {
				h := inbound[i-here]
				hops = append(hops, h)
				ok = ok && r.network().links[h.From][h.To].Rate > 0 && supply(h.From, h.Cover)
			}
		}
		return ok
	}
	if !supply(g.toward, g.route.cover) {
		return nil, false
	}
	slices.SortFunc(hops, func(a, b hop) int { return cmp.Compare(a.Cover, b.Cover) })
	return hops, true
}
