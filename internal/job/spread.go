package job

import "slices"

// wanted says where later stages need a group's part.
func (d *Driver) wanted(st *stage, g *group) (sites siteSet) {
	for _, later := range d.stages {
		if !later.underWay() {
			continue
		}
		asSide, whole := reads(later.spec, st.spec.ID)
		if whole {
			sites = ^siteSet(0)
		} else if asSide && later.feed != nil {
			sites |= 1 << later.shares[later.feed.Source(st.spec.ID).Homes[g.number]].site
		}
	}
	return sites & d.liveSites() &^ d.barredSites()
}

// spread returns the hops that take a group's part to a second site, if it is
// the job's output, or else to the sites that will read it. Hops that are
// already under way are kept.
func (d *Driver) spread(st *stage, g *group) (hops []hop) {
	reached := g.holders
	if st.reducing(g) {
		reached = 1 << g.reducer
	}
	if reached == 0 || !st.needed {
		return nil
	}
	wanted := d.wanted(st, g)
	enough := func() bool { return wanted&^reached == 0 && (!st.last || reached.count() >= d.copies()) }
	if enough() {
		return nil
	}
	for _, h := range g.spread {
		if !enough() && reached.has(h.from) && !reached.has(h.to) && d.network().links[h.from][h.to].Rate > 0 {
			hops, reached = append(hops, st.weigh(g, h)), reached|1<<h.to
		}
	}
	arrival := make([]float64, len(d.sites))
	for !enough() {
		h, at, ok := d.soonestHop(st, st.sizes.part(g), reached, arrival)
		if !ok {
			break
		}
		h.packed = d.packs(st, h)
		hops, reached, arrival[h.to] = append(hops, st.weigh(g, h)), reached|1<<h.to, at
	}
	if st.last {
		return hops
	}
	return prune(hops, wanted)
}

// soonestHop finds the new site that a part can reach first, and in how many
// seconds, given when it arrives at those that it has reached.
func (d *Driver) soonestHop(st *stage, size int64, reached siteSet, arrival []float64) (best hop, soonest float64, ok bool) {
	const lastResort = 1e9 // more seconds than any link needs
	net := d.network()
	for from, links := range net.links {
		for to, link := range links {
			if !reached.has(from) || reached.has(to) || link.Rate == 0 {
				continue
			}
			at := arrival[from] + link.Delay.Seconds() + float64(link.Backlog+d.owed[from][to]+size)/link.Rate
			if st.last && net.sites[to].Leaving {
				at += lastResort
			}
			if !ok || at < soonest {
				best, soonest, ok = hop{from: from, to: to, size: size, rate: link.Rate}, at, true
			}
		}
	}
	return best, soonest, ok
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
