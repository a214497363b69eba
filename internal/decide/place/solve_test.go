package place

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

var rules = []Rule{Priced, Matching, Single, Hash}

const megabyte = 1 << 20

// even is a cluster of like sites on like links, with groups that all hold the
// given megabytes.
func even(rule Rule, groups int, held ...int64) Problem {
	p := Problem{Rule: rule}
	for range held {
		p.Sites = append(p.Sites, Site{Up: true, Compute: 1000 * megabyte})
		p.Links = append(p.Links, slices.Repeat([]Link{{Rate: megabyte}}, len(held)))
	}
	for range groups {
		g := Group{Was: -1, Out: megabyte}
		for _, size := range held {
			g.Held = append(g.Held, size*megabyte)
		}
		p.Groups = append(p.Groups, g)
	}
	return p
}

// wild draws a problem with everything that can be odd about one.
func wild(seed uint64) Problem {
	rng := rand.New(rand.NewPCG(seed, 1))
	size := func(limit float64) float64 { return math.Exp(rng.Float64() * math.Log(limit)) }
	often := func(percent int, value float64) float64 {
		if rng.IntN(100) < percent {
			return value
		}
		return 0
	}
	n, working := 1+rng.IntN(8), []int{100, 90, 40}[rng.IntN(3)]
	p := Problem{Rule: rules[rng.IntN(2)*rng.IntN(4)], Copy: rng.IntN(3) > 0, Home: rng.IntN(n)}
	p.Without = Parts{rng.IntN(8) == 0, rng.IntN(8) == 0, rng.IntN(8) == 0}
	for range n {
		p.Sites = append(p.Sites, Site{Up: rng.IntN(15) > 0, Compute: often(95, 1e5*size(1e4))})
		var links []Link
		for range n {
			links = append(links, Link{Rate: often(working, 1e3*size(1e5)), Backlog: int64(often(30, size(1e11))), Delay: time.Duration(size(3e8))})
		}
		p.Links = append(p.Links, links)
		p.Overlap = append(p.Overlap, Presence{rng.Uint64N(1 << n), rng.Float64()})
	}
	for range int(size(100)) - rng.IntN(2) {
		g := Group{Held: make([]int64, n), Out: int64(often(90, size(1e8))), Was: rng.IntN(n+1) - 1}
		for s := range g.Held {
			g.Held[s] = int64(often(70, size(1e8)))
		}
		p.Groups = append(p.Groups, g)
	}
	return p
}

func works(p Problem, from, to int) bool {
	return from != to && p.Sites[from].Up && p.Sites[to].Up && p.Links[from][to].Rate > 0
}

func reaches(p Problem, from, to int, seen map[int]bool) bool {
	seen[from] = true
	for next := range p.Sites {
		if !seen[next] && works(p, from, next) {
			reaches(p, next, to, seen)
		}
	}
	return seen[to] && p.Sites[to].Up
}

func couldReduce(p Problem, g Group, site int) bool {
	for s, bytes := range g.Held {
		if bytes > 0 && !reaches(p, s, site, map[int]bool{}) {
			return false
		}
	}
	return p.Sites[site].Up
}

func checkRoute(t *testing.T, p Problem, g Group, r Route) {
	t.Helper()
	if r.Reducer < 0 {
		for s := range p.Sites {
			if couldReduce(p, g, s) {
				t.Errorf("no reducer, though site %d would do", s)
			}
		}
		return
	}
	if !couldReduce(p, g, r.Reducer) || r.Next[r.Reducer] != -1 || r.Why == "" {
		t.Errorf("bad reducer in %+v", r)
	}
	for s, bytes := range g.Held {
		for at, hops := s, 0; bytes > 0 && at != r.Reducer; at, hops = r.Next[at], hops+1 {
			if r.Next[at] < 0 || !works(p, at, r.Next[at]) || hops > len(p.Sites) {
				t.Fatalf("site %d has no way to the reducer in %+v", s, r)
			}
			if (p.Rule != Priced || p.Without.Relays) && r.Next[at] != r.Reducer && works(p, at, r.Reducer) {
				t.Errorf("site %d shuns its direct link in %+v", at, r)
			}
		}
	}
	canCopy := false
	for s := range p.Sites {
		canCopy = canCopy || works(p, r.Reducer, s)
	}
	if (p.Copy && canCopy) != (r.Copy >= 0 && works(p, r.Reducer, r.Copy)) {
		t.Errorf("bad copy in %+v", r)
	}
	if r.Merge != 0 && (p.Rule != Priced || p.Without.Merging) {
		t.Errorf("merges on the way in %+v", r)
	}
}

func TestEveryAnswerCanBeCarriedOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		p := wild(seed)
		got := Solve(p)
		for g, route := range got.Routes {
			checkRoute(t, p, p.Groups[g], route)
		}
		order := slices.Compact(slices.Sorted(slices.Values(got.Order)))
		if len(order) != len(p.Groups) || len(got.Order) != len(p.Groups) || got.Time < 0 {
			t.Errorf("order %v, time %v", got.Order, got.Time)
		}
		if _, err := json.Marshal(got); err != nil {
			t.Errorf("explain could not print it: %v", err)
		}
		if seed%10 == 0 && !reflect.DeepEqual(got, Solve(wild(seed))) {
			t.Errorf("two answers differ")
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

// blockingPair searches the slow way for a group and a site that would both
// rather have each other.
func blockingPair(p Placement) (group, site int, found bool) {
	for g, bid := range p.Market.Bids {
		for _, s := range bid.Wishes {
			if s == p.Routes[g].Reducer {
				break
			}
			free := p.Market.Seats[bid.Kind][s]
			for h, rival := range p.Market.Bids {
				if p.Routes[h].Reducer == s && rival.Kind == bid.Kind && rival.Claims[s] >= bid.Claims[s] {
					free--
				}
			}
			if free > 0 {
				return g, s, true
			}
		}
	}
	return 0, 0, false
}

func TestMatchingsAreStable(t *testing.T) {
	t.Parallel()
	contested := 0
	for seed := range uint64(600) {
		p := wild(1000 + seed)
		p.Rule = rules[seed%2]
		got := Solve(p)
		if g, s, found := blockingPair(got); found {
			t.Fatalf("seed %d: group %d and site %d block the matching", seed, g, s)
		}
		taken := map[[2]int]int{}
		for g, bid := range got.Market.Bids {
			if s := got.Routes[g].Reducer; s >= 0 {
				if taken[[2]int{bid.Kind, s}]++; taken[[2]int{bid.Kind, s}] > got.Market.Seats[bid.Kind][s] {
					t.Fatalf("seed %d: site %d is over its seats", seed, s)
				}
				if bid.Wishes[0] != s {
					contested++
				}
			}
		}
	}
	if contested < 100 {
		t.Errorf("only %d groups were ever turned away, so stability was hardly tested", contested)
	}
}

func reducedAt(p Placement, site int) (groups int) {
	for _, r := range p.Routes {
		if r.Reducer == site {
			groups++
		}
	}
	return groups
}

func TestEachWeightAloneChangesThePlacement(t *testing.T) {
	favours := map[string]func(p *Problem, site int){
		"compute": func(p *Problem, site int) { p.Sites[site].Compute *= 8 },
		"links": func(p *Problem, site int) {
			for s := range p.Sites {
				p.Links[s][site].Rate *= 8
			}
		},
		"bytes held": func(p *Problem, site int) {
			for _, g := range p.Groups {
				g.Held[site] *= 8
			}
		},
	}
	for _, rule := range []Rule{Matching, Priced} {
		for weight, favour := range favours {
			for site := range 3 {
				p := even(rule, 7, 1, 1, 1)
				for s := range p.Sites {
					p.Sites[s].Compute = megabyte
				}
				favour(&p, site)
				got := Solve(p)
				if mine := reducedAt(got, site); mine < 3 || mine < reducedAt(got, (site+1)%3) || mine < reducedAt(got, (site+2)%3) {
					t.Errorf("%s: site %d has the best %s, but only %d of 7 groups", rule, site, weight, mine)
				}
			}
		}
	}
}

func TestALeavingSiteKeepsNoOutputUnlessItMust(t *testing.T) {
	for _, rule := range rules {
		for _, groups := range []int{1, 100} {
			for sites := 2; sites <= 4; sites++ {
				p := freight(common, 1, sites, groups)
				p.Rule, p.Rebate, p.Sites[0].Leaving = rule, 0.9, true // it holds the most
				for _, r := range Solve(p).Routes {
					if r.Reducer == 0 || (r.Copy == 0) != (sites == 2) {
						t.Fatalf("%s, %d groups on %d sites: %+v", rule, groups, sites, r)
					}
				}
			}
		}
	}
}

func TestSingleCountsTheSecondCopy(t *testing.T) {
	p := even(Single, 20, 1, 1, 1)
	p.Links[1][0].Rate, p.Links[2][0].Rate = 2*megabyte, 2*megabyte
	p.Links[0][1].Rate, p.Links[0][2].Rate = megabyte/2, megabyte/8
	if got := Solve(p); reducedAt(got, 0) != 20 {
		t.Errorf("without a copy, site 0 has the best links in, but got %d groups", reducedAt(got, 0))
	}
	p.Copy = true
	for g := range p.Groups {
		p.Groups[g].Out *= 4
	}
	if got := Solve(p); reducedAt(got, 1) != 20 {
		t.Errorf("with a copy, site 1 is best, but got %d groups", reducedAt(got, 1))
	}
}

func TestHashDealsByCompute(t *testing.T) {
	p := even(Hash, 100, 1, 1, 1)
	p.Sites[0].Compute, p.Sites[1].Compute, p.Sites[2].Compute = 6e6, 3e6, 1e6
	got := Solve(p)
	if counts := []int{reducedAt(got, 0), reducedAt(got, 1), reducedAt(got, 2)}; !slices.Equal(counts, []int{60, 30, 10}) {
		t.Errorf("dealt %v", counts)
	}
}

func TestHashKeepsALoneGroupOffSlowLinks(t *testing.T) {
	p := even(Hash, 1, 30, 30, 30)
	p.Sites[0].Compute *= 2
	p.Links[1][0].Rate /= 10
	if got := Solve(p); got.Routes[0].Reducer == 0 {
		t.Errorf("it went to the largest site, which takes %v", got.Time)
	}
}

func TestAnEmptyLoneGroupAvoidsASiteThatCannotReduce(t *testing.T) {
	p := even(Priced, 1, 0, 0)
	p.Home, p.Copy, p.Sites[1].Compute = 1, false, 0
	p.Links[0][1].Delay, p.Links[1][0].Delay = time.Second/10, time.Second/10
	if got := Solve(p).Routes[0].Reducer; got != 0 {
		t.Errorf("it went to site %d", got)
	}
}

func TestYardsticksKeepTheirReducersWhileTheyAreUp(t *testing.T) {
	for _, rule := range []Rule{Single, Hash} {
		p := even(rule, 10, 1, 1, 0)
		p.Links[0][2].Rate /= 100
		for g := range p.Groups {
			p.Groups[g].Was = 2
		}
		if kept := reducedAt(Solve(p), 2); kept != 10 {
			t.Errorf("%s kept %d of 10 groups", rule, kept)
		}
		p.Sites[2].Up = false
		if got := Solve(p); reducedAt(got, 0)+reducedAt(got, 1) != 10 {
			t.Errorf("%s left groups at a dark site", rule)
		}
	}
}

func TestLoneGroupGoesForLatency(t *testing.T) {
	p := even(Priced, 1, 0, 0, 0)
	p.Groups[0] = Group{Held: []int64{100, 100, 100}, Out: 100, Was: -1}
	for from := range p.Links {
		for to := range p.Links {
			p.Links[from][to].Delay = 100 * time.Millisecond
		}
	}
	for p.Home = range p.Sites {
		if got := Solve(p).Routes[0].Reducer; got != p.Home {
			t.Errorf("a tiny group went to site %d, not to the driver's site %d", got, p.Home)
		}
	}
	p.Groups[0].Held = []int64{100 * megabyte, megabyte, 0}
	p.Links[1][0].Rate /= 100
	if got := Solve(p).Routes[0]; got.Reducer != 0 || got.Next[1] != 2 {
		t.Errorf("want site 1 to go round its slow link to site 0, got %+v", got)
	}
}
