package outbox

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"braid/internal/mesh/meshtest"
	"braid/internal/piece"
)

func TestTheSitesTimeOnlyMovesForward(t *testing.T) {
	w := start(t)
	awaitOnDisk := func(at time.Time) {
		for _, node := range nodesOfC {
			meshtest.Eventually(t, "a restart would find the time", func() bool { return Open(nil, w.folder(node)).clock.latest.Equal(at) })
		}
	}
	ahead := time.Now().Add(time.Hour).UTC() // c/3 gives this while its clock is wrong
	w.boxes["c/3"].exchangeTime(t.Context(), ahead)
	awaitOnDisk(ahead)

	stranger, last := Open(w.Mesh("c/0"), t.TempDir()), time.Time{}
	// A busy machine may make it do without the others' answers.
	meshtest.Eventually(t, "a node that has not heard of that time gives a later one", func() bool {
		last = stranger.Now(t.Context())
		return last.After(ahead)
	})
	awaitOnDisk(last)
}

func TestATimeThatIsFarAheadIsForgotten(t *testing.T) {
	c, now := openClock(filepath.Join(t.TempDir(), "time")), time.Now()
	c.note(now.AddDate(1, 0, 0))
	if latest := c.note(time.Time{}); latest.After(now) {
		t.Errorf("the site's time stays at %v", latest)
	}
}

func TestATimeFromAClockThatWasAheadStillGrowsOld(t *testing.T) {
	path := filepath.Join(t.TempDir(), "time")
	c, given := openClock(path), time.Now().Add(time.Hour).UTC()
	if _, err := c.answer(&given); err != nil {
		t.Fatal(err)
	}
	const passed = 20 * time.Millisecond
	time.Sleep(2 * passed)
	for name, c := range map[string]*clock{"the node": c, "the node after a restart": openClock(path)} {
		if age := c.bound().Sub(given); age < passed {
			t.Errorf("%s takes the time to be only %v old", name, age)
		}
	}
}

func TestANodeThatHasJustStartedAsksTheOthersForTheTime(t *testing.T) {
	w := start(t)
	ahead := time.Now().Add(time.Hour).UTC()
	w.Stop("c/0")
	for _, node := range nodesOfC[1:] {
		w.boxes[node].clock.note(ahead)
	}
	for range 5 { // it may hear from the others at once
		box := Open(w.Restart("c/0"), t.TempDir())
		box.Serve(nil)
		began := time.Now()
		// A busy machine may make it do without the others' answers, but only after it has waited for them.
		if last := box.exchangeTime(t.Context(), time.Time{}); !last.Equal(ahead) && time.Since(began) < clockPatience {
			t.Fatalf("it takes the last time to be %v, but the site has given %v", last, ahead)
		}
	}
}

func TestALoaderDoesNotWaitOutItsPatienceForNodesThatWentDown(t *testing.T) {
	w := start(t)
	silent := nodesOfC[2:]
	w.Block(func(a, b piece.Node) bool { return slices.Contains(silent, a) && a != b })
	box, quick := w.boxes["c/0"], false
	// A busy machine may slow any one try. Once the silent nodes are no timekeepers, a quick one shows nothing.
	meshtest.Eventually(t, "a try is quick, or it is too late for one", func() bool {
		if len(box.timekeepers()) < len(nodesOfC) {
			return true
		}
		began := time.Now()
		box.exchangeTime(t.Context(), time.Time{})
		quick = time.Since(began) < clockPatience
		return quick
	})
	if !quick {
		t.Error("every try waited for the silent nodes, and a loader that is killed meanwhile leaves no sign")
	}
}
