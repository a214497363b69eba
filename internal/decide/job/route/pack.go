package route

import (
	"slices"

	"braid/internal/base/piece"
)

// packs reports whether a hop of the job's output is worth packing.
func (c *cluster) packs(st *stage, g *group, h hop) bool {
	spared := st.known(g, h.From, h.To) * float64(h.size)
	pays := h.size > packAbove || spared > max(leastSpared, packDelay.Seconds()*h.rate)
	return st.IsOutput() && c.mayPack(st) && pays && !c.network().links[h.From][h.To].Plain && !c.barred.Has(h.To)
}

// rebate is how much of a piece that the second site has need not cross again in the
// packed part. Only a rollup's part says what its pieces say, and then only if no filter has shrunk it.
func (st *stage) rebate() float64 {
	if len(st.Spec().Sides) == 1 && st.sizes.parts.of(100) > 50 {
		return rebateShare
	}
	return 0
}

// delivery is the hop of a group's part from one site to another, once its pieces have made these hops.
func (c *cluster) delivery(st *stage, g *group, hops []hop, from, to int) hop {
	h := c.network().hop(from, to, 0, st.sizes.part(g))
	if h.Packed = c.packs(st, g, h); h.Packed {
		h.Bases = st.basesOf(g, hops, from, to)
	}
	return h
}

// basesOf picks disjoint pieces that two sites will both have after these hops, the widest first.
// It does not matter which route brought them, so a group that is matched again keeps its rebate.
func (st *stage) basesOf(g *group, hops []hop, one, other int) (bases []piece.Cover) {
	if st.rebate() == 0 && st.known(g, one, other) == 0 { // among slices, the pieces of a join find rows to join with too
		return nil
	}
	at := func(site int) []piece.Cover {
		covers := g.covers(site)
		for _, h := range hops {
			if h.From == site || h.To == site {
				covers = append(covers, h.Cover)
			}
		}
		return covers
	}
	here, there := at(one), at(other)
	slices.SortStableFunc(here, func(a, b piece.Cover) int { return b.Len() - a.Len() })
	var known piece.Cover
	for _, cover := range here {
		if cover != 0 && cover&known == 0 && slices.Contains(there, cover) {
			bases, known = append(bases, cover), known|cover
		}
	}
	return bases
}

// unknown is the bytes of a group's part that neither a hop's bases nor the slices at both its ends say anything of.
func (st *stage) unknown(g *group, h hop) int64 {
	var known int64
	for _, base := range h.Bases {
		known += st.sizes.apart(g, base)
	}
	fresh, sent := 1-st.known(g, h.From, h.To), float64(known)/float64(max(st.sizes.apart(g, st.Whole()), 1))
	return int64(float64(st.sizes.part(g)) * (fresh - st.rebate()*min(sent, fresh)))
}

// weigh sets what a hop of a part has yet to carry.
func (st *stage) weigh(g *group, h hop) hop {
	atSender, senderFailed := g.Packed(h.From)
	atReceiver, receiverFailed := g.Packed(h.To)
	switch h.Packed = h.Packed && !senderFailed && !receiverFailed; {
	case !h.Packed:
		h.size = st.sizes.part(g)
	case atReceiver > 0:
		h.size = 0
	case atSender > 0:
		h.size = atSender
	default:
		h.size = st.sizes.packed.of(st.unknown(g, h))
	}
	return h
}
