package route

import (
	"slices"

	"braid/internal/decide/order"
)

// This file says whether a stage should spend processor time on sending fewer bytes (order.CorePrice).

// corePrice is for an exchange of which each share has so many bytes. It goes at the pace of the
// share that needs longest to leave its site, so a slow site with much to send makes every saving worthwhile.
func (c *cluster) corePrice(st *stage, held []int64) order.CorePrice {
	var seconds float64
	for i, sh := range st.Shares() {
		if rate := c.network().rateFrom(sh.Site); rate > 0 {
			seconds = max(seconds, float64(held[i])/rate)
		}
	}
	if seconds == 0 || c.config.Cheapest {
		return 0
	}
	return order.PriceOfCores(float64(sum(held))/seconds, float64(max(c.slots(), 1)))
}

// reprice is done with each matching.
func (c *cluster) reprice(st *stage, window []*group) {
	held := make([]int64, len(st.Shares()))
	for _, g := range window {
		for share, size := range g.guess {
			held[share] += size
		}
	}
	if len(held) > 0 && slices.Max(held) > 0 {
		st.price = c.corePrice(st, held)
	}
}

// mayPack reports whether the stage's parts are worth packing, on the links that are not themselves too fast for that.
func (c *cluster) mayPack(st *stage) bool {
	saving := order.Packing
	if st.ReadsSlices() {
		saving = order.PackingAgainstSlices
	}
	return !c.config.Unpacked && (c.config.Frugal || st.price.Buys(saving))
}
