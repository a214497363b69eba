// Package confine runs a user's shell command where it can do no harm.
//
// The command has no network and no privilege, and sees no other process. Of the
// machine's files it sees the installed software, read-only. It is killed, with
// all that it started, if it takes too much memory, hangs or floods its output,
// or if its caller dies. It shares the machine's kernel, and that is the limit of
// all this. A program that calls Run must call RunChildIfAsked first.
//
// The command fails if a shell in it does, or any process that a shell starts, unless that runs under
// `unchecked`. Linux reports those statuses, so scripts run as they are written.
package confine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ErrUnavailable means that the command did not run, as it could not be confined.
var ErrUnavailable = errors.New("this node cannot confine programs, and so runs none")

// workDir has the job's files.
const workDir = "/job"

var software = []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc/alternatives", "/etc/ld.so.cache"}

// A Box is a command and its surroundings.
type Box struct {
	Command string
	Files   map[string][]byte
	// Hidden files and folders look empty, should they lie among the installed software.
	Hidden []string
	// Shown has more of the machine's folders that it may read, by the paths at which it sees them.
	Shown map[string]string
	// Memory bounds all the command's processes together, and apart from that its files.
	Memory int64
	// Patience is how long it may neither read nor write.
	Patience time.Duration
	// Output bounds the bytes of standard output and error together.
	Output int64
}

// A Failure is the command's own fault.
type Failure struct {
	Reason string
	Stderr string // its end
}

func (f *Failure) Error() string {
	if f.Stderr == "" {
		return f.Reason
	}
	return f.Reason + "; its standard error ends:\n" + f.Stderr
}

// Run feeds the command its input through a pipe, and gives its output to read, which returns a
// *Failure if the output is at fault. It reads no more of the input once it has returned.
func (b *Box) Run(input io.Reader, read func(stdout io.Reader) error) error {
	stdin, feed, err := os.Pipe()
	if err != nil {
		return err
	}
	defer stdin.Close()
	if err := stdin.Chmod(0o444); err != nil { // a command that runs as another user may open /dev/stdin
		return errors.Join(err, feed.Close())
	}
	w, unread := &watch{Box: b, stdin: stdin}, make(chan error)
	go func() { unread <- w.feed(feed, input) }()
	err = w.run(read)
	feed.Close() // the command may have left some of its input
	if problem := <-unread; problem != nil {
		return fmt.Errorf("read a command's input: %w", problem)
	}
	return w.withStderr(err)
}

// withStderr may be called once the command has ended.
func (w *watch) withStderr(err error) error {
	if failure, ok := errors.AsType[*Failure](err); ok {
		failure.Stderr = strings.ToValidUTF8(strings.TrimSpace(string(w.stderr)), "?")
	}
	return err
}

// Probe runs a command that does nothing, and so gives the reason for which this machine would run none.
func Probe(hidden []string) error {
	box := Box{Command: "true", Hidden: hidden, Memory: 64 << 20, Patience: time.Minute, Output: 1 << 20}
	return box.Run(strings.NewReader(""), func(stdout io.Reader) error {
		_, err := io.Copy(io.Discard, stdout)
		return err
	})
}

// A watch follows one run.
type watch struct {
	*Box
	stdin *os.File
	fed   atomic.Int64 // bytes that have gone into stdin
	kill  func()
	pid   int
	turns *turns // of a Server
	// outputEnded is set while the command waits only for processes that can write no more lines.
	outputEnded atomic.Bool

	mu      sync.Mutex
	written int64
	stderr  []byte
	verdict error
}

// feed closes the pipe at the input's end. Only an error in reading the input is returned.
func (w *watch) feed(pipe *os.File, input io.Reader) error {
	defer pipe.Close()
	var page [4096]byte // a pipe takes this much whole or not at all, so the count of what is in it stays true
	for from := bufio.NewReaderSize(input, 64<<10); ; {
		n, err := from.Read(page[:])
		if _, closed := pipe.Write(page[:n]); closed != nil || err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		w.fed.Add(int64(n))
	}
}

// condemn kills the command. The first reason stands.
func (w *watch) condemn(reason error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.verdict == nil {
		w.verdict = reason
		w.kill()
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) {
	f(p)
	return len(p), nil
}

func (w *watch) count(p []byte) {
	w.mu.Lock()
	w.written += int64(len(p))
	flooded := w.written > w.Output
	w.mu.Unlock()
	if flooded {
		w.condemn(&Failure{Reason: fmt.Sprintf("wrote more than %d MiB to its standard output and error, which is out of all proportion to its input (a higher --max-spill allows more)", w.Output>>20)})
	}
}

func (w *watch) keep(p []byte) {
	const tail = 2000
	w.count(p)
	w.stderr = append(w.stderr, p...)
	w.stderr = w.stderr[max(len(w.stderr)-tail, 0):]
}

// progress gives a number that changes while the command gets on, and how long it may stay the same.
func (w *watch) progress() (int64, time.Duration) {
	if w.turns != nil {
		if open := w.turns.open.Load(); open != nil {
			return open.number, open.patience
		}
		return 0, math.MaxInt64
	}
	read := w.fed.Load() - queued(w.stdin)
	w.mu.Lock()
	defer w.mu.Unlock()
	return read + w.written, w.Patience
}

const patrolEvery = 50 * time.Millisecond

// patrol counts ticks and not time, so that a paused node blames no command.
func (w *watch) patrol(ticks <-chan time.Time, memory func() int64, checkFolder func(), done <-chan struct{}) {
	for last, idle := int64(-1), time.Duration(0); ; idle += patrolEvery {
		select {
		case <-done:
			return
		case <-ticks:
		}
		now, patience := w.progress()
		if now != last {
			last, idle = now, 0
		}
		if idle > patience && w.turns != nil {
			w.condemn(&Failure{Reason: fmt.Sprintf("gave no answer for %v (a higher hang_after allows longer)", patience)})
		} else if idle > patience {
			remedy := "a higher --hang-after allows longer"
			if w.outputEnded.Load() {
				remedy += "; its output has ended, so put `unchecked` before a helper that it means to leave running"
			}
			w.condemn(&Failure{Reason: fmt.Sprintf("neither read nor wrote for %v (%s)", w.Patience, remedy)})
		}
		if memory() > w.Memory {
			w.condemn(&Failure{Reason: fmt.Sprintf("took more than %d MiB of memory", w.Memory>>20)})
		}
		checkFolder()
	}
}
