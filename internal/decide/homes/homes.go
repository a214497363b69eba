// Package homes keeps each range of a series' keys at the same two sites in every slice. A job that reads the
// slices can then reduce each range at one of the two, and send the other only what is new.
//
//	choose.go  choose homes for the keys of a slice that have none
//	homes.go   follow them in a slice job, with a stand-in for a site that cannot serve
//	grid.go    cut all slices of a family, and the jobs that read them, at the same keys
//	read.go    choose where a real job reads each part, and see what its groups then have at home
//
// A real job goes by where the parts lie, and never by the homes on record. So it needs no case for slices whose homes differ.
// All of this is pure, and is a hint: a wrong home costs only bytes. See journal/slices-homes.md and homes-by-cores.md.
package homes

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// A Network is one job's sites and links. A set of sites has a bit for each, by its place in Names.
type Network struct {
	Names []piece.Site
	Sites []place.Site
	Links [][]place.Link
}

// canKeep reports whether a site may be given more of a series. One that is dark, barred, draining or full may not.
func (n Network) canKeep(site int) bool {
	s := n.Sites[site]
	return s.Up && !s.Barred && !s.Leaving && s.Compute > 0
}

func (n Network) isUp(site int) bool { return n.Sites[site].Up }

// set has those of the named sites that pass a test.
func (n Network) set(names []piece.Site, passes func(site int) bool) (sites uint64) {
	for _, name := range names {
		if site := slices.Index(n.Names, name); site >= 0 && passes(site) {
			sites |= 1 << site
		}
	}
	return sites
}

// lastLoad begins the problem of a job that reads slices, for groups of the last load's size. Only that load crosses
// the links, but the processors work through the slices too, and so count as that much slower.
func (n Network) lastLoad() place.Problem {
	p := place.Problem{Rule: place.Priced, Sites: slices.Clone(n.Sites), Links: n.Links, Copy: len(n.Sites) > 1, Packed: true, Loose: 1}
	for i := range p.Sites {
		s := &p.Sites[i]
		s.Compute, s.Backlog, s.Toll = s.Compute/keptPerNew, s.Backlog/keptPerNew, s.Toll*keptPerNew
	}
	return p
}

// Of returns the two sites that should keep a key's rows in a new slice, or none if no homes have been chosen.
//
// A home that cannot serve has a stand-in. That is drawn by a hash and not by the links, so every slice has the same one
// for as long as the home is away, and goes back to the home, which has the older slices, when it returns.
func Of(h piece.Homes, key piece.Key, net Network) (sites uint64) {
	r := settled(h, h.Bounds.Group(key))
	if r < 0 {
		return 0
	}
	sites = net.set(h.Sites[r], net.canKeep)
	for bits.OnesCount64(sites) < 2 {
		best, lowest := -1, math.Inf(1)
		for site, name := range net.Names {
			if sites&(1<<site) != 0 || !net.canKeep(site) {
				continue
			}
			// This is rendezvous hashing, weighted by the sites' processors.
			if score := -math.Log(draw(h.Bounds.Range(r).From, name)) / net.Sites[site].Compute; score < lowest {
				best, lowest = site, score
			}
		}
		if best < 0 {
			break
		}
		sites |= 1 << best
	}
	return sites
}

// settled returns the range whose sites count for range r: itself, or else the nearest before it that has any, or else
// the first that has. It is -1 if none has.
func settled(h piece.Homes, r int) int {
	if len(h.Sites) != len(h.Bounds)+1 {
		return -1
	}
	for ; r >= 0; r-- {
		if len(h.Sites[r]) > 0 {
			return r
		}
	}
	return slices.IndexFunc(h.Sites, func(sites []piece.Site) bool { return len(sites) > 0 })
}

// IsAstray reports whether a part has keys whose homes are not the sites that hold it. Keys without homes may lie anywhere.
func IsAstray(h piece.Homes, part piece.Part) bool {
	for r := h.Bounds.Group(part.Range.From); r < len(h.Sites); r++ {
		if before := part.Range.Before; len(before) > 0 && bytes.Compare(before, h.Bounds.Range(r).From) <= 0 {
			break
		}
		if slices.ContainsFunc(h.Sites[r], func(site piece.Site) bool { return !slices.Contains(part.Sites, site) }) {
			return true
		}
	}
	return false
}

// draw hashes some values to a number above 0, and at most 1.
func draw(values ...any) float64 {
	id := piece.Name(values...)
	return (float64(binary.BigEndian.Uint32(id[:])) + 1) / (1 << 32)
}

// Edges returns the bounds at which a slice job must cut, so that each group has one pair of homes.
//
// It leaves out those that lie well beyond the sampled keys, since each would cost an empty group. Keys that begin with a
// time have many such, from earlier days. A slice that has made new ranges also cuts where they end. Its last part is then
// nearly empty, and a later job does not take it to have the keys of a later hour.
func Edges(h piece.Homes, samples []sample.Share, net Network) (edges piece.Bounds) {
	keys := sample.Keys(samples)
	if len(keys) == 0 {
		return nil
	}
	first, last := h.Bounds.Group(keys[0]), h.Bounds.Group(keys[len(keys)-1])
	margin := 1 + unseenMarks*(last-first+1)/len(keys)
	for r := max(first-margin, 0); r < min(last+margin, len(h.Bounds)); r++ {
		ends := len(edges) > 0 && bytes.Equal(h.Bounds[r], beyond(keys))
		if ends || Of(h, h.Bounds.Range(r).From, net) != Of(h, h.Bounds[r], net) {
			edges = append(edges, h.Bounds[r])
		}
	}
	return edges
}
