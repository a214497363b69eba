package route

import (
	"slices"

	"braid/internal/decide/job/rules"
)

// sentUnsure is the most bytes of a part with a summary that are broadcast before a reader has begun. That reader may only be
// waiting for the summary, and the next plan would then have no use for the part.
const sentUnsure = 16 << 10

// wanted says where later stages need a group's part.
func (r *Router) wanted(st *stage, g *group) (sites rules.SiteSet) {
	for _, later := range r.stages {
		if !later.UnderWay() {
			continue
		}
		asSide, whole := rules.Reads(later.Spec(), st.Spec().ID)
		if whole && (later.IsFed() || st.Spec().Summary == "" || st.sizes.part(g) <= sentUnsure) {
			sites = ^rules.SiteSet(0)
		} else if asSide && later.IsFed() {
			sites |= 1 << later.MapsAt(g.Group)
		}
	}
	return sites & r.view.Live() &^ st.PartsBarred()
}

// spread returns the hops that take a group's part to a second site, if it is
// the job's output, or else to the sites that will read it. Hops that are
// already under way are kept.
func (r *Router) spread(st *stage, g *group) (hops []hop) {
	reached := g.Holders()
	if g.reducing() {
		reached = 1 << g.reducer
	}
	if reached == 0 || !st.IsNeeded() {
		return nil
	}
	wanted := r.wanted(st, g)
	enough := func() bool { return wanted&^reached == 0 && (!st.IsOutput() || reached.Len() >= r.view.Copies()) }
	for _, h := range g.spread {
		if !enough() && reached.Has(h.From) && !reached.Has(h.To) && r.network().links[h.From][h.To].Rate > 0 && !r.Homing.missesTwin(st, g, h) {
			hops, reached = append(hops, st.weigh(g, h)), reached|1<<h.To
		}
	}
	arrival := make([]float64, len(r.sites))
	for !enough() {
		h, at, ok := r.soonestHop(st, g, reached, arrival)
		if !ok {
			break
		}
		hops, reached, arrival[h.To] = append(hops, h), reached|1<<h.To, at
	}
	if st.IsOutput() {
		return hops
	}
	return prune(hops, wanted)
}

// soonestHop finds the new site that a part can reach first, and in how many
// seconds, given when it arrives at those that it has reached.
func (r *Router) soonestHop(st *stage, g *group, reached rules.SiteSet, arrival []float64) (best hop, soonest float64, ok bool) {
	const notHome, lastResort = 1e8, 1e9 // more seconds than any link needs
	net := r.network()
	_, homes, _ := r.Homing.of(st, g)
	for from, links := range net.links {
		for to, link := range links {
			if !reached.Has(from) || reached.Has(to) || link.Rate == 0 {
				continue
			}
			h := st.weigh(g, r.delivery(st, g, g.owes, from, to))
			at := arrival[from] + r.timeBehind(h, r.owed)
			if st.IsOutput() && net.sites[to].Leaving {
				at += lastResort
			}
			if homes != 0 && !rules.SiteSet(homes).Has(to) {
				at += notHome
			}
			if !ok || at < soonest {
				best, soonest, ok = h, at, true
			}
		}
	}
	return best, soonest, ok
}

// prune drops the branches of a tree that lead to no wanted site.
func prune(hops []hop, wanted rules.SiteSet) []hop {
	for i, h := range slices.Backward(hops) {
		if wanted.Has(h.To) {
			wanted |= 1 << h.From
		} else {
			hops = slices.Delete(hops, i, i+1)
		}
	}
	return hops
}
