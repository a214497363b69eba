package place

import (
	"math"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"
)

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
	for s := range p.Sites {
		links, balance = append(links, nil), append(balance, nil)
		for _, link := range p.Links[s] {
			links[s], balance[s] = append(links[s], prog.limit(link.Rate, link.Backlog)), append(balance[s], prog.row(0))
		}
	}
	for i := range n * n * n {
		if root, from, to := i/n/n, i/n%n, i%n; from != to {
			c := prog.column()
			links[from][to][c], balance[root][from][c] = 1, 1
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
