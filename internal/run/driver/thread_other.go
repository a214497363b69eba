//go:build !linux

package driver

import (
	"syscall"
	"time"
)

// A thread stands for the whole process, since other systems do not readily tell one thread's time to another.
type thread struct{}

func thisThread() thread { return thread{} }

func (thread) used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano())
}
