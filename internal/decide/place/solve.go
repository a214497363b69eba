package place

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Solve places the problem's groups by its rule.
func Solve(p Problem) Placement {
	if len(p.Sites) > MaxSites {
		panic(fmt.Sprintf("place: a problem has %d sites, and the most is %d", len(p.Sites), MaxSites))
	}
	if p.Budget != nil {
		return p.Budget.solve(p)
	}
	// One group cannot be dealt in proportion to anything. It would go to the
	// largest site every time, however slow the links there.
	if p.Rule == Hash && len(p.Groups) == 1 && p.Groups[0].Was < 0 {
		p.Rule = Single
	}
	net := newNetwork(&p)
	net.shunShaky()
	demands := net.demands()
	if p.Rule == Priced && len(demands) > 1 {
		ways, market, delays := net.priced(demands)
		placement := net.describe(demands, ways, market)
		placement.Delays = delays
		return placement
	}
	ways, market := net.choose(demands)
	return net.describe(demands, ways, market)
}

// choose places groups by any rule that needs no model.
func (net *network) choose(demands []demand) (ways []way, market *Market) {
	reducers := slices.Repeat([]int{-1}, len(demands))
	switch {
	case net.Rule == Single:
		net.single(demands, reducers)
	case net.Rule == Hash:
		net.hash(demands, reducers)
	case net.Rule == Priced && len(demands) == 1:
		w, market := net.lone(&demands[0])
		return []way{w}, market
	default:
		market = net.plainMarket(demands)
		reducers = market.match(net.n)
	}
	return net.directWays(demands, reducers), market
}

// describe fits each way to its group, and sums up the load.
func (net *network) describe(demands []demand, ways []way, market *Market) Placement {
	p := Placement{Routes: make([]Route, len(demands)), Order: net.order(demands, ways), Market: market}
	load := make([]float64, len(net.pace))
	for g, w := range ways {
		route := &p.Routes[g]
		*route = Route{Reducer: -1, Next: slices.Repeat([]int{-1}, net.n), Copy: -1, Why: "no site can be reached from every site that holds a piece"}
		if w.tree == nil {
			continue
		}
		route.Reducer, route.Copy, route.Why = w.root, w.copy, net.why(market, g, &demands[g], w.root)
		for s, stream := range net.flow(&demands[g], w) {
			if stream.sent > 0 {
				route.Next[s] = w.next[s]
			}
			if stream.merged {
				route.Merge |= 1 << s
			}
		}
		add(load, net.uses(nil, &demands[g], w), 1)
	}
	seconds := net.span(load)
	if len(ways) == 1 && ways[0].tree != nil {
		seconds = net.latency(&demands[0], ways[0])
	}
	p.Time = time.Duration(min(seconds, longest.Seconds()) * float64(time.Second))
	p.Load = perLink(net, func(from, to int) int64 { return int64(math.Round(load[net.link(from, to)])) })
	for s := range net.n {
		p.Work = append(p.Work, int64(math.Round(load[net.compute(s)])))
	}
	p.Steps = net.steps
	return p
}

// why explains a group's reducer. There is no market under Single and Hash.
func (net *network) why(market *Market, g int, d *demand, reducer int) string {
	switch {
	case net.Rule == Single:
		return "it is the best single site"
	case net.Rule == Hash:
		return "it was dealt the group, in proportion to its compute"
	case siteSet(net.Groups[g].Reducers).has(reducer):
		return "it keeps the slices of the group's keys"
	case len(market.Bids[g].Wishes) == 1:
		return "no other site could take the group"
	case d.share(reducer) > 0.5:
		return "it holds most of the group's bytes"
	case market.Bids[g].Wishes[0] == reducer:
		return "it is the cheapest site for the group"
	}
	return "it is the cheapest site that had a seat for the group"
}

func perLink[T any](net *network, value func(from, to int) T) [][]T {
	rows := make([][]T, net.n)
	for from := range rows {
		rows[from] = make([]T, net.n)
		for to := range net.live[from].all() {
			rows[from][to] = value(from, to)
		}
	}
	return rows
}
