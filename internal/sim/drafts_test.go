package sim

import (
	"testing"
	"time"

	"braid/internal/lab/tier"
)

// Sites go dark, layouts are replaced and groups are committed while these matchings are being solved.
func TestMatchingsThatAreSolvedBetweenDecisions(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var solved int
	for n := range *seeds / 10 {
		seed := *first + n + n%2*firstCramped
		w := newTrial(seed, nil)
		w.drawLimits(seed)
		w.pace.solve = []time.Duration{30, 300, 1500}[n%3] * time.Millisecond
		if w.play(w.chaos); w.violation != "" {
			t.Errorf("seed %d, with matchings of %v: %s", seed, w.pace.solve, w.violation)
		}
		solved += w.reached["a matching was solved between decisions"]
	}
	if solved == 0 && *seeds >= 10 {
		t.Error("every matching was solved within a decision")
	}
}
