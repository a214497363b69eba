package lead

// This file is the shape of the way from a share's batches to one piece for each group:
//
//	batch -map-> Mapped -cut-> one Slice a band -combine-> one Piece a group
//
// A small share with one band needs no cut. In a large one, a slice for every
// batch and band would be billions of files. So a cut reads a sheaf of batches,
// and writes at most Fan slices, each for a span of bands. If that is not fine
// enough, another round of cuts reads more batches and fewer bands. Every task
// handles about one band's bytes, and two rounds make 2·K·√K files for K bands.

// A round is the files that one pass over a share writes: one for each sheaf
// and span. The map is round 0, with a sheaf for each batch and one span.
type round struct {
	width, span int // batches in a sheaf, and bands in a span
	sheaves     []sheaf
	// These are by span, then sheaf, so that one task's inputs lie together.
	files []*Product
	held  []bool // the file was found, and nothing has happened to it since
	// asked marks the round's tasks that the present plan has looked at.
	asked []bool
}

// newRounds depends only on what every lead of the site is told alike.
func newRounds(batches []*batch, bands, fan int) (rounds []*round) {
	add := func(width, span, parents int) {
		r := &round{width: width, span: span, sheaves: make([]sheaf, ceil(len(batches), width))}
		r.files = make([]*Product, len(r.sheaves)*ceil(bands, span))
		r.held, r.asked = make([]bool, len(r.files)), make([]bool, len(r.sheaves)*parents)
		for i, b := range batches {
			if r.sheaves[i/width].unmapped++; b.output != nil {
				r.replace(i, nil, b.output)
			}
		}
		rounds = append(rounds, r)
	}
	cuts, ways := 1, 1
	for power(fan, cuts) < bands {
		cuts++
	}
	for power(ways, cuts) < bands {
		ways++
	}
	add(1, power(ways, cuts), 1)
	width := max(1, len(batches)/max(bands, fan/2))
	for n := 1; n <= cuts && (bands > 1 || width > 1); n++ {
		add(width*power(ways, n-1), power(ways, cuts-n), ceil(bands, rounds[n-1].span))
	}
	return rounds
}

func ceil(n, by int) int { return (n + by - 1) / by }

func power(base, n int) int {
	if n == 0 {
		return 1
	}
	return base * power(base, n-1)
}

func (r *round) replace(batch int, was, now *Product) {
	r.sheaves[batch/r.width].replace(was, now)
	if was != nil && was.Sum != now.Sum {
		clear(r.held)
	}
}

// groupsOfSlice returns the groups whose keys a slice has: from lo, and before hi.
func (st *Stage) groupsOfSlice(slice Label) (lo, hi int) {
	span := st.rounds[slice.Round].span
	lo, _ = st.band(slice.Group * span)
	_, hi = st.band(min((slice.Group+1)*span, len(st.made)) - 1)
	return lo, hi
}

// doubt has a slice looked up again.
func (st *Stage) doubt(slice Label) {
	if slice.Round > 0 && slice.Round < len(st.rounds) && slice.Batch >= 0 && slice.Batch < len(st.batches) {
		r := st.rounds[slice.Round]
		if at := slice.Group*len(r.sheaves) + slice.Batch; at >= 0 && at < len(r.held) {
			r.held[at] = false
		}
	}
}
