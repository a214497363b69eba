package place

import (
	"math"
	"math/rand/v2"
	"time"
)

// A workload says how keys are spread over the sites.
type workload string

const (
	common    workload = "common"    // most keys are seen at several sites
	scattered workload = "scattered" // each key at one site, in no order
	regional  workload = "regional"  // 85% of a range lies at one site
	join      workload = "join"      // everything meets, and little comes out
)

var workloads = []workload{common, scattered, regional, join}

// freight draws a gigabyte's exchange between uneven sites, on links of 1 to
// 50 Mbps. Groups differ in size by up to a fifth.
func freight(w workload, seed uint64, sites, groups int) Problem {
	rng := rand.New(rand.NewPCG(seed, 2))
	p := Problem{Rule: Priced, Copy: true, Sites: make([]Site, sites)}
	var share []float64
	for s := range sites {
		share = append(share, []float64{.40, .20, .15, .10, .07, .05, .03}[s%7])
		p.Links = append(p.Links, make([]Link, sites))
		for t := range s {
			link := Link{Rate: 125e3 * math.Pow(50, rng.Float64()), Delay: time.Duration(15+rng.IntN(110)) * time.Millisecond}
			p.Links[s][t], p.Links[t][s] = link, link
		}
	}
	for s := range p.Sites {
		p.Sites[s] = Site{Up: true, Compute: 1e9 * share[s]}
	}
	out := map[workload]float64{scattered: 1, regional: 0.9, join: 0.01}[w]
	if w == common {
		share, out = commonKeys(&p, rng, share)
	}
	for g := range groups {
		size := 1e9 / float64(groups) * (0.9 + 0.2*rng.Float64())
		group := Group{Was: -1, Out: int64(out * size)}
		for s := range sites {
			part := share[s]
			if w == regional {
				part *= 0.15
				if s == g*sites/groups {
					part += 0.85
				}
			}
			group.Held = append(group.Held, int64(part*size))
		}
		p.Groups = append(p.Groups, group)
	}
	return p
}

// commonKeys scatters four rows a key over the sites. It returns each site's
// share of the pieces' bytes, and the output's.
func commonKeys(p *Problem, rng *rand.Rand, rows []float64) (share []float64, out float64) {
	var counts [1 << 7]float64
	var total float64
	share = make([]float64, len(rows))
	for range 4000 {
		var sites uint64
		for s := range rows {
			if rng.Float64() > math.Exp(-4*rows[s]) {
				sites |= 1 << s
				share[s]++
				total++
			}
		}
		if len(rows) > 7 && sites != 0 {
			p.Overlap = append(p.Overlap, Presence{sites, 1})
			out++
		} else {
			counts[sites]++
		}
	}
	for sites, count := range counts {
		if sites != 0 && count > 0 {
			p.Overlap = append(p.Overlap, Presence{uint64(sites), count})
			out += count
		}
	}
	for s := range share {
		share[s] /= total
	}
	return share, out / total
}
