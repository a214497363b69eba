package place

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func drawPrices(seed uint64, sites int) (prices []float64) {
	for draw := rand.New(rand.NewPCG(seed, 9)); len(prices) < sites; {
		prices = append(prices, 0.02*math.Pow(10, draw.Float64()))
	}
	return prices
}

// leastCost has no relays, since those only add a sender. Each site but the reducer pays for its piece, and the reducer for the copy.
func leastCost(p Problem, prices []float64) (cost float64) {
	for _, g := range p.Groups {
		saved := math.Inf(-1)
		for site, held := range g.Held {
			cost, saved = cost+prices[site]*float64(held), max(saved, prices[site]*float64(held-g.Out))
		}
		cost -= saved
	}
	return cost
}

func TestABudgetTradesTimeForCostUpToItsLimit(t *testing.T) {
	for i, w := range workloads {
		for _, groups := range []int{1, 100} {
			p := freight(w, uint64(i), 7, groups)
			fastest, b := Solve(p), Budget{Prices: drawPrices(uint64(i), 7)}
			cost := b.Cost(fastest)
			for _, b.Within = range []time.Duration{-time.Second, 2 * fastest.Time, 5 * fastest.Time, math.MaxInt64} {
				p.Budget = &b
				got := Solve(p)
				if got.Time > max(b.Within, fastest.Time) || b.Cost(got) > cost {
					t.Errorf("%d %s groups within %v take %v and cost %v, against %v with less time", groups, w, b.Within, got.Time, b.Cost(got), cost)
				}
				cost = b.Cost(got)
			}
			if least := leastCost(p, b.Prices); cost > 1.01*least {
				t.Errorf("%d %s groups cost %v with no deadline, and the least is %v", groups, w, cost, least)
			}
		}
	}
}

func TestEveryAnswerToABudgetCanBeCarriedOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		p := wild(seed)
		p.Rule, p.Budget = Priced, &Budget{Prices: drawPrices(seed, len(p.Sites)), Within: math.MaxInt64}
		p.Budget.Prices[0] = 0
		for g, route := range Solve(p).Routes {
			checkRoute(t, p, p.Groups[g], route)
		}
	}
}
