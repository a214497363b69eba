package route

import (
	"math/bits"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
)

// A group adds estimates, intentions and a history to the facts that package rules has.
type group struct {
	*rules.Group
	dirty bool
	estimates
	homed
	intentions
	History
}

// estimates are what has been learned of a group from the sizes that sites report.
type estimates struct {
	guess, real []int64 // by share: the size of its own piece
	// These say that the stage's sizes have learned from its part, and from its packed part.
	partSeen, packedSeen bool
}

// intentions are where a group is meant to go.
type intentions struct {
	offer  *offer // from the last placement, while uncommitted
	route  *route // once committed
	spread []hop  // the part's way to where it is wanted
	relay  relay
	owes   []hop // those of both that have yet to be made

	reducer   int           // of the latest route for the whole group, or -1
	toward    int           // where the latest route of any sort led, or -1
	gathered  piece.Cover   // by the last route that went early
	deferred  []hop         // the rest of that route's tree, which waits for a dark site
	seq       int64         // its place among the job's groups, from when it was last committed
	committed time.Duration // when that was
}

// A History is kept for those who ask why a group went where it did. Routing does not read it.
type History struct {
	Visited rules.SiteSet // the sites that have held another site's piece
	Why     string
	Moves   []Move
	Detour  *Detour // the latest
}

// A Move is a change of reducer after a group was committed.
type Move struct {
	After time.Duration `cbor:"After"` // since the driver began
	From  piece.Site    `cbor:"From"`
	To    piece.Site    `cbor:"To"`
	Why   string        `cbor:"Why"`
}

// A Detour is a new route to the same reducer.
type Detour struct {
	After time.Duration `cbor:"After"`
	Why   string        `cbor:"Why"`
}

func newGroup(facts *rules.Group, guess []int64) *group {
	return &group{Group: facts, estimates: estimates{guess: guess, real: make([]int64, len(guess))}, intentions: intentions{reducer: -1, toward: -1}}
}

func byNumber(a, b *group) int { return a.Number() - b.Number() }

func (g *group) uncommitted() bool { return g.route == nil && g.Holders() == 0 }

// reducing reports whether the group has a route for all of its pieces.
func (g *group) reducing() bool { return g.route != nil && g.route.cover == g.Stage().Whole() }

// touch has a group followed up at this decision.
func (st *stage) touch(g *group) {
	if !g.dirty {
		g.dirty, st.dirty = true, append(st.dirty, g)
	}
}

// learn takes what it can from the sizes of a group's files.
func (st *stage) learn(g *group, sites int) {
	st.touch(g)
	for site := range sites {
		own := st.Own(site)
		for p := range g.Pieces(site) {
			if p.Cover&^own != 0 {
				g.Visited |= 1 << site
			} else if share := bits.TrailingZeros64(uint64(own)); p.Cover != 0 && g.real[share] == 0 {
				g.real[share], st.early.begun = p.Size, st.early.begun|own
				st.sizes.pieces.add(p.Size, g.guess[share])
			}
		}
	}
	if part, _ := g.Part(); g.Holders() != 0 && !g.partSeen {
		g.partSeen = true
		st.sizes.parts.add(part.File.Size, st.sizes.merged(g, st.Whole()))
	}
	if len(g.spread) == 1 && !g.packedSeen {
		if size, _ := g.Packed(g.spread[0].From); size > 0 {
			g.packedSeen = true
			st.sizes.packed.add(size, st.unknown(g, g.spread[0]))
		}
	}
}

// covers lists the pieces at a site.
func (g *group) covers(site int) (covers []piece.Cover) {
	for p := range g.Pieces(site) {
		covers = append(covers, p.Cover)
	}
	return covers
}

// home is the site that reduced a final group, or else another that has its part.
func (g *group) home() int {
	if g.reducer >= 0 && g.Holders().Has(g.reducer) {
		return g.reducer
	}
	return bits.TrailingZeros64(uint64(g.Holders()))
}

// follow works out which hops the touched groups have yet to make.
func (r *Router) follow(st *stage) {
	slices.SortFunc(st.dirty, byNumber)
	for i := 0; i < len(st.dirty); i++ { // uncommitting a group adds it again
		g := st.dirty[i]
		g.dirty, st.changed = false, append(st.changed, g)
		owes := r.followRoute(st, g)
		g.spread = r.spread(st, g)
		r.owe(g, append(owes, g.relay.apply(r.network(), st, g)...))
	}
	st.dirty = st.dirty[:0]
}

// followRoute returns the hops that a group's route has yet to make, and ends a
// route that has served or that cannot.
func (r *Router) followRoute(st *stage, g *group) []hop {
	if g.route == nil || g.Holders() != 0 || !st.IsNeeded() {
		g.route = nil
		return nil
	}
	owes, sound := r.unmade(st, g)
	if r.network().markOutlines(g, owes); !sound {
		r.uncommit(st, g, "its way is cut, or a piece was lost")
	} else if len(owes) == 0 && !g.reducing() {
		g.gathered, g.route = g.route.cover, nil
	}
	return owes
}

func (g *group) proposal() rules.Route {
	p := rules.Route{Group: g.Group, Reducer: -1, Seq: g.seq}
	if g.reducing() {
		p.Reducer = g.reducer
		for _, site := range g.route.alsoAt {
			p.AlsoAt |= 1 << site
		}
	}
	for _, h := range g.owes {
		if !h.leg {
			p.Hops = append(p.Hops, h.Hop)
		}
	}
	return p
}
