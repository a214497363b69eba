package confine

// This file has the rule by which a process fails its command. journal/exit-statuses.md says why it is this one.

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// unchecked is a script that runs its arguments. Its path is what exempts them.
const unchecked = "/dev/bin/unchecked"

var (
	shells = []string{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh"}
	// questions answer "no" with the status 1.
	questions = []string{"grep", "egrep", "fgrep", "test", "[", "expr", "cmp", "diff"}
)

// A process is what the tracer knows of a running process or thread.
type process struct {
	line       string // its command line, or empty until it has run a program of its own
	isShell    bool
	isFind     bool // like a shell, it forgets the statuses of what it starts
	isQuestion bool
	isCommand  bool // it is the command line, whose own status is the keeper's to report
	checked    bool // it is or was a shell, or a shell or find started it
	exempt     bool // it runs under unchecked
}

func (p process) child() process {
	return process{isShell: p.isShell, checked: p.isShell || p.isFind, exempt: p.exempt}
}

// running gives the process as it is after an exec.
func (p process) running(pid int) process {
	file, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	words := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
	// One file may be many programs, as BusyBox is, so the name by which it was called counts too.
	name := path.Base(words[0])
	// Linux hides the file of a program that may be run but not read. To take that for a shell checks more, and never less.
	p.isShell = err != nil || slices.Contains(shells, name) || slices.Contains(shells, path.Base(file))
	// A shell may become its last command, and a caller such as awk or find ignores the status.
	p.checked = p.checked || p.isShell
	p.isFind = name == "find"
	p.isQuestion = slices.Contains(questions, name) && !strings.HasPrefix(file, inner+workDir+"/")
	p.exempt = p.exempt || len(words) > 1 && words[1] == unchecked
	p.line = fmt.Sprintf("%.80q", strings.Replace(strings.Join(words, " "), bashAsSh, "sh", 1))
	return p
}

// mayFail reports whether the command must wait for this process to end.
func (p process) mayFail() bool { return !p.exempt && p.checked }

// failure is nil if the process may end so.
func (p process) failure(status unix.WaitStatus) *Failure {
	code := status.ExitStatus()
	if status.Signaled() {
		code = 128 + int(status.Signal()) // as a shell reports it, and passes it on
	}
	switch {
	case !p.mayFail() || p.isCommand || code == 0 || code == 128+int(unix.SIGPIPE) || code == 1 && p.isQuestion:
		return nil
	case p.line == "":
		return &Failure{Reason: fmt.Sprintf("ran a subshell, or a command that could not start, which ended with exit status %d "+
			"(if that is meant, end the subshell with `|| true`, or put `unchecked` before its script)", code)}
	}
	return &Failure{Reason: fmt.Sprintf("ran %s, which ended with exit status %d (if that is meant, put `unchecked` before it)", p.line, code)}
}
