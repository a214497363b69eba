package job

import (
	"slices"

	"braid/internal/piece"
	"braid/internal/sample"
)

// This file says how finely a layout cuts: its keys into groups, and each share's
// groups into the bands that one task combines.

func (d *Driver) bounds(st *stage, samples []sample.Share) piece.Bounds {
	if st.spec.Single {
		return nil
	}
	return sample.Cut(samples, d.groupsFor(st, samples))
}

// groupsFor cuts a long exchange finer than its bytes alone call for. A piece on a
// slow link keeps the later hops of its group waiting, and processors are to spare,
// unless they are few and other jobs want them.
func (d *Driver) groupsFor(st *stage, samples []sample.Share) int {
	const (
		aSecond   = 12   // groups, for each that the slowest share needs to leave
		slotsEach = 3    // for each of those, among rivals
		finest    = 2000 // groups, beyond which only their bytes call for more
	)
	total, seconds := bytesOf(samples), slices.Max(append(d.sendingTimes(st, samples), 0))
	usual := sample.Groups(total)
	if d.readWhole(st) {
		return usual // whatever the links, so that a small table is the same files for every job
	}
	pace := float64(aSecond)
	if !st.alone() {
		pace = min(pace, float64(d.slots())/slotsEach)
	}
	groups := max(usual, min(int(pace*seconds), 3*usual, int(total/sample.Smallest), finest))
	// Every reduce reads the wholes anew. That should not dwarf the reading of its own group.
	if wholes := d.wholeBytes(st); wholes > 0 {
		groups = min(groups, max(int(4*total/wholes), sample.Fewest(total), 4*d.slots()))
	}
	return groups
}

// wholeBytes is the size of the earlier stages that a stage's reduce reads.
func (d *Driver) wholeBytes(st *stage) (size int64) {
	for _, id := range st.spec.Wholes {
		for _, g := range d.stage(id).groups {
			if g.part != nil {
				size += g.part.File.Size
			}
		}
	}
	return size
}

func (d *Driver) slots() (slots int) {
	for _, s := range d.sites {
		slots += d.Atlas.bulletin(s.name).Slots
	}
	return slots
}

// sendingTimes is the seconds that each share would take to leave its site by all links at once.
func (d *Driver) sendingTimes(st *stage, samples []sample.Share) []float64 {
	times := make([]float64, len(samples))
	for i, sh := range st.shares {
		if rate := d.network().rateFrom(sh.site); rate > 0 {
			times[i] = float64(samples[i].Bytes()) / rate
		}
	}
	return times
}

func bytesOf(samples []sample.Share) (total int64) {
	for _, s := range samples {
		total += s.Bytes()
	}
	return total
}

const (
	usualBand = 12 << 20   // bytes for one combine task
	leastBand = 1536 << 10 // below this, more tasks only cost more
)

// bands divides a share's groups among combine tasks, and returns the first group
// of each but the first. Each task makes many groups, or a site would handle a
// file for every batch and every group.
//
// No link has anything to carry until the first tasks end, so the first on each
// slot is small, and they grow from there.
func bands(bytes int64, batches, slots int, held [][]int64, i int) (edges []int) {
	var total int64
	for _, h := range held {
		total += h[i] + 1
	}
	slots = max(slots, 1)
	// Every batch makes a slice for every band, so many batches take larger bands.
	const slice, largest = 32 << 10, 256 << 20
	least := min(batches*slice, largest)
	size := func(band int) float64 {
		return float64(max(least, min(usualBand, leastBand<<min(2*(band/slots), 4))))
	}
	var filled, left float64 = 0, float64(bytes)
	for g, h := range held {
		if filled >= size(len(edges)) && left >= leastBand/2 {
			edges, filled = append(edges, g), 0
		}
		mapped := float64(bytes) * float64(h[i]+1) / float64(total)
		filled, left = filled+mapped, left-mapped
	}
	return edges
}
