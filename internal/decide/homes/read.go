package homes

import (
	"bytes"
	"math/bits"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/place"
)

// A run is consecutive parts of one slice that the same live sites hold.
type run struct {
	piece.Range
	holders uint64
	size    int64
	readers []int // of its parts: a stretch of the answer
}

// A lot is runs of about the same keys, and the sites that hold them all.
type lot struct {
	runs    []*run
	holders uint64
	size    int64
}

// Readers chooses the site that reads each part of some slices, by the links as they are now. It is -1 if no holder is up.
// Parts with the same keys are read at one site if any holds them all, so the slices of all a stage's sides must come in one call.
func Readers(all [][]piece.Part, net Network) (readers [][]int) {
	var runs []*run
	for _, parts := range all {
		sites := slices.Repeat([]int{-1}, len(parts))
		readers, runs = append(readers, sites), append(runs, runsOf(parts, sites, net)...)
	}
	var lots []lot
	for _, alike := range byEdges(runs) {
		lots = append(lots, byHolders(alike, len(net.Names))...)
	}
	p := net.lastLoad()
	for _, l := range lots {
		p.Groups = append(p.Groups, l.group(net))
	}
	for i, route := range place.Solve(p).Routes {
		reader := route.Reducer
		if reader < 0 || lots[i].holders&(1<<reader) == 0 { // no holder can reduce, but one can still read and send
			reader = bits.TrailingZeros64(lots[i].holders)
		}
		for _, r := range lots[i].runs {
			for part := range r.readers {
				r.readers[part] = reader
			}
		}
	}
	return readers
}

// runsOf leaves out the parts that no live site holds.
func runsOf(parts []piece.Part, readers []int, net Network) (runs []*run) {
	first := 0
	for i, part := range parts {
		if i == 0 || !slices.Equal(part.Sites, parts[i-1].Sites) {
			first, runs = i, append(runs, &run{Range: part.Range, holders: net.set(part.Sites, net.isUp)})
		}
		r := runs[len(runs)-1]
		r.Before, r.size, r.readers = part.Range.Before, r.size+part.Size, readers[first:i+1]
	}
	return slices.DeleteFunc(runs, func(r *run) bool { return r.holders == 0 })
}

// byEdges lists together the runs that begin or end at the same key. To overlap is not enough: a slice's last part reaches
// to the end of all keys, though it has none of a later day's if they begin with a time.
func byEdges(runs []*run) (lists [][]*run) {
	begins, ends := map[string]int{}, map[string]int{}
	for _, r := range runs {
		at, known := begins[string(r.From)]
		if other, found := ends[string(r.Before)]; found && (!known || len(r.From) == 0) {
			at, known = other, true
		}
		if !known {
			at, lists = len(lists), append(lists, nil)
		}
		lists[at] = append(lists[at], r)
		if _, taken := begins[string(r.From)]; !taken {
			begins[string(r.From)] = at
		}
		if _, taken := ends[string(r.Before)]; !taken {
			ends[string(r.Before)] = at
		}
	}
	return lists
}

// byHolders makes a lot of the runs at the site that holds the most bytes of them, and so on with the rest.
func byHolders(runs []*run, sites int) (lots []lot) {
	for len(runs) > 0 {
		held := make([]int64, sites)
		for _, r := range runs {
			for site := range held {
				held[site] += int64(r.holders>>site&1) * (r.size + 1)
			}
		}
		most, l := slices.Index(held, slices.Max(held)), lot{holders: ^uint64(0)}
		var rest []*run
		for _, r := range runs {
			if r.holders&(1<<most) == 0 {
				rest = append(rest, r)
			} else {
				l.runs, l.holders, l.size = append(l.runs, r), l.holders&r.holders, l.size+r.size
			}
		}
		runs, lots = rest, append(lots, l)
	}
	return lots
}

// group guesses the last load's rows of a lot's keys. Nothing has been mapped yet, so larger sites are taken to have more of them.
func (l lot) group(net Network) place.Group {
	g := place.Group{Held: make([]int64, len(net.Sites)), Out: l.size / keptPerNew, Was: -1, Reducers: l.holders, Homes: l.holders}
	compute := 1.0
	for _, s := range net.Sites {
		compute += s.Compute
	}
	for site, s := range net.Sites {
		if s.Up {
			g.Held[site] = int64(float64(g.Out) * s.Compute / compute)
		}
	}
	return g
}

// A Read is a part of a slice, and the number of the site that reads it.
type Read struct {
	Part   piece.Part
	Reader int
}

// ReadEdges returns the bounds at which a job that reads slices must cut, so that each group has each slice's rows at one pair of sites.
func ReadEdges(reads []Read) (edges piece.Bounds) {
	for i, r := range reads {
		if from := r.Part.Range.From; i > 0 && len(from) > 0 && (r.Reader != reads[i-1].Reader || !slices.Equal(r.Part.Sites, reads[i-1].Part.Sites)) {
			edges = append(edges, from)
		}
	}
	slices.SortFunc(edges, func(a, b piece.Key) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(edges, func(a, b piece.Key) bool { return bytes.Equal(a, b) })
}

// Kept is what slices have of one group's keys.
type Kept struct {
	// Reader is the site that reads the most of them, and Bytes is how much.
	Reader int
	Bytes  int64
	// Twin is the other site that holds the most of what the reader reads, and Twinned is how much.
	Twin    int
	Twinned int64
}

// Survey returns what is kept of each of the bounds' groups. A part's bytes are taken to lie among the groups that
// it overlaps as all its reader's bytes do, which held gives.
func Survey(reads []Read, bounds piece.Bounds, names []piece.Site, held func(group, site int) int64) []Kept {
	kept, bySite := make([]Kept, len(bounds)+1), make([][]int64, len(bounds)+1)
	for g := range bySite {
		bySite[g] = make([]int64, len(names))
	}
	apportion(reads, bounds, held, func(r Read, g int, size int64) { bySite[g][r.Reader] += size })
	for g, sizes := range bySite {
		// A job may need few of a part's columns or rows. What it makes of them is what would cross a link.
		made := func(site int) int64 { return min(sizes[site], held(g, site)+1) }
		for site := range sizes {
			if made(site) > made(kept[g].Reader) {
				kept[g].Reader = site
			}
		}
		kept[g].Bytes = sizes[kept[g].Reader]
		clear(sizes)
	}
	apportion(reads, bounds, held, func(r Read, g int, size int64) {
		for _, name := range r.Part.Sites {
			if site := slices.Index(names, name); r.Reader == kept[g].Reader && site >= 0 && site != r.Reader {
				bySite[g][site] += size
			}
		}
	})
	for g, sizes := range bySite {
		kept[g].Twin, kept[g].Twinned = takeLargest(sizes)
	}
	return kept
}

// takeLargest returns the place and the value of the largest size, and clears them all.
func takeLargest(sizes []int64) (at int, size int64) {
	defer clear(sizes)
	size = slices.Max(sizes)
	return slices.Index(sizes, size), size
}

// apportion visits each part's bytes in each group that it overlaps.
func apportion(reads []Read, bounds piece.Bounds, held func(group, site int) int64, visit func(r Read, group int, size int64)) {
	for _, r := range reads {
		first, last := bounds.Group(r.Part.Range.From), len(bounds)
		if before := r.Part.Range.Before; len(before) > 0 {
			if last = bounds.Group(before); bytes.Equal(bounds.Range(last).From, before) {
				last--
			}
		}
		var all float64
		for g := first; g <= last; g++ {
			all += float64(held(g, r.Reader) + 1)
		}
		for g := first; g <= last; g++ {
			visit(r, g, int64(float64(r.Part.Size)*float64(held(g, r.Reader)+1)/all))
		}
	}
}
