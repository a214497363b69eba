package route

import (
	"cmp"
	"fmt"
	"slices"
)

// review looks again at the groups under way, in the order in which the links
// will carry them, and takes back those that a link or a site would make late.
func (r *Router) review(st *stage) {
	var moving []*group
	for _, g := range st.groups {
		if r.isMoving(st, g) {
			st.touch(g) // a link may have been cut, or healed
			moving = append(moving, g)
		}
	}
	if len(moving) == 0 || r.config.Frozen {
		return
	}
	slices.SortFunc(moving, func(a, b *group) int { return cmp.Compare(a.seq, b.seq) })
	ahead, usual := newMatrix(len(r.sites)), r.usualEnd(st)
	for _, g := range moving {
		if g.relay.choose(&r.cluster, st, g, ahead, r.owed) {
			r.owe(g, g.relay.apply(r.network(), st, g))
		}
		late := slices.IndexFunc(g.owes, func(h hop) bool { return r.isLate(g, h, ahead[h.From][h.To], usual) })
		switch {
		case late >= 0 && g.route != nil:
			h := g.owes[late]
			r.uncommit(st, g, fmt.Sprintf("the link from %s to %s would have made it late", r.sites[h.From], r.sites[h.To]))
		case late >= 0 && r.paysToResend(st, g, g.owes[late], ahead, r.owed): // only its part's way is chosen again
			g.spread, g.committed = nil, r.view.Now()
			r.owe(g, nil)
		}
		for _, h := range g.owes {
			ahead[h.From][h.To] += h.size
		}
	}
	r.relieve(st, moving, usual)
}

// isMoving reports whether a group has a route, or a part that has yet to get somewhere.
func (r *Router) isMoving(st *stage, g *group) bool {
	return g.route != nil || len(g.owes) > 0 || g.Holders() != 0 && (!g.IsDone() || r.wanted(st, g)&^g.Holders() != 0)
}

// isLate reports whether a hop, behind so many bytes, would end well after the
// usual seconds, or would end after them on a link that has slowed since it was chosen.
// A group that goes by outlines must be far later, since a new route starts its dialogue afresh.
func (r *Router) isLate(g *group, h hop, behind int64, usual float64) bool {
	seconds, rate := r.timeLeft(h, behind), r.network().links[h.From][h.To].Rate
	if g.route != nil && g.route.outlines {
		return seconds > overtaken*usual+outlinesLost.Seconds() && r.view.Now() > g.committed+settle ||
			seconds > usual+outlinesLost.Seconds() && rate < slowed*h.rate
	}
	behindOthers := seconds > overtaken*usual && r.view.Now() > g.committed+settle
	fallen := rate < slowed*h.rate && seconds > min(horizon.Seconds(), usual)
	return seconds > bearable.Seconds() && (behindOthers || fallen)
}

// timeLeft is the seconds until a hop that is behind so many of the job's bytes has been made.
func (c *cluster) timeLeft(h hop, behind int64) float64 {
	link := c.network().links[h.From][h.To]
	done := max(0, c.begun(h.From, h.To)-link.Backlog) // the jobs that go first have the link until they are through
	return float64(behind+h.size-done) / link.Rate
}

// timeBehind is the seconds that a new hop takes, behind all that the job and others owe its link.
func (c *cluster) timeBehind(h hop, owed matrix) float64 {
	link := c.network().links[h.From][h.To]
	ahead := max(0, link.Backlog+owed[h.From][h.To]-c.begun(h.From, h.To))
	return link.Delay.Seconds() + float64(ahead+h.size)/link.Rate
}

// paysToResend reports whether a part could leave its holders by another link sooner than its late hop will end.
// On that link it starts from its first byte. Lateness alone is no reason: a part that is far larger than
// the others looks late on every link, and would be moved from one to the next without ever arriving.
func (c *cluster) paysToResend(st *stage, g *group, late hop, ahead, owed matrix) bool {
	left := c.timeLeft(late, ahead[late.From][late.To])
	for from := range g.Holders().All() {
		for to, link := range c.network().links[from] {
			if link.Rate == 0 || g.Holders().Has(to) || from == late.From && to == late.To {
				continue
			}
			if c.timeBehind(st.weigh(g, c.delivery(st, g, nil, from, to)), owed) < left {
				return true
			}
		}
	}
	return false
}

// relieve takes the latest groups back from a site whose processors are so far
// behind that they would end after the links.
func (r *Router) relieve(st *stage, moving []*group, linksEnd float64) {
	for i, site := range r.network().sites {
		if site.Queue.Seconds() <= max(2*horizon.Seconds(), linksEnd) {
			continue
		}
		waiting := slices.DeleteFunc(slices.Clone(moving), func(g *group) bool {
			return g.route == nil || g.reducer != i || r.view.Now() < g.committed+settle
		})
		for _, g := range waiting[len(waiting)-(len(waiting)+reliefShare/2)/reliefShare:] {
			g.released = true
			r.uncommit(st, g, fmt.Sprintf("the processors at %s would have made it late", r.sites[i]))
		}
	}
}

// usualEnd is the seconds until the links that the matching still chooses are done,
// or the average byte's link if that is later. A swamped link raises the average
// only by its share of the bytes, so it looks late until it has two thirds of them.
func (r *Router) usualEnd(st *stage) float64 {
	var weighed, total, chosen float64
	for from, links := range r.network().links {
		for to, link := range links {
			if link.Rate == 0 {
				continue
			}
			planned := st.matching.plannedFor(from, to)
			size := float64(r.owed[from][to] + planned)
			if planned > 0 {
				chosen = max(chosen, size/link.Rate)
			}
			weighed, total = weighed+size*size/link.Rate, total+size
		}
	}
	return max(chosen, weighed/max(total, 1))
}
