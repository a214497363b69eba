package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
	"braid/internal/piece"
)

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	promptLine   = regexp.MustCompile(`(?m)^(\w+)\$ (.*)\n`)
)

// TestTutorial runs the commands of docs/analysts.md. In what they print, … is any text.
func TestTutorial(t *testing.T) {
	dir := t.TempDir()
	text, err := os.ReadFile("../../docs/analysts.md")
	if err := errors.Join(err, os.CopyFS(dir, os.DirFS("../../examples/tutorial"))); err != nil {
		t.Fatal(err)
	}
	night, err := scenario.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	c := labtest.Start(t, night.Sites)
	var session string
	for _, block := range consoleBlock.FindAllStringSubmatch(string(text), -1) {
		session += block[1]
	}
	steps, printed := promptLine.FindAllStringSubmatch(session, -1), promptLine.Split(session, -1)
	if len(steps) == 0 {
		t.Fatal("the tutorial has no commands")
	}
	for i, step := range steps {
		t.Run(fmt.Sprint("command ", i+1), func(t *testing.T) {
			if _, err := exec.LookPath("psql"); err != nil && strings.Contains(step[2], "psql") || python() == "" && strings.Contains(step[2], "frame.py") {
				t.Skip("its Postgres client is not installed")
			}
			cmd := exec.CommandContext(c.Context(), "bash", "-o", "pipefail", "-c", strings.Replace(step[2], "python3 frame.py", python()+" frame.py", 1))
			cmd.Dir, cmd.Env = dir, userEnv(t, c, piece.Site(step[1]), dir)
			got, err := cmd.CombinedOutput()
			want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(printed[i+1]), "…", ".+") + "$")
			if err != nil || !want.Match(got) {
				t.Errorf("%sgave %v and printed\n%swant\n%s", step[0], err, got, printed[i+1])
			}
		})
	}
}
