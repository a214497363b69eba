package sim

import (
	"strings"
	"testing"
	"time"

	"braid/internal/decide/lead"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
)

// lopsided plays a job whose first stage's parts fit only at one site of five. That site has one slot and slow links, so placement
// favours the other four, of which a job may give up only two. No size depends on the deciders, so the world stays as it is when they change.
func lopsided(seed uint64, placement string, tamper func(any)) (violation string) {
	w := newTrial(seed, nil)
	w.tamper = tamper
	return w.play(func() {
		roomy := w.addSite("e", 1, 1)
		scans := &table{name: "scans", version: 1}
		w.tables[scans.name] = scans
		for _, name := range []string{"a", "b", "c", "d"} {
			at := w.addSite(name, 1, 4)
			var rows []row
			for range 50 {
				rows = append(rows, row{key: w.rng.Uint32(), value: w.rng.Uint64()})
			}
			w.load(scans, at, w.write(rows, 10e3, 0).File, 5e5)
			at.nodes[0].size = at.nodes[0].disk.used() + 20e6
		}
		roomy.nodes[0].size = 2e9
		w.start(func(a, b *site) (float64, time.Duration) {
			if a == roomy || b == roomy {
				return 100e3, w.between(100*time.Millisecond, 300*time.Millisecond)
			}
			return 10e6, w.between(10*time.Millisecond, 100*time.Millisecond)
		})
		widen := &step{sides: []side{{table: scans.name}}, keys: 1000, rowBytes: 40e3, partBytes: 600e3}
		total := &step{number: 1, sides: []side{{from: 0}}, keys: 3, rowBytes: 500, partBytes: 500}
		p := &program{rethink: -1, scale: 50_000, steps: []*step{widen, total}}
		w.after(3*time.Second, func() { w.submitProgram(p, ledger.Spec{Name: "job", Placement: placement}, pick(w.rng, w.sites)) })
		if !w.runUntil(endWithin, func() bool { return len(w.queries) > 0 && w.allEnded() }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
}

func TestAJobIsPlacedByRoomBeforeItIsSaidNotToFit(t *testing.T) {
	tier.Slow(t)
	hideRoom := func(seen any) {
		if decisions, ok := seen.(*lead.Decisions); ok {
			for _, r := range decisions.Reports {
				if r.Shortage != nil {
					r.Shortage.Room = 20e6
				}
			}
		}
	}
	for seed := range uint64(2) {
		for _, placement := range []string{"priced", "matching"} {
			if violation := lopsided(seed, placement, func(any) {}); violation != "" {
				t.Errorf("seed %d, %s: %s", seed, placement, violation)
			}
			// This shows that nothing but the sites' word on their room has saved the job.
			if violation := lopsided(seed, placement, hideRoom); !strings.Contains(violation, "it does not fit") {
				t.Errorf("seed %d, %s: with the same room reported by every site, the job did not fail for its size: %q", seed, placement, violation)
			}
		}
	}
}
