package route

import (
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/sample"
)

// This file is the short way, for a stage whose pieces should cross their links in less than a round trip. Samples
// and a matching could not win back the trip that they cost. So the stage has one group, and its route goes out with its feed.
//
// Each site sends its piece straight to the driver's site, which reduces. The job's output is also reduced at a second site, so that
// this has its copy half a round trip sooner. The first part is still sent there, in case the two differ. From then on the route
// is like any other: if a site or a link fails it, the group is matched again. See journal/short-way.md.

const (
	// leastAhead is a piece that is no larger than the orders and reports which waiting would cost, whatever the link. Source: by hand.
	leastAhead = 4 << 10
	// shortFor is the longest that a stage waits for its maps in one group. After that a round trip no longer matters. Source: by hand.
	shortFor = 5 * time.Second
)

// A shortWay is one stage's, which is tried at most once.
type shortWay struct {
	tried bool
	// reducers has the first and any second, until the route has been committed.
	reducers []int
	// ahead is the most bytes of a share that the route was chosen for. It is 0 once the runs have been named.
	ahead int64
}

// begin proposes the layout, if the plan expects the stage to be small and all its sites are fit for that.
func (s *shortWay) begin(c *cluster, st *stage) (cut rules.Cut, ok bool) {
	first := !s.tried
	*s = shortWay{tried: true}
	if !first || !c.config.Short || c.shunned != 0 || c.byRoom || c.darkSites(st) != 0 || st.ReadsSlices() {
		return cut, false
	}
	shares, self := st.Shares(), c.view.Number(c.config.Self)
	reducer, each := self, st.Spec().Bytes/int64(max(len(shares), 1))
	if len(shares) == 1 && !st.IsOutput() {
		reducer = shares[0].Site
	}
	if self < 0 || !c.mayReduceAhead(reducer) {
		return cut, false
	}
	ahead, _ := c.reach(st, reducer)
	if ahead == 0 || each > ahead {
		return cut, false
	}
	s.reducers, s.ahead = []int{reducer}, ahead
	if second, most := c.secondReducer(st, self, each); second >= 0 {
		s.reducers, s.ahead = append(s.reducers, second), min(ahead, most)
	}
	st.proposed = [][]int64{slices.Repeat([]int64{each}, len(shares))}
	return rules.Cut{Open: st.Whole(), Bands: make([][]int, len(shares)), Ahead: s.ahead}, true
}

func (c *cluster) mayReduceAhead(site int) bool {
	s := c.network().sites[site]
	return s.Up && !s.Barred && !s.Leaving && s.Compute > 0
}

// reach gives the bytes that every share could send straight to a site within a round trip, and the longest delay on the way.
// That is no more than would be one group anyway, and is 0 if a link is cut.
func (c *cluster) reach(st *stage, to int) (bytes int64, delay time.Duration) {
	bytes = sample.Smallest / int64(max(st.Whole().Len(), 1))
	for _, sh := range st.Shares() {
		switch link := c.network().links[sh.Site][to]; {
		case sh.Site == to:
		case link.Rate == 0 || link.Shaky:
			return 0, 0
		default:
			bytes, delay = min(bytes, max(leastAhead, int64(2*link.Delay.Seconds()*link.Rate)-link.Backlog)), max(delay, link.Delay)
		}
	}
	return bytes, delay
}

// secondReducer picks the site whose word on the output would reach the driver first, or gives -1.
// Every piece then crosses two links, so there is none while large jobs want them.
func (c *cluster) secondReducer(st *stage, self int, each int64) (best int, ahead int64) {
	best = -1
	busy := slices.ContainsFunc(c.sites, func(name piece.Site) bool { return len(c.config.Atlas.Bulletin(name).Loads) > 0 })
	if busy || !st.IsOutput() || st.Whole() == st.Own(self) {
		return best, 0
	}
	soonest := time.Duration(math.MaxInt64)
	for site := range c.sites {
		back := c.network().links[site][self]
		bytes, delay := c.reach(st, site)
		if back.Rate > 0 && c.mayReduceAhead(site) && bytes >= max(each, 1) && delay+back.Delay < soonest {
			best, ahead, soonest = site, bytes, delay+back.Delay
		}
	}
	return best, ahead
}

// commit gives the group its route, in the decision that made the layout.
func (s *shortWay) commit(r *Router, st *stage) {
	if s.reducers == nil {
		return
	}
	g, way := st.groups[0], &route{cover: st.Whole(), alsoAt: s.reducers[1:]}
	for _, to := range s.reducers {
		way.ends = append(way.ends, tile{site: to, cover: st.Whole()})
		for i, sh := range st.Shares() {
			if own := piece.Share(i); sh.Site != to {
				way.hops = append(way.hops, r.network().hop(sh.Site, to, own, st.sizes.apart(g, own)))
			}
		}
	}
	r.committed++
	g.route, g.reducer, g.toward, g.seq, g.committed = way, s.reducers[0], s.reducers[0], r.committed, r.view.Now()
	for _, to := range way.alsoAt {
		g.spread = append(g.spread, r.network().hop(g.reducer, to, 0, st.sizes.part(g)))
	}
	g.Why, s.reducers = "the stage looked too small to be worth a matching", nil
	st.touch(g)
}

// giveUp reports whether the stage has turned out to be large or slow, and must be cut by its samples after all.
// If only some piece is too large for its link, the layout stays, and the group is matched. No site has sent such a piece.
func (s *shortWay) giveUp(r *Router, st *stage) bool {
	var all, largest int64
	for _, sh := range st.Shares() {
		all, largest = all+sh.Bytes, max(largest, sh.Bytes)
	}
	mapped := Unsampled(st.Stage) == 0
	if all > 2*sample.Smallest || !mapped && (r.darkSites(st) != 0 || r.view.Now() > st.FedAt()+shortFor) {
		s.ahead = 0
		return true
	}
	if mapped {
		if largest > s.ahead {
			r.uncommit(st, st.groups[0], "its pieces are larger than the plan expected")
		}
		s.ahead = 0
	}
	return false
}
