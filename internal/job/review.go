package job

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	reviewEvery = 500 * time.Millisecond
	// slowed is the share of its rate below which a link's hops are thought over.
	// Gentler swings are left to later groups, so that none bounces.
	slowed = 0.6
	// bearable is a wait that is never worth a new route, and settle is how long a
	// route is kept though it looks late.
	bearable = 2 * time.Second
	settle   = 2 * time.Second
)

// review looks again at the groups under way, in the order in which the links
// will carry them, and takes back those that a link or a site would make late.
func (d *Driver) review(st *stage) {
	var moving []*group
	for _, g := range st.groups {
		if d.isMoving(st, g) {
			st.touch(g) // a link may have been cut, or healed
			moving = append(moving, g)
		}
	}
	if len(moving) == 0 || d.Frozen {
		return
	}
	slices.SortFunc(moving, func(a, b *group) int { return cmp.Compare(a.seq, b.seq) })
	ahead, usual := newMatrix(len(d.sites)), d.usualEnd(st)
	for _, g := range moving {
		late := slices.IndexFunc(g.owes, func(h hop) bool { return d.isLate(g, h, ahead[h.from][h.to], usual) })
		switch {
		case late >= 0 && g.route != nil:
			h := g.owes[late]
			d.uncommit(st, g, fmt.Sprintf("the link from %s to %s would have made it late", d.sites[h.from].name, d.sites[h.to].name))
		case late >= 0: // only its part's way is chosen again
			g.spread, g.committed = nil, d.now
			d.owe(g, nil)
		}
		for _, h := range g.owes {
			ahead[h.from][h.to] += h.size
		}
	}
	d.relieve(st, moving, usual)
}

// isMoving reports whether a group has a route, or a part that has yet to get somewhere.
func (d *Driver) isMoving(st *stage, g *group) bool {
	return g.route != nil || len(g.owes) > 0 || g.holders != 0 && (!g.done || d.wanted(st, g)&^g.holders != 0)
}

// isLate reports whether a hop, behind so many bytes, would end well after the
// usual seconds, or would end after them on a link that has slowed since it was chosen.
func (d *Driver) isLate(g *group, h hop, behind int64, usual float64) bool {
	rate := d.network().links[h.from][h.to].Rate
	seconds := float64(behind+h.size) / rate
	overtaken := seconds > 1.5*usual && d.now > g.committed+settle
	fallen := rate < slowed*h.rate && seconds > min(horizon.Seconds(), usual)
	return seconds > bearable.Seconds() && (overtaken || fallen)
}

// relieve takes the latest groups back from a site whose processors are so far
// behind that they would end after the links. It takes an eighth at a time, since the
// site's queue is heard of a little late.
func (d *Driver) relieve(st *stage, moving []*group, linksEnd float64) {
	for i, site := range d.network().sites {
		if site.Queue.Seconds() <= max(2*horizon.Seconds(), linksEnd) {
			continue
		}
		waiting := slices.DeleteFunc(slices.Clone(moving), func(g *group) bool {
			return g.route == nil || g.reducer != i || d.now < g.committed+settle
		})
		for _, g := range waiting[len(waiting)-(len(waiting)+4)/8:] {
			d.uncommit(st, g, fmt.Sprintf("the processors at %s would have made it late", d.sites[i].name))
		}
	}
}

// usualEnd is the seconds until the links that the matching still chooses are done,
// or the average byte's link if that is later. A swamped link raises the average
// only by its share of the bytes, so it looks late until it has two thirds of them.
func (d *Driver) usualEnd(st *stage) float64 {
	var weighed, total, chosen float64
	for from, links := range d.network().links {
		for to, link := range links {
			if link.Rate == 0 {
				continue
			}
			planned := st.matching.plannedFor(from, to)
			size := float64(d.owed[from][to] + planned)
			if planned > 0 {
				chosen = max(chosen, size/link.Rate)
			}
			weighed, total = weighed+size*size/link.Rate, total+size
		}
	}
	return max(chosen, weighed/max(total, 1))
}
