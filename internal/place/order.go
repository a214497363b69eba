package place

import "slices"

// A lane is the groups that take one way.
type lane struct {
	groups []int
	uses   []use // of its mean group, on links
	time   float64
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
		i := laggard(lanes, done, lag)
		l := &lanes[i]
		take := min(stride, len(l.groups))
		order, l.groups = append(order, l.groups[:take]...), l.groups[take:]
		add(done, l.uses, float64(take))
		if len(l.groups) == 0 {
			lanes = slices.Delete(lanes, i, i+1)
		}
	}
	return append(order, stranded...)
}

func laggard(lanes []lane, done, lag []float64) (best int) {
	var least float64
	for i := range lanes {
		var progress float64
		for _, u := range lanes[i].uses {
			progress += u.bytes * lag[u.resource] * done[u.resource]
		}
		if progress /= lanes[i].time; i == 0 || progress < least {
			best, least = i, progress
		}
	}
	return best
}

func (net *network) lanes(demands []demand, ways []way) (lanes []lane, stranded []int) {
	index := map[way]int{}
	for g, w := range ways {
		if w.tree == nil {
			stranded = append(stranded, g)
			continue
		}
		if _, ok := index[w]; !ok {
			index[w] = len(lanes)
			lanes = append(lanes, lane{})
		}
		lanes[index[w]].groups = append(lanes[index[w]].groups, g)
	}
	for i := range lanes {
		l := &lanes[i]
		typical := mean(demands, l.groups)
		l.uses, l.time = net.uses(nil, &typical, ways[l.groups[0]]), 1e-12
		for _, u := range l.uses {
			l.time += u.bytes * net.pace[u.resource]
		}
	}
	return lanes, stranded
}
