package proctree

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// stopThreads signals each thread of a process. A user's command is traced, and so a signal halts only the thread that takes it
// until the tracer passes it on. That tracer is the parent, which has just been stopped. One SIGCONT undoes all these signals.
func stopThreads(pid int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Tgkill(pid, id, syscall.SIGSTOP) // it fails only for a thread that has ended
		}
	}
}
