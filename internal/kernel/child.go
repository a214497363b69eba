package kernel

import (
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/readsum"
	"braid/internal/base/running"
	"braid/internal/kernel/proctree"
)

// A child is the parent's end of one child process.
type child struct {
	cmd      *exec.Cmd
	dir      string
	life     context.Context
	kill     context.CancelFunc
	retire   *time.Timer
	pipes    [2]*os.File
	requests *gob.Encoder
	replies  *gob.Decoder
	stderr   head
	reaped   chan struct{}
	// background children have the lowest CPU priority, and serve only background tasks.
	background bool
	// ranCommands says that it has been given a user's program. No other child has descendants, and to look for them is costly.
	ranCommands atomic.Bool
}

func startChild(ctx context.Context, parentDir string, memory int64) (*child, error) {
	dir, err := makeChildDir(parentDir)
	if err != nil {
		return nil, errorf(Disk, "make a folder for the kernel: %v", err)
	}
	c := &child{dir: dir, reaped: make(chan struct{})}
	c.life, c.kill = context.WithCancel(ctx)
	if err := c.start(memory); err != nil {
		c.release()
		return nil, errorf(Crash, "start the kernel's process: %v", err)
	}
	return c, nil
}

func makeChildDir(parent string) (string, error) {
	parent, err := filepath.Abs(parent)
	if err == nil {
		err = os.MkdirAll(parent, 0o700)
	}
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "kernel-")
}

func (c *child) start(memory int64) error {
	theirRequests, requests, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirRequests.Close()
	c.pipes[0], c.requests = requests, gob.NewEncoder(requests)
	replies, theirReplies, err := os.Pipe()
	if err != nil {
		return err
	}
	defer theirReplies.Close()
	c.pipes[1], c.replies = replies, gob.NewDecoder(replies)

	// With one processor, Go would hand it to another thread at every call of DuckDB.
	c.cmd = running.Child(c.life, fmt.Sprintf("%s=%d %s", childVariable, memory, c.dir), "TZ=UTC", "GOMAXPROCS=2")
	c.cmd.Args = []string{"braid-kernel"}
	c.cmd.Env = append(c.cmd.Env, "GOGC=off") // until tuneCollector, since collecting while packages start is a quarter of a start's CPU
	c.cmd.Env = append(c.cmd.Env, allocators...)
	c.cmd.Env = append(c.cmd.Env, crash.DirEnv+"="+os.Getenv(crash.DirEnv))
	c.cmd.ExtraFiles = []*os.File{theirRequests, theirReplies}
	c.cmd.Stderr = &c.stderr
	c.cmd.SysProcAttr = proctree.ContinueIfOrphaned()
	c.cmd.Cancel = func() error {
		if c.cmd.Process.Signal(syscall.SIGSTOP) == nil {
			proctree.KillChildren(c.cmd.Process.Pid)
		}
		return c.cmd.Process.Kill()
	}
	// A command that is being born has the child's pipes. If one were missed above, or the child
	// died by itself, waiting for those to close would hold up the task, and so its whole node.
	c.cmd.WaitDelay = time.Second
	return proctree.WithTimerSlack(timerSlack, c.cmd.Start)
}

// timerSlack quiets the monitor thread of a child's Go runtime, which otherwise wakes every 20 µs for as long
// as calls go in and out of DuckDB. No timer of a child's needs to be exact (journal/locality.md).
const timerSlack = 4 * time.Millisecond

// reap waits for the process to end, and cleans up.
func (c *child) reap() {
	_ = c.cmd.Wait() // call reads the outcome from ProcessState
	c.release()
	close(c.reaped)
}

// lastRepliesKept is far longer than a busy machine keeps a ready goroutine waiting.
const lastRepliesKept = 2 * time.Second

func (c *child) release() {
	requests, replies := c.pipes[0], c.pipes[1]
	if c.life.Err() == nil && c.cmd != nil && c.cmd.ProcessState != nil {
		// It died by itself, and its unread replies show whose fault that was. A reader
		// normally meets the pipe's end after them, but a user's command may hold it open.
		time.AfterFunc(lastRepliesKept, func() { _ = replies.Close() })
	} else {
		_ = replies.Close()
	}
	c.kill()
	_ = requests.Close()
	_ = os.RemoveAll(c.dir)
}

// call sends a request and waits for its last reply. Those before go to each. If the context
// has a log of reads, the child's reads of those files are added to it.
func (c *child) call(ctx context.Context, req request, each func(*reply) error) (*reply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// DuckDB cannot be interrupted inside a function, and a new child is cheap.
	stop := context.AfterFunc(ctx, c.kill)
	defer func() {
		if !stop() {
			c.kill()
		}
	}()
	if req.Task != nil && req.Task.runsCommands() {
		c.ranCommands.Store(true)
	}
	reads := readsum.From(ctx)
	req.Watch = reads.Paths()
	for err := c.requests.Encode(req); err == nil; {
		rep := new(reply)
		if err = c.replies.Decode(rep); err != nil {
			break
		}
		if !rep.More {
			reads.Add(rep.Reads)
			return rep, c.outcome(rep.Err)
		}
		if err := each(rep); err != nil {
			c.kill()
			return nil, err
		}
	}
	c.kill()
	<-c.reaped
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if c.cmd.ProcessState.ExitCode() == exitMemory {
		return nil, errorf(Memory, "the query needs far more memory than a slot has; look for huge strings or lists in it, or give the nodes more")
	}
	return nil, errorf(Crash, "the kernel's process died (%v) %s", c.cmd.ProcessState, strings.TrimSpace(string(c.stderr)))
}

// outcome ends the child after a failure that may have left DuckDB unfit.
func (c *child) outcome(failure *Error) error {
	if failure == nil {
		return nil
	}
	if failure.Class != Query {
		c.kill()
	}
	return failure
}

// A head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	const most = 2000
	*h = append(*h, p[:min(len(p), most-len(*h))]...)
	return len(p), nil
}
