package route

import (
	"cmp"

	"braid/internal/base/piece"
	"braid/internal/decide/homes"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// This file applies package homes. A job that makes a slice reduces each group at one of its homes, and copies it to the other.
// A job that reads slices reduces each group where they are read, and copies it to their twin: the other site that has them.
//
// Those are constraints and not prices, because the matching would send a whole part over any idle link to end this one job
// a little sooner (journal/slices-homes.md). Each gives way when its site cannot serve. Pieces still take any route.

// Homing is the router's notes on homes.
type Homing struct {
	*cluster
	family   piece.Homes // of a job that makes a slice
	unstored bool        // it has changed them, and NewHomes has not said so
}

// homed is a group's part of those notes.
type homed struct {
	from     piece.Key  // its first key, if the job makes a slice
	kept     homes.Kept // if the job reads slices
	released bool       // its reader's processors were too far behind, so any site may reduce it
}

func newHoming(c *cluster) Homing {
	if c.config.Family == nil {
		return Homing{cluster: c}
	}
	return Homing{cluster: c, family: c.config.Family.Homes}
}

// Readers proposes the site that reads each part of a stage's slices, as homes.Readers does.
func (h *Homing) Readers(slices [][]piece.Part) [][]int {
	return homes.Readers(slices, h.on(h.newNetwork(0)))
}

// NewHomes returns the homes of the job's family, once after each time that it has changed them. Otherwise it returns nil.
func (h *Homing) NewHomes() *piece.Homes {
	if !h.unstored {
		return nil
	}
	h.unstored = false
	return new(h.family)
}

func (h *Homing) on(n *network) homes.Network {
	return homes.Network{Names: h.sites, Sites: n.sites, Links: n.links}
}

// typical is the network in the long run, with no other work on it.
func (h *Homing) typical() homes.Network {
	n := h.newNetwork(0)
	for from, links := range n.links {
		n.sites[from].Queue, n.sites[from].Backlog, n.sites[from].Toll = 0, 0, 0
		for to, link := range links {
			if link.Rate > 0 {
				links[to] = place.Link{Rate: cmp.Or(h.config.Atlas.TypicalRate(h.sites[from], h.sites[to]), link.Rate), Delay: link.Delay, Shaky: link.Shaky}
			}
		}
	}
	return h.on(n)
}

// choose gives homes to the keys of a slice that have none.
func (h *Homing) choose(st *stage, samples []sample.Share) {
	if h.config.Family == nil {
		return
	}
	sizes := newSizes(sample.Overlaps(st.Spec(), samples), st.Spec())
	slice := homes.Slice{
		Attempt: h.config.Attempt, Samples: samples,
		Yield: packedShare * sizes.shrink(st.Whole()), Overlap: sizes.presences(st.Shares()), Rebate: rebateShare,
	}
	for _, sh := range st.Shares() {
		slice.Sites = append(slice.Sites, sh.Site)
	}
	family := *h.config.Family
	family.Homes = h.family
	if chosen, changed := homes.Choose(family, slice, h.typical()); changed {
		h.family, h.unstored = chosen, true
	}
}

func (h *Homing) reads(st *stage) (reads []homes.Read) {
	for _, slice := range st.Slices() {
		for i, reader := range slice.Readers {
			if reader >= 0 {
				reads = append(reads, homes.Read{Part: slice.Parts[i], Reader: reader})
			}
		}
	}
	return reads
}

// keptBySite is the bytes of slices that each site reads for a stage.
func (h *Homing) keptBySite(st *stage) []int64 {
	sizes := make([]int64, len(h.sites))
	for _, r := range h.reads(st) {
		sizes[r.Reader] += r.Part.Size
	}
	return sizes
}

// edges returns the keys that must be among a stage's bounds.
func (h *Homing) edges(st *stage, samples []sample.Share) piece.Bounds {
	if h.config.Family != nil {
		return homes.Edges(h.family, samples, h.on(h.network()))
	}
	// A filter may leave so little of the slices that it is cheaper to send than to make a group at each pair of homes.
	if edges := homes.ReadEdges(h.reads(st)); sample.Bytes(samples) >= int64(len(edges))*leastPerEdge {
		return edges
	}
	return nil
}

// cut keeps a stage's groups in line with the parts of the slices that it makes or reads.
func (h *Homing) cut(st *stage, samples []sample.Share, edges piece.Bounds, groups int) piece.Bounds {
	if h.config.Family != nil {
		return homes.CutSlice(h.family.Grid, samples, edges, groups)
	}
	var parts [][]piece.Part
	for _, slice := range st.Slices() {
		parts = append(parts, slice.Parts)
	}
	return homes.CutReader(parts, samples, edges, groups)
}

// regrid lets the family's later slices follow this one's bounds, if its grid did not fit.
func (h *Homing) regrid(bounds piece.Bounds) {
	if h.config.Family == nil || h.finer() > 1 {
		return
	}
	if family, changed := homes.Regrid(h.family, bounds); changed {
		h.family, h.unstored = family, true
	}
}

// begin makes notes on a stage's new groups.
func (h *Homing) begin(st *stage) {
	if h.config.Family != nil {
		for i, from := range st.Bounds() {
			st.groups[i+1].from = from
		}
	} else if reads := h.reads(st); len(reads) > 0 {
		held := func(g, site int) int64 { return st.sizes.apart(st.groups[g], st.Own(site)) }
		for g, kept := range homes.Survey(reads, st.Bounds(), h.sites, held) {
			st.groups[g].kept = kept
		}
	}
}

// sendsLittle reports whether slices leave a stage so little to send that all its groups would be committed at once anyway.
func (h *Homing) sendsLittle(st *stage) bool {
	return st.ReadsSlices() && float64(st.sizes.total)*st.sizes.away <= capacityOf(h.config.Atlas).exchange*littleSent.Seconds()
}

// goesStraight reports whether a piece has next to no rows, as most have in a stage that reads slices. A relay would only delay its group.
func (c *cluster) goesStraight(st *stage, o *offer, t tile) bool {
	link := c.network().links[t.site][o.Reducer]
	return st.ReadsSlices() && t.size <= slightPiece && o.awaited == 0 && link.Rate > 0 && !link.Shaky
}

// leastBorn is the share of a group's bytes that a site must have for a colocated stage to reduce it there.
const leastBorn = 0.9

// birthplace has a bit for the site that has nearly all of a group, if one does. The plan has spent a stage on keeping those
// rows off the links, so they are not sent to a site with idler cores.
func (h *Homing) birthplace(st *stage, g *group) uint64 {
	var all, most int64
	var at int
	for site := range h.sites {
		held := st.sizes.apart(g, st.Own(site))
		if all += held; held > most {
			most, at = held, site
		}
	}
	if most == 0 || float64(most) < leastBorn*float64(all) {
		return 0
	}
	return 1 << at
}

// of returns a group's Reducers, Homes and Known, as package place takes them.
func (h *Homing) of(st *stage, g *group) (reducers, both uint64, known float64) {
	switch {
	case h.byRoom || h.config.Rule != place.Priced:
		return 0, 0, 0
	case h.config.Family != nil:
		both = homes.Of(h.family, g.from, h.on(h.network()))
		return both, both, 0
	case st.Spec().Colocated:
		return h.birthplace(st, g), 0, 0
	case st.keptShare(g) < leastKept:
		return 0, 0, 0
	}
	reader, twin := g.kept.Reader, g.kept.Twin
	if !g.released {
		reducers = 1 << reader
	}
	if known = st.known(g, reader, twin); known < leastKept || !h.twinPays(st, g, known) {
		return reducers, 0, 0
	}
	return reducers, 1<<reader | 1<<twin, known
}

// twinPays reports whether a group's part would be packed for its twin, and would not reach it long after a whole copy could
// have reached another site.
func (h *Homing) twinPays(st *stage, g *group, known float64) bool {
	var fastest float64
	for _, link := range h.network().links[g.kept.Reader] {
		fastest = max(fastest, link.Rate)
	}
	toTwin := h.network().hop(g.kept.Reader, g.kept.Twin, 0, st.sizes.part(g))
	return h.packs(st, g, toTwin) && (1-known)*fastest <= twinPatience*toTwin.rate
}

// missesTwin reports whether a part should be packed for its twin after all. Its hop was chosen by the plan's guess of its size,
// which may be far too low. Once the part is on its way at its true size, it is left alone.
func (h *Homing) missesTwin(st *stage, g *group, chosen hop) bool {
	if !st.IsOutput() || chosen.Packed || chosen.From != g.kept.Reader || chosen.size >= st.sizes.part(g) {
		return false
	}
	_, _, known := h.of(st, g)
	return known > 0
}

// keptShare is the share of a group's pieces that its reader makes from slices.
func (st *stage) keptShare(g *group) float64 {
	if g.kept.Bytes == 0 {
		return 0
	}
	return float64(min(g.kept.Bytes, st.sizes.apart(g, st.Own(g.kept.Reader)))) / float64(max(st.sizes.apart(g, st.Whole()), 1))
}

// known is the share of a group's part that is explained by slices which two sites both hold.
func (st *stage) known(g *group, from, to int) float64 {
	if g.kept.Twinned == 0 || uint64(1)<<from|1<<to != 1<<g.kept.Reader|1<<g.kept.Twin {
		return 0
	}
	return min(mostKnown, st.keptShare(g)) * float64(g.kept.Twinned) / float64(g.kept.Bytes)
}
