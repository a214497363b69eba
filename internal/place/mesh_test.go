package place

import (
	"math"
	"math/rand/v2"
	"time"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"
)

// A workload says how keys are spread over the sites.
type workload string

const (
	common    workload = "common"    // most keys are seen at several sites
	scattered workload = "scattered" // each key at one site, in no order
	regional  workload = "regional"  // 85% of a range lies at one site
	join      workload = "join"      // everything meets, and little comes out
	uplink    workload = "uplink"    // as common, and each site's links share an uplink
)

var workloads = []workload{common, scattered, regional, join, uplink}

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
		for _, link := range p.Links[s] {
			if w == uplink {
				p.Sites[s].Out += link.Rate / 2
				p.Sites[s].In += link.Rate / 2
			}
		}
	}
	out := map[workload]float64{scattered: 1, regional: 0.9, join: 0.01}[w]
	if w == common || w == uplink {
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

// A program is a linear program under construction. Column 0 is to be least.
type program struct {
	rows    []map[int]float64
	rhs     []float64
	columns int
}

func (p *program) column() int { p.columns++; return p.columns - 1 }

func (p *program) row(rhs float64) map[int]float64 {
	p.rows, p.rhs = append(p.rows, map[int]float64{}), append(p.rhs, rhs)
	return p.rows[len(p.rows)-1]
}

// limit adds a row that keeps a load, in gigabytes, within column 0's time.
func (p *program) limit(rate float64, backlog int64) map[int]float64 {
	if rate == 0 {
		return map[int]float64{}
	}
	row := p.row(-float64(backlog) / 1e9)
	row[0], row[p.column()] = -rate/1e7, 1
	return row
}

// optimum is the exact least time, in seconds, if groups were a fluid and relays
// did not merge. It leaves out compute, and takes the groups of each of so many
// equal stretches to be alike.
func optimum(p Problem, stretches int) (float64, error) {
	n, prog := len(p.Sites), &program{columns: 1}
	var links, balance [][]map[int]float64 // balance: by reducer and site; the reducer's own is for copies
	var outs, ins []map[int]float64
	for s, site := range p.Sites {
		outs, ins = append(outs, prog.limit(site.Out, 0)), append(ins, prog.limit(site.In, 0))
		links, balance = append(links, nil), append(balance, nil)
		for _, link := range p.Links[s] {
			links[s], balance[s] = append(links[s], prog.limit(link.Rate, link.Backlog)), append(balance[s], prog.row(0))
		}
	}
	for i := range n * n * n {
		if root, from, to := i/n/n, i/n%n, i%n; from != to {
			c := prog.column()
			links[from][to][c], outs[from][c], ins[to][c], balance[root][from][c] = 1, 1, 1, 1
			if from != root && to != root {
				balance[root][to][c] = -1
			}
		}
	}
	for stretch := range stretches {
		all := prog.row(1)
		for root := range n {
			c := prog.column()
			all[c] = 1
			for g, group := range p.Groups {
				for s, bytes := range group.Held {
					if s == root {
						bytes = group.Out
					}
					if g*stretches/len(p.Groups) == stretch {
						balance[root][s][c] -= float64(bytes) / 1e9
					}
				}
			}
		}
	}
	return prog.solve()
}

func (p *program) solve() (float64, error) {
	a, cost := mat.NewDense(len(p.rows), p.columns, nil), make([]float64, p.columns)
	cost[0] = 100
	for r, row := range p.rows {
		for c, value := range row {
			a.Set(r, c, value)
		}
		p.rhs[r] += 1e-8 * (1 + math.Sin(float64(r))/2) // gonum's simplex cycles on ties
	}
	least, _, err := lp.Simplex(cost, a, p.rhs, 1e-9, nil)
	return least, err
}
