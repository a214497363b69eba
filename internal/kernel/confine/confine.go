// Package confine runs a user's shell command where it can do no harm.
//
// The command has no network and no privilege, and sees no other process. Of the
// machine's files it sees the installed software, read-only. It is killed, with
// all that it started, if it takes too much memory, hangs or floods its output,
// or if its caller dies. It shares the machine's kernel, and that is the limit of
// all this. A program that calls Run must call RunChildIfAsked first.
package confine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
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
	// Hidden folders look empty, should they lie among the installed software.
	Hidden []string
	// Spare is a folder of the node's own. It takes a copy of this program if a command could not run the original.
	Spare string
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

// Run feeds the command a file, and gives its output to read, which returns a
// *Failure if the output is at fault.
func (b *Box) Run(stdin *os.File, read func(stdout io.Reader) error) error {
	w := &watch{Box: b, stdin: stdin}
	err := w.run(read)
	if failure, ok := errors.AsType[*Failure](err); ok {
		failure.Stderr = strings.ToValidUTF8(strings.TrimSpace(string(w.stderr)), "?")
	}
	return err
}

// A watch follows one run.
type watch struct {
	*Box
	stdin *os.File
	kill  func()

	mu      sync.Mutex
	written int64
	stderr  []byte
	verdict error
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

func (w *watch) progress() int64 {
	read, _ := w.stdin.Seek(0, io.SeekCurrent) // the command shares this offset
	w.mu.Lock()
	defer w.mu.Unlock()
	return read + w.written
}

// patrol counts ticks and not time, so that a paused node blames no command.
func (w *watch) patrol(memory func() int64, checkFolder func(), done <-chan struct{}) {
	const tick = 50 * time.Millisecond
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for last, idle := int64(-1), time.Duration(0); ; idle += tick {
		select {
		case <-done:
			return
		case <-ticks.C:
		}
		if now := w.progress(); now != last {
			last, idle = now, 0
		}
		if idle > w.Patience {
			w.condemn(&Failure{Reason: fmt.Sprintf("neither read nor wrote for %v (a higher --hang-after allows longer)", w.Patience)})
		}
		if memory() > w.Memory {
			w.condemn(&Failure{Reason: fmt.Sprintf("took more than %d MiB of memory", w.Memory>>20)})
		}
		checkFolder()
	}
}
