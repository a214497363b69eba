package confine

// This file follows the processes of one command with ptrace. A shell forgets most exit statuses, and Linux tells a tracer of all.
// The tracer is outside the box. It reads no memory of theirs and stops no system call.

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Threads are followed too, since any of them may start a shell.
// PTRACE_O_TRACESECCOMP must stay out, or the calls that filterCalls refuses would go through.
const traceOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
	unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACEEXIT | unix.PTRACE_O_EXITKILL

// tracees makes a wait cover all that this thread traces, and no ordinary child that another goroutine once started on it.
const tracees = unix.WCLONE | unix.WNOTHREAD

// A tracer follows all that the keeper starts.
type tracer struct {
	keeper int
	fail   func(error)

	mu      sync.Mutex
	changed sync.Cond
	running map[int]process
	over    bool // what is left is being killed, and so fails nothing
}

// trace attaches to a keeper that has started nothing yet, and calls fail for each process that fails.
func trace(keeper int, fail func(error)) (*tracer, error) {
	t := &tracer{keeper: keeper, fail: fail, running: map[int]process{keeper: {isShell: true, checked: true, isCommand: true}}}
	t.changed.L = &t.mu
	attached := make(chan error)
	go func() {
		runtime.LockOSThread() // a tracer is a thread
		defer runtime.UnlockOSThread()
		err := ptrace(unix.PTRACE_SEIZE, keeper, traceOptions)
		if attached <- err; err == nil {
			t.follow()
		}
	}()
	if err := <-attached; err != nil {
		return nil, err
	}
	return t, nil
}

func ptrace(request, pid int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(pid), 0, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// awaitEnd returns once no process is left that may fail. None is checked after that.
func (t *tracer) awaitEnd() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.isBusy() {
		t.changed.Wait()
	}
	t.over = true
}

func (t *tracer) isBusy() bool {
	for _, p := range t.running {
		if p.mayFail() {
			return true
		}
	}
	return false
}

// follow returns when there is no process left to trace.
func (t *tracer) follow() {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, tracees, nil)
		if err == unix.EINTR {
			continue
		} else if err != nil {
			return // ECHILD, the only other error that these arguments can give
		}
		t.mu.Lock()
		if status.Stopped() {
			t.resume(pid, status)
		} else {
			t.check(pid, status)
			delete(t.running, pid)
		}
		t.mu.Unlock()
		t.changed.Signal()
	}
}

func (t *tracer) check(pid int, status unix.WaitStatus) {
	if failure := t.running[pid].failure(status); failure != nil && !t.over {
		t.fail(failure)
	}
}

// resume notes why a process has stopped, and lets it go on. Its requests fail only if that has been killed, which follow hears next.
func (t *tracer) resume(pid int, status unix.WaitStatus) {
	if _, known := t.running[pid]; !known { // it is seen before its parent's fork is
		t.running[pid] = t.childOf(creatorOf(pid))
	}
	message, err := unix.PtraceGetEventMsg(pid)
	if err != nil {
		return
	}
	request, signal := unix.PTRACE_CONT, unix.Signal(0)
	switch event := int(status) >> 16; event {
	case 0:
		signal = status.StopSignal()
	case unix.PTRACE_EVENT_FORK, unix.PTRACE_EVENT_VFORK, unix.PTRACE_EVENT_CLONE:
		child := int(message)
		if _, known := t.running[child]; !known && isTraced(child) { // it may have come and gone already
			t.running[child] = t.childOf(pid)
		}
		if pid == t.keeper { // it starts nothing more, and its own status is for exec.Cmd to collect
			request = unix.PTRACE_DETACH
		}
	case unix.PTRACE_EVENT_EXEC:
		if thread := int(message); thread != pid { // it has taken its process's id, and its own is not heard of again
			delete(t.running, thread)
		}
		t.running[pid] = t.running[pid].running(pid)
	case unix.PTRACE_EVENT_EXIT: // its pipes are still open, so no neighbour has failed because of it yet
		t.check(pid, unix.WaitStatus(message))
	case unix.PTRACE_EVENT_STOP:
		if status.StopSignal() != unix.SIGTRAP { // it has been paused, and must stay so until it is continued
			request = unix.PTRACE_LISTEN
		}
	}
	if ptrace(request, pid, uintptr(signal)) == nil && request == unix.PTRACE_DETACH {
		delete(t.running, pid)
	}
}

func (t *tracer) childOf(parent int) process {
	p, known := t.running[parent]
	if !known { // it was killed as it forked, and that has failed the command if it was checked
		return process{exempt: true}
	}
	child := p.child()
	child.isCommand = parent == t.keeper
	return child
}

func isTraced(pid int) bool {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), tracees|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil
}

// creatorOf gives a new thread's process, or a new process's parent.
func creatorOf(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for line := range strings.Lines(string(status)) {
		name, value, _ := strings.Cut(line, ":")
		if id, _ := strconv.Atoi(strings.TrimSpace(value)); name == "Tgid" && id != pid || name == "PPid" {
			return id
		}
	}
	return 0
}
