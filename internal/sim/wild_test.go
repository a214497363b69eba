package sim

import (
	"flag"
	"io"
	"os"
	"testing"
)

var replayWild = flag.Int64("wild-seed", -1, "play this one seed of TestWildDeciders, and print all that happens")

// playWild plays an ordinary trial, storm and all, in which the hints are chosen at random.
func playWild(seed uint64, trace io.Writer) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.wildScheduler = w.newWildScheduler
	w.play(w.chaos)
	return w
}

func TestWildDeciders(t *testing.T) {
	if *replayWild >= 0 {
		if result := playWild(uint64(*replayWild), os.Stdout); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	t.Parallel()
	reached := map[string]int{}
	for n := range *seeds / 5 {
		seed := *first + n + n%3*firstCramped
		result := playWild(seed, nil)
		for what, count := range result.reached {
			reached[what] += count
		}
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run Wild -wild-seed %d\n%s", seed, result.violation)
		}
	}
	mustReach := []string{"a job finished", "a task was paused", "wild: a task was resumed", "wild: a job was evicted", "wild: a job was hindered", "a map was reused"}
	for _, why := range wildRefusals {
		mustReach = append(mustReach, "refused to "+why)
	}
	for _, what := range mustReach {
		if t.Logf("%s: %d", what, reached[what]); reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}
