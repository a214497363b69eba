package outbox

import (
	"testing"
	"time"

	"braid/internal/mesh/meshtest"
)

// One loader gets its time while c/1 is down and the clock of c/0 is ahead. The next finds only c/1.
func TestBugM394(t *testing.T) {
	c := meshtest.Start(t, "c/0", "c/1")
	c.Stop("c/1")
	first, earlier := Open(c.Mesh("c/0"), t.TempDir()), time.Now().Add(time.Hour)
	first.Serve(nil)
	first.exchangeTime(t.Context(), earlier)
	c.Stop("c/0")
	second := Open(c.Restart("c/1"), t.TempDir())
	second.Serve(nil)
	if later := second.Now(t.Context()); !later.After(earlier) {
		t.Errorf("the later command gets %v, and the earlier one got %v", later, earlier)
	}
}

// A loader gets its time from c/0, whose clock is ahead, and a job is pinned after that. Then only c/1 is left to say what the time is.
func TestBugM394_Pin(t *testing.T) {
	c := meshtest.Start(t, "c/0", "c/1")
	c.Stop("c/1")
	first, began := Open(c.Mesh("c/0"), t.TempDir()), time.Now().Add(time.Hour)
	first.Serve(nil)
	first.exchangeTime(t.Context(), began)
	pinned := time.Now()
	c.Stop("c/0")
	Open(c.Restart("c/1"), t.TempDir()).Serve(nil)
	since := time.Since(pinned)
	if now, err := TimeAt(t.Context(), c.Mesh("c/1"), "c"); err == nil && now.Add(-since).Before(began) {
		t.Errorf("the pin seems to be from %v, before the load that began at %v", now.Add(-since), began)
	}
}
