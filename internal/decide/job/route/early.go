package route

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// This file keeps the links from waiting for a site that is dark or far behind. The stage
// is cut without its share, and each group takes a route for the others' pieces. The group
// is matched again afterwards, from wherever that left them.
//
// A dark site counts in the matching as it was before it went dark, and pieces follow their tree until
// they would need it. Gathering them at the best of the live sites would be a detour wherever
// the dark site is the best reducer, as the largest site often is (journal/outage.md).
//
// Going ahead still sends more bytes in all, so it is only for links that would be idle: with no
// rival job, or while a dark site holds all up.

// early is what a stage's shares have to do with going ahead.
type early struct {
	late  piece.Cover // others do not wait for them
	begun piece.Cover // they have made a piece, and so are late no more
}

// eager reports whether the stage may start early at all.
func (r *Router) eager(st *stage) bool {
	return r.config.Rule == place.Priced && !r.config.Frozen && !r.config.Patient && r.config.Family == nil && !st.Spec().Single
}

// ripe reports whether to lay out a stage though some shares are open.
func (r *Router) ripe(st *stage, open piece.Cover) bool {
	if !r.eager(st) || !r.lagging(st, open).Contains(open) || IsBroadcast(st.Stage, r.view.Stages()) {
		return false
	}
	samples := Samples(st.Stage)
	return sample.Bytes(samples) >= st.Limits().Early &&
		!slices.ContainsFunc(sample.Observe(len(st.Spec().Sides), samples), func(side piece.ObservedSide) bool { return len(side.Hot) > 0 })
}

// alone reports whether no other large job is under way at the stage's sites.
func (st *stage) alone() bool {
	return !slices.ContainsFunc(st.Shares(), func(sh rules.Share) bool { return sh.Rivals })
}

// lagging picks the open shares that are dark or far from done, once most of the stage is mapped.
func (r *Router) lagging(st *stage, open piece.Cover) (late piece.Cover) {
	var ahead, batches int
	alone, since := st.alone(), r.view.Now()-st.FedAt()
	for i, sh := range st.Shares() {
		batches += sh.Batches
		if !open.Contains(piece.Share(i)) {
			ahead += sh.Batches
			continue
		}
		behind := since > lateBy && (sh.Mapped < leastMapped || MapLeft(sh, since) > lateBy)
		if !r.isLive(sh.Site) || alone && behind {
			late |= piece.Share(i)
		}
	}
	if 2*ahead <= batches {
		return 0
	}
	return late
}

// MapLeft is the time that a share's map still needs if it goes on as it has for so long, or 0 while that says little.
func MapLeft(sh rules.Share, since time.Duration) time.Duration {
	if sh.Mapped < max(leastMapped, sh.Batches/mappedShare) {
		return 0
	}
	return since / time.Duration(sh.Mapped) * time.Duration(sh.Batches-sh.Mapped)
}

// commitEarly sends ahead the pieces of groups that lack only late shares, and those that are at dark sites.
func (r *Router) commitEarly(st *stage) {
	late := r.lateShares(st)
	if late == 0 || st.HasFewGroups() || !r.eager(st) {
		return
	}
	admit, whole := r.gate(st, horizon), st.Whole()
	st.matching.queue = slices.DeleteFunc(st.matching.queue, func(g *group) bool {
		reached := coverOutside(g.offer.tiles, g.offer.awaited)
		cover := g.Seen() & reached
		if cover == whole || !(cover | late).Contains(reached) || g.gathered.Contains(cover) {
			return false
		}
		offer, some := g.offer, r.narrow(st, g, cover)
		if !admit(some) || !r.bind(st, g, some) {
			return false
		}
		g.deferred = r.deferred(st, g, offer)
		return true
	})
}

// coverOutside is the cover of the tiles that are not at these sites.
func coverOutside(tiles []tile, sites rules.SiteSet) (cover piece.Cover) {
	for _, t := range tiles {
		if !sites.Has(t.site) {
			cover |= t.cover
		}
	}
	return cover
}

// darkSites returns those that have a share of the stage.
func (c *cluster) darkSites(st *stage) (dark rules.SiteSet) {
	for _, sh := range st.Shares() {
		dark |= 1 << sh.Site
	}
	return dark &^ c.view.Live()
}

// tilesAhead picks a group's tiles as if the dark sites were back, if the others have any left to send ahead.
func (r *Router) tilesAhead(st *stage, g *group, dark rules.SiteSet) (tiles []tile, ok bool) {
	if dark == 0 || st.HasFewGroups() || !r.eager(st) {
		return nil, false
	}
	tiles, ok = st.tiles(g, r.view.Live()|dark)
	return tiles, ok && !g.gathered.Contains(coverOutside(tiles, dark))
}

// networkAhead is the network as it may be when the dark sites are back. Their links have
// a backlog of what the groups that have gone ahead will need of them.
func (c *cluster) networkAhead(st *stage, dark rules.SiteSet) *network {
	net := c.newNetwork(dark)
	for _, g := range st.groups {
		for _, h := range g.deferred {
			net.links[h.From][h.To].Backlog += h.size
		}
	}
	return net
}

// deferred returns the hops of an offer that lead to or from the sites that it awaits.
func (c *cluster) deferred(st *stage, g *group, o *offer) []hop {
	hops := c.spell(st, g, o, 0).hops
	if o.Copy >= 0 {
		hops = append(hops, st.weigh(g, c.delivery(st, g, hops, o.Reducer, o.Copy)))
	}
	return slices.DeleteFunc(hops, func(h hop) bool { return !o.awaited.Has(h.From) && !o.awaited.Has(h.To) })
}

// lateShares returns the shares that are far behind or dark.
func (r *Router) lateShares(st *stage) piece.Cover {
	e := &st.early
	e.late = (e.late | r.lagging(st, st.Open())) &^ e.begun
	late := e.late
	for i, sh := range st.Shares() {
		if !r.isLive(sh.Site) {
			late |= piece.Share(i)
		}
	}
	return late
}

// narrow returns the offer for only the tiles within a cover. They make no part, so no copy.
func (c *cluster) narrow(st *stage, g *group, cover piece.Cover) *offer {
	o := g.offer
	tiles := slices.DeleteFunc(slices.Clone(o.tiles), func(t tile) bool { return !cover.Contains(t.cover) })
	some := &offer{tiles: tiles, group: place.Group{Held: c.heldBySite(st, g, tiles)}, Route: o.Route, awaited: o.awaited}
	some.Copy = -1
	return some
}
