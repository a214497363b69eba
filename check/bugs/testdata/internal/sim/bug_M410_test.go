package sim

import (
	"strings"
	"testing"
)

// These disks have a fifth less room than the largest job took when it had all that it wanted. A seed's world
// shifts with any change to the deciders, so this plays a range of them, up to the first that fails.
func TestBugM410JobsThatOnlyJustFitAloneAllFinish(t *testing.T) {
	defer func(was float64) { *margin = was }(*margin)
	*margin = 0.8
	for seed := firstTight + uint64(50200); seed < firstTight+51000; seed++ {
		if violation, excused := broken(seed, true); violation != "" && !excused {
			t.Fatalf("go test ./internal/sim -run 'Chaos$' -margin 0.8 -seed %d\n%s", seed, strings.SplitN(violation, ". ", 2)[0])
		}
	}
}

// Shows as: -margin 0\.8 -seed \d+
