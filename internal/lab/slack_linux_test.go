package lab_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"braid/internal/lab/labtest"
)

// The monitor is among a process's first threads, so the slack must be set before Go's runtime starts.
func TestEveryThreadOfANodeHasTimerSlack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 1))
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", c.Nodes("")[0].PID()))
	c.Must(err)
	for _, thread := range threads {
		switch slack, err := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns"); {
		case errors.Is(err, os.ErrPermission):
			t.Skip("reading another process's slack takes CAP_SYS_NICE")
		case err == nil && string(slack) != "1000000\n": // any other error is of a thread that has ended
			t.Errorf("thread %s has a slack of %q ns", thread.Name(), slack)
		}
	}
}
