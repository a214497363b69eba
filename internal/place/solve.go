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
	// One group cannot be dealt in proportion to anything. It would go to the
	// largest site every time, however slow the links there.
	if p.Rule == Hash && len(p.Groups) == 1 && p.Groups[0].Was < 0 {
		p.Rule = Single
	}
	net := newNetwork(&p)
	net.shunShaky()
	demands := net.demands()
	ways, market := net.choose(demands)
	placement := net.describe(demands, ways)
	placement.Market = market
	for g := range placement.Routes {
		route := &placement.Routes[g]
		switch {
		case route.Reducer < 0:
			route.Why = whyNone
		case market != nil:
			route.Why = market.Bids[g].why(&demands[g], route.Reducer)
		case p.Rule == Single:
			route.Why = "it is the best single site"
		default:
			route.Why = "it was dealt the group, in proportion to its compute"
		}
	}
	return placement
}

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
	case net.Rule == Priced && len(demands) > 1:
		return net.priced(demands)
	default:
		market = net.plainMarket(demands)
		reducers = market.match(net.n)
	}
	return net.directWays(demands, reducers), market
}

// describe fits each way to its group, and sums up the load.
func (net *network) describe(demands []demand, ways []way) Placement {
	p := Placement{Routes: make([]Route, len(demands)), Order: net.order(demands, ways)}
	load := make([]float64, len(net.pace))
	slab := slices.Repeat([]int{-1}, (net.n+1)*len(demands))
	var uses []use
	for g, w := range ways {
		mine := slab[g*(net.n+1):]
		route := &p.Routes[g]
		route.Reducer, route.Next = -1, mine[:net.n:net.n]
		if w.tree == nil {
			continue
		}
		route.Reducer = w.root
		for s, stream := range net.flow(&demands[g], w) {
			if stream.sent > 0 {
				route.Next[s] = w.next[s]
			}
			if stream.merged {
				route.Merge |= 1 << s
			}
		}
		if w.copy >= 0 {
			route.Copy = append(mine[net.n:net.n:net.n+1], w.copy)
		}
		uses = net.uses(uses[:0], &demands[g], w)
		add(load, uses, 1)
	}
	seconds := net.span(load)
	if len(ways) == 1 && ways[0].tree != nil {
		seconds = net.latency(&demands[0], ways[0])
	}
	p.Time = time.Duration(min(seconds, longest.Seconds()) * float64(time.Second))
	p.Load = perLink(net, func(from, to int) int64 { return int64(math.Round(load[net.link(from, to)])) })
	return p
}

func perLink[T any](net *network, value func(from, to int) T) [][]T {
	rows, slab := make([][]T, net.n), make([]T, net.n*net.n)
	for from := range rows {
		rows[from] = slab[from*net.n:][:net.n:net.n]
		for to := range net.live[from].all() {
			rows[from][to] = value(from, to)
		}
	}
	return rows
}
