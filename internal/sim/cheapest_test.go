package sim

import (
	"testing"

	"braid/internal/lab/tier"
)

func TestJobsOnTheCheapestRoutesEndAmongFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for n := range *seeds / 20 {
		seed := *first + n + n%2*firstCramped
		w := newTrial(seed, nil)
		w.drawLimits(seed)
		w.placement = "cheapest"
		if w.play(w.chaos); w.violation != "" {
			t.Errorf("seed %d: %s", seed, w.violation)
		}
	}
}
