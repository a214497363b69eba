package sim

import (
	"bytes"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/sample"
)

// A wildRouter knows nothing of sizes, links or samples. It cuts keys anywhere and at any time, and
// sends each group on a random way until it tires of that one and draws another. Among its proposals
// are some that waste work, and some that make no sense. It has no need to be right, only lucky.
type wildRouter struct {
	*trial
	view  *rules.View
	whims map[*rules.Group]*whim
	// stale has groups of layouts that may have been given up since.
	stale []*rules.Group
}

// A whim is a group's way for the time being.
type whim struct {
	rules.Route
	until time.Duration
	draws int
	final bool // the group was when it was drawn
}

// routerRefusals has words from each reason that the rules have to refuse a proposal.
var routerRefusals = []string{
	"cannot go to site number", "cannot be the open ones", "is not above the one before", "it must have one group", "is not one of this input",
	"does not match its shares and groups", "has no such group", "there is no site number", "there is no link", "there is no such file",
}

func (w *trial) newWildRouter(view *rules.View) job.Router {
	return &wildRouter{trial: w, view: view, whims: map[*rules.Group]*whim{}}
}

// site is a live one, unless there is none.
func (r *wildRouter) site() int {
	return pick(r.rng, append(slices.Collect(r.view.Live().All()), 0)[:max(1, r.view.Live().Len())])
}

// siteFor is mostly one that the stage's region allows, or no route would ever be taken.
func (r *wildRouter) siteFor(st *rules.Stage) int {
	if allowed := r.view.Live() &^ st.Barred(); st.Barred() != 0 && allowed != 0 && r.chance(90) {
		return pick(r.rng, slices.Collect(allowed.All()))
	}
	return r.site()
}

// anyNumber may be a dark site's, or nobody's.
func (r *wildRouter) anyNumber() int { return r.rng.IntN(len(r.sites)+3) - 2 }

func (r *wildRouter) someOf(shares piece.Cover) piece.Cover {
	return shares & piece.Cover(r.rng.Uint64())
}

func (r *wildRouter) Home(*rules.Group) int {
	if r.storm.raging() && r.chance(3) {
		return r.anyNumber()
	}
	return r.site()
}

func (r *wildRouter) Cut(st *rules.Stage) (cut rules.Cut, ok bool) {
	if st.IsCut() && r.storm.raging() && r.chance(1) {
		r.reach("wild: a layout was given up")
		return rules.Cut{Abandon: true}, true
	}
	cut.Open = st.Open() & (st.Unmapped() | r.someOf(r.someOf(st.Whole())))
	if !st.IsCut() {
		cut.Bounds = r.bounds(st)
		for range st.Whole().Len() {
			var edges []int
			for g := range cut.Bounds {
				if r.chance(30) {
					edges = append(edges, g+1)
				}
			}
			cut.Bands = append(cut.Bands, edges)
		}
	}
	if r.chance(20) {
		r.spoil(&cut)
	}
	return cut, r.chance(30)
}

// bounds are keys that rows may or may not have.
func (r *wildRouter) bounds(st *rules.Stage) (bounds piece.Bounds) {
	for range pick(r.rng, []int{0, 1, 3, 8}) {
		key := row{key: r.rng.Uint32N(pick(r.rng, []uint32{4, 40, 1100}))}.Key()
		if !st.Spec().Single || r.chance(10) {
			bounds = append(bounds, key)
		}
	}
	slices.SortFunc(bounds, func(a, b piece.Key) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(bounds, func(a, b piece.Key) bool { return bytes.Equal(a, b) })
}

func (r *wildRouter) spoil(cut *rules.Cut) {
	switch r.rng.IntN(6) {
	case 0:
		cut.Open = r.someOf(piece.Whole(len(r.sites)))
	case 1:
		slices.Reverse(cut.Bounds)
	case 2:
		cut.Bounds = append(cut.Bounds, cut.Bounds...)
	case 3:
		cut.Bands = append(cut.Bands, nil)
	case 4:
		cut.Bands = slices.Repeat([][]int{{r.anyNumber(), r.anyNumber()}}, len(cut.Bands))
	case 5:
		cut.Overlaps = []sample.Overlap{{Cover: r.someOf(piece.Whole(len(r.sites))), Bytes: r.rng.Int64N(1e9)}}
	}
}

func (r *wildRouter) Route(changed []*rules.Group, _ bool) (routes []rules.Route) {
	for _, st := range r.view.Stages() {
		for g := range st.Groups() {
			w := r.whims[g]
			if w == nil {
				w = &whim{}
				r.whims[g], r.stale = w, append(r.stale, g)
			}
			if r.now >= w.until || w.final != (g.Holders() != 0) {
				r.draw(w, g)
			} else if !slices.Contains(changed, g) {
				continue
			}
			routes = append(routes, w.unmade())
		}
	}
	if len(r.stale) > 0 && r.storm.raging() && r.chance(30) {
		routes = append(routes, r.nonsense(pick(r.rng, r.stale)))
	}
	return routes
}

// draw sends the group's part, if it has one, to random sites. Otherwise it sends each share's piece to a
// random reducer, straight or through a relay that may merge. It keeps to later draws for longer, for some links are slow.
func (r *wildRouter) draw(w *whim, g *rules.Group) {
	if w.final != (g.Holders() != 0) {
		w.draws = 0
	}
	w.draws, w.final = w.draws+1, g.Holders() != 0
	w.until = r.now + r.between(0, time.Second<<min(w.draws, 6))
	w.Route = rules.Route{Group: g, Reducer: -1, Seq: r.rng.Int64N(100)}
	outlines := len(g.Stage().Spec().Extremes) > 0 && r.chance(50)
	send := func(h rules.Hop) {
		if h.Ask = outlines && h.Cover != 0; h.From != h.To {
			w.Hops = append(w.Hops, h)
		}
	}
	if w.final {
		for to := range (r.view.Live() &^ g.Holders()).All() {
			if g.Stage().PartsBarred().Has(to) && r.chance(90) {
				continue
			}
			from := pick(r.rng, slices.Collect(g.Holders().All()))
			via := rules.SiteSet(1) << (int(w.Seq) % (2 * len(r.sites))) // half are no site
			send(rules.Hop{From: from, To: to, Via: via, Packed: g.Stage().IsOutput() && r.chance(30), Bases: []piece.Cover{g.Stage().Own(to)}})
		}
		if !r.chance(10) { // or else it is reduced once more, and has rival parts
			return
		}
	}
	w.Reducer = r.siteFor(g.Stage())
	relay, merges := r.siteFor(g.Stage()), r.chance(50)
	var merged piece.Cover
	for i, sh := range g.Stage().Shares() {
		switch own := piece.Share(i); {
		case r.chance(60):
			send(rules.Hop{From: sh.Site, To: w.Reducer, Cover: own})
		case merges:
			send(rules.Hop{From: sh.Site, To: relay, Cover: own})
			merged |= own
		default:
			send(rules.Hop{From: sh.Site, To: relay, Cover: own})
			send(rules.Hop{From: relay, To: w.Reducer, Cover: own})
		}
	}
	if merged != 0 {
		send(rules.Hop{From: relay, To: w.Reducer, Cover: merged})
	}
}

// unmade leaves out the hops whose file has arrived, or sites would offer it again for ever.
func (w *whim) unmade() rules.Route {
	route, g := w.Route, w.Group
	route.Hops = slices.DeleteFunc(slices.Clone(w.Hops), func(h rules.Hop) bool {
		for p := range g.Pieces(h.To) {
			if p.Cover == h.Cover {
				return true
			}
		}
		return h.Cover == 0 && g.Holders().Has(h.To)
	})
	return route
}

// nonsense has pieces that overlap or do not exist go between any sites, and may be for a group that is no more.
func (r *wildRouter) nonsense(g *rules.Group) rules.Route {
	route := rules.Route{Group: g, Reducer: r.anyNumber()}
	for range r.rng.IntN(4) {
		h := rules.Hop{From: r.site(), To: r.site(), Cover: r.someOf(g.Stage().Whole()), Packed: r.chance(10), Bases: []piece.Cover{r.someOf(piece.Whole(len(r.sites)))}}
		if r.chance(10) {
			h.To, h.Cover = r.anyNumber(), r.someOf(piece.Whole(len(r.sites)))
		}
		route.Hops = append(route.Hops, h)
	}
	return route
}
