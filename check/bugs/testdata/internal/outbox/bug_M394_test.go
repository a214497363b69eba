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
