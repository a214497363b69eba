package crash

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A Hold blocks each goroutine of one process that reaches a point, while the rest of the process runs on.
// So a test can aim a fault at that step, however long the test itself is delayed. It is a folder with these two files.
type Hold string

const subjectFile, reachedFile = "subject", "reached"

func (p Point) hold(dir string, pid int) Hold {
	return Hold(filepath.Join(dir, fmt.Sprintf("%s.hold.%d", p, pid)))
}

func (h Hold) file(name string) string { return filepath.Join(string(h), name) }

// Hold blocks a process at the point until Release, for all work whose subject contains the given one.
func (p Point) Hold(dir string, pid int, subject string) (Hold, error) {
	h := p.hold(dir, pid)
	draft := h + ".draft" // so that the process never reads half a subject
	return h, errors.Join(os.Mkdir(string(draft), 0o700), os.WriteFile(draft.file(subjectFile), []byte(subject), 0o600), os.Rename(string(draft), string(h)))
}

// Reached reports whether the hold has blocked a goroutine.
func (h Hold) Reached() bool { return exists(h.file(reachedFile)) }

// Release lets the process go on.
func (h Hold) Release() error {
	released := string(h) + ".released" // in one step, since a goroutine may be arriving
	return errors.Join(os.Rename(string(h), released), os.RemoveAll(released))
}

func (h Hold) wait(subject string) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		wanted, err := os.ReadFile(h.file(subjectFile))
		if err != nil || !strings.Contains(subject, string(wanted)) {
			return
		}
		_ = os.WriteFile(h.file(reachedFile), nil, 0o600) // fails only if it has just been released
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
