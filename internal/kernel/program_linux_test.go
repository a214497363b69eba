package kernel

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
)

func TestACommandThatGotAWrongByteFailsThoughItsFileIsSoundAgain(t *testing.T) {
	r := newRig(t, Config{})
	e, err := (&worker{dir: r.folder(), memory: 512 << 20}).openEngine()
	check(t, err)
	defer e.db.Close()
	// The command waits in a sleep before and after it reads, and the test ends each. Their lengths are this process's own.
	before, after := fmt.Sprint("9001.", os.Getpid()), fmt.Sprint("9002.", os.Getpid())
	task, ended := &Task{Dir: r.folder(), Stage: &piece.Stage{Program: &piece.Program{}}}, make(chan error, 1)
	go func() {
		command := fmt.Sprintf("unchecked sleep %s; cat; unchecked sleep %s || true", before, after)
		_, err := (&scope{engine: e}).through(task, step{"mapper", command, "SELECT 'line ' || range FROM range(200000)", "mapped"})
		ended <- err
	}()
	for _, length := range []string{before, after} {
		sleeper := awaitSleep(t, length, ended)
		for _, fd := range matches("/proc/self/fd/*") {
			if target, _ := os.Readlink(fd); strings.HasPrefix(target, filepath.Join(task.Dir, "lines")) {
				check(t, os.Chmod(fd, 0o600))
				flip(t, fd, sizeOf(t, fd)-2)
				break
			}
		}
		check(t, syscall.Kill(sleeper, syscall.SIGTERM))
	}
	requireAltered(t, <-ended)
}

// awaitSleep gives the id of the process that sleeps for so long.
func awaitSleep(t *testing.T, length string, ended <-chan error) int {
	for {
		for _, path := range matches("/proc/[0-9]*/cmdline") {
			if line, _ := os.ReadFile(path); string(line) == "sleep\x00"+length+"\x00" {
				id, err := strconv.Atoi(filepath.Base(filepath.Dir(path)))
				check(t, err)
				return id
			}
		}
		select {
		case err := <-ended:
			if strings.Contains(fmt.Sprint(err), confine.ErrUnavailable.Error()) {
				t.Skip(err)
			}
			t.Fatalf("the command ended early: %v", err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
