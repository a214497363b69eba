package place

import (
	"cmp"
	"math"
)

// priced takes seats and prices from the model, matches the groups to the seats,
// and gives each group one of the model's ways to its reducer.
func (net *network) priced(demands []demand) (ways []way, market *Market, delays [][]float64) {
	if net.Without.Prices {
		market = net.plainMarket(demands)
		for g, site := range market.match(net.n) {
			if site >= 0 {
				demands[g].choices = only(site)
			}
		}
	}
	m := newModel(net, demands)
	if len(m.kinds) == 0 {
		return make([]way, len(demands)), newMarket(len(demands), net.n), nil
	}
	m.relax()
	delays = m.delays()
	priced := m.seat(demands)
	if m.moves() && !m.crowded() {
		still := newModel(net, demands)
		still.switching = forbidden
		still.relax()
		if market := still.seat(demands); still.span(still.load) <= (1+worthMoving)*m.span(m.load) {
			m, priced = still, market
		}
	}
	for _, k := range m.kinds {
		seats := make([]int, net.n)
		for site, count := range k.seated {
			seats[site] = int(math.Round(count))
		}
		priced.Seats = append(priced.Seats, seats)
	}
	return m.deal(priced.match(net.n)), cmp.Or(market, priced), delays
}

// crowded reports whether much of what the links have to carry is other work. A
// move that gains this job nothing may then make room for another.
func (m *model) crowded() bool {
	var own, others float64
	for r := range m.n * m.n {
		own, others = own+m.load[r], others+m.backlog[r]
	}
	return 2*others > own
}

// seat gives every member of a relaxed model a seat, and returns the bids at the prices that led there.
func (m *model) seat(demands []demand) *Market {
	market := m.market(demands)
	for _, k := range m.kinds {
		m.round(k)
	}
	m.settle()
	return market
}

// moves reports whether the seats would move groups that could all have stayed.
func (m *model) moves() (some bool) {
	for _, k := range m.kinds {
		unplaced := len(k.members)
		for site, had := range k.had {
			unplaced, some = unplaced-had, some || k.vacant(site)
		}
		if unplaced > 0 {
			return false
		}
	}
	return some
}

// market makes the groups' bids at the present prices.
func (m *model) market(demands []demand) *Market {
	market := newMarket(len(demands), m.n)
	seconds := m.span(m.load) * inverse(m.bill())
	market.Prices = perLink(m.network, func(from, to int) float64 { return m.carry(m.posted, from, to, seconds) })
	cost, s := make([]float64, m.n), newScout(m)
	s.chart()
	for i, k := range m.kinds {
		ways := m.cheapestWays(k, s.paths)
		for _, g := range k.members {
			for _, w := range ways {
				// A site that the model gives none of the kind will hardly offer it a seat, so the kind's own cost will do.
				if cost[w.root] = w.cost * demands[g].weight() / k.weight(); k.seated[w.root] > slack || m.n <= exactSites {
					cost[w.root] = m.cost(m.posted, &demands[g], w.way)
				}
			}
			market.Bids[g].bid(i, &demands[g], cost)
		}
	}
	return market
}

// cheapestWays has the kind's cheapest way to each site that could reduce it.
func (m *model) cheapestWays(k *kind, paths []*tree) (ways []prospect) {
	for root := range k.choices.all() {
		w := m.prospect(k, m.wayAlong(m.posted, &k.demand, paths[root]))
		for _, o := range k.byRoot[root] {
			if cost := m.quote(o); cost < w.cost {
				w = prospect{o.way, cost}
			}
		}
		ways = append(ways, w)
	}
	return ways
}
