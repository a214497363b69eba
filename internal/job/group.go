package job

import (
	"math/bits"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// A group is one range of a stage's keys. What sites hold of it is the truth;
// everything else here is worked out from that.
type group struct {
	number               int
	held                 []order.Holding // by site
	guess, real          []int64         // by share: the size of its own piece
	seen                 piece.Cover     // shares that have been in some piece
	visited              siteSet         // that have held another site's piece
	dirty, unsettled     bool
	partSeen, packedSeen bool // the stage's sizes have learned from these

	// part is the run of the group's output that the job goes by. It is kept even
	// while no site has it, since later stages may have read it.
	part    *order.HeldPart
	holders siteSet // live ones
	done    bool
	reduced bool // it has had holders

	offer   *offer // from the last placement, while uncommitted
	route   *route // once committed
	spread  []hop  // the part's way to where it is wanted
	owes    []hop  // those of both that have yet to be made
	ordered []order.Steps

	reducer   int           // of the latest route for the whole group, or -1
	toward    int           // where the latest route of any sort led, or -1
	gathered  piece.Cover   // by the last route that went early
	seq       int64         // its place among the job's groups, from when it was first committed
	committed time.Duration // when that was
	why       string
	moves     []Move
	detour    *Detour
}

// A siteSet has a bit for each site.
type siteSet uint64

func (s siteSet) has(site int) bool { return s&(1<<site) != 0 }
func (s siteSet) count() int        { return bits.OnesCount64(uint64(s)) }

func newGroup(number, sites int, guess []int64) *group {
	return &group{number: number, held: make([]order.Holding, sites), guess: guess, real: make([]int64, len(guess)), reducer: -1, toward: -1}
}

func (g *group) uncommitted() bool { return g.route == nil && g.holders == 0 }

// touch has a group reconciled at this decision.
func (st *stage) touch(g *group) {
	if !g.dirty {
		g.dirty, st.dirty = true, append(st.dirty, g)
	}
}

// unsettle has a group's facts worked out again.
func (st *stage) unsettle(g *group) {
	if !g.unsettled {
		g.unsettled, st.unsettled = true, append(st.unsettled, g)
	}
}

func (st *stage) touchAll() {
	for _, g := range st.groups {
		st.unsettle(g)
	}
}

// hold takes all that a site has of a group.
func (st *stage) hold(g *group, site int, h order.Holding) {
	g.held[site], g.seen = h, g.seen|h.Cover(st.layout.Whole())
	st.unsettle(g)
}

// learn takes what it can from the sizes of a group's files.
func (st *stage) learn(g *group) {
	st.touch(g)
	for site, h := range g.held {
		for _, p := range h.Pieces {
			if p.Cover&^st.own(site) != 0 {
				g.visited |= 1 << site
			} else if share := st.shareAt(site); p.Cover != 0 && g.real[share] == 0 {
				g.real[share], st.early.begun = p.Size, st.early.begun|piece.Share(share)
				st.sizes.pieces.add(p.Size, g.guess[share])
			}
		}
	}
	if g.holders != 0 && !g.partSeen {
		g.partSeen = true
		st.sizes.parts.add(g.part.File.Size, st.sizes.merged(g, st.layout.Whole()))
	}
	if len(g.spread) == 1 && !g.packedSeen && g.held[g.spread[0].from].Packed > 0 {
		g.packedSeen = true
		st.sizes.packed.add(g.held[g.spread[0].from].Packed, st.unknown(g, g.spread[0].bases))
	}
}

// covers lists the pieces at a site.
func (g *group) covers(site int) []piece.Cover {
	covers := make([]piece.Cover, len(g.held[site].Pieces))
	for i, p := range g.held[site].Pieces {
		covers[i] = p.Cover
	}
	return covers
}

// home is the site that reduced a final group, or else another that has its part.
func (g *group) home() int {
	if g.reducer >= 0 && g.holders.has(g.reducer) {
		return g.reducer
	}
	return bits.TrailingZeros64(uint64(g.holders))
}

// copyAt finds the group's chosen part at a site. Copies of the job's output
// must be the very same file (rule 3); a later stage only needs the same rows.
func (g *group) copyAt(site int, last bool) *order.HeldPart {
	for i, p := range g.held[site].Parts {
		if g.part != nil && p.Sum == g.part.Sum && (!last || p.File == g.part.File) {
			return &g.held[site].Parts[i]
		}
	}
	return nil
}

func byNumber(a, b *group) int { return a.number - b.number }

// settleGroups brings the facts of the groups that have news up to date.
func (d *Driver) settleGroups(st *stage) {
	slices.SortFunc(st.unsettled, byNumber)
	for _, g := range st.unsettled {
		wasFinal, wasDone := g.holders != 0, g.done
		d.choosePart(st, g)
		g.done = g.holders != 0 && (!st.last || d.keepers(g).count() >= d.copies())
		g.reduced, g.unsettled = g.reduced || g.holders != 0, false
		st.final += count(g.holders != 0) - count(wasFinal)
		st.done += count(g.done) - count(wasDone)
	}
	st.news, st.unsettled = append(st.news, st.unsettled...), st.unsettled[:0]
}

// reconcile works out which hops the touched groups have yet to make.
func (d *Driver) reconcile(st *stage) {
	slices.SortFunc(st.dirty, byNumber)
	for i := 0; i < len(st.dirty); i++ { // uncommitting a group adds it again
		g := st.dirty[i]
		g.dirty, st.changed = false, append(st.changed, g)
		owes := d.followRoute(st, g)
		g.spread = d.spread(st, g)
		d.owe(g, append(owes, g.spread...))
	}
	st.dirty = st.dirty[:0]
}

// followRoute returns the hops that a group's route has yet to make, and ends a
// route that has served or that cannot.
func (d *Driver) followRoute(st *stage, g *group) []hop {
	if g.route == nil || g.holders != 0 || !st.needed {
		g.route = nil
		return nil
	}
	owes, sound := d.unmade(st, g)
	if !sound {
		d.uncommit(st, g, "its way is cut, or a piece was lost")
	} else if len(owes) == 0 && !st.reducing(g) {
		g.gathered, g.route = g.route.cover, nil
	}
	return owes
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// choosePart finds who holds the group's part. If nobody does, and a rival run
// exists, the job goes by that one and redoes whatever read the other (rule 4).
func (d *Driver) choosePart(st *stage, g *group) {
	d.findHolders(st, g)
	if g.holders != 0 || !st.needed {
		return
	}
	for i, s := range d.sites {
		if !s.live || len(g.held[i].Parts) == 0 {
			continue
		}
		found := g.held[i].Parts[0]
		if g.part != nil {
			d.resetAfter(st)
			if st.spec.Program != nil && g.part.Sum != found.Sum {
				d.out.Fail = fickle("reducer", s.name)
			}
		}
		g.part = &found
		d.findHolders(st, g)
		return
	}
}

func (d *Driver) findHolders(st *stage, g *group) {
	g.holders = 0
	for i, s := range d.sites {
		if p := g.copyAt(i, st.last); p != nil && s.live {
			g.holders |= 1 << i
			g.part = new(*p)
		}
	}
}

// keepers are the live sites that have the job's output for this group safely.
func (d *Driver) keepers(g *group) (sites siteSet) {
	for i := range d.sites {
		if g.holders.has(i) && g.copyAt(i, true).Kept {
			sites |= 1 << i
		}
	}
	return sites
}
