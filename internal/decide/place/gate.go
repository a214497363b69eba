package place

import (
	"math"
	"time"
)

// A Gate lets groups onto the links just in time, so that the links never idle
// and little is bound before it has to be.
type Gate struct {
	net     *network
	horizon float64
	weights []float64 // by link
	uses    []use
}

// NewGate opens a gate on the problem's links, behind their Backlog. Rest gives the bytes that a link has to carry beyond that.
func NewGate(p Problem, horizon time.Duration, rest func(from, to int) int64) *Gate {
	net := newNetwork(&p)
	weights := make([]float64, net.n*net.n)
	for from := range net.up.all() {
		for to := range net.live[from].all() {
			r := net.link(from, to)
			weights[r] = math.Pow(net.busy(r, float64(rest(from, to)+1)), pressing)
		}
	}
	return &Gate{net: net, horizon: horizon.Seconds(), weights: weights}
}

// Admit reports whether to commit the group now, and if so adds it to the
// backlog. A refusal says nothing about the groups after it.
//
// A group is due once the mean queue on its links is within the horizon. To wait for the longest queue
// instead would let one piece on a slow link leave the fast links idle. Each link is weighed by the
// group's time on it, and steeply by how late it will finish. Otherwise links with time to spare, whose queues
// are always short, would let through several horizons' worth of groups for the links that finish last.
func (g *Gate) Admit(group Group, route Route) bool {
	if route.Reducer < 0 {
		return false
	}
	net := g.net
	d := demand{held: make([]float64, net.n), out: float64(group.Out), homes: siteSet(group.Homes), known: group.Known}
	for s, bytes := range group.Held {
		d.held[s] = float64(bytes)
	}
	g.uses = net.uses(g.uses[:0], &d, way{tree: newTree(route.Reducer, route.Next), copy: route.Copy})
	var queue, weight float64
	for _, u := range g.uses {
		if r := u.resource; net.isLink(r) {
			counts := u.bytes * net.pace[r] * g.weights[r]
			queue += counts * net.busy(r, 0)
			weight += counts
		}
	}
	if queue > g.horizon*weight {
		return false
	}
	add(net.backlog, g.uses, 1)
	return true
}
