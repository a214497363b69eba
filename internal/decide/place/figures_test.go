package place

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var figures = flag.Bool("figures", false, "print the tables of journal/placement.md")

const meshes = 20

// cell prints the median and the worst of a figure over the meshes.
func cell(figure func(seed uint64) float64) {
	var all []float64
	for seed := range uint64(meshes) {
		all = append(all, figure(seed))
	}
	slices.Sort(all)
	fmt.Printf(" | %.2f (%.2f)", all[meshes/2], all[meshes-1])
}

func TestFigures(t *testing.T) {
	if !*figures {
		t.Skip("run with -figures")
	}
	best := map[workload][]float64{}
	for _, w := range workloads {
		for seed := range uint64(meshes) {
			best[w] = append(best[w], mustOptimum(t, freight(w, seed, 7, 700), stretches(w, 7)))
		}
	}
	row := func(name string, groups int, seconds func(Problem) float64) {
		fmt.Print("| ", name)
		for _, w := range workloads {
			cell(func(seed uint64) float64 { return seconds(freight(w, seed, 7, groups)) / best[w][seed] })
		}
		fmt.Println(" |")
	}
	by := func(rule Rule, without Parts) func(Problem) float64 {
		return func(p Problem) float64 { p.Rule, p.Without = rule, without; return Solve(p).Time.Seconds() }
	}
	for _, rule := range rules {
		row(string(rule), 700, by(rule, Parts{}))
	}
	for _, without := range []Parts{{Prices: true}, {Relays: true}, {Merging: true}} {
		row(fmt.Sprintf("without %+v", without), 700, by(Priced, without))
	}
	row("with a rebate", 700, func(p Problem) float64 { p.Rebate = 0.9; return Solve(p).Time.Seconds() })
	for _, groups := range []int{7, 21, 70, 210} {
		row(fmt.Sprint(groups, " groups"), groups, by(Priced, Parts{}))
	}
	row("played out", 700, func(p Problem) float64 { return (&exchange{Problem: p, horizon: 2 * time.Second}).run() })
	for _, horizon := range []time.Duration{1500 * time.Millisecond, 2 * time.Second, 4 * time.Second, 6 * time.Second} {
		fmt.Print("| drift, ", horizon)
		for _, w := range []workload{common, join} {
			cell(func(seed uint64) float64 { return drifting(t, freight(w, seed, 7, 600), horizon) })
		}
		fmt.Println(" |")
	}
	fmt.Print("| three drivers, after 1, 4 and 12 rounds")
	for _, rounds := range []int{1, 4, 12} {
		cell(func(seed uint64) float64 { return drivers(t, seed, 7, rounds) })
	}
	fmt.Print(" |\n| bytes with merging over without")
	cell(func(seed uint64) float64 {
		p := freight(common, seed, 7, 700)
		merged := sent(Solve(p))
		p.Without.Merging = true
		return merged / sent(Solve(p))
	})
	fmt.Println(" |")
}
