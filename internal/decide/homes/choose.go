package homes

import (
	"bytes"
	"math/bits"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// A Family is what a slice job knows of its series, and of the other side's if that is one of a join.
type Family struct {
	Homes piece.Homes
	// Rows counts those of all its published slices.
	Rows int64
	// Input is the bytes of the series' table at each site. It stands for the sites that have no part in this slice.
	Input map[piece.Site]int64
	// Copies says that its series are tables' copies. Those get a slice for every load, and keys that grow get new ranges with each.
	Copies bool
}

// A Slice is the input of a slice job, as its samples show it.
type Slice struct {
	// Attempt makes small families choose differently from one another.
	Attempt piece.Owner
	Samples []sample.Share
	Sites   []int // of each sample
	// Yield is the bytes of a second copy for each byte of the sites' pieces.
	Yield float64
	// Overlap and Rebate are as in a place.Problem.
	Overlap []place.Presence
	Rebate  float64
}

// Choose returns the family's homes with new ranges wherever much of the slice has none, and reports whether they have changed.
// Homes last for many nights, so the network should have its typical rates, and no other work.
//
// The new ranges reach only from the first sampled key to the last, and the keys on either side stay without homes. So
// keys that begin with a time get new ranges each day, and the ranges of earlier days stay as they are.
func Choose(f Family, s Slice, net Network) (h piece.Homes, changed bool) {
	var rows int64
	for _, share := range s.Samples {
		for _, side := range share {
			rows += side.Rows
		}
	}
	h, among, least := f.Homes, bits.OnesCount64(net.set(net.Names, net.canKeep)), int64(sample.Smallest)
	if settled(h, 0) < 0 || rows > outgrownRows*max(h.Rows, f.Rows) || among >= outgrownSites*h.Among {
		h, least = piece.Homes{Sites: make([][]piece.Site, 1), Rows: rows, Among: among}, 1
	}
	var newest piece.Key
	for r, within := range slices.Backward(sample.Divide(s.Samples, h.Bounds)) {
		if among == 0 || len(h.Sites[r]) > 0 || sample.Bytes(within) < max(least, sample.Bytes(s.Samples)/crowdedShare) {
			continue
		}
		most, size := min(rangesPerSite*among, mostRanges-2), sample.Bytes(within)
		if f.Copies && len(h.Bounds) > 0 {
			most = min(among, most)
		} else if f.Copies {
			size *= copiesFiner
		}
		keys, bounds := sample.Keys(within), sample.Cut(within, min(net.rangesFor(size), most))
		pairs := s.match(sample.Held(within, bounds), most, f.Input, net)
		h, newest = divide(h, r, slices.Concat(keys[:1], bounds, piece.Bounds{beyond(keys)}), pairs), keys[0]
	}
	if newest == nil {
		return f.Homes, false
	}
	if f.Copies {
		return trim(h, newest, mostCopyRanges), true
	}
	return trim(h, newest, mostRanges), true
}

// rangesFor divides so many bytes more finely where links are slow. All of a range's second copies cross the one link between its homes,
// so a few large ranges would keep their links busy long after the others.
func (n Network) rangesFor(size int64) int {
	var rates []float64
	for _, link := range slices.Concat(n.Links...) {
		if link.Rate > 0 {
			rates = append(rates, link.Rate)
		}
	}
	if slices.Sort(rates); len(rates) == 0 {
		return sample.Groups(size)
	}
	return max(sample.Groups(size), int(float64(size)/max(rangeSeconds*rates[len(rates)/2], leastRange)))
}

// beyond is the least key above all of these, which are in order.
func beyond(keys []piece.Key) piece.Key { return append(slices.Clone(keys[len(keys)-1]), 0) }

// match has package place choose two sites for each of some ranges, given each share's bytes of them.
//
// A few ranges are matched as if there were enough of them to use every site, and each draws one of its answers. Otherwise
// all small families would choose the same best pair.
func (s Slice) match(held [][]int64, enough int, input map[piece.Site]int64, net Network) (pairs [][]piece.Site) {
	p, copies := net.lastLoad(), max(1, enough/len(held))
	p.Overlap, p.Rebate, p.Mirrored = s.Overlap, s.Rebate, true
	for _, shares := range held {
		p.Groups = append(p.Groups, slices.Repeat([]place.Group{s.group(shares, input, net)}, copies)...)
	}
	routes := solveInTurn(p).Routes
	for r := range held {
		route := routes[r*copies+int(draw(s.Attempt, r)*float64(copies))%copies]
		var pair []piece.Site
		for _, site := range [...]int{route.Reducer, route.Copy} {
			if site >= 0 {
				pair = append(pair, net.Names[site])
			}
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// solveInTurn finds the placement whose busiest link and busiest processors take the least time together. A night's first jobs wait
// for the links, and those that read their outputs then wait for the homes' processors.
//
// The solver lowers only the longer of the two times, and lets the other rise to meet it. It would give a small site all the keys
// that it can work through while the links are busy, or fill the slowest link for as long as the processors are. So it is asked
// with processors of several speeds, around that at which the least of both times would be equal.
func solveInTurn(p place.Problem) place.Placement {
	best := solveSlowed(p, freeProcessors)
	var work, compute float64
	for site, s := range p.Sites {
		work, compute = work+float64(best.Work[site]), compute+s.Compute
	}
	even := sendingTime(p, best) * compute / max(work, 1)
	for _, slower := range slowdowns {
		if placed := solveSlowed(p, max(even*slower, freeProcessors)); nightlyCost(p, placed) < nightlyCost(p, best) {
			best = placed
		}
	}
	return best
}

// solveSlowed solves a problem as if its processors took so many times as long.
func solveSlowed(p place.Problem, slower float64) place.Placement {
	p.Sites = slices.Clone(p.Sites)
	for i := range p.Sites {
		p.Sites[i].Compute /= slower
	}
	return place.Solve(p)
}

// sendingTime is the seconds that a placement keeps its busiest link busy.
func sendingTime(p place.Problem, placed place.Placement) (seconds float64) {
	for from, loads := range placed.Load {
		for to, load := range loads {
			seconds = max(seconds, float64(load)/max(p.Links[from][to].Rate, 1))
		}
	}
	return seconds
}

// nightlyCost is a placement's time by its bytes. Every load pays for these homes again, so a tenth more bytes must save a tenth of the time.
func nightlyCost(p place.Problem, placed place.Placement) float64 {
	var computing, sent float64
	for site, loads := range placed.Load {
		computing = max(computing, float64(placed.Work[site])/max(p.Sites[site].Compute, 1))
		for _, load := range loads {
			sent += float64(load)
		}
	}
	return (sendingTime(p, placed)/linkShare + computing) * max(sent, 1)
}

// group is one range as later slices are expected to have it. A site that has none of this slice will bring its share of the table.
func (s Slice) group(shares []int64, input map[piece.Site]int64, net Network) place.Group {
	g := place.Group{Held: make([]int64, len(net.Names)), Was: -1}
	var size, from int64
	for i, site := range s.Sites {
		g.Held[site], size, from = shares[i], size+shares[i], from+input[net.Names[site]]
	}
	for site, name := range net.Names {
		if !net.isUp(site) {
			g.Held[site] = 0 // or no site could reduce it
		} else if from > 0 && !slices.Contains(s.Sites, site) {
			g.Held[site] = int64(float64(size) * float64(input[name]) / float64(from))
		}
		g.Out += int64(s.Yield * float64(g.Held[site]))
	}
	return g
}

// divide puts new ranges, which lie between the edges, inside range r. What is left of r on either side has no homes.
func divide(h piece.Homes, r int, edges piece.Bounds, pairs [][]piece.Site) piece.Homes {
	whole, sites := h.Bounds.Range(r), slices.Concat([][]piece.Site{nil}, pairs, [][]piece.Site{nil})
	if bytes.Equal(edges[len(edges)-1], whole.Before) {
		edges, sites = edges[:len(edges)-1], sites[:len(sites)-1]
	}
	if bytes.Equal(edges[0], whole.From) {
		edges, sites = edges[1:], sites[1:]
	}
	h.Bounds, h.Sites = slices.Concat(h.Bounds[:r], edges, h.Bounds[r:]), slices.Concat(h.Sites[:r], sites, h.Sites[r+1:])
	return h
}

// trim forgets ranges at the end that is further from the new ones, which begin at a key, until few enough are left.
func trim(h piece.Homes, newest piece.Key, most int) piece.Homes {
	for len(h.Sites) > most {
		before := h.Bounds.Group(newest)
		after := len(h.Sites) - before - slices.IndexFunc(h.Sites[before:], func(sites []piece.Site) bool { return len(sites) == 0 })
		if last := len(h.Bounds) - 1; before > after {
			h.Bounds, h.Sites = h.Bounds[1:], h.Sites[1:]
			h.Sites[0] = nil
		} else {
			h.Bounds, h.Sites = h.Bounds[:last], h.Sites[:last+1]
			h.Sites[last] = nil
		}
	}
	return h
}
