package job

import (
	"slices"
	"time"

	"braid/internal/place"
)

// behindChores returns the sites with queues as long as the stage's chores will make them.
// A small site on good links is everyone's choice to merge and reduce, and by the time
// that its lead reports a queue, seconds more are on their way to it.
func (d *Driver) behindChores(st *stage, net *network) []place.Site {
	sites := st.speeds.apply(net.sites)
	for i, size := range d.chores(st) {
		if s := &sites[i]; s.Compute > 0 {
			s.Queue = max(s.Queue, time.Duration(float64(size)/s.Compute*float64(time.Second)))
		}
	}
	return sites
}

// chores is, by site, the bytes that processors have yet to work through for a
// stage, whatever becomes of its uncommitted groups.
func (d *Driver) chores(st *stage) []int64 {
	chores := make([]int64, len(d.sites))
	for _, g := range st.groups {
		if g.done {
			continue
		}
		for i, sh := range st.shares {
			chores[sh.site] += st.sizes.apart(g, st.layout.Own(i)&^g.seen)
		}
		for _, h := range g.spread {
			if h.packed {
				chores[h.to] += st.sizes.part(g)
			}
			if h.packed && g.held[h.from].Packed == 0 {
				chores[h.from] += st.sizes.part(g)
			}
		}
		if !st.reducing(g) {
			continue
		}
		chores[g.reducer] += st.sizes.merged(g, st.layout.Whole())
		for _, h := range g.owes {
			if h.cover.Len() > 1 && !slices.Contains(g.covers(h.from), h.cover) {
				chores[h.from] += st.sizes.apart(g, h.cover)
			}
		}
	}
	return chores
}
