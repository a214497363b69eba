package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/lab/tier"
)

var replayWild = flag.Int64("wild-seed", -1, "play this one seed of TestWildDeciders, and print all that happens")

// firstWildRouter begins, among the seeds of each kind, those in which the router is wild as well as the scheduler.
const firstWildRouter = firstCramped / 2

// playWild plays an ordinary trial, storm and all, in which the hints are chosen at random.
func playWild(seed uint64, trace io.Writer) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.wildScheduler = w.newWildScheduler
	if seed%firstCramped >= firstWildRouter {
		w.wildRouter, w.luck = w.newWildRouter, time.Hour
	}
	w.play(w.chaos)
	return w
}

func TestWildDeciders(t *testing.T) {
	tier.Slow(t)
	if *replayWild >= 0 {
		if result := playWild(uint64(*replayWild), os.Stdout); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	t.Parallel()
	reached := map[string]int{}
	var all []uint64
	for n := range *seeds / 5 {
		all = append(all, *first+n+n%3*firstCramped)
	}
	for _, seed := range all[:len(all)/2] {
		all = append(all, seed+firstWildRouter)
	}
	for _, seed := range all {
		result := playWild(seed, nil)
		for what, count := range result.reached {
			if at := slices.IndexFunc(routerRefusals, func(words string) bool { return strings.Contains(what, words) }); at >= 0 {
				what = routerRefusals[at]
			}
			if reached[what] += count; result.wildRouter != nil {
				reached["with a wild router, "+what] += count
			}
		}
		if result.violation != "" {
			t.Errorf("go test ./internal/sim -run Wild -wild-seed %d\n%s", seed, result.violation)
		}
	}
	mustReach := []string{"a job finished", "a task was paused", "wild: a task was resumed", "wild: a job was evicted", "wild: a job was hindered", "a map was reused"}
	for _, why := range wildRefusals {
		mustReach = append(mustReach, "refused to "+why)
	}
	for _, what := range append(routerRefusals, "a job finished", "wild: a layout was given up", "pieces were merged on the way", "a piece was relayed",
		"a share arrived before another was mapped", "a rerun differed, and its stage was laid out again", "a new driver recalled a layout") {
		mustReach = append(mustReach, "with a wild router, "+what)
	}
	for _, what := range mustReach {
		if t.Logf("%s: %d", what, reached[what]); reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}
