package route

import (
	"slices"
	"time"

	"braid/internal/job/rules"
	"braid/internal/piece"
	"braid/internal/place"
	"braid/internal/sample"
	"braid/internal/x"
)

// This file keeps the links from waiting for a site that is dark or far behind. The stage
// is cut without its share, and each group takes a route for the others' pieces. The group
// is matched again afterwards, from wherever that left them.
//
// That sends more bytes in all, so it is only for links that would be idle: with no
// rival job, or while a dark site holds all up.

// early is what a stage's shares have to do with going ahead.
type early struct {
	late  piece.Cover // others do not wait for them
	begun piece.Cover // they have made a piece, and so are late no more
}

// eager reports whether the stage may start early at all.
func (r *Router) eager(st *stage) bool {
	return r.config.Rule == place.Priced && !r.config.Frozen && !r.config.Patient && !st.Spec().Single
}

// ripe reports whether to lay out a stage though some shares are open.
func (r *Router) ripe(st *stage, open piece.Cover) bool {
	if !r.eager(st) || !r.lagging(st, open).Contains(open) || IsBroadcast(st.Stage, r.view.Stages()) {
		return false
	}
	samples := Samples(st.Stage)
	return bytesOf(samples) >= st.Limits().Early &&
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

// commitEarly sends ahead the pieces of groups that lack only late shares.
func (r *Router) commitEarly(st *stage) {
	late := r.lateShares(st)
	if late == 0 || st.HasFewGroups() || !r.eager(st) {
		return
	}
	admit, whole := r.gate(st, horizon), st.Whole()
	st.matching.queue = slices.DeleteFunc(st.matching.queue, func(g *group) bool {
		cover := g.Seen() & coverOf(liveTiles(g.offer.tiles, g.offer.awaited))
		if cover == whole || cover|late|coverOf(g.offer.tiles)&^coverOf(liveTiles(g.offer.tiles, g.offer.awaited)) != whole || g.gathered.Contains(cover) {
			return false
		}
		deferred, some := r.deferred(st, g), r.narrow(st, g, cover)
		if !admit(some) || !r.bind(st, g, some) {
			return false
		}
		g.deferred = deferred
		return true
	})
}

func liveTiles(tiles []tile, dark rules.SiteSet) []tile {
	return slices.DeleteFunc(slices.Clone(tiles), func(t tile) bool { return dark.Has(t.site) })
}

// darkShares returns the dark sites that have a share of the stage.
func (r *Router) darkShares(st *stage) (dark rules.SiteSet) {
	for _, sh := range st.Shares() {
		dark |= 1 << sh.Site
	}
	return dark &^ r.view.Live()
}

// tilesAhead picks a group's tiles as if the dark sites were back, if the others have any left to send ahead.
func (r *Router) tilesAhead(st *stage, g *group, dark rules.SiteSet) (tiles []tile, ok bool) {
	if dark == 0 || st.HasFewGroups() || !r.eager(st) {
		return nil, false
	}
	tiles, ok = st.tiles(g, r.view.Live()|dark)
	return tiles, ok && !g.gathered.Contains(coverOf(liveTiles(tiles, dark)))
}

// networkAhead is the network that the groups which wait for dark sites are matched on. It has those sites' links,
// behind what the groups that have gone ahead will need of them.
func (r *Router) networkAhead(st *stage, dark rules.SiteSet) *network {
	net := r.newNetwork(dark)
	for _, g := range st.groups {
		for _, h := range g.deferred {
			if g.Holders() == 0 {
				net.links[h.From][h.To].Backlog += h.size
			}
		}
	}
	for from, links := range net.links {
		for to := range links {
			if dark.Has(from) || dark.Has(to) {
				links[to].Rate /= x.F("DARK", 1)
			}
		}
	}
	return net
}

// deferred returns the hops of a group's offer that lead to or from the sites that it awaits.
func (r *Router) deferred(st *stage, g *group) []hop {
	o, net := g.offer, r.network()
	hops := o.spell(st, g, net, ^rules.SiteSet(0)).hops
	if o.Copy >= 0 {
		hops = append(hops, st.weigh(g, r.delivery(st, g, hops, o.Reducer, o.Copy)))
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
func (r *Router) narrow(st *stage, g *group, cover piece.Cover) *offer {
	o := g.offer
	tiles := slices.DeleteFunc(slices.Clone(o.tiles), func(t tile) bool { return !cover.Contains(t.cover) })
	some := &offer{tiles: tiles, group: place.Group{Held: st.heldBySite(g, tiles, len(r.sites))}, Route: o.Route, awaited: o.awaited}
	some.Copy = -1
	return some
}
