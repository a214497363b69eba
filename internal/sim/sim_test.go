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
)

var (
	replay = flag.Int64("seed", -1, "play this one seed, and print all that happens")
	first  = flag.Uint64("first", 0, "the first seed")
	seeds  = flag.Uint64("seeds", 1000, "how many seeds to play")
)

func TestChaos(t *testing.T) {
	if *replay >= 0 {
		if result := Chaos(uint64(*replay), os.Stdout); result.Violation != "" {
			t.Error(result.Violation)
		}
		return
	}
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	reached := map[string]int{}
	for range min(runtime.GOMAXPROCS(0), 6) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds; i = next.Add(1) - 1 {
				result := Chaos(*first+i, nil)
				mu.Lock()
				for what, count := range result.Reached {
					reached[what] += count
				}
				mu.Unlock()
				if result.Violation != "" {
					t.Errorf("go test ./internal/sim -run Chaos -seed %d\n%s", *first+i, result.Violation)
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
}
