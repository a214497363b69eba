package lead

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// links has the site's outgoing links. One node usually carries all of a link's traffic, so that one queue can order it and one
// pacer can time it. A link that is too fast for one machine has several carriers, and the lead sums up what they measure
// (journal/several-gateways.md).
type links struct {
	sites    []piece.Site
	gateways []piece.Node
	carriers map[piece.Site][]carrier
	measured map[piece.Site]order.Link
	// probedFor is the attempt whose cost the probes' filler counts in.
	probedFor piece.Owner
}

type carrier struct {
	node *Node
	told order.Link
}

// A Carriage gives a node its part in a link.
type Carriage struct {
	// Known is what the link's carriers have learned so far, with this node's share of the rate.
	Known order.Link
	// The node is carrier number Number, from 0, of Of. If there are several, each tells its rate only while it is measuring that.
	Number, Of int
}

// usable lists a link's carriers, without those that cannot reach the other site while another can.
func (k *links) usable(to piece.Site) (nodes []*Node) {
	for _, c := range k.carriers[to] {
		if !c.told.Down || k.measured[to].Down {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

func (k *links) nodes(to piece.Site) (nodes []*Node) {
	for _, c := range k.carriers[to] {
		nodes = append(nodes, c.node)
	}
	return nodes
}

// give replaces a link's carriers. All are told, since each one's share changes.
func (k *links) give(to piece.Site, nodes []*Node) {
	known := k.measured[to]
	known.Rate /= int64(max(len(nodes), 1))
	told := map[*Node]order.Link{}
	for _, c := range k.carriers[to] {
		c.told.Rate = 0 // it was a share of another size
		told[c.node] = c.told
	}
	k.carriers[to] = nil
	for i, n := range nodes {
		if n.directive.Carry == nil {
			n.directive.Carry = map[piece.Site]Carriage{}
		}
		n.directive.Carry[to] = Carriage{known, i, len(nodes)}
		k.carriers[to] = append(k.carriers[to], carrier{n, told[n]})
	}
}

// leave shares a node's links among their other carriers, if they have any.
func (k *links) leave(n *Node) {
	for to := range k.carriers {
		if nodes := k.nodes(to); slices.Contains(nodes, n) {
			k.give(to, slices.DeleteFunc(nodes, func(other *Node) bool { return other == n }))
		}
	}
}

// hear takes a node's measurement of a link, and reports whether the node carries that link.
func (k *links) hear(n *Node, to piece.Site, told order.Link) bool {
	carriers := k.carriers[to]
	i := slices.IndexFunc(carriers, func(c carrier) bool { return c.node == n })
	if i < 0 {
		return false
	}
	if carriers[i].told = told; len(carriers) > 1 {
		told = sumUp(carriers, k.measured[to])
	}
	k.measured[to] = told
	return true
}

// sumUp gives one estimate of a link that has several carriers. Only rates that are measured at the same time add up, since a
// carrier that sends alone may find the whole link. If only some are measuring, the link gives their sum if it is what holds them
// back, and as much again for each idle carrier if their machines do. The earlier estimate stands while it lies between the two.
func sumUp(carriers []carrier, was order.Link) order.Link {
	link, measuring := order.Link{Down: true}, int64(0)
	for _, c := range carriers {
		link.Rate, link.Flow, link.Begun = link.Rate+c.told.Rate, link.Flow+c.told.Flow, link.Begun+c.told.Begun
		link.RTT, link.Down = cmp.Or(link.RTT, c.told.RTT), link.Down && c.told.Down
		if c.told.Rate > 0 {
			measuring++
		}
	}
	if link.RTT = cmp.Or(link.RTT, was.RTT); measuring == 0 {
		link.Rate = was.Rate
		return link
	}
	least, most := link.Rate, link.Rate*int64(len(carriers))/measuring
	link.Rate = max(least, min(was.Rate, most))
	return link
}
