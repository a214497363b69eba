package place

import "slices"

func (net *network) delay(from, to int) float64 {
	if from == to {
		return 0
	}
	return net.Links[from][to].Delay.Seconds()
}

// hop is the seconds for bytes to reach the next site.
func (net *network) hop(from, to int, bytes float64) float64 {
	return net.busy(net.link(from, to), bytes) + net.delay(from, to)
}

// latency is the seconds from the driver's order until it hears that a lone
// group is done. Relays store a whole piece before they pass it on.
func (net *network) latency(d *demand, w way) float64 {
	gathered := net.gather(d, w.tree)
	seconds := gathered + d.size*net.pace[net.compute(w.root)]
	if w.copy < 0 {
		return seconds + net.delay(w.root, net.Home)
	}
	return seconds + net.hop(w.root, w.copy, d.out) + net.delay(w.copy, net.Home)
}

// gather returns when the last piece reaches the root.
func (net *network) gather(d *demand, t *tree) (last float64) {
	streams := net.flow(d, way{tree: t})
	for _, s := range t.order {
		if d.held[s] == 0 {
			continue
		}
		seconds := net.delay(net.Home, s)
		for at := s; at != t.root; at = t.next[at] {
			seconds += net.hop(at, t.next[at], streams[at].sent)
			if at != s {
				seconds += relaySeconds
			}
		}
		last = max(last, seconds)
	}
	return last
}

func (net *network) withQuickestCopy(d *demand, t *tree) way {
	w := way{tree: t, copy: -1}
	if d.out > 0 {
		w.copy = net.seconds(d, t.root).least(func(to int) float64 { return net.hop(t.root, to, d.out) + net.delay(to, net.Home) })
	}
	return w
}

// quickestTree takes relays only if they beat the direct links. Its candidates
// are the quickest paths for the largest piece, a typical one and all together.
func (net *network) quickestTree(d *demand, root int) *tree {
	best := net.direct(root)
	soonest := net.gather(d, best)
	if net.Without.Relays || soonest < 3*relaySeconds {
		return best
	}
	for _, bytes := range [...]float64{slices.Max(d.held), d.size / float64(net.n), d.size} {
		next := net.shortest(root, func(from, to int) float64 { return net.hop(from, to, bytes) + relaySeconds })
		t := newTree(root, next)
		if seconds := net.gather(d, t); seconds < soonest {
			best, soonest = t, seconds
		}
	}
	return best
}

// unableSeconds puts a site that cannot reduce now behind any that can.
const unableSeconds = 24 * 60 * 60

// lone places a stage's only group for the least latency. With nobody to compete
// with, every site has a seat for it.
func (net *network) lone(d *demand) (way, *Market) {
	m := newMarket(1, net.n)
	m.Seats = [][]int{slices.Repeat([]int{1}, net.n)}
	if d.choices == 0 {
		return way{}, m
	}
	ways, cost := make([]way, net.n), make([]float64, net.n)
	for s := range d.choices.all() {
		ways[s] = net.withQuickestCopy(d, net.quickestTree(d, s))
		cost[s] = net.latency(d, ways[s])
		if net.Sites[s].Compute == 0 { // its pace says nothing against it for a group of few bytes, or none
			cost[s] += unableSeconds
		}
	}
	m.Bids[0].bid(0, d, cost)
	return ways[m.Bids[0].Wishes[0]], m
}
