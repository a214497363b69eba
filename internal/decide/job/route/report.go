package route

import (
	"math"
	"slices"
	"time"

	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
)

// A Report answers those who explain a job, or judge whether it will end. It is
// always up to date, and gives them no way to change a route.
type Report struct{ of *Router }

// Report returns the router's.
func (r *Router) Report() Report { return Report{r} }

// Network is the sites and links as the router would see them now. A link's Backlog is other jobs' alone.
func (r Report) Network() ([]place.Site, [][]place.Link) {
	net := r.of.newNetwork(0)
	return net.sites, net.links
}

// Unsent is the bytes that the job has committed to each link or plans for it, by sender and receiver.
func (r Report) Unsent() [][]int64 {
	r.of.sync()
	unsent := newMatrix(len(r.of.sites))
	for from, row := range unsent {
		for to := range row {
			row[to] = r.of.owed[from][to]
			for _, st := range r.of.stages {
				row[to] += st.matching.plannedFor(from, to)
			}
		}
	}
	return unsent
}

// IsSending reports whether any bytes are committed to a link.
func (r Report) IsSending() bool {
	r.of.sync()
	return slices.ContainsFunc(r.of.owed, func(row []int64) bool { return slices.Max(row) > 0 })
}

// LongestHop is the time that the largest file under way needs on its link.
func (r Report) LongestHop() time.Duration {
	var seconds float64
	r.anyGroup(func(g *group) bool {
		for _, h := range g.owes {
			if h.rate > 0 && (h.Cover != 0 || g.Holders() != 0) { // a part that has not been made has only a guess for its size
				seconds = max(seconds, float64(h.size)/h.rate)
			}
		}
		return false
	})
	return time.Duration(seconds * float64(time.Second))
}

// Shunned is the sites that are given no groups to reduce.
func (r Report) Shunned() rules.SiteSet { return r.of.shunned }

// HasUsed reports whether a site has been given anything beyond its own input.
func (r Report) HasUsed(site int) bool {
	return r.anyGroup(func(g *group) bool { return g.reducer == site || (g.Visited | g.Holders()).Has(site) })
}

// IsStranded reports whether all is reduced, but some part of the output has no way to a second site.
func (r Report) IsStranded() bool {
	st := r.of.view.Output()
	return st != nil && st.IsFinal() && slices.ContainsFunc(r.of.notes(st).groups, func(g *group) bool {
		return g.Holders().Len() < r.of.view.Copies() && len(g.spread) == 0
	})
}

func (r Report) anyGroup(is func(*group) bool) bool {
	r.of.sync()
	return slices.ContainsFunc(r.of.stages, func(st *stage) bool { return slices.ContainsFunc(st.groups, is) })
}

// Matching gives the time that a stage's latest matching expects it to need, and its first matching, if any.
func (r Report) Matching(st *rules.Stage) (left time.Duration, first *Market) {
	m := r.of.notes(st).matching
	return m.left, m.market
}

// An Account is what the router can say of one group. A site's number is -1 if there is none.
type Account struct {
	History
	Held    []int64 // by site: the bytes of its own piece, as far as they are known
	Reducer int     // once the group is committed
	Offered int     // the reducer in the latest matching, until then
	// Rematched is when it was committed, if that was not to its reducer in the first matching.
	Rematched time.Duration
}

// Account describes a group.
func (r Report) Account(facts *rules.Group) Account {
	st := r.of.notes(facts.Stage())
	g := st.groups[facts.Number()]
	a := Account{History: g.History, Held: make([]int64, len(r.of.sites)), Reducer: g.reducer, Offered: -1}
	for site := range a.Held {
		a.Held[site] = st.sizes.apart(g, st.Own(site))
	}
	switch first := st.matching.market; {
	case g.uncommitted() && g.offer != nil && g.offer.Reducer >= 0:
		a.Offered = g.offer.Reducer
	case g.reducer >= 0 && first != nil && first.Reducers[g.Number()] >= 0 && first.Reducers[g.Number()] != g.reducer:
		a.Rematched = g.committed - r.of.began
	}
	if g.Holders() != 0 {
		a.Reducer = g.home()
	}
	return a
}

// A Market is one matching with all that it went by, so that anyone can check
// that it was stable. Groups that were committed later were matched again.
type Market struct {
	place.Market
	Reducers []int `cbor:"Reducers"` // by group
}

// newMarket leaves without a bid the groups that were not among those matched.
func newMarket(p place.Placement, matched []*group, groups int) *Market {
	m := &Market{Market: *p.Market, Reducers: slices.Repeat([]int{-1}, groups)}
	m.Bids = make([]place.Bid, groups)
	for i, g := range matched {
		m.Bids[g.Number()], m.Reducers[g.Number()] = p.Market.Bids[i], p.Routes[i].Reducer
	}
	// A market rides in the write that publishes. Dropping low bits keeps claims in
	// their order, so it stays stable, and makes it a third of the size.
	for _, bid := range m.Bids {
		for i, claim := range bid.Claims {
			bid.Claims[i] = math.Float64frombits(math.Float64bits(claim) &^ (1<<40 - 1))
		}
	}
	return m
}
