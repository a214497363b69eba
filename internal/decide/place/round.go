package place

// round makes a kind's counts whole, site by site first, so that a site whose
// share has not changed keeps its seats.
func (m *model) round(k *kind) {
	for site, seats := range apportion(k.seated, len(k.members)) {
		options := k.byRoot[site]
		var counts []float64
		for _, o := range options {
			counts = append(counts, o.count)
		}
		for i, count := range apportion(counts, seats) {
			m.put(k, options[i], float64(count)-options[i].count)
			options[i].count = float64(count)
		}
	}
}

// apportion rounds shares to whole numbers with the given sum, which is within
// one of theirs.
func apportion(shares []float64, sum int) []int {
	whole := make([]int, len(shares))
	for i, share := range shares {
		whole[i] = int(max(share-slack, 0))
		sum -= whole[i]
	}
	for ; sum > 0; sum-- {
		best := 0
		for i := range shares {
			if shares[i]-float64(whole[i]) > shares[best]-float64(whole[best]) {
				best = i
			}
		}
		whole[best]++
	}
	return whole
}

// settle repairs the rounding. One group too many can double a slow link's time,
// so members of the dearest ways move, by the strain that a whole one adds.
func (m *model) settle() {
	for _, steep := range repairs {
		m.sharpen(steep)
		tried := map[*option]bool{}
		for range min(repairsPerKind*len(m.kinds)+repairsPerSite*m.n, repairSteps/(m.n*m.n)) {
			k, o := m.dearest(tried)
			if o == nil {
				break
			}
			m.put(k, o, -1)
			m.repriceUses(o.uses)
			better := m.offer(k, m.cheapest(k, o.way))
			m.put(k, better, 1)
			m.repriceUses(better.uses)
			tried[better] = true
		}
	}
}

// dearest finds the option in use that costs the most, of those that have not been tried.
func (m *model) dearest(tried map[*option]bool) (of *kind, dearest *option) {
	highest := -1.0
	for _, k := range m.kinds {
		for _, o := range k.options {
			if o.count == 0 || tried[o] {
				continue
			}
			if cost := m.quote(o); cost > highest {
				of, dearest, highest = k, o, cost
			}
		}
	}
	return of, dearest
}

// cheapest finds the way on which a whole group of the kind adds the
// least strain. The group must be off the load.
func (m *model) cheapest(k *kind, now way) way {
	lump, d := tariff(m.lump), &k.demand
	best, lowest := now, worthRepairing*m.cost(lump, d, now)+m.entry(k, now.root)
	try := func(w way, cost float64) {
		if cost += m.entry(k, w.root); cost < lowest {
			best, lowest = w, cost
		}
	}
	for _, o := range k.options {
		if m.quote(o) < lowest { // prices only rise with the load, so it adds at least that
			try(o.way, lump.total(o.uses))
		}
	}
	regrafted := m.wayAlong(lump, d, m.regraft(lump, d, best.tree, -1))
	try(regrafted, m.cost(lump, d, regrafted))
	return best
}

// deal gives each group a way to its reducer, so that the ways of a kind each get
// their count, spread evenly over the keys.
func (m *model) deal(reducers []int) []way {
	ways := make([]way, len(reducers))
	for _, k := range m.kinds {
		k.drop(func(o *option) bool { return o.count == 0 })
		for _, g := range k.members {
			o := leastOf(k.byRoot[reducers[g]], func(o *option) float64 { return (o.dealt + 0.5) / o.count })
			ways[g] = o.way
			o.dealt++
		}
	}
	return ways
}
