package place

import "math"

// byChoices lists the groups that can be placed, those with the same choices
// together. There is one list unless the network is split, or groups have homes.
func byChoices(demands []demand) [][]int {
	lists, _ := classify(len(demands), func(g int) [2]siteSet { return demands[g].class() })
	return lists
}

// class is what all members of a kind have in common. It is zero if the demand cannot be placed.
func (d *demand) class() (class [2]siteSet) {
	if d.choices != 0 {
		class = [2]siteSet{d.choices, d.homes}
	}
	return class
}

// classify lists together those of so many groups that have the same key, and sets aside those whose key is zero.
func classify[K comparable](groups int, keyOf func(g int) K) (lists [][]int, aside []int) {
	index := map[K]int{}
	var zero K
	for g := range groups {
		key := keyOf(g)
		if at, known := index[key]; known {
			lists[at] = append(lists[at], g)
		} else if key != zero {
			index[key], lists = len(lists), append(lists, []int{g})
		} else {
			aside = append(aside, g)
		}
	}
	return lists, aside
}

// plainMarket gives seats by compute. A group wishes for the site where it would
// be done soonest if it were alone.
func (net *network) plainMarket(demands []demand) *Market {
	m := newMarket(len(demands), net.n)
	cost := make([]float64, net.n)
	for kind, members := range byChoices(demands) {
		choices, seats := demands[members[0]].choices, make([]int, net.n)
		var compute float64
		for s := range choices.all() {
			compute += 1 / net.pace[net.compute(s)]
		}
		for s := range choices.all() {
			seats[s] = int(math.Ceil(float64(len(members)) / net.pace[net.compute(s)] / compute))
		}
		m.Seats = append(m.Seats, seats)
		for _, g := range members {
			for s := range choices.all() {
				cost[s] = net.latency(&demands[g], way{tree: net.direct(s), copy: -1})
			}
			m.Bids[g].bid(kind, &demands[g], cost)
		}
	}
	return m
}

// single sends every group to the site that would finish them all soonest, or
// to the one that was chosen before.
func (net *network) single(demands []demand, reducers []int) {
	for _, members := range byChoices(demands) {
		typical := mean(demands, members)
		best := typical.choices.least(func(s int) float64 { return net.spanAt(s, &typical, len(members)) })
		for _, g := range members {
			if typical.choices.has(demands[g].was) {
				best = demands[g].was
				break
			}
		}
		for _, g := range members {
			reducers[g] = best
		}
	}
}

// spanAt is the time for so many like groups to be reduced at one site.
func (net *network) spanAt(site int, d *demand, count int) float64 {
	if count == 1 {
		return net.latency(d, net.withQuickestCopy(d, net.direct(site)))
	}
	load := make([]float64, len(net.pace))
	add(load, net.uses(nil, d, way{tree: net.direct(site), copy: -1}), float64(count))
	batches := min(count, copyBatches)
	for range batches {
		net.sendCopy(load, d, site, d.out*float64(count)/float64(batches))
	}
	return net.span(load)
}

// hash deals the groups' bytes to sites in proportion to compute. A group that
// was dealt before stays.
func (net *network) hash(demands []demand, reducers []int) {
	dealt := make([]float64, net.n)
	for g := range demands {
		if d := &demands[g]; d.choices.has(d.was) {
			reducers[g] = d.was
			dealt[d.was] += d.size
		}
	}
	for g := range demands {
		if d := &demands[g]; d.choices != 0 && reducers[g] < 0 {
			size := max(d.size, 1)
			reducers[g] = d.choices.least(func(s int) float64 { return (dealt[s] + size/2) * net.pace[net.compute(s)] })
			dealt[reducers[g]] += size
		}
	}
}

// directWays sends pieces straight to the given reducers, and each copy over
// the link that then has the most time to spare.
func (net *network) directWays(demands []demand, reducers []int) []way {
	ways := make([]way, len(demands))
	load := make([]float64, len(net.pace))
	for g, site := range reducers {
		if site >= 0 {
			ways[g] = way{tree: net.direct(site), copy: -1}
			add(load, net.uses(nil, &demands[g], ways[g]), 1)
		}
	}
	for g, site := range reducers {
		if site >= 0 {
			ways[g].copy = net.sendCopy(load, &demands[g], site, demands[g].out)
		}
	}
	return ways
}

// sendCopy adds a copy to the load, and returns the site that takes it, or -1.
func (net *network) sendCopy(load []float64, d *demand, from int, bytes float64) int {
	if bytes == 0 {
		return -1
	}
	to := net.seconds(d, from).least(func(to int) float64 { return net.hop(from, to, load[net.link(from, to)]+bytes) })
	if to >= 0 {
		load[net.link(from, to)] += bytes
	}
	return to
}
