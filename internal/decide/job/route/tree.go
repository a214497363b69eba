package route

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
)

// A hop is one file over one link, with what it was expected to cost.
type hop struct {
	rules.Hop
	size int64
	rate float64 // of the link when the hop was chosen
	leg  bool    // it is half of a relayed hop, and is only counted (relay.go)
}

func (n *network) hop(from, to int, cover piece.Cover, size int64) hop {
	return hop{Hop: rules.Hop{From: from, To: to, Cover: cover}, size: size, rate: n.links[from][to].Rate}
}

// A route brings a group's pieces to its reducer, or those of them that can go
// early. A hop comes after those that supply it.
type route struct {
	cover    piece.Cover
	hops     []hop
	ends     []tile // where the pieces come to rest
	outlines bool   // its pieces go by outlines
	alsoAt   []int  // the sites that reduce besides the group's reducer (short.go)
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
	// awaited are the dark sites that it counts on. It can be followed only as far as it does not need them.
	awaited rules.SiteSet
}

func coverOf(tiles []tile) (cover piece.Cover) {
	for _, t := range tiles {
		cover |= t.cover
	}
	return cover
}

// tiles picks pieces that add up to all of the group, from among those at some sites, and prefers those
// that have come furthest. A site can always make its own pieces again.
func (st *stage) tiles(g *group, at rules.SiteSet) (tiles []tile, ok bool) {
	var all []tile
	for i := range at.All() {
		for p := range g.Pieces(i) {
			all = append(all, tile{i, p.Cover, max(p.Size, 1)})
		}
	}
	atOrigin := func(t tile) bool { return st.Own(t.site).Contains(t.cover) }
	slices.SortStableFunc(all, func(a, b tile) int {
		return cmp.Or(b.cover.Len()-a.cover.Len(), count(b.site == g.toward)-count(a.site == g.toward), count(atOrigin(a))-count(atOrigin(b)))
	})
	for i := range at.All() {
		if own := st.Own(i); own != 0 {
			all = append(all, tile{i, own, st.sizes.apart(g, own)})
		}
	}
	covers := make([]piece.Cover, len(all))
	for i, t := range all {
		covers[i] = t.cover
	}
	picked, ok := st.Whole().Tile(covers)
	for _, i := range picked {
		tiles = append(tiles, all[i])
	}
	return tiles, ok
}

// tilesAt returns those of the tiles that are at a site.
func tilesAt(tiles []tile, site int) []tile {
	return slices.DeleteFunc(slices.Clone(tiles), func(t tile) bool { return t.site != site })
}

// toSend is the bytes that some tiles at one site would leave it as, and whether they are merged for that.
// Package place sees one amount for each site, so it cannot tell that those have keys in common.
func (c *cluster) toSend(st *stage, g *group, tiles []tile) (size int64, merge bool) {
	for _, t := range tiles {
		size += t.size
	}
	if len(tiles) > 1 && c.config.Rule == place.Priced && !c.config.Without.Merging {
		if merged := st.sizes.merged(g, coverOf(tiles)); float64(merged) < place.WorthMerging*float64(size) {
			return merged, true
		}
	}
	return size, false
}

// heldBySite is what each site would send of the tiles.
func (c *cluster) heldBySite(st *stage, g *group, tiles []tile) []int64 {
	held := make([]int64, len(c.sites))
	for _, t := range tiles {
		if held[t.site] > 0 {
			held[t.site], _ = c.toSend(st, g, tilesAt(tiles, t.site))
		} else {
			held[t.site] = t.size
		}
	}
	return held
}

// spell follows an offer's tree from its leaves to the reducer. Pieces come to rest before any site that is closed.
func (c *cluster) spell(st *stage, g *group, o *offer, closed rules.SiteSet) route {
	spelt, net := route{cover: coverOf(o.tiles)}, c.network()
	var straight piece.Cover
	routed := slices.DeleteFunc(slices.Clone(o.tiles), func(t tile) bool {
		if !c.goesStraight(st, o, t) {
			return false
		}
		spelt.hops, straight = append(spelt.hops, net.hop(t.site, o.Reducer, t.cover, t.size)), straight|t.cover
		return true
	})
	var gather func(site int) []tile
	gather = func(site int) []tile {
		carried := tilesAt(routed, site)
		_, merge := c.toSend(st, g, carried)
		for from, to := range o.Next {
			if to != site {
				continue
			}
			for _, t := range gather(from) {
				if closed.Has(site) {
					spelt.ends = append(spelt.ends, t)
					continue
				}
				spelt.hops = append(spelt.hops, net.hop(from, site, t.cover, t.size))
				carried = append(carried, tile{site, t.cover, t.size})
			}
		}
		if closed.Has(site) {
			return nil
		}
		if len(carried) < 2 || !merge && !rules.SiteSet(o.Merge).Has(site) {
			return carried
		}
		cover := coverOf(carried)
		return []tile{{site, cover, st.sizes.merged(g, cover)}}
	}
	// A reducer is an end even if nothing arrives, as in a stage without input, so that the route fails with it.
	if arrived := gather(o.Reducer); !closed.Has(o.Reducer) {
		spelt.ends = append(spelt.ends, tile{site: o.Reducer, cover: coverOf(arrived) | straight})
	}
	return spelt
}

// unmade walks a route back from its ends, and returns the hops that it still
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
	if slices.ContainsFunc(g.route.ends, func(end tile) bool { return !supply(end.site, end.cover) }) {
		return nil, false
	}
	slices.SortFunc(hops, func(a, b hop) int { return cmp.Compare(a.Cover, b.Cover) })
	return hops, true
}
