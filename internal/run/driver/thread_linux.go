package driver

import (
	"time"

	"golang.org/x/sys/unix"
)

// A thread is the id of one of this process's.
type thread int32

func thisThread() thread { return thread(unix.Gettid()) }

// used is the thread's processor time, or 0 if it has ended.
func (t thread) used() time.Duration {
	// Linux names a thread's clock by the complement of its id, and flags that say "one thread" and "scheduled time".
	const perThread, scheduled = 4, 2
	var spent unix.Timespec
	_ = unix.ClockGettime(^int32(t)<<3|perThread|scheduled, &spent)
	return time.Duration(spent.Nano())
}
