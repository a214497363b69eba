package route

import (
	"time"

	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
)

// A part that is packed against slices is of use only to the twin, so it cannot avoid a slow link by going to another site, as other
// parts do. A third site can pass it on unread. That takes two links, so it is done only for a packed part that would otherwise be late.

// A relay is the site through which a group's packed part goes. The zero value is none.
type relay struct {
	from, via, to int
	since         time.Duration
}

// packedHop gives the hop of a group's second copy, if that is packed against slices and the packed part has been made.
func packedHop(st *stage, g *group) (hop, bool) {
	if g.route != nil || len(g.spread) != 1 {
		return hop{}, false
	}
	h := g.spread[0]
	size, _ := g.Packed(h.From)
	return h, h.Packed && size > 0 && st.known(g, h.From, h.To) > 0
}

// legs gives the relay's two hops, with what each has yet to carry. It gives none if either link is cut.
func (y relay) legs(net *network, g *group) []hop {
	size, _ := g.Packed(y.from)
	legs := []hop{net.hop(y.from, y.via, 0, size), net.hop(y.via, y.to, 0, size)}
	arrived := false
	for i := len(legs) - 1; i >= 0; i-- {
		if legs[i].leg = true; legs[i].rate == 0 {
			return nil
		}
		if held, _ := g.Packed(legs[i].To); arrived || held > 0 {
			legs[i].size, arrived = 0, true
		}
	}
	return legs
}

// apply returns what the group's part owes the links. It forgets a relay that no longer serves the part's way.
func (y *relay) apply(net *network, st *stage, g *group) []hop {
	if h, ok := packedHop(st, g); ok && h.From == y.from && h.To == y.to {
		if legs := y.legs(net, g); legs != nil {
			h.size, h.Via = 0, 1<<y.via
			return append(legs, h)
		}
	}
	*y = relay{}
	return g.spread
}

// choose takes a relay, or another one, if the packed part would then arrive much sooner though it starts afresh. It reports whether it has.
// Ahead is the job's bytes that each link carries before the group's, and owed is all of them.
func (y *relay) choose(c *cluster, st *stage, g *group, ahead, owed matrix) (changed bool) {
	h, ok := packedHop(st, g)
	if !ok || *y != (relay{}) && c.view.Now() < y.since+settle {
		return false
	} else if c.config.Rule != place.Priced || c.config.Without.Relays || c.config.Cheapest || c.rank.IsBackground() {
		return false
	}
	var left float64
	for _, h := range g.owes {
		if h.size > 0 {
			link := c.network().links[h.From][h.To]
			left += link.Delay.Seconds() + float64(link.Backlog+ahead[h.From][h.To]+h.size-c.begun(h.From, h.To))/link.Rate
		}
	}
	soonest := left/relayGain - relayDelay.Seconds()
	for via := range (c.eligible() &^ c.barred &^ rules.SiteSet(1<<h.From|1<<h.To)).All() {
		other := relay{h.From, via, h.To, c.view.Now()}
		if legs := other.legs(c.network(), g); legs != nil && legs[0].size > 0 {
			if seconds := c.timeBehind(legs[0], owed) + c.timeBehind(legs[1], owed); seconds < soonest {
				*y, soonest, changed = other, seconds, true
			}
		}
	}
	return changed
}
