package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"braid/internal/lab/tier"
)

var (
	replay = flag.Int64("seed", -1, "play this one seed, and print all that happens")
	first  = flag.Uint64("first", 0, "the first seed")
	seeds  = flag.Uint64("seeds", 1000, "how many seeds to play, and then half as many of each further kind")
)

func TestChaos(t *testing.T) {
	if *replay >= 0 {
		if result := chaos(uint64(*replay), os.Stdout); result.violation != "" {
			t.Error(result.violation)
		}
		return
	}
	var all []uint64
	for i, from := range []uint64{0, firstCramped, firstHasty, firstCrowded, firstTight} {
		for n := range *seeds >> i {
			if all = append(all, from+*first+n); n%3 == 0 && from != firstTight {
				all = append(all, firstForgetful+from+*first+n)
			}
		}
	}
	for n := range *seeds / 8 {
		all = append(all, firstRestarting+*first+n)
	}
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	reached := map[string]int{}
	for range min(runtime.GOMAXPROCS(0), 6) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < uint64(len(all)); i = next.Add(1) - 1 {
				seed := all[i]
				result := chaos(seed, nil)
				mu.Lock()
				for what, count := range result.reached {
					reached[what] += count
				}
				mu.Unlock()
				if result.violation != "" {
					t.Errorf("go test ./internal/sim -run Chaos -seed %d\n%s", seed, result.violation)
				}
			}
		})
	}
	workers.Wait()
	var counts strings.Builder
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		fmt.Fprintf(&counts, "\n| %s | %d |", what, reached[what])
	}
	t.Log(counts.String())
	for _, what := range mustReach() {
		if reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

func mustReach() []string {
	all := []string{
		"a batch was mapped again", "a committed group moved", "a corrupt file was found",
		"a file was copied inside a site", "a surplus copy was deleted", "a part could not go packed", "a job failed for a bad row", "a job failed for its deadline",
		"a job finished while a site was dark", "a job was taken over", "a new driver recalled a layout",
		"a plan changed under way", "a rerun differed, and its stage was laid out again", "a retried job finished",
		"a site had two leads", "a stale driver was refused", "pieces were merged on the way", "a piece was relayed",
		"a whole was taken from the shelf", "a hot key was foreseen",
		"a relay died with a piece under way", "a group moved from a site that stayed dark", "links shared an uplink",
		"a task ran beside the slots", "a map was reused", "a map had been forgotten",
		"aimed at: relay", "aimed at: confirm", "aimed at: publish", "fault: crash a kernel",
		"a stage was laid out before all was mapped", "a new driver found a run left open",
		"a new driver took up a layout with a run left open",
		"a share arrived before another was mapped", "an early layout missed a hot range", "a rerun differed under an early layout", "aimed at: early",
		"a combine read a range of several batches", "aimed at: excerpt", "a spent file was discarded",
		"a restarted node found its work", "a power cut tore a file", "a new driver recalled a layout from the disks",
		"for good: a cut link", "for good: a dead node", "for good: a full disk",
		"short of disk: held back", "short of disk: evicted", "short of disk: blocked", "short of disk: exhausted", "short of disk: too large", "a job failed for its size",
	}
	for _, f := range append(new(trial).faults(), restartFaults()...) {
		all = append(all, "fault: "+f.name)
	}
	return all
}

func TestASeedReplaysExactly(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(35) {
		seed += (seed/20 + seed/30) * firstCramped
		var once, again strings.Builder
		chaos(seed, &once)
		if chaos(seed, &again); once.String() != again.String() {
			t.Errorf("seed %d gave two stories: a decider depends on map order, the clock or chance", seed)
		}
	}
}

// In this seed a broadcast of 89 MB needs minutes to reach one site, and seconds to reach the others.
func TestNoGroupWaitsForABroadcastAtTheSiteThatGetsItLast(t *testing.T) {
	if violation := chaos(5000004509, nil).violation; violation != "" {
		t.Error(violation)
	}
}

// In this seed one site has all of a stage's rows and its broadcast, which needs minutes to reach the others.
func TestASiteThatHasABroadcastReducesWhileItIsOnItsWayToTheOthers(t *testing.T) {
	if violation := chaos(2007100328, nil).violation; violation != "" {
		t.Error(violation)
	}
}

// In this seed a node dies for good during a rewind of its site, and the other two with a split are then to be wiped.
func TestACopyOnANodeThatIsDeadForGoodExcusesNoWipe(t *testing.T) {
	if violation := chaos(15180000045, nil).violation; violation != "" {
		t.Error(violation)
	}
}
