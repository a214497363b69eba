package job

import (
	"slices"
	"time"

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

// lateBy is how far behind a share must be for others to go without it.
const lateBy = 4 * time.Second

// early is what a stage's shares have to do with going ahead.
type early struct {
	late  piece.Cover // others do not wait for them
	begun piece.Cover // they have made a piece, and so are late no more
}

// eager reports whether the stage may start early at all.
func (d *Driver) eager(st *stage) bool {
	return d.Rule == place.Priced && !d.Frozen && !d.Patient && !st.spec.Single
}

// ripe reports whether to lay out a stage though some shares are open.
func (d *Driver) ripe(st *stage, open piece.Cover) bool {
	if !d.eager(st) || !d.lagging(st, open).Contains(open) || d.readWhole(st) {
		return false
	}
	samples := st.samples(open)
	return bytesOf(samples) >= st.feed.Limited().Early &&
		!slices.ContainsFunc(sample.Observe(len(st.spec.Sides), samples), func(side piece.ObservedSide) bool { return len(side.Hot) > 0 })
}

// alone reports whether no other large job is under way at the stage's sites.
func (st *stage) alone() bool {
	return !slices.ContainsFunc(st.shares, func(sh *share) bool { return sh.Rivals })
}

// lagging picks the open shares that are dark or far from done, once most of the stage is mapped.
func (d *Driver) lagging(st *stage, open piece.Cover) (late piece.Cover) {
	var ahead, batches int
	alone := st.alone()
	for i, sh := range st.shares {
		batches += sh.Batches
		if !open.Contains(piece.Share(i)) {
			ahead += sh.Batches
			continue
		}
		behind := d.now-sh.fed > lateBy && (sh.Mapped < 2 || sh.left(d.now) > lateBy)
		if !d.sites[sh.site].live || alone && behind {
			late |= piece.Share(i)
		}
	}
	if 2*ahead <= batches {
		return 0
	}
	return late
}

// samples has the best that is known of each share. One that has told nothing is
// taken to be like the largest of the others.
func (st *stage) samples(open piece.Cover) []sample.Share {
	samples, largest := make([]sample.Share, len(st.shares)), 0
	open |= st.lackSample()
	for i, sh := range st.shares {
		if !open.Contains(piece.Share(i)) {
			samples[i] = sh.sample
		}
		if samples[largest] == nil || samples[i].Bytes() > samples[largest].Bytes() {
			largest = i
		}
	}
	for i := range open.Shares() {
		samples[i] = samples[largest]
		if batches := st.shares[i].Batches; batches > 0 {
			samples[i] = samples[largest].Times(float64(batches) / float64(max(st.shares[largest].Batches, 1)))
		}
	}
	return samples
}

// commitEarly sends ahead the pieces of groups that lack only late shares.
func (d *Driver) commitEarly(st *stage) {
	late := d.lateShares(st)
	if late == 0 || st.layout.HasFewGroups() || !d.eager(st) {
		return
	}
	admit, whole := d.gate(horizon), st.layout.Whole()
	st.matching.queue = slices.DeleteFunc(st.matching.queue, func(g *group) bool {
		cover := g.seen & g.offer.cover()
		if cover == whole || cover|late != whole || g.gathered.Contains(cover) {
			return false
		}
		some := d.narrow(g.offer, cover)
		return len(some.hops(st, g, d.network())) > 0 && admit(some) && d.bind(st, g, some)
	})
}

// lateShares returns the shares that are far behind or dark.
func (d *Driver) lateShares(st *stage) piece.Cover {
	e := &st.early
	e.late = (e.late | d.lagging(st, st.layout.Open)) &^ e.begun
	late := e.late
	for i, sh := range st.shares {
		if !d.sites[sh.site].live {
			late |= piece.Share(i)
		}
	}
	return late
}

// narrow returns the offer for only the tiles within a cover. They make no part, so no copy.
func (d *Driver) narrow(o *offer, cover piece.Cover) *offer {
	tiles := slices.DeleteFunc(slices.Clone(o.tiles), func(t tile) bool { return !cover.Contains(t.cover) })
	some := &offer{tiles: tiles, group: place.Group{Held: d.bySite(tiles)}, Route: o.Route}
	some.Copy = nil
	return some
}
