package route

import (
	"cmp"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// sizes estimates a stage's pieces and parts from its sample, and corrects
// itself as real ones appear.
type sizes struct {
	overlaps []sample.Overlap
	total    int64 // of all shares' own pieces, by the sample
	// away is the share of those bytes that lie outside their group's largest piece, and so must cross a link.
	away    float64
	shrinks map[piece.Cover]float64
	pieces  ratio // real bytes to the sample's
	parts   ratio // a part's bytes to its merged pieces'
	packed  ratio // a packed part's bytes to those that its bases do not explain
}

// A ratio starts as a guess, which a little evidence outweighs.
type ratio struct{ over, under float64 }

func guessed(r float64) ratio { return ratio{r * guessWeight, guessWeight} }

func (r *ratio) add(over, under int64) {
	r.over, r.under = r.over+float64(over), r.under+float64(under)
}

func (r ratio) of(n int64) int64 { return max(1, int64(float64(n)*r.over/r.under)) }

func newSizes(overlaps []sample.Overlap, spec *piece.Stage) sizes {
	// A rollup's part is about its merged piece. If a filter makes it less, that
	// shows soon; guessing too little would swamp slow links with copies meanwhile.
	yield := spec.Yield
	if IsRollup(spec) {
		yield = max(yield, 1)
	}
	s := sizes{parts: guessed(yield), packed: guessed(packedShare)}
	s.revise(overlaps, nil, nil)
	return s
}

// revise goes by the layout's latest sample from now on.
func (s *sizes) revise(overlaps []sample.Overlap, groups []*group, guesses [][]int64) {
	s.overlaps, s.total = overlaps, sample.Apart(overlaps)
	s.shrinks, s.pieces = map[piece.Cover]float64{}, guessed(1)
	for i, g := range groups {
		g.guess = guesses[i]
		for share, size := range g.real {
			if size > 0 {
				s.pieces.add(size, g.guess[share])
			}
		}
	}
	s.away = shareAway(guesses)
}

// shareAway works out a stage's away, from each group's bytes by share.
func shareAway(guesses [][]int64) float64 {
	var all, largest int64
	for _, guess := range guesses {
		var most int64 // a stage with no input has no shares
		for _, size := range guess {
			all, most = all+size, max(most, size)
		}
		largest += most
	}
	return float64(all-largest+1) / float64(all+1)
}

// apart is the size of these shares' own pieces together: as reported, or else as guessed.
func (s *sizes) apart(g *group, cover piece.Cover) (size int64) {
	for share := range cover.Shares() {
		size += cmp.Or(g.real[share], s.pieces.of(g.guess[share]))
	}
	return size
}

// merged is the size of the group's piece with this cover.
func (s *sizes) merged(g *group, cover piece.Cover) int64 {
	return max(1, int64(float64(s.apart(g, cover))*s.shrink(cover)))
}

// shrink is what merging leaves of these shares' pieces.
func (s *sizes) shrink(cover piece.Cover) float64 {
	shrink, known := s.shrinks[cover]
	if !known {
		apart, together := 1.0, 1.0
		for _, o := range s.overlaps {
			if n := (o.Cover & cover).Len(); n > 0 {
				apart, together = apart+float64(o.Bytes)*float64(n), together+float64(o.Bytes)
			}
		}
		shrink = together / apart
		s.shrinks[cover] = shrink
	}
	return shrink
}

func (s *sizes) part(g *group) int64 {
	if part, _ := g.Part(); part.File.Size > 0 {
		return part.File.Size
	}
	return s.parts.of(s.merged(g, piece.Whole(len(g.guess))))
}

// presences restates the overlaps by site.
func (s *sizes) presences(shares []rules.Share) (presences []place.Presence) {
	for _, o := range s.overlaps {
		p := place.Presence{Share: float64(o.Bytes)}
		for i := range o.Cover.Shares() {
			p.Sites |= 1 << shares[i].Site
		}
		presences = append(presences, p)
	}
	return presences
}
