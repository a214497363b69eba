package job

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"braid/internal/place"
)

// This file binds groups to routes as late as it can. All uncommitted groups are
// matched again every second, and only enough are committed to keep the links
// busy for the horizon.
const (
	// horizon must cover a group's whole way (hops, merges, reduce and copy), or
	// links would run dry waiting for one another. A long exchange has slow links,
	// where that way is long too, so it commits up to three times as far.
	horizon    = 4 * time.Second
	placeEvery = time.Second
	// slowed is the share of its rate below which a link's hops are thought over.
	// Gentler swings are left to later groups, so that none bounces.
	slowed = 0.6
	// bearable is a wait that is never worth a new route, and settle is how long a
	// route is kept though it looks late.
	bearable = 2 * time.Second
	settle   = 2 * time.Second
	// fewGroups are committed before their pieces exist, to save a round trip.
	fewGroups = 4
	// A longQueue is not gone through for every report, and the longer the less often.
	longQueue = 500
)

func (g *group) uncommitted() bool { return g.route == nil && g.holders == 0 }

func (d *Driver) commit(st *stage, view func() *network) {
	if !st.needed || st.isFinal() {
		st.queue, st.planned, st.left = nil, nil, 0
		return
	}
	if d.now >= st.placeAt {
		d.place(st, view())
	}
	if d.now < st.commitAt {
		return
	}
	st.commitAt = d.now + time.Duration(len(st.queue)/longQueue)*Tick/4
	var gate *place.Gate
	few, ending := len(st.groups) <= fewGroups, st.ending()
	// What fills the links may be a later stage's hops, which wait for a part that this one has lost.
	stalled := st.rested && !slices.ContainsFunc(st.groups, st.reducing)
	st.queue = slices.DeleteFunc(st.queue, func(g *group) bool {
		if !g.uncommitted() {
			return true
		}
		// Room on the links goes to groups that can use it at once.
		if whole := st.layout.Whole(); g.seen != whole && !few && !st.rested || g.crumb && !ending || g.offer.cover() != whole {
			return false
		}
		if gate == nil {
			gate = d.gate(view(), min(max(horizon, st.left/7), 3*horizon))
		}
		bound := (few || gate.Admit(g.offer.group, g.offer.Route) || stalled) && d.bind(st, g, g.offer, view())
		stalled = stalled && !bound
		return bound
	})
	d.commitEarly(st, view)
}

func (d *Driver) gate(net *network, ahead time.Duration) *place.Gate {
	return place.NewGate(place.Problem{Sites: net.sites, Links: d.behindOwed(net, false)}, ahead)
}

// behindOwed returns the links with the job's committed bytes as their backlog.
func (d *Driver) behindOwed(net *network, othersToo bool) (links [][]place.Link) {
	for from, row := range net.links {
		links = append(links, slices.Clone(row))
		for to := range row {
			if !othersToo {
				links[from][to].Backlog = 0
			}
			links[from][to].Backlog += d.owed[from][to]
		}
	}
	return links
}

// place matches the uncommitted groups, or a window of them.
func (d *Driver) place(st *stage, net *network) {
	st.placeAt = d.now + placeEvery
	if d.Frozen && len(st.queue) > 0 {
		return
	}
	problem := place.Problem{Rule: d.Rule, Without: d.Without, Copy: st.last && len(d.sites) > 1, Home: d.number(d.Self)}
	var groups []*group
	window, standsFor := d.window(st)
	for _, g := range window {
		tiles, ok := d.tiles(st, g)
		if !ok {
			continue
		}
		want := place.Group{Held: make([]int64, len(d.sites)), Out: st.sizes.part(g), Was: g.toward}
		if problem.Copy && !d.Unpacked && want.Out > packAbove {
			problem.Loose = float64(want.Out) / float64(st.sizes.packed.of(want.Out))
			want.Out, problem.Packed, problem.Rebate = st.sizes.packed.of(want.Out), true, st.rebate()
		}
		if g.offer != nil && g.toward < 0 {
			want.Was = g.offer.Reducer
		}
		for _, t := range tiles {
			want.Held[t.site] += t.size
		}
		g.offer = &offer{tiles: tiles, group: want}
		groups, problem.Groups = append(groups, g), append(problem.Groups, enlarged(want, standsFor))
	}
	st.queue, st.planned, st.left = nil, nil, 0
	if len(groups) == 0 {
		return
	}
	problem.Overlap = st.sizes.presences(st.shares)
	problem.Links = d.behindOwed(net, true)
	problem.Sites = d.behindChores(st, net)
	if st.pressed = 0; len(st.layout.Heads) > 0 && !net.guessed {
		st.pressed = d.pressed(st, st.samples(st.layout.Open))
	}
	placement := place.Solve(problem)
	st.planned, st.left = placement.Load, placement.Time
	if st.market == nil && placement.Market != nil {
		st.market = newMarket(placement, groups, len(st.groups))
	}
	for i, g := range groups {
		g.offer.Route = placement.Routes[i]
	}
	for _, i := range placement.Order {
		if groups[i].offer.Reducer >= 0 {
			st.queue = append(st.queue, groups[i])
		}
	}
}

// bind commits a group to an offer, unless a link on the way has been cut since.
func (d *Driver) bind(st *stage, g *group, o *offer, net *network) bool {
	hops := o.hops(st, g, net)
	var copying []hop
	for _, to := range o.Copy {
		h := hop{from: o.Reducer, to: to, size: st.sizes.part(g), rate: net.links[o.Reducer][to].Rate, bases: st.basesOf(g, hops, to, o.Reducer)}
		h.packed = d.packs(st, net, h)
		copying = append(copying, st.weigh(g, h))
	}
	all := slices.Concat(hops, copying)
	if !d.sites[o.Reducer].live || slices.ContainsFunc(all, func(h hop) bool { return h.rate == 0 }) {
		return false
	}
	for _, h := range all {
		st.planned[h.from][h.to] -= h.size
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
	st.placeAt = min(st.placeAt, d.now)
}

// review looks again at the groups under way, in the order in which the links
// will carry them, and takes back those that a link would make late: one
// that has slowed, or that has more to carry than the others will need to finish.
func (d *Driver) review(st *stage, view func() *network) {
	var moving []*group
	for _, g := range st.groups {
		if g.route != nil || len(g.owes) > 0 || g.holders != 0 && (!g.done || d.wanted(st, g)&^g.holders != 0) {
			st.touch(g) // a link may have been cut, or healed
			moving = append(moving, g)
		}
	}
	if len(moving) == 0 || d.Frozen {
		return
	}
	slices.SortFunc(moving, func(a, b *group) int { return cmp.Compare(a.seq, b.seq) })
	net, ahead := view(), newMatrix(len(d.sites))
	usual := d.usualEnd(st, net)
	for _, g := range moving {
		late := slices.IndexFunc(g.owes, func(h hop) bool {
			rate := net.links[h.from][h.to].Rate
			seconds := float64(ahead[h.from][h.to]+h.size) / rate
			overtaken := seconds > 1.5*usual && d.now > g.committed+settle
			return seconds > bearable.Seconds() && (overtaken || rate < slowed*h.rate && seconds > min(horizon.Seconds(), usual))
		})
		switch {
		case late >= 0 && g.route != nil:
			h := g.owes[late]
			d.uncommit(st, g, fmt.Sprintf("the link from %s to %s would have made it late", d.sites[h.from].name, d.sites[h.to].name))
		case late >= 0:
			g.spread, g.committed = nil, d.now
			d.owe(g, nil)
		}
		for _, h := range g.owes {
			ahead[h.from][h.to] += h.size
		}
	}
	d.relieve(st, net, moving, usual)
}

// relieve takes the latest groups back from a site whose processors are so far
// behind that they would end after the links. It takes few at a time, since the
// site's queue is heard of a little late.
func (d *Driver) relieve(st *stage, net *network, moving []*group, linksEnd float64) {
	for i, site := range net.sites {
		if site.Queue.Seconds() <= max(2*horizon.Seconds(), linksEnd) {
			continue
		}
		waiting := slices.DeleteFunc(slices.Clone(moving), func(g *group) bool {
			return g.route == nil || g.reducer != i || d.now < g.committed+settle
		})
		for _, g := range waiting[len(waiting)-(len(waiting)+4)/8:] {
			d.uncommit(st, g, fmt.Sprintf("the processors at %s would have made it late", d.sites[i].name))
		}
	}
}

// usualEnd is the seconds until the links that the placement still chooses are
// done, or else a typical byte's link. A swamped link sets neither.
func (d *Driver) usualEnd(st *stage, net *network) float64 {
	var weighed, total, chosen float64
	for from, links := range net.links {
		for to, link := range links {
			size := d.owed[from][to]
			if st.planned != nil {
				size += max(0, st.planned[from][to])
			}
			if link.Rate > 0 && size > d.owed[from][to] {
				chosen = max(chosen, float64(size)/link.Rate)
			}
			if link.Rate > 0 {
				weighed += float64(size) * float64(size) / link.Rate
				total += float64(size)
			}
		}
	}
	return max(chosen, weighed/max(total, 1))
}
