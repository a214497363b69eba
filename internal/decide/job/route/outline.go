package route

import (
	"slices"

	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// This file chooses the groups whose pieces go by outlines (lead/outlines.go). That spares the links the minimums
// and maximums that lose, and costs each hop two more crossings and four tasks.

// worthAsking reports whether outlines would spare an exchange of so many seconds enough of its bytes, and more
// time than they add to a group's way or take from the slots.
func (c *cluster) worthAsking(st *stage, sizes *sizes, seconds float64, price order.CorePrice) bool {
	if len(st.Spec().Extremes) == 0 || c.config.Unasked {
		return false
	}
	saving := 1 - st.asking(sizes).Crossing(1, 1)
	return saving >= leastSaving && saving*seconds > outlineDelay.Seconds() && price.Buys(order.Asking)
}

// asking says what outlines leave of the stage's pieces. Of the sites that have a key, one wins.
func (st *stage) asking(sizes *sizes) (a place.Asking) {
	for _, x := range st.Spec().Extremes {
		a.Spared += x.Share * (1 - outlineBytes/x.Bytes)
		a.Winners += x.Share * sizes.shrink(st.Whole())
	}
	return a
}

// willAsk is worthAsking for a stage that is not cut yet.
func (r *Router) willAsk(st *stage, samples []sample.Share, seconds float64) bool {
	if len(st.Spec().Extremes) == 0 { // as for most, so the overlaps are not worked out twice
		return false
	}
	sizes := newSizes(sample.Overlaps(st.Spec(), samples), st.Spec())
	var held []int64
	for _, share := range samples {
		held = append(held, share.Bytes())
	}
	return r.worthAsking(st, &sizes, seconds, r.corePrice(st, held))
}

// outlinesPay is worthAsking for the rest of a stage. Outlines trade processor time for bytes, so they
// wait while it is some site's slots, and not the links, that hold the stage back.
func (r *Router) outlinesPay(st *stage) bool {
	busy := func(sh rules.Share) bool { return r.bulletin(sh.Site).Queue > st.matching.left/idleShare }
	return r.meansToAsk(st) && !slices.ContainsFunc(st.Shares(), busy)
}

// meansToAsk reports whether the rest of a stage goes by outlines whenever slots are to spare.
func (c *cluster) meansToAsk(st *stage) bool {
	return st.IsCut() && !st.HasFewGroups() && c.worthAsking(st, &st.sizes, st.matching.left.Seconds(), st.price)
}

// chooseOutlines has a route that is being committed go by outlines, if it should, and then counts only what its hops will carry.
func (r *Router) chooseOutlines(st *stage, g *group, way *route) {
	fast := func(h hop) bool { return r.network().links[h.From][h.To].Plain }
	way.outlines = r.outlinesPay(st) && way.cover == st.Whole() && st.sizes.apart(g, st.Whole()) > outlineAbove && !slices.ContainsFunc(way.hops, fast)
	for i := 0; way.outlines && i < len(way.hops); i++ {
		h := &way.hops[i]
		h.size = int64(st.asking(&st.sizes).Crossing(float64(h.size), float64(st.sizes.apart(g, h.Cover))))
	}
}

// markOutlines says of the hops that a route has yet to make whether they go by outlines. All do or none, since
// each waits for the others. None does once a site has failed at it, or a verdict has no way back.
func (n *network) markOutlines(g *group, hops []hop) {
	for _, h := range hops {
		_, senderFailed := g.Packed(h.From)
		_, receiverFailed := g.Packed(h.To)
		g.route.outlines = g.route.outlines && !senderFailed && !receiverFailed && n.links[h.To][h.From].Rate > 0 && !n.sites[h.From].Barred
	}
	for i := range hops {
		hops[i].Ask = g.route.outlines
	}
}
