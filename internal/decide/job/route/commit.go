package route

import (
	"slices"
	"time"

	"braid/internal/decide/place"
)

// This file binds groups to routes as late as it can: only enough are committed
// to keep the links busy for the horizon, and the rest are matched again.

// commit binds the groups at the front of the queue that the links have room for.
func (r *Router) commit(st *stage) {
	if !st.UnderWay() || r.view.Now() < st.commitAt {
		return
	}
	m, whole := &st.matching, st.Whole()
	st.commitAt = r.view.Now() + time.Duration(len(m.queue)/longQueue)*queueRest
	admit := r.gate(st, r.horizonOf(st))
	// A few groups are committed before their pieces exist, to save a round trip. So are those that lie at their homes.
	few := st.HasFewGroups() || r.Homing.sendsLittle(st)
	// What fills the links may be a later stage's hops, which wait for a part that this one has lost.
	// A driver that has taken over may never have seen this stage final, and knows only that the later one is fed.
	awaited := st.WasFinal() || slices.ContainsFunc(r.stages, func(later *stage) bool { return later.IsFed() && later.Follows(st.Stage) })
	// Or it may be a broadcast to sites that this stage can do without, which stops once the stage is final.
	behindWholes := len(m.queue) > 0 && len(st.Spec().Wholes) > 0 && slices.Max(r.wholesDue(st, r.stages, r.network())) > longestHorizon.Seconds()
	stalled := (awaited || behindWholes) && !slices.ContainsFunc(st.groups, (*group).reducing)
	m.queue = slices.DeleteFunc(m.queue, func(g *group) bool {
		switch {
		case !g.uncommitted():
			return true
		case g.offer.awaited != 0:
			return false
		case g.Seen() != whole && !few && !st.WasFinal(): // room on the links goes to groups that can use it at once
			return false
		}
		bound := (few || admit(g.offer) || stalled) && r.bind(st, g, g.offer)
		stalled = stalled && !bound
		return bound
	})
	r.commitEarly(st)
}

// horizonOf is the time for which a stage's committed groups should fill the links.
func (r *Router) horizonOf(st *stage) time.Duration {
	least := horizon
	if r.outlinesPay(st) {
		least = outlineHorizon
	}
	return min(max(least, st.matching.left/horizonShare), longestHorizon)
}

// gate returns a function that admits offers until the job's own committed bytes
// fill their links for so long. It costs nothing unless it is asked.
func (r *Router) gate(st *stage, ahead time.Duration) (admit func(*offer) bool) {
	var gate *place.Gate
	return func(o *offer) bool {
		if gate == nil {
			net := r.network()
			links := net.linksWith(func(from, to int, _ int64) int64 { return r.owed[from][to] })
			gate = place.NewGate(place.Problem{Sites: net.sites, Links: links}, ahead, func(from, to int) int64 {
				return net.links[from][to].Backlog + st.matching.plannedFor(from, to)
			})
		}
		return gate.Admit(o.group, o.Route)
	}
}

// bind commits a group to an offer, unless a link on the way has been cut since.
func (r *Router) bind(st *stage, g *group, o *offer) bool {
	way := r.spell(st, g, o, o.awaited)
	var copying []hop
	if to := o.Copy; to >= 0 {
		copying = append(copying, st.weigh(g, r.delivery(st, g, way.hops, o.Reducer, to)))
	}
	if o.awaited == 0 {
		r.chooseOutlines(st, g, &way)
	}
	all := slices.Concat(way.hops, copying)
	if !r.isLive(o.Reducer) && o.awaited == 0 || slices.ContainsFunc(all, func(h hop) bool { return h.rate == 0 }) {
		return false
	}
	for _, h := range all {
		st.matching.planned[h.From][h.To] -= h.size
	}
	r.committed++
	g.seq, g.committed = r.committed, r.view.Now()
	g.route, g.spread, g.toward, g.offer, g.deferred = &way, copying, o.Reducer, nil, nil
	if g.reducing() {
		r.assign(g, o)
	}
	r.owe(g, all)
	st.touch(g)
	return true
}

// assign notes a group's reducer, for those who ask why it went there.
func (r *Router) assign(g *group, o *offer) {
	if g.reducer >= 0 && g.reducer != o.Reducer {
		g.Moves = append(g.Moves, Move{r.view.Now() - r.began, r.sites[g.reducer], r.sites[o.Reducer], g.Why})
	} else if g.reducer >= 0 {
		g.Detour = &Detour{r.view.Now() - r.began, g.Why}
	}
	g.reducer, g.Why = o.Reducer, o.Why
}

// uncommit sends a group back to be matched again, from wherever its pieces have got to.
func (r *Router) uncommit(st *stage, g *group, why string) {
	g.route, g.spread, g.deferred, g.Why = nil, nil, nil, why
	r.owe(g, nil)
	st.touch(g)
	st.matching.due = min(st.matching.due, r.view.Now())
}

// owe records the hops that a group has yet to make.
func (r *Router) owe(g *group, hops []hop) {
	for _, h := range g.owes {
		r.owed[h.From][h.To] -= h.size
	}
	for _, h := range hops {
		r.owed[h.From][h.To] += h.size
	}
	g.owes = hops
}
