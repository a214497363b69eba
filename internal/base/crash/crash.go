// Package crash lets a test end a process at a named step, such as between two
// writes, which a fault at a random time would hardly ever hit.
//
// Points do nothing unless $BRAID_CRASH_DIR names a folder. A test arms a point
// by making a file of its name there. The first process to reach the point
// renames the file, which tells the test who was hit, and signals itself. A test
// can also put a Hold or plant a Bug there, which stay until they are removed.
package crash

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// DirEnv names the environment variable that turns crash points on.
const DirEnv = "BRAID_CRASH_DIR"

var dir = os.Getenv(DirEnv)

// A Point is a step at which a process can be made to die or to stall.
type Point string

// Reach marks the step.
func (p Point) Reach() { p.ReachFor("") }

// ReachFor is Reach for a step that says whose work it is, so that a Hold can let others' work pass.
func (p Point) ReachFor(subject string) {
	if dir == "" {
		return
	}
	p.hold(dir, os.Getpid()).wait(subject)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		if armed := p.file(dir, signal); os.Rename(armed, fmt.Sprint(armed, ".", os.Getpid())) == nil {
			syscall.Kill(os.Getpid(), signal)
			time.Sleep(time.Second) // another thread may take the signal, and this one must not get past the point meanwhile
		}
	}
}

func (p Point) file(dir string, signal syscall.Signal) string {
	return filepath.Join(dir, fmt.Sprintf("%s.%d", p, signal))
}

// A Trap is an armed point.
type Trap string

// Arm makes the next process that reaches the point get SIGKILL or SIGSTOP.
func (p Point) Arm(dir string, signal syscall.Signal) (Trap, error) {
	return Trap(p.file(dir, signal)), os.WriteFile(p.file(dir, signal), nil, 0o600)
}

// Armed reports whether the trap is still waiting.
func (t Trap) Armed() bool { return exists(string(t)) }

// Disarm returns the process that the trap caught, or 0 if it caught none.
func (t Trap) Disarm() (pid int) {
	os.Remove(string(t))
	sprung, _ := filepath.Glob(string(t) + ".*")
	for _, path := range sprung {
		pid, _ = strconv.Atoi(filepath.Ext(path)[1:])
		os.Remove(path)
	}
	return pid
}
