package proctree

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// WithTimerSlack calls start, whose new process may then have each of its sleeps last so much longer.
func WithTimerSlack(slack time.Duration, start func() error) error {
	// The slack is a thread's, and a process takes it from the thread that made it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if before, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) == nil {
		defer unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(before), 0, 0, 0)
	}
	return start()
}
