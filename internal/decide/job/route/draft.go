package route

import "braid/internal/decide/place"

// A Draft is a stage's next matching, before it has routes. Among many sites they take long to find, so the router's caller may
// do that apart from its decisions. The stage commits by its last matching meanwhile, and has one draft at a time.
type Draft struct {
	problems []place.Problem // which share no memory with the router
	lots     [][]*group      // the groups of each problem
	offers   map[*group]*offer

	committed int64 // the router's count when it was made
	windowed  bool  // its groups stand for others too

	asked, answered bool
	placements      []place.Placement
}

// Drafts returns, once each, those that the caller must solve and answer. There are none unless Config.SolvesApart is set.
func (r *Router) Drafts() (drafts []*Draft) {
	for _, st := range r.stages {
		if d := st.matching.next; d != nil && !d.asked {
			d.asked, drafts = true, append(drafts, d)
		}
	}
	return drafts
}

// Solve finds the draft's routes. It changes nothing, and may run while the router is in use.
func (d *Draft) Solve() (placements []place.Placement) {
	for _, p := range d.problems {
		placements = append(placements, place.Solve(p))
	}
	return placements
}

// Answer gives the router what Solve found, for its next decision. It must not be called while the router is in use.
func (d *Draft) Answer(placements []place.Placement) { d.placements, d.answered = placements, true }

// adopt replaces the matching with its answered draft, in a stage of so many groups.
func (m *matching) adopt(groups int) {
	d := m.next
	if m.next = nil; d.windowed {
		for _, g := range m.queue {
			g.offer = nil
		}
	}
	m.clear()
	for i, lot := range d.lots {
		placement := d.placements[i]
		m.add(placement)
		if m.market == nil && placement.Market != nil && d.offers[lot[0]].awaited == 0 {
			m.market = newMarket(placement, lot, groups)
		}
		for _, j := range placement.Order {
			g := lot[j]
			if g.seq > d.committed {
				continue // it has been committed since, so its pieces may have moved
			}
			g.offer = d.offers[g]
			if g.offer.Route = placement.Routes[j]; g.offer.Reducer >= 0 {
				m.queue = append(m.queue, g)
			}
		}
	}
}
