package route

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

// This file says how finely a layout cuts: its keys into groups, and each share's
// groups into the bands that one task combines.

func (r *Router) bounds(st *stage, samples []sample.Share) piece.Bounds {
	if st.Spec().Single {
		return nil
	}
	groups, edges := r.groupsFor(st, samples), r.Homing.edges(st, samples)
	if r.finer() > 1 {
		return sample.CutAt(samples, edges, max(groups, min(groups*r.finer(), finest)))
	}
	return r.Homing.cut(st, samples, edges, groups)
}

// finer is how many times smaller than usual the groups and bands must be, to fit on nearly full nodes.
func (c *cluster) finer() int { return 1 << (refineBits * c.refinements) }

// groupsFor cuts a long exchange finer than its bytes alone call for. A piece on a
// slow link keeps the later hops of its group waiting, and processors are to spare,
// unless they are few and other jobs want them.
func (r *Router) groupsFor(st *stage, samples []sample.Share) int {
	total, seconds := sample.Bytes(samples), slices.Max(append(r.sendingTimes(st, samples), 0))
	usual := sample.Groups(total)
	if IsBroadcast(st.Stage, r.view.Stages()) {
		return usual // whatever the links, so that a small table is the same files for every job
	}
	if r.config.Family != nil {
		return usual // nobody waits for it, and each part is an entry in the ledger and a file for every later job to read
	}
	crossing := total
	if st.ReadsSlices() && st.IsOutput() {
		crossing = max(0, total-sum(r.Homing.keptBySite(st)))
		usual = min(usual, max(sample.Fewest(total), sample.Groups(crossing), r.groupsAmongSlices(st)))
	}
	pace := float64(groupsPerSecond)
	if r.willAsk(st, samples, seconds) {
		pace = 0 // each hop takes three files and four tasks, whose fixed costs outweigh the shorter waits
	} else if !st.alone() {
		pace = min(pace, float64(r.slots())/slotsPerGroup)
	}
	groups := max(usual, min(int(pace*seconds), timesUsual*usual, int(crossing/sample.Smallest), finest))
	// Every reduce reads the wholes anew. That should not dwarf the reading of its own group.
	if wholes := st.wholeBytes(); wholes > 0 {
		groups = min(groups, max(int(broadcastRatio*total/wholes), sample.Fewest(total), groupsPerSlot*r.slots()))
	}
	return groups
}

// groupsAmongSlices is as many as an output needs for rows that are at their homes. To pack a group's part, and again to unpack it,
// a task decodes each slice's parts that overlap the group. So more groups than a slice has parts multiply that work,
// which pays only while slots are idle (journal/chains.md).
func (c *cluster) groupsAmongSlices(st *stage) int {
	groups := c.slots()
	if !st.alone() {
		groups /= slotsPerGroup
	}
	for _, slice := range st.Slices() {
		groups = max(groups, len(slices.DeleteFunc(slice.Readers, func(site int) bool { return site < 0 })))
	}
	return groups
}

func sum(sizes []int64) (all int64) {
	for _, size := range sizes {
		all += size
	}
	return all
}

// wholeBytes is the size of the earlier stages that a stage's reduce reads.
func (st *stage) wholeBytes() (size int64) {
	for _, earlier := range st.Sources() {
		for g := range earlier.Groups() {
			if part, _ := g.Part(); slices.Contains(st.Spec().Wholes, earlier.Spec().ID) {
				size += part.File.Size
			}
		}
	}
	return size
}

// sendingTimes is the seconds that each share would take to leave its site by all links at once. Its slices stay there.
func (r *Router) sendingTimes(st *stage, samples []sample.Share) []float64 {
	times, kept := make([]float64, len(samples)), r.Homing.keptBySite(st)
	for i, sh := range st.Shares() {
		if rate := r.network().rateFrom(sh.Site); rate > 0 {
			times[i] = float64(max(0, samples[i].Bytes()-kept[sh.Site])) / rate
		}
	}
	return times
}

// bands divides a share's groups among combine tasks, and returns the first group
// of each but the first. Each task makes many groups, or a site would handle a
// file for every batch and every group. Held guides how the share's bytes lie among the groups.
//
// No link has anything to carry until the first tasks end, so the first on each
// slot is small, and they grow from there.
func bands(bytes int64, batches, slots, finer int, held []int64) (edges []int) {
	var total int64
	for _, h := range held {
		total += h + 1
	}
	slots = max(slots, 1)
	// Every band reads some of every batch, so many batches take larger bands. But the last ones are the job's
	// tail, so they stay short and leave no slot without one, as long as that reads no block more than about twice.
	least := max(min(batches*usualExcerpt, largestBand, int(bytes)/slots/bandsPerSlot), batches*leastExcerpt)
	size := func(band int) float64 {
		return float64(max(least, min(usualBand, leastBand<<min(2*(band/slots), 4))) / finer)
	}
	var filled, left float64 = 0, float64(bytes)
	for g, h := range held {
		if filled >= size(len(edges)) && left >= float64(leastBand/2/finer) {
			edges, filled = append(edges, g), 0
		}
		mapped := float64(bytes) * float64(h+1) / float64(total)
		filled, left = filled+mapped, left-mapped
	}
	return edges
}
