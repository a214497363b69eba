package place

import (
	"cmp"
	"math"
	"slices"
)

// This file solves the model as if groups were a fluid, by column generation:
// find the ways that are cheapest at the present prices, pour each kind from its
// dearer ways into its cheapest, and make strain steeper.

func newModel(net *network, demands []demand) *model {
	m := &model{
		network: net, kinds: net.sortKinds(demands), trees: map[string]*tree{}, switching: switchCost,
		load: make([]float64, len(net.pace)), price: make([]float64, len(net.pace)),
		bundles: make([]bundle, net.n), tally: make([]float64, len(net.pace)),
	}
	for _, k := range m.kinds {
		m.groups += float64(len(k.members))
		m.weight += float64(len(k.members)) * k.weight()
		unplaced := len(k.members)
		start := func(site, count int) {
			m.put(k, m.offer(k, net.withQuickestCopy(&k.demand, net.direct(site))), float64(count))
		}
		for site, count := range k.had {
			if unplaced -= count; count > 0 {
				start(site, count)
			}
		}
		start(k.choices.least(func(s int) float64 { return -k.held[s] }), unplaced)
	}
	return m
}

// offer returns the kind's option for a way, which it adds if it is new.
func (m *model) offer(k *kind, w way) *option {
	for _, o := range k.byRoot[w.root] {
		if o.way == w {
			return o
		}
	}
	m.buffer = m.uses(m.buffer[:0], &k.demand, w)
	o := &option{way: w, uses: slices.Clone(m.buffer)}
	k.options, k.byRoot[o.root] = append(k.options, o), append(k.byRoot[o.root], o)
	return o
}

// put adds members to an option, or takes them off it.
func (m *model) put(k *kind, o *option, count float64) {
	o.count += count
	k.seated[o.root] += count
	add(m.load, o.uses, count)
}

func (m *model) relax() {
	paths := make([]*tree, m.n)
	for round, steep := range schedule {
		m.sharpen(steep)
		for root := range m.up.all() {
			paths[root] = m.cheapestPaths(root)
		}
		for _, k := range m.kinds {
			m.explore(k, paths, round)
		}
		for range sweeps {
			for _, k := range m.kinds {
				m.level(k)
			}
		}
	}
}

// cost is what a demand pays for a way.
func (m *model) cost(t tariff, d *demand, w way) float64 {
	m.buffer = m.uses(m.buffer[:0], d, w)
	return t.total(m.buffer)
}

// quote is what one member pays for an option at the posted prices.
func (m *model) quote(o *option) (cost float64) {
	for _, u := range o.uses {
		cost += m.price[u.resource] * u.bytes
	}
	return cost
}

// A prospect is a way that may be worth offering.
type prospect struct {
	way
	cost float64
}

// explore drops a kind's idle options, and offers it new ones that are cheaper
// than one in use.
func (m *model) explore(k *kind, paths []*tree, round int) {
	var dearest float64
	for _, o := range k.options {
		if o.count > 0 {
			dearest = max(dearest, m.quote(o))
		}
	}
	k.drop(func(o *option) bool { return o.count == 0 && m.quote(o) > keptWithin*dearest })
	prospects := make([]prospect, 0, MaxSites)
	for root := range k.choices.all() {
		w := m.wayAlong(m.posted, &k.demand, paths[root])
		prospects = append(prospects, prospect{w, m.cost(m.posted, &k.demand, w)})
	}
	slices.SortStableFunc(prospects, func(a, b prospect) int { return cmp.Compare(a.cost, b.cost) })
	// Regrafting is dear, so the less promising reducers take turns at it.
	for i, p := range prospects[:min(len(prospects), mostProspects)] {
		if p.merges && (i < alwaysRegrafted || (i+round)%regraftEvery == 0) {
			plain := way{tree: p.tree, copy: p.copy}
			if m.cost(m.posted, &k.demand, plain) < min(p.cost, dearest) {
				m.offer(k, plain)
			}
			p.tree = m.regraft(m.posted, &k.demand, p.tree, -1)
			p.cost = m.cost(m.posted, &k.demand, p.way)
		}
		if p.cost < dearest {
			m.offer(k, p.way)
		}
	}
	if m.Rebate > 0 && k.out > 0 && !m.Without.Relays {
		m.exploreFunnels(k, paths, dearest)
	}
}

// exploreFunnels offers the few ways that look best once the rebate is counted.
func (m *model) exploreFunnels(k *kind, paths []*tree, dearest float64) {
	var prospects []prospect
	for root := range k.choices.all() {
		for site := range (m.live[root] & k.choices).all() {
			if m.live[site].has(root) && k.held[root] > 0 && !m.Links[root][site].Plain {
				w := m.funnel(root, paths[site])
				prospects = append(prospects, prospect{w, m.cost(m.posted, &k.demand, w)})
			}
		}
	}
	slices.SortStableFunc(prospects, func(a, b prospect) int { return cmp.Compare(a.cost, b.cost) })
	for _, p := range prospects[:min(len(prospects), mostFunnels)] {
		if p.tree = m.regraft(m.posted, &k.demand, p.tree, p.copy); m.cost(m.posted, &k.demand, p.way) < dearest {
			m.offer(k, p.way)
		}
	}
}

// vacant reports whether the site has fewer members than it had before.
func (k *kind) vacant(site int) bool { return k.seated[site] < float64(k.had[site])-slack }

// entry is the fee for one more member at a site.
func (m *model) entry(k *kind, site int) float64 {
	if k.vacant(site) {
		return 0
	}
	return m.fee * k.weight()
}

// level pours each of a kind's options in turn into the one that is cheapest, and
// then into the cheapest to its own reducer, which takes no fee.
func (m *model) level(k *kind) {
	var best *option
	for i, o := range k.options {
		if o.count == 0 {
			continue
		}
		if best == nil || i%4 == 0 { // finding it costs more than pouring
			best = leastOf(k.options, func(other *option) float64 { return m.quote(other) + m.entry(k, other.root) })
		}
		if o != best {
			m.pour(k, o, best)
		}
		if o.count == 0 || k.had[o.root] == 0 {
			continue
		}
		if near := leastOf(k.byRoot[o.root], m.quote); near != o && near != best {
			m.pour(k, o, near)
		}
	}
}

// pour moves members from one option to another until the two cost the same.
func (m *model) pour(k *kind, from, to *option) {
	most, fee := from.count, 0.0
	if from.root != to.root {
		if fee = m.entry(k, to.root); k.vacant(to.root) {
			most = min(most, float64(k.had[to.root])-k.seated[to.root])
		}
		if extra := k.seated[from.root] - float64(k.had[from.root]); extra > slack {
			most, fee = min(most, extra), fee-m.fee*k.weight()
		}
	}
	change := m.difference(from.uses, to.uses)
	count := m.balance(change, fee, most)
	if count == 0 {
		return
	}
	m.put(k, from, -count)
	m.put(k, to, count)
	for _, u := range change {
		m.price[u.resource], _ = m.slope(u.resource, m.load[u.resource])
	}
}

func (m *model) difference(from, to []use) []use {
	add(m.tally, to, 1)
	add(m.tally, from, -1)
	m.buffer = m.buffer[:0]
	for _, uses := range [...][]use{from, to} {
		for _, u := range uses {
			if bytes := m.tally[u.resource]; bytes != 0 {
				m.buffer, m.tally[u.resource] = append(m.buffer, use{u.resource, bytes}), 0
			}
		}
	}
	return m.buffer
}

// balance finds how many times, up to most, a change lowers the strain. Prices
// grow about exponentially, so Newton's method runs on their logarithms.
func (m *model) balance(change []use, fee, most float64) float64 {
	low, high, count := 0.0, most, 0.0
	for range newtonSteps {
		paid, saved := max(fee, 1e-300), max(-fee, 1e-300)
		var paidRise, savedFall float64
		for _, u := range change {
			price, rise := m.slope(u.resource, m.load[u.resource]+count*u.bytes)
			if u.bytes > 0 {
				paid, paidRise = paid+price*u.bytes, paidRise+rise*u.bytes*u.bytes
			} else {
				saved, savedFall = saved-price*u.bytes, savedFall+rise*u.bytes*u.bytes
			}
		}
		gap := math.Log(saved / paid)
		switch {
		case gap > 0 && count == most, gap < 0.001 && count == 0, math.Abs(gap) < 0.05 && count > 0:
			return count
		case gap > 0:
			low = count
		default:
			high = count
		}
		count = min(most, count+gap/(paidRise/paid+savedFall/saved))
		if !(count > low && (count < high || count == most && gap > 0 && high == most)) {
			count = (low + high) / 2
		} else if math.Abs(gap) < 0.3 {
			return count
		}
	}
	return low
}
