package place

import "time"

// A Gate lets groups onto the links just in time, so that the links never idle
// and little is bound before it has to be.
type Gate struct {
	net     *network
	horizon float64
	uses    []use
	Weight  func(from, to int) float64
}

// NewGate opens a gate on the problem's links, behind their Backlog.
func NewGate(p Problem, horizon time.Duration) *Gate {
	return &Gate{net: newNetwork(&p), horizon: horizon.Seconds()}
}

// Admit reports whether to commit the group now, and if so adds it to the
// backlog. A refusal says nothing about the groups after it.
//
// A group is due once the mean queue on its links is within the horizon, each
// link weighed by the group's time on it. To wait for the longest queue instead
// would let one piece on a slow link leave the fast links idle.
func (g *Gate) Admit(group Group, route Route) bool {
	if route.Reducer < 0 {
		return false
	}
	net := g.net
	d := demand{held: make([]float64, net.n), out: float64(group.Out)}
	for s, bytes := range group.Held {
		d.held[s] = float64(bytes)
	}
	g.uses = net.uses(g.uses[:0], &d, way{tree: newTree(route.Reducer, route.Next), copy: route.Copy})
	var queue, weight float64
	for _, u := range g.uses {
		if r := u.resource; net.isLink(r) {
			seconds := u.bytes * net.pace[r]
			if g.Weight != nil {
				seconds *= g.Weight(r/net.n, r%net.n)
			}
			queue += seconds * net.busy(r, 0)
			weight += seconds
		}
	}
	if queue > g.horizon*weight {
		return false
	}
	add(net.backlog, g.uses, 1)
	return true
}
