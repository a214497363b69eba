package job

import (
	"slices"
	"time"

	"braid/internal/place"
)

// This file binds groups to routes as late as it can: only enough are committed
// to keep the links busy for the horizon, and the rest are matched again.

const (
	// horizon must cover a group's whole way (hops, merges, reduce and copy), or
	// links would run dry waiting for one another. A long exchange has slow links,
	// where that way is long too, so it commits up to three times as far.
	horizon = 4 * time.Second
	// A longQueue is not gone through for every report, and the longer the less often.
	longQueue = 500
)

// commit binds the groups at the front of the queue that the links have room for.
func (d *Driver) commit(st *stage) {
	if !st.underWay() || d.now < st.commitAt {
		return
	}
	m, whole := &st.matching, st.layout.Whole()
	st.commitAt = d.now + time.Duration(len(m.queue)/longQueue)*Tick/4
	admit := d.gate(min(max(horizon, m.left/7), 3*horizon))
	// A few groups are committed before their pieces exist, to save a round trip.
	few := st.layout.HasFewGroups()
	// What fills the links may be a later stage's hops, which wait for a part that this one has lost.
	// A driver that has taken over may never have seen this stage final, and knows only that the later one is fed.
	awaited := st.rested || slices.ContainsFunc(d.stages, func(later *stage) bool { return later.feed != nil && later.follows(st) })
	stalled := awaited && !slices.ContainsFunc(st.groups, st.reducing)
	m.queue = slices.DeleteFunc(m.queue, func(g *group) bool {
		switch {
		case !g.uncommitted():
			return true
		case g.offer.cover() != whole:
			return false
		case g.seen != whole && !few && !st.rested: // room on the links goes to groups that can use it at once
			return false
		}
		bound := (few || admit(g.offer) || stalled) && d.bind(st, g, g.offer)
		stalled = stalled && !bound
		return bound
	})
	d.commitEarly(st)
}

// gate returns a function that admits offers until the job's own committed bytes
// fill their links for so long. It costs nothing unless it is asked.
func (d *Driver) gate(ahead time.Duration) (admit func(*offer) bool) {
	var gate *place.Gate
	return func(o *offer) bool {
		if gate == nil {
			net := d.network()
			links := net.linksWith(func(from, to int, _ int64) int64 { return d.owed[from][to] })
			gate = place.NewGate(place.Problem{Sites: net.sites, Links: links}, ahead)
		}
		return gate.Admit(o.group, o.Route)
	}
}

// bind commits a group to an offer, unless a link on the way has been cut since.
func (d *Driver) bind(st *stage, g *group, o *offer) bool {
	net := d.network()
	hops := o.hops(st, g, net)
	var copying []hop
	for _, to := range o.Copy {
		h := hop{from: o.Reducer, to: to, size: st.sizes.part(g), rate: net.links[o.Reducer][to].Rate, bases: st.basesOf(g, hops, to, o.Reducer)}
		h.packed = d.packs(st, h)
		copying = append(copying, st.weigh(g, h))
	}
	all := slices.Concat(hops, copying)
	if !d.sites[o.Reducer].live || slices.ContainsFunc(all, func(h hop) bool { return h.rate == 0 }) {
		return false
	}
	for _, h := range all {
		st.matching.planned[h.from][h.to] -= h.size
	}
	d.committed++
	g.seq, g.committed = d.committed, d.now
	g.route, g.spread, g.toward, g.offer = &route{o.cover(), hops}, copying, o.Reducer, nil
	if st.reducing(g) {
		d.assign(g, o)
	}
	d.owe(g, all)
	st.touch(g)
	return true
}

// assign notes a group's reducer, for those who ask why it went there.
func (d *Driver) assign(g *group, o *offer) {
	if g.reducer >= 0 && g.reducer != o.Reducer {
		g.moves = append(g.moves, Move{d.now - d.began, d.sites[g.reducer].name, d.sites[o.Reducer].name, g.why})
	} else if g.reducer >= 0 {
		g.detour = &Detour{d.now - d.began, g.why}
	}
	g.reducer, g.why = o.Reducer, o.Why
}

// uncommit sends a group back to be matched again, from wherever its pieces have got to.
func (d *Driver) uncommit(st *stage, g *group, why string) {
	g.route, g.spread, g.why = nil, nil, why
	d.owe(g, nil)
	st.touch(g)
	st.matching.due = min(st.matching.due, d.now)
}

// owe records the hops that a group has yet to make.
func (d *Driver) owe(g *group, hops []hop) {
	for _, h := range g.owes {
		d.owed[h.from][h.to] -= h.size
	}
	for _, h := range hops {
		d.owed[h.from][h.to] += h.size
	}
	g.owes = hops
}
