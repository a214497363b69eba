package place

import (
	"math"
	"slices"
)

// A tree leads every site that can reach the root to it.
type tree struct {
	root  int
	next  []int // -1 at the root and at sites that cannot reach it
	order []int // all but the root, each before its next
}

func newTree(root int, next []int) *tree {
	var children [MaxSites]siteSet
	for s, to := range next {
		if to >= 0 {
			children[to] |= only(s)
		}
	}
	order := append(make([]int, 0, len(next)), root)
	for i := 0; i < len(order); i++ {
		for s := range children[order[i]].all() {
			order = append(order, s)
		}
	}
	slices.Reverse(order[1:])
	return &tree{root: root, next: next, order: order[1:]}
}

// shortest gives each site's next on its cheapest path to the root. A link of infinite cost is not used.
func (net *network) shortest(root int, cost func(from, to int) float64) []int {
	next, distance := slices.Repeat([]int{-1}, net.n), slices.Repeat([]float64{math.Inf(1)}, net.n)
	distance[root], net.steps = 0, net.steps+net.n*net.n
	for open, nearest := net.up, root; nearest >= 0; {
		to, least := nearest, math.Inf(1)
		open, nearest = open&^only(to), -1
		for from := range open.all() {
			if net.live[from].has(to) {
				if d := distance[to] + cost(from, to); d < distance[from] {
					next[from], distance[from] = to, d
				}
			}
			if distance[from] < least {
				nearest, least = from, distance[from]
			}
		}
	}
	return next
}

// direct is the tree that uses the link to the root wherever that is not cut.
func (net *network) direct(root int) *tree {
	if net.straight[root] == nil {
		next := net.shortest(root, func(from, to int) float64 {
			if to != root && net.live[from].has(root) {
				return math.Inf(1)
			}
			return net.pace[net.link(from, to)]
		})
		net.straight[root] = newTree(root, next)
	}
	return net.straight[root]
}

// carry is the cost of bytes going from one site to the next.
func (m *model) carry(t tariff, from, to int, bytes float64) float64 {
	return t(m.link(from, to), bytes)
}

// intern returns the one tree with these edges.
func (m *model) intern(root int, next []int) *tree {
	var key [MaxSites + 1]byte
	for s, to := range next {
		key[s] = byte(to)
	}
	key[m.n] = byte(root)
	t, ok := m.trees[string(key[:m.n+1])]
	if !ok {
		t = newTree(root, slices.Clone(next))
		m.trees[string(key[:m.n+1])] = t
	}
	return t
}

// cheapestPaths is the best tree, at the present prices, for pieces that do not merge.
func (m *model) cheapestPaths(root int) *tree {
	if m.Without.Relays {
		return m.direct(root)
	}
	next := m.shortest(root, func(from, to int) float64 { return m.price[m.link(from, to)] })
	return m.intern(root, next)
}

// wayAlong makes a way of a tree, with the cheapest link for the second copy.
func (m *model) wayAlong(t tariff, d *demand, along *tree) way {
	w := way{tree: along, merges: m.keys != nil, copy: -1}
	if d.out > 0 {
		through := m.through(d, along)
		w.copy = m.seconds(d, w.root).least(func(to int) float64 {
			return m.carry(t, w.root, to, m.copySize(d, along, to, through)) + t(m.compute(to), m.unpacking(d, w.root, to))
		})
	}
	return w
}

// funnel gathers the other sites' pieces at one site, which sends them to the
// root as one and takes the copy. It then knows most of the part already.
func (m *model) funnel(root int, toward *tree) way {
	next := slices.Clone(toward.next)
	next[root], next[toward.root] = -1, root
	return way{tree: m.intern(root, next), merges: m.keys != nil, copy: toward.root}
}
