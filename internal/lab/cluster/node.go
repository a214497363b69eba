package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"braid/internal/base/piece"
	"braid/internal/run/driver"
	"braid/internal/run/site"
)

// restartPause is how long a node that died by itself stays down.
const restartPause = time.Second

// A Node is one `braid node` process, with its children and its disk. Faults
// may overlap: it runs only when each Kill has had its Restart, and each Pause
// its Resume.
type Node struct {
	Name piece.Node
	Addr string
	// Data is the node's disk.
	Data string

	cluster *Cluster
	slots   int

	mu            sync.Mutex
	kills, pauses int
	process       *process // nil while it is down
	crashes       []Crash
	pastCPU       time.Duration
}

type process struct {
	*exec.Cmd
	ended chan struct{}
}

// A Crash is an end of the node's process that the lab did not ask for.
type Crash struct {
	PID int
	How string
}

// Is reports whether an event's target is this node or its site.
func (n *Node) Is(target string) bool {
	return target == string(n.Name) || target == string(n.Name.Site())
}

// Kill sends SIGKILL, and returns when the process is gone.
func (n *Node) Kill() error { return n.change(&n.kills, 1) }

// Restart ends one Kill.
func (n *Node) Restart() error { return n.change(&n.kills, -1) }

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.change(&n.pauses, 1) }

// Resume ends one Pause.
func (n *Node) Resume() error { return n.change(&n.pauses, -1) }

func (n *Node) settle() error { return n.change(&n.kills, 0) }

// change alters a count of faults, and brings the process into line with it.
func (n *Node) change(count *int, by int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	*count += by
	if n.kills > 0 {
		n.end()
		return nil
	}
	if n.process == nil {
		if err := n.start(); err != nil {
			return fmt.Errorf("start: %w", err)
		}
	}
	if n.pauses > 0 {
		n.signal(syscall.SIGSTOP)
	} else {
		n.signal(syscall.SIGCONT)
	}
	return nil
}

// signal reaches the node's children too, as a machine's fault would.
func (n *Node) signal(signal syscall.Signal) error {
	return syscall.Kill(-n.process.Process.Pid, signal)
}

func (n *Node) start() error {
	log, err := os.OpenFile(n.Log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{exec.Command(n.cluster.Program, "node", "--config", n.Config()), make(chan struct{})}
	p.Stdout, p.Stderr = log, log
	// Go would give each node threads for the whole machine, and run it out of process ids.
	p.Env = n.cluster.environment(fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), n.slots+2)))
	p.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := n.cluster.Within(n.Name.Site(), p.Start); err != nil {
		return err
	}
	n.process = p
	go n.supervise(p)
	return nil
}

func (n *Node) supervise(p *process) {
	p.Wait()
	close(p.ended)
	n.mu.Lock()
	crashed := n.process == p
	if crashed {
		n.crashes = append(n.crashes, Crash{p.Process.Pid, p.ProcessState.String()})
		n.end()
	}
	n.mu.Unlock()
	if !crashed {
		return
	}
	slog.Warn("a node died, and will be started again", "node", n.Name, "how", p.ProcessState, "log", n.Log())
	time.Sleep(restartPause)
	if err := n.settle(); err != nil {
		slog.Error("a node stays down", "node", n.Name, "err", err)
	}
}

func (n *Node) end() {
	if n.process == nil {
		return
	}
	n.pastCPU += descendantsCPU(n.process.Process.Pid)
	n.signal(syscall.SIGKILL)
	<-n.process.ended
	// The children are not ours to wait for, and nobody may ever reap them.
	for try := 0; try < 20 && n.signal(0) == nil; try++ {
		time.Sleep(10 * time.Millisecond)
	}
	n.pastCPU += n.process.ProcessState.UserTime() + n.process.ProcessState.SystemTime()
	n.process = nil
}

// Up reports whether the lab lets the node run.
func (n *Node) Up() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.kills == 0 && n.pauses == 0
}

// PID is the node's process and its group, or 0 while it is down.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Process.Pid
}

// Crashes lists the times that the node died by itself.
func (n *Node) Crashes() []Crash {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.crashes)
}

// Panicked reports whether a job's driver or a lead has panicked on the node. The node lives on,
// and the job may well finish, so only the log shows that there is a bug.
func (n *Node) Panicked() bool {
	text, _ := os.ReadFile(n.Log())
	return bytes.Contains(text, []byte(driver.PanicMessage)) || bytes.Contains(text, []byte(site.PanicMessage))
}

// Recoveries counts the times that the node has started, and found files of running jobs.
func (n *Node) Recoveries() int {
	text, _ := os.ReadFile(n.Log())
	return bytes.Count(text, []byte(site.FoundMessage))
}

// Config is the node's configuration file.
func (n *Node) Config() string { return n.cluster.prepared.Config(n.Name) }

// Log is the file that gets all of the node's output, across restarts.
func (n *Node) Log() string { return filepath.Join(n.cluster.Logs, string(n.Name)+".log") }

// LogTail returns the last lines of the log.
func (n *Node) LogTail(lines int) string {
	text, err := os.ReadFile(n.Log())
	if err != nil {
		return err.Error()
	}
	all := slices.Collect(strings.Lines(string(text)))
	return strings.Join(all[max(0, len(all)-lines):], "")
}

// Slow lets the node run for about a tenth of the time, until undo is called.
func (n *Node) Slow() (undo func() error) {
	stop, done := make(chan struct{}), make(chan error)
	go func() {
		var first error
		for {
			first = cmp.Or(first, n.Pause())
			time.Sleep(180 * time.Millisecond)
			first = cmp.Or(first, n.Resume())
			select {
			case <-stop:
				done <- first
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() error { close(stop); return <-done }
}
