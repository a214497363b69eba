package place

import "slices"

// A lane is the groups that take one way.
type lane struct {
	groups []int
	uses   []use // of its mean group, on links
	time   float64
	seen   float64 // its progress when that was last worked out
}

// order interleaves the ways so that all links get through their loads at an
// even pace: the next group is always of the way whose links lag the most.
//
// Only the head of an order is committed before the next is made, so a link's
// backlog counts as a head start. Otherwise the same ways would lead every time.
func (net *network) order(demands []demand, ways []way) []int {
	lanes, stranded := net.lanes(demands, ways)
	total, done := make([]float64, len(net.pace)), make([]float64, len(net.pace))
	for _, l := range lanes {
		add(total, l.uses, float64(len(l.groups)))
		for _, u := range l.uses {
			done[u.resource] = max(done[u.resource], min(net.backlog[u.resource], 2*u.bytes))
		}
	}
	// lag weighs a link by the lane's time on it, and scales it to its whole load.
	lag := make([]float64, len(total))
	for r := range total {
		lag[r] = net.pace[r] * inverse(total[r]+done[r])
	}
	order := make([]int, 0, len(demands))
	stride := 1 + len(demands)/orderSteps
	for len(lanes) > 0 {
		// Progress only grows, so a lane that was ahead of this one is still ahead, and need not be looked at.
		l := leastOf(lanes, func(l *lane) float64 { return l.seen })
		least := l.progress(done, lag)
		l = leastOf(lanes, func(l *lane) float64 {
			if l.seen <= least {
				l.seen, net.steps = l.progress(done, lag), net.steps+len(l.uses)
				least = min(least, l.seen)
			}
			return l.seen
		})
		take := min(stride, len(l.groups))
		order, l.groups = append(order, l.groups[:take]...), l.groups[take:]
		add(done, l.uses, float64(take))
		if len(l.groups) == 0 {
			lanes = slices.DeleteFunc(lanes, func(other *lane) bool { return other == l })
		}
	}
	return append(order, stranded...)
}

// progress is how far the lane's links have got through their loads.
func (l *lane) progress(done, lag []float64) (sum float64) {
	for _, u := range l.uses {
		sum += u.bytes * lag[u.resource] * done[u.resource]
	}
	return sum / l.time
}

// lanes also returns the groups that have no way.
func (net *network) lanes(demands []demand, ways []way) (lanes []*lane, stranded []int) {
	lists, stranded := classify(len(ways), func(g int) way { return ways[g] })
	for _, groups := range lists {
		typical := mean(demands, groups)
		l := &lane{groups: groups, uses: net.uses(nil, &typical, ways[groups[0]]), time: 1e-12}
		for _, u := range l.uses {
			l.time += u.bytes * net.pace[u.resource]
		}
		lanes = append(lanes, l)
	}
	return lanes, stranded
}
