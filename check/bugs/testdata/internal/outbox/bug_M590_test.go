package outbox

import (
	"testing"
	"time"

	"braid/internal/mesh/meshtest"
)

// Nothing is recorded of a loader until it has the time, so one that is killed during this wait leaves no sign.
func TestBugM590(t *testing.T) {
	c := meshtest.New(t, "c/0", "c/1")
	c.Isolate("c/1")
	box := Open(c.Restart("c/0"), t.TempDir())
	box.Serve(nil)
	began := time.Now()
	box.Now(t.Context())
	if took := time.Since(began); took >= clockPatience {
		t.Errorf("a node that started beside a silent one left a loader unrecorded for %v", took)
	}
}
