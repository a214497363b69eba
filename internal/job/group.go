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
	number      int
	held        []order.Holding // by site
	guess, real []int64         // by share: the size of its own piece
	seen        piece.Cover     // shares that have been in some piece
	visited     siteSet         // that have held another site's piece
	dirty       bool
	crumb       bool // small, and kept for the end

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

func (st *stage) touch(g *group) {
	if !g.dirty {
		g.dirty, st.dirty = true, append(st.dirty, g)
	}
}

func (st *stage) touchAll() {
	for _, g := range st.groups {
		st.touch(g)
	}
}

func (st *stage) hold(g *group, site int, h order.Holding) {
	if len(g.spread) == 1 && g.spread[0].from == site && h.Packed > 0 && g.held[site].Packed == 0 {
		st.sizes.packed.add(h.Packed, st.unknown(g, g.spread[0].bases))
	}
	g.held[site] = h
	st.touch(g)
	for _, p := range h.Pieces {
		if g.seen |= p.Cover; p.Cover&^st.own(site) != 0 {
			g.visited |= 1 << site
		}
		if !slices.Contains(st.pieces(site, g), p.Cover) {
			continue
		}
		// A share that is combined at once goes under its own number, which is lower than its head's.
		if share := bits.TrailingZeros64(uint64(p.Cover)); g.real[share] == 0 {
			g.real[share], st.begun = p.Size, st.begun|piece.Share(share)
			st.sizes.pieces.add(p.Size, g.guess[share])
		}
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

// home is the site where the next stage maps a final group.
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

// reconcile brings the groups whose facts have changed up to date.
func (d *Driver) reconcile(st *stage, view func() *network) {
	for i := 0; i < len(st.dirty); i++ { // uncommitting a group adds it again
		g := st.dirty[i]
		g.dirty, st.changed = false, append(st.changed, g)
		wasFinal, wasDone := g.holders != 0, g.done
		d.choosePart(st, g)
		var owes []hop
		if g.holders != 0 || !st.needed {
			g.route = nil
		} else if g.route != nil {
			var sound bool
			if owes, sound = d.unmade(st, g, view()); !sound {
				d.uncommit(st, g, "its way is cut, or a piece was lost")
			} else if len(owes) == 0 && !st.reducing(g) {
				g.gathered, g.route = g.route.cover, nil
			}
		}
		g.spread = d.spread(st, g, view)
		d.owe(g, append(owes, g.spread...))
		g.done = g.holders != 0 && (!st.last || d.keepers(g).count() >= min(2, len(d.sites)))
		if g.holders != 0 { // sites may now leave its pieces unmade until a route needs them
			g.reduced, g.seen = true, st.layout.Whole()
		}
		st.final += count(g.holders != 0) - count(wasFinal)
		st.done += count(g.done) - count(wasDone)
	}
	st.dirty = st.dirty[:0]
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
	find := func() {
		g.holders = 0
		for i, s := range d.sites {
			if p := g.copyAt(i, st.last); p != nil && s.live {
				g.holders |= 1 << i
				g.part = new(*p)
			}
		}
	}
	if find(); g.holders != 0 || !st.needed {
		return
	}
	for i, s := range d.sites {
		if parts := g.held[i].Parts; s.live && len(parts) > 0 {
			if g.part != nil && st.spec.Program != nil && g.part.Sum != parts[0].Sum {
				d.out.Fail = fickle("reducer", s.name)
			}
			if g.part != nil {
				d.resetAfter(st)
			} else {
				st.sizes.parts.add(parts[0].File.Size, st.sizes.merged(g, st.layout.Whole()))
			}
			g.part = new(parts[0])
			find()
			return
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

// order tells sites of any change to their steps for a group.
func (d *Driver) order(st *stage, g *group) {
	standing := st.standing(g)
	if g.ordered == nil && g.route == nil && len(g.owes) == 0 && standing == order.Open {
		return
	}
	steps := make([]order.Steps, len(d.sites))
	if st.reducing(g) {
		steps[g.reducer].Reduce = true
	}
	for _, h := range g.owes {
		s, to := &steps[h.from], d.sites[h.to].name
		if h.cover != 0 {
			s.Sends = append(s.Sends, order.Send{Cover: h.cover, To: to})
			continue
		}
		if h.packed {
			s.Pack, s.Bases, steps[h.to].Unpack = true, h.bases, true
		}
		switch mine, parts := g.copyAt(h.from, st.last), len(g.held[h.from].Parts); {
		case parts == 0, parts == 1 && mine != nil:
			s.PartTo = append(s.PartTo, to)
		case mine != nil:
			s.PartTo, s.Part = append(s.PartTo, to), &mine.File.Hash
		}
	}
	for i := range steps {
		s := &steps[i]
		s.Stage, s.Group, s.Seq, s.Standing = st.spec.ID, g.number, g.seq, standing
		var was order.Steps
		if g.ordered != nil {
			was = g.ordered[i]
		}
		if !sameSteps(was, *s) {
			d.sites[i].orders.Steps = append(d.sites[i].orders.Steps, *s)
		}
	}
	g.ordered = steps
}

// standing leaves a stage of few groups alone, whose files are not worth a message.
func (st *stage) standing(g *group) order.Standing {
	switch {
	case !g.reduced || len(st.groups) <= fewGroups:
		return order.Open
	case g.done && !st.layout.Again:
		return order.Spent
	}
	return order.Reduced
}

func sameSteps(a, b order.Steps) bool {
	return a.Standing == b.Standing && a.Reduce == b.Reduce && a.Pack == b.Pack && a.Unpack == b.Unpack && slices.Equal(a.Bases, b.Bases) &&
		slices.Equal(a.Sends, b.Sends) && slices.Equal(a.PartTo, b.PartTo) &&
		(a.Part == b.Part || a.Part != nil && b.Part != nil && *a.Part == *b.Part)
}
