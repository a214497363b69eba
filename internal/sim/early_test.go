package sim

import (
	"flag"
	"io"
	"os"
	"testing"
	"time"
)

var missedSeed = flag.Int64("missed-seed", -1, "play this one seed of TestALayoutThatMissed, and print all that happens")

// playMissed plays a hasty trial, storm and all, in which one site is dark at first and has a hot range.
// So layouts are cut without it, and are given up when it returns. TestChaos meets that only a few times.
// The range is much data for the slowest links: 1 fresh seed of 250 overran with its link full (journal/changed-tests.md).
func playMissed(seed uint64, trace io.Writer) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.after(0, func() {
		if len(w.sites) < 3 {
			return
		}
		late := pick(w.rng, w.sites)
		var rows []row
		for key := range uint32(120) {
			rows = append(rows, row{key: 1000 + key, value: w.rng.Uint64()})
		}
		w.load(w.tables[tableNames[0]], late, w.write(rows, 200e3, 0).File, 1e5)
		lighten, cured := raise(&late.dark), raise(&w.storm.uncured)
		w.rewire()
		w.after(w.between(w.storm.until/2, w.storm.until)+3*time.Second, func() {
			lighten()
			cured()
			w.rewire()
		})
	})
	w.play(w.chaos)
	return w
}

func TestALayoutThatMissedAHotRangeIsGivenUpAmongFaults(t *testing.T) {
	if *missedSeed >= 0 {
		t.Log(playMissed(uint64(*missedSeed), os.Stdout).violation)
		return
	}
	t.Parallel()
	const least = 30
	missed := 0
	for n := range *seeds / 16 {
		seed := firstHasty + *first + n
		w := playMissed(seed, nil)
		if missed += w.reached["an early layout missed a hot range"]; w.violation != "" {
			t.Errorf("go test ./internal/sim -run ThatMissed -missed-seed %d\n%s", seed, w.violation)
		}
	}
	if t.Logf("%d layouts were given up", missed); missed < least && *seeds >= 1000 {
		t.Errorf("want at least %d", least)
	}
}
