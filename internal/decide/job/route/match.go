package route

import (
	"math"
	"slices"
	"time"

	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
)

// A matching is what package place last proposed for a stage's uncommitted groups.
// It binds nobody, so it is simply made again as links and sizes become known.
type matching struct {
	queue   []*group      // that have an offer, in the order to commit them
	planned matrix        // their bytes
	work    []int64       // by site: the bytes that they bring its processors
	delays  [][]float64   // a moving average of the placements'
	left    time.Duration // until the stage is expected to end
	due     time.Duration // when to match again
	windows int           // taken so far
	market  *Market       // of the first matching
	next    *Draft        // that is being solved
}

func (m *matching) clear() { m.queue, m.planned, m.work, m.left = nil, nil, nil, 0 }

// add counts a placement of some of the groups.
func (m *matching) add(p place.Placement) {
	if m.planned == nil {
		m.planned, m.work = newMatrix(len(p.Load)), make([]int64, len(p.Work))
	}
	for from, row := range p.Load {
		for to, size := range row {
			m.planned[from][to] += size
		}
		m.work[from] += p.Work[from]
	}
	m.left = max(m.left, p.Time)
	if m.delays == nil {
		m.delays = p.Delays
	}
	for from, row := range p.Delays {
		for to, delay := range row {
			m.delays[from][to] += (delay - m.delays[from][to]) * newDelays
		}
	}
}

// plannedFor is the bytes that uncommitted groups are to send over a link.
func (m *matching) plannedFor(from, to int) int64 {
	if m.planned == nil {
		return 0
	}
	return max(0, m.planned[from][to])
}

func (r *Router) match(st *stage) {
	m := &st.matching
	switch {
	case !st.UnderWay():
		m.clear()
		m.next = nil
	case m.next == nil && r.view.Now() >= m.due:
		m.due = r.view.Now() + matchEvery
		if !r.config.Frozen || len(m.queue) == 0 {
			m.next = r.rematch(st)
		}
		if m.next != nil && (!r.config.SolvesApart || len(st.groups) == 1) {
			m.next.Answer(m.next.Solve())
		}
	}
	if m.next != nil && m.next.answered {
		m.adopt(len(st.groups))
	}
}

// rematch drafts new offers to the uncommitted groups, or to a window of them, and returns nil if none can have any. Those that
// need a dark site are matched apart from the others, as if it were back.
func (r *Router) rematch(st *stage) *Draft {
	window, standsFor := st.window()
	r.reprice(st, window)
	live, dark := r.view.Live(), r.darkSites(st)
	d := &Draft{offers: map[*group]*offer{}, committed: r.committed, windowed: standsFor > 1}
	var ready, waiting []*group
	for _, g := range window {
		if tiles, ok := st.tiles(g, live); ok {
			ready, d.offers[g] = append(ready, g), r.propose(st, g, tiles, 0, d.windowed)
		} else if tiles, ok := r.tilesAhead(st, g, dark); ok {
			waiting, d.offers[g] = append(waiting, g), r.propose(st, g, tiles, dark, d.windowed)
		}
	}
	var lots []lot
	if len(ready) > 0 {
		lots = r.lots(st, ready)
	}
	if len(waiting) > 0 {
		lots = append(lots, lot{waiting, r.networkAhead(st, dark)})
	}
	if len(lots) == 0 {
		st.matching.clear()
		return nil
	}
	for _, lot := range lots {
		d.lots, d.problems = append(d.lots, lot.groups), append(d.problems, r.problem(st, lot, d.offers, standsFor))
	}
	return d
}

// propose makes an offer that lacks only its route.
func (r *Router) propose(st *stage, g *group, tiles []tile, awaited rules.SiteSet, windowed bool) *offer {
	want := place.Group{Held: r.heldBySite(st, g, tiles), Out: st.sizes.part(g), Was: g.toward}
	if g.offer != nil && g.toward < 0 && !windowed {
		want.Was = g.offer.Reducer
	}
	want.Reducers, want.Homes, want.Known = r.Homing.of(st, g)
	return &offer{tiles: tiles, group: want, awaited: awaited}
}

// problem puts some groups' offers to package place.
func (r *Router) problem(st *stage, l lot, offers map[*group]*offer, standsFor float64) place.Problem {
	net := l.net
	p := place.Problem{Rule: r.config.Rule, Without: r.config.Without, Copy: st.IsOutput() && r.view.Copies() > 1, Home: r.view.Number(r.config.Self)}
	for _, g := range l.groups {
		want := &offers[g].group
		if p.Copy && r.mayPack(st) && (want.Out > packAbove || want.Known > 0) {
			packed := st.sizes.packed.of(want.Out)
			p.Packed, p.Loose, p.Rebate = true, float64(want.Out)/float64(packed), st.rebate()
			want.Out = packed
		}
		p.Groups = append(p.Groups, enlarged(*want, standsFor))
	}
	p.Overlap, p.Sites = st.sizes.presences(st.Shares()), r.behindChores(st, net)
	if r.outlinesPay(st) {
		p.Asking = st.asking(&st.sizes)
	}
	p.Budget = st.budget(r)
	passOverLate(p.Sites, r.wholesDue(st, r.stages, net))
	p.Links = net.linksWith(func(from, to int, others int64) int64 { return others + r.owed[from][to] })
	return p
}

// window picks the uncommitted groups to match, and says for how many each stands.
// Of too many it takes every so-manyth, other ones each time. The first few would
// not do, for a stretch of keys may lie mostly at one site.
func (st *stage) window() (groups []*group, standsFor float64) {
	all := slices.DeleteFunc(slices.Clone(st.groups), func(g *group) bool { return !g.uncommitted() })
	most := st.Limits().Window
	if len(all) <= most {
		return all, 1
	}
	st.matching.windows++
	step := (len(all) + most - 1) / most
	for i := st.matching.windows % step; i < len(all); i += step {
		groups = append(groups, all[i])
	}
	return groups, float64(len(all)) / float64(len(groups))
}

// enlarged makes a group as large as all that it stands for, so that a placement's
// loads and time are those of the whole stage.
func enlarged(g place.Group, times float64) place.Group {
	g.Held, g.Out = slices.Clone(g.Held), int64(float64(g.Out)*times)
	for i, size := range g.Held {
		g.Held[i] = int64(float64(size) * times)
	}
	return g
}

// behindChores returns the sites with queues as long as the stage's chores will make them.
// A small site on good links is everyone's choice to merge and reduce, and by the time
// that its lead reports a queue, seconds more are on their way to it.
func (r *Router) behindChores(st *stage, net *network) []place.Site {
	sites := slices.Clone(net.sites)
	for i, size := range r.chores(st) {
		if s := &sites[i]; s.Compute > 0 {
			s.Queue = max(s.Queue, time.Duration(float64(size)/s.Compute*float64(time.Second)))
		}
	}
	return sites
}

// wholesDue is, by site, the seconds until it has the broadcasts that a stage's reduces read.
func (c *cluster) wholesDue(st *stage, stages []*stage, net *network) []float64 {
	due, coming := make([]float64, len(c.sites)), newMatrix(len(c.sites))
	for _, earlier := range stages {
		if !slices.Contains(st.Spec().Wholes, earlier.Spec().ID) {
			continue
		}
		for _, g := range earlier.groups {
			for _, h := range g.owes {
				coming[h.From][h.To] += h.size
			}
		}
	}
	for from, links := range net.links {
		for to, link := range links {
			if coming[from][to] > 0 && link.Rate > 0 {
				due[to] = max(due[to], float64(link.Backlog+coming[from][to]-c.begun(from, to))/link.Rate)
			}
		}
	}
	return due
}

// passOverLate takes the processors out of the matching at sites that can begin to reduce only long after another.
// A queue would not do: the link that makes a site late makes the whole stage look as long, and so the queue harmless.
func passOverLate(sites []place.Site, due []float64) {
	soonest := math.Inf(1)
	for i, s := range sites {
		if s.Up && !s.Barred && s.Compute > 0 {
			soonest = min(soonest, due[i])
		}
	}
	for i := range sites {
		if due[i] > soonest+longestHorizon.Seconds() {
			sites[i].Compute = 0
		}
	}
}

// chores is, by site, the bytes that processors have yet to work through for a
// stage, whatever becomes of its uncommitted groups.
func (r *Router) chores(st *stage) []int64 {
	chores := make([]int64, len(r.sites))
	for _, g := range st.groups {
		if g.IsDone() {
			continue
		}
		for site := range chores {
			chores[site] += st.sizes.apart(g, st.Own(site)&^g.Seen())
		}
		for _, h := range g.spread {
			if h.Packed {
				chores[h.To] += st.sizes.part(g)
			}
			if size, _ := g.Packed(h.From); h.Packed && size == 0 {
				chores[h.From] += st.sizes.part(g)
			}
		}
		if !g.reducing() {
			continue
		}
		chores[g.reducer] += st.sizes.merged(g, st.Whole())
		for _, h := range g.owes {
			if h.Cover.Len() > 1 && !slices.Contains(g.covers(h.From), h.Cover) {
				chores[h.From] += st.sizes.apart(g, h.Cover)
			}
		}
	}
	return chores
}
