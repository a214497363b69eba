package place

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/gauge"
	"braid/internal/decide/order"
	"braid/internal/lab/tier"
)

func stretches(w workload, sites int) int {
	if w == regional {
		return sites
	}
	return 1
}

func mustOptimum(t *testing.T, p Problem, stretches int) float64 {
	t.Helper()
	seconds, err := optimum(p, stretches)
	if err != nil {
		t.Fatalf("solve the linear program: %v", err)
	}
	return seconds
}

// spanOf works out from the routes alone how long the links need, if no relay
// merges.
func spanOf(p Problem, routes []Route) (seconds float64) {
	e := exchange{Problem: p}
	e.Links = cloneLinks(p.Links)
	for g, route := range routes {
		e.eachHop(route, p.Groups[g], func(link *Link, bytes int64) { link.Backlog += bytes })
	}
	for _, links := range e.Links {
		for _, link := range links {
			seconds = max(seconds, float64(link.Backlog)*inverse(link.Rate))
		}
	}
	return seconds
}

func cloneLinks(links [][]Link) (clone [][]Link) {
	for _, row := range links {
		clone = append(clone, slices.Clone(row))
	}
	return clone
}

func sent(p Placement) (bytes float64) {
	for _, load := range slices.Concat(p.Load...) {
		bytes += float64(load)
	}
	return bytes
}

func TestPricedIsNearTheExactOptimum(t *testing.T) {
	t.Parallel()
	for _, w := range workloads {
		for seed := range uint64(4) {
			p := freight(w, seed, 5, 500)
			p.Without.Merging = true
			got, best := Solve(p), mustOptimum(t, p, stretches(w, 5))
			seconds := spanOf(p, got.Routes)
			if seconds > 1.07*best || seconds < 0.98*best || math.Abs(got.Time.Seconds()-seconds) > 0.001*seconds {
				t.Errorf("%s, seed %d: takes %.1f s and says %v; the optimum is %.1f s", w, seed, seconds, got.Time, best)
			}
		}
	}
}

func TestMergingOnTheWayBeatsTheOptimumWithout(t *testing.T) {
	// Two pairs of sites, joined by slow links, and every key at every site.
	p := even(Priced, 200, 1, 1, 1, 1)
	p.Overlap = []Presence{{Sites: 0b1111, Share: 1}}
	for s := range p.Links {
		p.Links[s][s^1].Rate *= 100
	}
	merged := Solve(p)
	p.Without.Merging = true
	if unmerged := Solve(p); merged.Time.Seconds() > 0.55*unmerged.Time.Seconds() {
		t.Errorf("takes %v with merging and %v without; want half", merged.Time, unmerged.Time)
	}
	if merged.Routes[0].Merge == 0 {
		t.Errorf("no site is told to merge in %+v", merged.Routes[0])
	}
}

func TestPiecesThatAskFirstLoadALinkWithTheirOutlinesAndWinners(t *testing.T) {
	// Every key is at both sites, and site 0 must send. Half of a row is a maximum, of which each site wins half.
	p := even(Priced, 10, 1, 1)
	p.Overlap, p.Sites[0].Compute = []Presence{{Sites: 0b11, Share: 1}}, 0
	whole := Solve(p).Load[0][1]
	p.Asking = Asking{Spared: 0.5, Winners: 0.25}
	if asked := Solve(p).Load[0][1]; asked != whole*3/4 {
		t.Errorf("%d bytes are to cross, and %d without asking", asked, whole)
	}
}

func TestSlowComputeLimitsASitesSeats(t *testing.T) {
	p := even(Priced, 100, 10, 1, 1)
	p.Sites[0].Compute = megabyte / 4
	if got := reducedAt(Solve(p), 0); got > 15 {
		t.Errorf("site 0 holds the most, but can reduce only 9 groups in time; it got %d", got)
	}
}

func TestACopyOverAPlainLinkIsNotTakenForPacked(t *testing.T) {
	// Site 0 must send its piece or the copy. Packed, the copy is the smaller; plain, the piece.
	p := even(Priced, 100, 9, 1, 1)
	p.Copy, p.Packed, p.Loose = true, true, 2
	for g := range p.Groups {
		p.Groups[g].Out = 11 * megabyte / 2
	}
	packed := reducedAt(Solve(p), 0)
	for to := range p.Links[0] {
		p.Links[0][to].Plain = true
	}
	if plain := reducedAt(Solve(p), 0); packed < 80 || plain > 20 {
		t.Errorf("site 0 reduces %d groups if it packs their copies, and %d if not", packed, plain)
	}
}

func TestNoBytesAreSentForNothing(t *testing.T) {
	p := even(Priced, 100, 1, 1, 1, 1, 1)
	for s := range 4 {
		p.Links[4][s].Rate /= 50
		p.Links[s][4].Rate /= 50
	}
	if got := sent(Solve(p)) / megabyte; got > 405 {
		t.Errorf("sent %.0f MB where 400 MB over direct links is as quick", got)
	}
}

func TestASwampedLinkDoesNotSpoilTheRest(t *testing.T) {
	for seed := range uint64(4) {
		p := freight(scattered, seed, 5, 500)
		p.Links[1][2].Backlog = 1e12
		got := Solve(p)
		p.Links[1][2] = Link{Rate: 1}
		if best := mustOptimum(t, p, 1); got.Load[1][2] > 0 || got.Time.Seconds() > 1.07*best {
			t.Errorf("seed %d: takes %v, with %d bytes on the swamped link; %.1f s is possible", seed, got.Time, got.Load[1][2], best)
		}
	}
}

// drivers lets three jobs take turns at answering each other's load. It returns
// their time over the optimum for all together.
func drivers(t *testing.T, seed uint64, sites, rounds int) float64 {
	jobs := []Problem{freight(common, seed, sites, 200), freight(scattered, seed, sites, 200), freight(join, seed, sites, 200)}
	joint := Problem{Sites: jobs[0].Sites, Links: jobs[0].Links, Groups: slices.Concat(jobs[0].Groups, jobs[1].Groups, jobs[2].Groups)}
	best := mustOptimum(t, joint, len(jobs))
	loads := make([][][]int64, len(jobs))
	book := func(load [][]int64, sign int64) {
		for from := range load {
			for to, bytes := range load[from] {
				joint.Links[from][to].Backlog += sign * bytes
			}
		}
	}
	for turn := range rounds * len(jobs) {
		j := turn % len(jobs)
		book(loads[j], -1)
		jobs[j].Links, jobs[j].Overlap = joint.Links, nil
		got := Solve(jobs[j])
		keep(jobs[j], got)
		loads[j] = got.Load
		book(loads[j], 1)
	}
	return spanOf(joint, nil) / best
}

func TestDriversSettleNearTheJointOptimum(t *testing.T) {
	t.Parallel()
	var ratios []float64
	for seed := range uint64(10) {
		ratios = append(ratios, drivers(t, seed, 5, 12))
	}
	// Where two jobs must trade links, they close the gap only slowly.
	if slices.Sort(ratios); ratios[7] > 1.03 || ratios[8] > 1.1 || ratios[9] > 1.2 {
		t.Errorf("three drivers take %.2f times the optimum", ratios)
	}
}

// keep makes a placement the incumbent, and counts the groups that it moves.
func keep(p Problem, got Placement) (moved int) {
	for g, route := range got.Routes {
		if was := p.Groups[g].Was; was >= 0 && was != route.Reducer {
			moved++
		}
		p.Groups[g].Was = route.Reducer
	}
	return moved
}

// answers saves solving a problem twice. Solve is deterministic, and a link that
// flaps soon poses the same two problems in turn, if no group moves.
type answers map[string]Placement

func (a answers) solve(p Problem) Placement {
	problem := fmt.Sprint(p)
	if _, known := a[problem]; !known {
		a[problem] = Solve(p)
	}
	return a[problem]
}

// flaps returns the share of groups that move each time a link's rate falls by
// a factor or comes back. A forgetful driver names no incumbents.
func flaps(seed uint64, factor float64, forgetful bool) float64 {
	const groups, warm, counted = 300, 4, 8
	p, known, moved := freight(join, seed, 7, groups), answers{}, 0
	for flap := range warm + counted {
		p.Links[0][1].Rate *= []float64{1 / factor, factor}[flap%2]
		asked := p
		if forgetful {
			asked.Groups = freight(join, seed, 7, groups).Groups
		}
		if count := keep(p, known.solve(asked)); flap >= warm {
			moved += count
		}
	}
	return float64(moved) / counted / groups
}

func TestAFlappingLinkMovesFewGroups(t *testing.T) {
	t.Parallel()
	const seeds = 4
	var sticky, forgetful float64
	for seed := range uint64(seeds) {
		sticky += flaps(seed, 2, false) / seeds
		forgetful += flaps(seed, 2, true) / seeds
	}
	if sticky > 0.06 || sticky > forgetful/3 {
		t.Errorf("a flap moves %.1f%% of the groups, and %.1f%% with no switching cost", 100*sticky, 100*forgetful)
	}
}

// gauged returns the most groups that move at any one change of a link, as a
// driver sees it: through a gauge. The link takes the given shares of its rate in turn.
func gauged(known answers, seed uint64, w workload, shares ...float64) (most int) {
	const warm, counted = 4, 8
	p, rate := freight(w, seed, 7, 300), 0.0
	g := gauge.Gauge{}
	for flap := range warm + counted {
		link, now := &p.Links[0][1], time.Duration(flap)*3*time.Second
		rate = cmp.Or(rate, link.Rate)
		share := shares[flap%len(shares)]
		g.Read(now, "a", map[piece.Site]order.Link{"b": {Rate: int64(rate * share), Down: share == 0}})
		if link.Rate, link.Shaky = g.Rate(now, "a", "b"); share == 0 {
			link.Rate = 0
		}
		if moved := keep(p, known.solve(p)); flap >= warm {
			most = max(most, moved)
		}
	}
	return most
}

func TestAFlappingLinkMovesNoGroups(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for _, w := range []workload{common, join} {
				known := answers{}
				for _, low := range []float64{0.5, 0.2, 0} {
					if moved := gauged(known, seed, w, 1, low); moved > 0 {
						t.Errorf("%s, seed %d: a link that flaps to %g of its rate moves %d of 300 groups", w, seed, low, moved)
					}
				}
			}
		})
	}
}

func TestEveryStretchOfTheOrderIsLikeTheWhole(t *testing.T) {
	for _, w := range workloads {
		p := freight(w, 1, 7, 700)
		p.Without.Merging = true
		got := Solve(p)
		for stretch := range slices.Chunk(got.Order, 140) {
			part, routes := Problem{Sites: p.Sites, Links: p.Links}, []Route{}
			for _, g := range stretch {
				part.Groups, routes = append(part.Groups, p.Groups[g]), append(routes, got.Routes[g])
			}
			if share := spanOf(part, routes) / got.Time.Seconds(); share > 0.28 {
				t.Errorf("%s: a fifth of the groups takes %.0f%% of the time", w, 100*share)
			}
		}
	}
}

// drift makes the best third of the links fall to a fifth, and the worst third
// grow fourfold.
func drift(links [][]Link) {
	var rates []float64
	for _, link := range slices.Concat(links...) {
		if link.Rate > 0 {
			rates = append(rates, link.Rate)
		}
	}
	slices.Sort(rates)
	for from := range links {
		for to := range links {
			if link := &links[from][to]; link.Rate >= rates[len(rates)*2/3] {
				link.Rate /= 5
			} else if link.Rate < rates[len(rates)/3] {
				link.Rate *= 4
			}
		}
	}
}

// drifting plays an exchange whose links drift after 10 s. It returns the time
// over the optimum with foresight.
func drifting(t *testing.T, p Problem, horizon time.Duration) float64 {
	const at = 10
	foreseen := p
	foreseen.Links = cloneLinks(p.Links)
	drift(foreseen.Links)
	for from := range p.Links {
		for to, link := range foreseen.Links[from] {
			foreseen.Links[from][to].Backlog = int64((link.Rate - p.Links[from][to].Rate) * at)
		}
	}
	best := mustOptimum(t, foreseen, 1)
	e := exchange{Problem: p, horizon: horizon, each: func(second int) {
		if second == at {
			drift(p.Links)
		}
	}}
	return e.run() / best
}

func TestAnExchangeFollowsDrift(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(3) {
		if ratio := drifting(t, freight(common, seed, 5, 600), 2*time.Second); ratio > 1.2 {
			t.Errorf("seed %d: takes %.2f times the optimum", seed, ratio)
		}
	}
}

func BenchmarkSolve(b *testing.B) {
	for _, size := range [][2]int{{7, 1}, {7, 600}, {30, 600}, {8, 100_000}} {
		for _, w := range []workload{common, regional} {
			b.Run(fmt.Sprintf("sites=%d/groups=%d/%s", size[0], size[1], w), func(b *testing.B) {
				p := freight(w, 1, size[0], size[1])
				p.Packed, p.Rebate = true, 0.9
				for b.Loop() {
					Solve(p)
				}
			})
		}
	}
}
