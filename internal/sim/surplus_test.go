package sim

import (
	"flag"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/decide/lead"
)

var surplusSeed = flag.Int64("surplus-seed", -1, "play this one seed of TestSurplus, and print all that happens")

// surplus plays a storm at one site whose splits begin with too many copies. Its faults are those that could
// make a deletion unsafe, and strike just as a survivor confirms or a victim deletes. checkTrim is the judge.
func (w *trial) surplus() {
	s := w.addSite("a", 5+w.rng.IntN(5), 1)
	t := &table{name: tableNames[0], version: 1}
	w.tables[t.name] = t
	for range 4 + w.rng.IntN(12) {
		w.drawSplit(t, s)
		for range w.rng.IntN(2 * len(s.nodes)) {
			pick(w.rng, s.nodes).hold(loads, t.splits[len(t.splits)-1].File, true)
		}
	}
	w.start(nil)

	kinds := slices.DeleteFunc(w.faults(), func(f fault) bool {
		return !strings.HasSuffix(f.name, "a node") && !strings.HasSuffix(f.name, "a lead") && !strings.HasSuffix(f.name, "a disk") &&
			f.name != "cut a node off" && f.name != "break a stream"
	})
	w.storm = storm{w: w.world, until: w.between(10*time.Second, time.Minute), left: 5 + w.rng.IntN(30), laggy: w.chance(50), aims: []string{"confirm", "trim", "copy"}}
	for range 2 + w.rng.IntN(4) {
		w.storm.kinds = append(w.storm.kinds, pick(w.rng, kinds))
	}
	for range w.rng.IntN(12) {
		w.after(w.between(0, w.storm.until), func() { w.storm.strike(pick(w.rng, s.nodes)) })
	}
	w.runUntil(math.MaxInt64, func() bool { return w.now > w.storm.until && w.storm.uncured == 0 })
	for _, n := range s.nodes {
		n.scrub()
	}
	if !w.runUntil(w.now+tidyWithin, func() bool { return w.untidy() == "" }) {
		w.violate("disks are not tidied: %s", w.untidy())
	}
}

func TestSurplusCopiesGoAndNoFileFallsBelowItsCopiesByThat(t *testing.T) {
	if *surplusSeed >= 0 {
		w := newTrial(uint64(*surplusSeed), os.Stdout)
		t.Log(w.play(w.surplus))
		return
	}
	reached := map[string]int{}
	for n := range *seeds / 2 {
		w := newTrial(*first+n, nil)
		if violation := w.play(w.surplus); violation != "" {
			t.Errorf("go test ./internal/sim -run SurplusCopies -surplus-seed %d\n%s", *first+n, violation)
		}
		for what, count := range w.reached {
			reached[what] += count
		}
	}
	t.Log(reached)
	for _, what := range []string{"a surplus copy was deleted", "a site had two leads", "aimed at: confirm", "aimed at: trim", "fault: rewind a disk", "a corrupt file was found"} {
		if reached[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed reached %q, so that was not tested", what)
		}
	}
}

func TestALeadThatTrustsItsListOfSurvivorsIsCaught(t *testing.T) {
	const patience = 500
	for seed := range uint64(patience) {
		w := newTrial(seed, nil)
		w.tamper = inTasks(lead.Confirm, func(t *lead.Task) { t.Inputs = nil })
		if violation := w.play(w.surplus); strings.Contains(violation, "as surplus") {
			t.Logf("seed %d: %s", seed, violation)
			return
		}
	}
	t.Errorf("%d seeds showed nothing", patience)
}
