package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/creack/pty"

	"braid/api"
	"braid/internal/lab/labtest"
)

// A screen is the program on a terminal.
type screen struct {
	*os.File
	t      *testing.T
	cmd    *exec.Cmd
	unread []byte
}

func onTerminal(t *testing.T, c *labtest.Cluster, home string, args ...string) *screen {
	cmd := exec.CommandContext(c.Context(), labtest.Program(t), args...)
	cmd.Env = userEnv(t, c, "a", home)
	file, err := pty.StartWithSize(cmd, &pty.Winsize{Rows: 40, Cols: 200})
	c.Must(err)
	t.Cleanup(func() { file.Close() })
	return &screen{File: file, t: t, cmd: cmd}
}

// answer waits for a pattern, and then types. If the program hangs, its context ends the wait.
func (s *screen) answer(pattern, keys string) {
	s.t.Helper()
	want, buffer := regexp.MustCompile("(?s)"+pattern), make([]byte, 4096)
	for !want.Match(s.unread) {
		n, err := s.Read(buffer)
		if s.unread = append(s.unread, buffer[:n]...); err != nil {
			s.t.Fatalf("waited for %s, and got %v after\n%q", pattern, err, s.unread)
		}
	}
	s.unread = s.unread[want.FindIndex(s.unread)[1]:]
	fmt.Fprint(s, keys)
}

func TestThePromptEditsRemembersAndCancels(t *testing.T) {
	const ctrlC, ctrlD, ctrlE, up, down, backspace = "\x03", "\x04", "\x05", "\x1b[A", "\x1b[B", "\x7f"
	c, home := labtest.Start(t, labtest.Sites(1, 1)), t.TempDir()
	c.Do("a", "declare", "late", "--sites", "a", "--seal-by", "day")

	s := onTerminal(t, c, home, "sql")
	s.answer("braid>", "never mind"+ctrlC)
	s.answer("never mind\r\n.*braid>", "SELECT ';' AS text, -- a note\r")
	s.answer(`\.\.\.>`, "6 * 7;\r")
	s.answer("│ ; +│ +42 │.*braid>", "SELEC;\r")
	s.answer("Parser Error.*braid>", "FROM late;\r")
	s.answer("is waiting.*no site has loaded table late", ctrlC)
	s.answer("cancelled.*braid>", ctrlD)
	c.Must(s.cmd.Wait())
	jobs, err := c.At("a").Jobs(c.Context(), &api.JobsRequest{})
	if c.Must(err); len(jobs) != 2 || jobs[1].State != api.State_CANCELLED {
		t.Errorf("the jobs are %v, want one finished and one cancelled", jobs)
	}

	s = onTerminal(t, c, home, "sql")
	s.answer("braid>", up+up+up+backspace+backspace+"9;\r")
	s.answer("│ ; +│ +54 │.*braid>", "SELECT 'größe', 10\r+ 5"+up+ctrlE+"0"+down+ctrlE+";\r")
	s.answer("│ größe +│ +105 │.*braid>", ".tables\r")
	s.answer("late +a +0.*braid>", ".quit\r")
	c.Must(s.cmd.Wait())
}
