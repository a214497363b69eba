package route

import (
	"slices"
	"time"

	"braid/internal/job/rules"
	"braid/internal/piece"
	"braid/internal/place"
	"braid/internal/sample"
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
	admit, whole := r.gate(horizon), st.Whole()
	st.matching.queue = slices.DeleteFunc(st.matching.queue, func(g *group) bool {
		cover := g.Seen() & coverOf(g.offer.tiles)
		if cover == whole || cover|late != whole || g.gathered.Contains(cover) {
			return false
		}
		some := r.narrow(g.offer, cover)
		return len(some.hops(st, g, r.network())) > 0 && admit(some) && r.bind(st, g, some)
	})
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
func (r *Router) narrow(o *offer, cover piece.Cover) *offer {
	tiles := slices.DeleteFunc(slices.Clone(o.tiles), func(t tile) bool { return !cover.Contains(t.cover) })
	some := &offer{tiles: tiles, group: place.Group{Held: r.bySite(tiles)}, Route: o.Route}
	some.Copy = -1
	return some
}
