// Package proctree stops, continues and weighs a process together with its descendants.
//
// A process group would not do, since a user's command has a group of its own and may
// make more. So it follows /proc, and where there is none it sees only the process itself.
package proctree

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Stop stops a process and the users' commands that it has started. It misses one that is being born, so call it again now and then.
//
// It does so on purpose. A command dies with its parent only once it has asked Linux for that, which it must do
// again after its change of user. If it were stopped before either, and its parent were killed, it would stay for ever.
func Stop(pid int) { stop(pid, isBorn) }

// stop takes parents first. A stopped parent cannot reap its children, so their ids cannot
// pass to strangers between being listed and being signalled.
func stop(pid int, includes func(child int) bool) {
	if syscall.Kill(pid, syscall.SIGSTOP) != nil {
		return
	}
	stopThreads(pid)
	for _, child := range Children(pid) {
		if includes(child) {
			stop(child, func(int) bool { return true })
		}
	}
}

// isBorn reports whether a command has confined itself, after which its first process becomes bash, and stays one (package confine).
func isBorn(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(name) == "bash\n"
}

// Continue undoes Stop. Parents go last, for the same reason that they were first.
func Continue(pid int) {
	for _, child := range Children(pid) {
		Continue(child)
	}
	_ = syscall.Kill(pid, syscall.SIGCONT) // it fails only for a process that has ended
}

// KillChildren kills the children of a process that has been stopped, and so reaps none meanwhile, or that is about to end.
// A user's command dies with its parent, but only once it has asked to, and it may have been stopped before that.
func KillChildren(pid int) {
	for _, child := range Children(pid) {
		_ = syscall.Kill(child, syscall.SIGKILL) // a command is the first of its namespace, and takes all with it
	}
}

// Lowest is enough steps to reach the lowest CPU priority from any other.
const Lowest = 39

// Yield puts a process's CPU priority so many steps of nice below this one's, for good: only root
// could raise it again. Threads and processes that it starts later inherit that.
func Yield(pid, steps int) {
	own, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return
	}
	nice := min(20-own+steps, 19) // Linux reports 20 - nice
	// Linux keeps a priority for each thread. One may be born during a pass, of a thread that
	// the pass has not reached yet, so the last pass is one that finds nothing new.
	done := map[string]bool{}
	for before := -1; len(done) > before; {
		before = len(done)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && !done[thread.Name()] {
				done[thread.Name()] = true
				_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, nice) // it fails only for a thread that has ended
			}
		}
	}
}

// Memory sums the tree's resident memory and page tables in bytes, but for mapped files.
func Memory(pid int) (sum int64) {
	// Any thread gives the whole process's, except one that has ended, as the first may have.
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for i := 0; i < len(threads) && sum == 0; i++ {
		sum = memoryIn(fmt.Sprintf("/proc/%d/task/%s/status", pid, threads[i].Name()))
	}
	for _, child := range Children(pid) {
		sum += Memory(child)
	}
	return sum
}

// CPU sums the processor time of the tree's living processes.
func CPU(pid int) (sum time.Duration) {
	if process, err := procfs.NewProc(pid); err == nil {
		stat, _ := process.Stat() // it is zero for a process that has ended
		sum = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	for _, child := range Children(pid) {
		sum += CPU(child)
	}
	return sum
}

// OwnMemory is Memory, at a small part of its cost, for a process that has no descendants and keeps its first thread.
func OwnMemory(pid int) int64 { return memoryIn(fmt.Sprintf("/proc/%d/status", pid)) }

func memoryIn(statusFile string) (sum int64) {
	status, _ := os.ReadFile(statusFile)
	for line := range strings.Lines(string(status)) {
		if name, _, _ := strings.Cut(line, ":"); name == "RssAnon" || name == "RssShmem" || name == "VmPTE" {
			kib, _ := strconv.ParseInt(strings.Fields(line)[1], 10, 64)
			sum += kib << 10
		}
	}
	return sum
}

// Children lists the processes that any thread of a process has started.
func Children(pid int) (pids []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name()))
		for word := range strings.FieldsSeq(string(text)) {
			if child, err := strconv.Atoi(word); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}
