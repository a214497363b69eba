package job

import (
	"cmp"
	"slices"

	"braid/internal/piece"
	"braid/internal/place"
)

// A hop is one file over one link: a piece, or the part if it has no cover.
type hop struct {
	from, to int
	cover    piece.Cover
	size     int64
	rate     float64 // of the link when the hop was chosen
	// packed says that the part goes packed, against the pieces that the receiver sent.
	packed bool
	bases  []piece.Cover
}

// A route brings a group's pieces to its reducer, or those of them that can go
// early. A hop comes after those that supply it.
type route struct {
	cover piece.Cover
	hops  []hop
}

// reducing reports whether the group has a route for all of its pieces.
func (st *stage) reducing(g *group) bool { return g.route != nil && g.route.cover == st.layout.Whole() }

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

func (o *offer) cover() (cover piece.Cover) {
	for _, t := range o.tiles {
		cover |= t.cover
	}
	return cover
}

// tiles picks pieces that add up to all of the group that live sites have, preferring
// those that have come furthest. A live site can always make its own pieces again.
func (d *Driver) tiles(st *stage, g *group) (tiles []tile, ok bool) {
	var all []tile
	for i, s := range d.sites {
		for _, p := range g.held[i].Pieces {
			if s.live {
				all = append(all, tile{i, p.Cover, max(p.Size, 1)})
			}
		}
	}
	atOrigin := func(t tile) bool { return st.own(t.site).Contains(t.cover) }
	slices.SortStableFunc(all, func(a, b tile) int {
		return cmp.Or(b.cover.Len()-a.cover.Len(), count(b.site == g.toward)-count(a.site == g.toward), count(atOrigin(a))-count(atOrigin(b)))
	})
	for i, s := range d.sites {
		for _, own := range st.pieces(i, g) {
			if s.live {
				all = append(all, tile{i, own, st.sizes.apart(g, own)})
			}
		}
	}
	covers, reach := make([]piece.Cover, len(all)), piece.Cover(0)
	for i, t := range all {
		covers[i], reach = t.cover, reach|t.cover
	}
	if reach &= st.layout.Whole(); reach != st.layout.Whole() && (g.gathered.Contains(reach) || len(st.groups) <= fewGroups || !d.eager(st)) {
		return nil, false
	}
	picked, ok := reach.Tile(covers)
	for _, i := range picked {
		tiles = append(tiles, all[i])
	}
	return tiles, ok
}

func (st *stage) shareAt(site int) int {
	return slices.IndexFunc(st.shares, func(sh *share) bool { return sh.site == site })
}

// own is the cover of a site's own share, which is empty if it has none.
func (st *stage) own(site int) piece.Cover {
	if i := st.shareAt(site); i >= 0 {
		return st.layout.Own(i)
	}
	return 0
}

// pieces lists the covers of those that a site makes of a group.
func (st *stage) pieces(site int, g *group) []piece.Cover {
	if i := st.shareAt(site); i >= 0 {
		return st.layout.Pieces(i, g.number)
	}
	return nil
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
		// A head that has not left yet is merged with the rest of its share.
		if own := st.own(site); len(carried) == 2 && carried[0].cover|carried[1].cover == own && isRollup(st.spec) {
			carried = []tile{{site, own, st.sizes.apart(g, own)}}
		}
		for from, to := range o.Next {
			if to != site {
				continue
			}
			for _, t := range gather(from) {
				hops = append(hops, hop{from: from, to: site, cover: t.cover, size: t.size, rate: net.links[from][site].Rate})
				carried = append(carried, t)
			}
		}
		if len(carried) < 2 || !siteSet(o.Merge).has(site) {
			return carried
		}
		var cover piece.Cover
		for _, t := range carried {
			cover |= t.cover
		}
		return []tile{{site, cover, st.sizes.merged(g, cover)}}
	}
	gather(o.Reducer)
	return hops
}

// unmade walks a route back from its reducer, and returns the hops that it still
// needs. It is sound if they can all be made.
func (d *Driver) unmade(st *stage, g *group, net *network) (hops []hop, sound bool) {
	var supply func(site int, cover piece.Cover) bool
	supply = func(site int, cover piece.Cover) bool {
		if !d.sites[site].live {
			return false
		}
		covers := append(g.covers(site), st.pieces(site, g)...)
		here := len(covers)
		if _, ok := cover.Tile(covers); ok {
			return true
		}
		var inbound []hop
		for _, h := range g.route.hops {
			if h.to == site {
				inbound, covers = append(inbound, h), append(covers, h.cover)
			}
		}
		picked, ok := cover.Tile(covers)
		for _, i := range picked {
			if i >= here {
				h := inbound[i-here]
				hops = append(hops, h)
				ok = ok && net.links[h.from][h.to].Rate > 0 && supply(h.from, h.cover)
			}
		}
		return ok
	}
	if !supply(g.toward, g.route.cover) {
		return nil, false
	}
	slices.SortFunc(hops, func(a, b hop) int { return cmp.Compare(a.cover, b.cover) })
	return hops, true
}

// wanted says where later stages need a group's part.
func (d *Driver) wanted(st *stage, g *group) (sites siteSet) {
	for _, later := range d.stages {
		if !later.needed || later.isFinal() {
			continue
		}
		asSide, whole := later.reads(st.spec.ID)
		if whole {
			sites = ^siteSet(0)
		} else if asSide && later.feed != nil {
			sites |= 1 << later.shares[later.feed.Source(st.spec.ID).Homes[g.number]].site
		}
	}
	for i, s := range d.sites {
		if !s.live {
			sites &^= 1 << i
		}
	}
	return sites & (1<<len(d.sites) - 1)
}

// lastResort is more seconds than any link needs.
const lastResort = 1e9

// spread returns the hops that take a group's part to a second site, if it is
// the job's output, or else to the sites that will read it. Hops that are
// already under way are kept.
func (d *Driver) spread(st *stage, g *group, view func() *network) (hops []hop) {
	reached := g.holders
	if st.reducing(g) {
		reached = 1 << g.reducer
	}
	if reached == 0 || !st.needed {
		return nil
	}
	wanted := d.wanted(st, g)
	enough := func() bool { return wanted&^reached == 0 && (!st.last || reached.count() >= min(2, len(d.sites))) }
	if enough() {
		return nil
	}
	net, size := view(), st.sizes.part(g)
	for _, h := range g.spread {
		if !enough() && reached.has(h.from) && !reached.has(h.to) && net.links[h.from][h.to].Rate > 0 {
			hops, reached = append(hops, st.weigh(g, h)), reached|1<<h.to
		}
	}
	// The tree grows by whichever site the part can reach soonest.
	arrival := make([]float64, len(d.sites))
	for !enough() {
		best, soonest := hop{from: -1}, 0.0
		for from, links := range net.links {
			for to, link := range links {
				if !reached.has(from) || reached.has(to) || link.Rate == 0 {
					continue
				}
				at := arrival[from] + link.Delay.Seconds() + float64(link.Backlog+d.owed[from][to]+size)/link.Rate
				if st.last && net.sites[to].Leaving {
					at += lastResort
				}
				if best.from < 0 || at < soonest {
					best, soonest = hop{from: from, to: to, size: size, rate: link.Rate}, at
				}
			}
		}
		if best.from < 0 {
			break
		}
		best.packed = d.packs(st, net, best)
		hops, reached, arrival[best.to] = append(hops, st.weigh(g, best)), reached|1<<best.to, soonest
	}
	if st.last {
		return hops
	}
	return prune(hops, wanted)
}

// prune drops the branches of a tree that lead to no wanted site.
func prune(hops []hop, wanted siteSet) []hop {
	for i, h := range slices.Backward(hops) {
		if wanted.has(h.to) {
			wanted |= 1 << h.from
		} else {
			hops = slices.Delete(hops, i, i+1)
		}
	}
	return hops
}
