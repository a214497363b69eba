package place

import (
	"math"
)

// regraft improves a tree by hanging one branch at a time where it is cheapest.
// With merging this is a Steiner problem, so the result is good, not the best.
// A funnel, if it is not -1, is a child of the root that is to take the copy.
func (m *model) regraft(t tariff, d *demand, start *tree, funnel int) *tree {
	if m.Without.Relays {
		return start
	}
	var room [MaxSites]int
	g := graft{model: m, tariff: t, demand: d, root: start.root, next: append(room[:0], start.next...), funnel: funnel}
	if funnel >= 0 {
		g.refund = m.carry(t, g.root, funnel, m.Rebate*d.out) / max(d.size, 1)
	}
	for _, s := range start.order {
		g.children[g.next[s]] |= only(s)
		g.bundleUp(s)
	}
	for range graftPasses {
		moved := false
		for _, s := range start.order {
			if s != funnel && m.bundles[s].all.bytes > 0 && g.move(s) {
				moved = true
			}
		}
		if !moved {
			break
		}
	}
	return m.intern(g.root, g.next)
}

// A graft is a tree that is being changed. The model's bundles hold what
// passes through each of its sites.
type graft struct {
	*model
	tariff   tariff
	demand   *demand
	root     int
	next     []int
	funnel   int
	refund   float64 // off the copy, for each byte held that passes the funnel
	children [MaxSites]siteSet
}

// bundleUp works out what passes through a site from what passes through its children.
func (g *graft) bundleUp(site int) {
	g.bundles[site] = g.bundle(g.demand, site)
	for child := range g.children[site].all() {
		g.bundles[site].add(&g.bundles[child])
	}
}

// move cuts off a site's branch, and hangs it where it adds the least.
func (g *graft) move(s int) (moved bool) {
	branch, was := g.bundles[s], g.next[s]
	g.next[s] = -1
	g.children[was] &^= only(s)
	for at := was; at != g.root; at = g.next[at] {
		g.bundleUp(at)
	}
	onward := onward{graft: g, branch: &branch, known: only(g.root)}
	size := g.Asking.Crossing(branch.sent(), branch.all.bytes)
	best, lowest := was, (g.carry(g.tariff, s, was, size)+onward.from(was))*worthGrafting
	prices := g.price[g.link(s, 0):]
	for to := range (g.live[s] &^ only(was)).all() {
		if prices[to]*size >= lowest { // no tariff is below the posted price, and most links end here
			continue
		}
		if cost := g.carry(g.tariff, s, to, size); cost < lowest {
			if cost += onward.from(to); cost < lowest {
				best, lowest = to, cost
			}
		}
	}
	g.next[s], g.children[best], g.steps = best, g.children[best]|only(s), g.steps+g.n
	for at := best; at >= 0 && at != g.root; at = g.next[at] {
		g.bundles[at].add(&branch)
	}
	return best != was
}

// sent is the bytes that a relay passes on: the bundle merged, if that is worth a task.
func (b *bundle) sent() float64 {
	if size := b.size(); size < WorthMerging*b.all.bytes {
		return size
	}
	return b.all.bytes
}

// onward remembers what a branch would add from each site to the root.
type onward struct {
	*graft
	branch *bundle
	known  siteSet
	cost   [MaxSites]float64
}

func (o *onward) from(site int) float64 {
	if o.known.has(site) {
		return o.cost[site]
	}
	cost, to := math.Inf(1), o.next[site] // inside the branch, or cut off from the root
	if to >= 0 {
		with := o.bundles[site]
		with.add(o.branch)
		before, after := o.bundles[site].sent(), with.sent()
		cost = o.from(to) + o.carry(o.tariff, site, to, o.Asking.Crossing(after, with.all.bytes)) -
			o.carry(o.tariff, site, to, o.Asking.Crossing(before, o.bundles[site].all.bytes))
		if after < with.all.bytes {
			cost += o.tariff(o.compute(site), o.branch.all.bytes)
		}
	}
	if site == o.funnel {
		cost -= o.refund * o.branch.all.bytes
	}
	o.known |= only(site)
	o.cost[site] = cost
	return cost
}
