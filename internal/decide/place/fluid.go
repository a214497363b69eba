package place

import (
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
	s := newScout(m)
	for round, steep := range schedule {
		m.sharpen(steep)
		s.chart()
		var active []*kind
		for i, k := range m.kinds {
			if round == 0 || (i+round)%(1+s.haste/restingHaste) == 0 {
				active = append(active, k)
				s.explore(k, i, round)
			}
		}
		for range max(leastSweeps, sweeps/s.haste) {
			for _, k := range active {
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
	m.steps += len(o.uses)
	for _, u := range o.uses {
		cost += m.price[u.resource] * u.bytes
	}
	return cost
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
	m.repriceUses(change)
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
		m.steps += len(change)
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
