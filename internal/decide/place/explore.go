package place

import (
	"cmp"
	"slices"
)

// A scout finds new ways for a model's kinds, at its present prices.
//
// To cost one way takes a step for each site, and there is a way for each reducer and a funnel for each pair of sites.
// So those are first ranked by estimates that take one step each and leave merging out, and only the best are costed.
type scout struct {
	*model
	// haste is how many times larger the problem is than one that gets the full search. It is at least 1.
	haste int

	paths    []*tree     // the cheapest, by root
	distance [][]float64 // by root, then site: what a byte costs along them
	exit     []float64   // by site: what a byte costs on its cheapest link
	gather   []float64   // by root: what the present kind's pieces cost along its paths
}

func newScout(m *model) *scout {
	return &scout{
		model: m, haste: 1 + len(m.kinds)*m.n*m.n/fullSearch,
		paths: make([]*tree, m.n), distance: perLink(m.network, func(_, _ int) float64 { return 0 }),
		exit: make([]float64, m.n), gather: make([]float64, m.n),
	}
}

// chart finds the cheapest paths, which all kinds share.
func (s *scout) chart() {
	for root := range s.up.all() {
		t, distance := s.cheapestPaths(root), s.distance[root]
		for _, site := range slices.Backward(t.order) {
			distance[site] = distance[t.next[site]] + s.price[s.link(site, t.next[site])]
		}
		if to := s.live[root].least(func(to int) float64 { return s.price[s.link(root, to)] }); to >= 0 {
			s.exit[root] = s.price[s.link(root, to)]
		}
		s.paths[root] = t
	}
}

// A prospect is a way that may be worth offering.
type prospect struct {
	way
	cost float64
}

func (m *model) prospect(k *kind, w way) prospect { return prospect{w, m.cost(m.posted, &k.demand, w)} }

// A shortlist has the ways with the least estimates, in that order. Its capacity says how many.
type shortlist []estimate

type estimate struct {
	root, funnel int
	cost         float64
}

func (l *shortlist) add(e estimate) {
	if len(*l) == cap(*l) {
		if e.cost >= (*l)[len(*l)-1].cost {
			return
		}
		*l = (*l)[:len(*l)-1]
	}
	at := len(*l)
	for at > 0 && (*l)[at-1].cost > e.cost {
		at--
	}
	*l = slices.Insert(*l, at, e)
}

// best costs the listed ways, and returns so many of the cheapest.
func (s *scout) best(k *kind, list shortlist, most int, wayOf func(estimate) way) []prospect {
	prospects := make([]prospect, len(list))
	for i, e := range list {
		prospects[i] = s.prospect(k, wayOf(e))
	}
	slices.SortStableFunc(prospects, func(a, b prospect) int { return cmp.Compare(a.cost, b.cost) })
	return prospects[:min(len(prospects), most)]
}

// explore drops the idle options of the kind with this number, and offers it new ones that are cheaper than one in use.
func (s *scout) explore(k *kind, number, round int) {
	var dearest float64
	for _, o := range k.options {
		if o.count > 0 {
			dearest = max(dearest, s.quote(o))
		}
	}
	k.drop(func(o *option) bool { return o.count == 0 && s.quote(o) > keptWithin*dearest })
	list := make(shortlist, 0, max(mostProspects, shortlisted/s.haste))
	for root := range s.up.all() {
		var cost float64
		for site, distance := range s.distance[root] {
			cost += k.held[site] * distance
		}
		if s.gather[root] = cost; k.choices.has(root) {
			list.add(estimate{root: root, cost: cost + k.size*s.price[s.compute(root)] + k.out*s.exit[root]})
		}
	}
	// Regrafting is dear, so the less promising reducers take turns at it. In a large problem the kinds take turns too.
	inTurn := (number+round)%s.haste == 0
	for i, p := range s.best(k, list, mostProspects, func(e estimate) way { return s.wayAlong(s.posted, &k.demand, s.paths[e.root]) }) {
		if p.merges && inTurn && (i < alwaysRegrafted || (i+round/s.haste)%regraftEvery == 0) {
			if plain := s.prospect(k, way{tree: p.tree, copy: p.copy}); plain.cost < min(p.cost, dearest) {
				s.offer(k, plain.way)
			}
			p.tree = s.regraft(s.posted, &k.demand, p.tree, -1)
			p = s.prospect(k, p.way)
		}
		if p.cost < dearest {
			s.offer(k, p.way)
		}
	}
	if s.Rebate == 0 || k.out == 0 || s.Without.Relays {
		return
	}
	for _, p := range s.best(k, s.funnels(k), mostFunnels, func(e estimate) way { return s.funnel(e.root, s.paths[e.funnel]) }) {
		if inTurn {
			p.tree = s.regraft(s.posted, &k.demand, p.tree, p.copy)
			p = s.prospect(k, p.way)
		}
		if p.cost < dearest {
			s.offer(k, p.way)
		}
	}
}

// funnels lists those that look best once the rebate is counted.
func (s *scout) funnels(k *kind) shortlist {
	var all bundle
	for site := range s.n {
		b := s.bundle(&k.demand, site)
		all.add(&b)
	}
	list, merged := make(shortlist, 0, max(leastFunnels, shortlisted/s.haste)), all.sent()
	for root := range k.choices.all() {
		if k.held[root] == 0 {
			continue
		}
		sent, copied := min(merged, k.size-k.held[root]), k.out*(1-s.Rebate*(1-k.share(root)))
		reducing := (k.held[root] + sent + k.out) * s.price[s.compute(root)]
		for site := range s.seconds(&k.demand, root).all() {
			if s.live[site].has(root) && !s.Links[root][site].Plain {
				gathering := s.gather[site] - k.held[root]*s.distance[site][root] + k.out*s.price[s.compute(site)]
				list.add(estimate{root, site, gathering + sent*s.price[s.link(site, root)] + reducing + copied*s.price[s.link(root, site)]})
			}
		}
	}
	return list
}
