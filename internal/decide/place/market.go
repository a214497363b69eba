package place

import (
	"cmp"
	"slices"
	"sort"
)

// newMarket makes a market in which no group has bid yet.
func newMarket(groups, sites int) *Market {
	m := &Market{Bids: make([]Bid, groups)}
	for g := range m.Bids {
		m.Bids[g] = Bid{Wishes: make([]int, 0, sites), Claims: make([]float64, sites)}
	}
	return m
}

// bid enters a group that would cost so much at each site. A site wants most the
// groups that it had before, then those that it holds the most of.
func (b *Bid) bid(kind int, d *demand, cost []float64) {
	b.Kind = kind
	if d.choices.has(d.was) {
		cost[d.was] *= 1 - switchCost
		b.Claims[d.was] = 2
	}
	for s := range d.choices.all() {
		b.Wishes = append(b.Wishes, s)
		b.Claims[s] += d.share(s)
	}
	slices.SortStableFunc(b.Wishes, func(s, t int) int { return cmp.Compare(cost[s], cost[t]) })
}

// match runs deferred acceptance with the groups proposing, and returns each
// group's reducer. Every kind must have seats enough at the sites it wishes for.
func (m *Market) match(sites int) []int {
	reducers := make([]int, len(m.Bids))
	asked := make([]int, len(m.Bids))
	benches := make([]bench, len(m.Seats)*sites)
	for first := range m.Bids {
		reducers[first] = -1
		for g := first; g >= 0 && asked[g] < len(m.Bids[g].Wishes); {
			bid := &m.Bids[g]
			site := bid.Wishes[asked[g]]
			asked[g]++
			reducers[g] = site
			g = benches[bid.Kind*sites+site].seat(sitter{g, bid.Claims[site]}, m.Seats[bid.Kind][site])
		}
	}
	return reducers
}

type sitter struct {
	group int
	claim float64
}

// A bench is one site's seats of one kind, the strongest claim first.
type bench []sitter

// seat offers the bench one more group, which goes behind those with an equal claim. It
// returns the group that is turned away, or -1.
func (b *bench) seat(s sitter, seats int) int {
	at := sort.Search(len(*b), func(i int) bool { return (*b)[i].claim < s.claim })
	if *b = slices.Insert(*b, at, s); len(*b) <= seats {
		return -1
	}
	weakest := (*b)[seats]
	*b = (*b)[:seats]
	return weakest.group
}
