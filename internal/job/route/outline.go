package route

import "slices"

// This file chooses the groups whose pieces go by outlines (lead/outlines.go). That spares the links the minimums
// and maximums that lose, and costs each hop two more crossings and four tasks.

// outlineSaving is the share of the pieces' bytes that outlines are expected to save, or 0 if that is too little to try for.
func (r *Router) outlineSaving(st *stage) float64 {
	spec := st.Spec()
	if len(spec.Extremes) == 0 || r.config.Unasked || st.HasFewGroups() {
		return 0
	}
	// Of the sites that have a key, one wins.
	losing, saving := 1-st.sizes.shrink(st.Whole()), 0.0
	for _, x := range spec.Extremes {
		saving += x.Share * (losing - outlineBytes/x.Bytes)
	}
	if saving < leastSaving {
		return 0
	}
	return saving
}

// outlinesPay reports whether the rest of the stage would gain more time than outlines add to a group's way.
func (r *Router) outlinesPay(st *stage) bool {
	return r.outlineSaving(st)*st.matching.left.Seconds() > outlineDelay.Seconds()
}

// outlines reports whether a group that is being committed to these hops should go by outlines.
func (r *Router) outlines(st *stage, g *group, hops []hop) bool {
	fast := func(h hop) bool { return r.network().links[h.From][h.To].Plain }
	return r.outlinesPay(st) && g.reducing() && st.sizes.apart(g, st.Whole()) > outlineAbove && !slices.ContainsFunc(hops, fast)
}

// markOutlines says of the hops that a route has yet to make whether they go by outlines. All do or none, since
// each waits for the others. None does once a site has failed at it, or a verdict has no way back.
func (r *Router) markOutlines(g *group, hops []hop) {
	for _, h := range hops {
		_, senderFailed := g.Packed(h.From)
		_, receiverFailed := g.Packed(h.To)
		g.route.outlines = g.route.outlines && !senderFailed && !receiverFailed && r.network().links[h.To][h.From].Rate > 0
	}
	for i := range hops {
		hops[i].Ask = g.route.outlines
	}
}
