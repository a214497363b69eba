package job

import (
	"slices"

	"braid/internal/piece"
)

const (
	// packAbove is the least part for which two more tasks are quicker than the
	// bytes that they save.
	packAbove = 48 << 10
	// packRate is the link speed, for each task slot at its ends, above which
	// processors are scarcer than the link.
	packRate = 4 << 20
)

// packs reports whether a hop of the job's output is worth packing.
func (d *Driver) packs(st *stage, h hop) bool {
	return st.last && !d.Unpacked && h.size > packAbove && !d.network().links[h.from][h.to].Plain
}

// markPlain finds the links that are too fast for that.
func (n *network) markPlain() {
	for from, links := range n.links {
		for to := range links {
			slots := min(n.sites[from].Compute, n.sites[to].Compute) / slotRate
			links[to].Plain = links[to].Rate >= slots*packRate
		}
	}
}

// rebate is how much of a piece that the second site has need not cross again in the
// packed part. Only a rollup's part says what its pieces say, and then only if no filter has shrunk it.
func (st *stage) rebate() float64 {
	if len(st.spec.Sides) == 1 && st.sizes.parts.of(100) > 50 {
		return 0.9
	}
	return 0
}

// basesOf lists the pieces that a route brings straight from a site to its reducer,
// and those that went that way early.
func (st *stage) basesOf(g *group, hops []hop, from, reducer int) (bases []piece.Cover) {
	if st.rebate() == 0 {
		return nil
	}
	var known piece.Cover
	for _, h := range hops {
		if h.from == from && h.to == reducer {
			bases, known = append(bases, h.cover), known|h.cover
		}
	}
	for _, cover := range g.covers(reducer) {
		if cover&known == 0 && g.gathered.Contains(cover) && slices.Contains(g.covers(from), cover) {
			bases, known = append(bases, cover), known|cover
		}
	}
	return bases
}

// unknown is the bytes of a group's part that the bases say nothing of.
func (st *stage) unknown(g *group, bases []piece.Cover) int64 {
	var all, known int64
	for share := range g.guess {
		all += st.sizes.own(g, share)
		if slices.ContainsFunc(bases, func(c piece.Cover) bool { return c.Contains(piece.Share(share)) }) {
			known += st.sizes.own(g, share)
		}
	}
	return int64(float64(st.sizes.part(g)) * (1 - st.rebate()*float64(known)/float64(max(all, 1))))
}

// weigh sets what a hop of a part has yet to carry.
func (st *stage) weigh(g *group, h hop) hop {
	h.packed = h.packed && !g.held[h.from].Plain && !g.held[h.to].Plain
	switch {
	case !h.packed:
		h.size = st.sizes.part(g)
	case g.held[h.to].Packed > 0:
		h.size = 0
	case g.held[h.from].Packed > 0:
		h.size = g.held[h.from].Packed
	default:
		h.size = st.sizes.packed.of(st.unknown(g, h.bases))
	}
	return h
}
