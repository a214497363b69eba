package job

import "slices"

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

// sparse lists the bands of which the share holds far less than of most. They
// are combined first: they are quick, and other sites hold the bulk of those
// groups, which can go nowhere until every piece exists.
func sparse(edges []int, held [][]int64, i int) (bands []int) {
	starts, ends := slices.Concat([]int{0}, edges), slices.Concat(edges, []int{len(held)})
	density := make([]float64, len(starts))
	var typical, total float64 // of the band that a typical byte is in
	for band, from := range starts {
		var size float64
		groups := held[from:ends[band]]
		for _, h := range groups {
			size += float64(h[i])
		}
		density[band] = size / float64(len(groups))
		typical, total = typical+size*density[band], total+size
	}
	for band := range density {
		if 3*density[band]*total < typical {
			bands = append(bands, band)
		}
	}
	return bands
}
