package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

// TestScripts runs the real program against real nodes at sites a, b and c. The
// scripts share the cluster, so each has its own names for tables and jobs.
func TestScripts(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	testscript.Run(t, testscript.Params{
		Dir:      "testdata",
		Deadline: time.Now().Add(4 * labtest.Patience),
		Setup: func(env *testscript.Env) error {
			env.Vars = append(env.Vars, userEnv(t, c, "a", env.WorkDir)...)
			return nil
		},
		Cmds: scriptCommands(c),
	})
}

func scriptCommands(c *labtest.Cluster) map[string]func(*testscript.TestScript, bool, []string) {
	return map[string]func(*testscript.TestScript, bool, []string){
		"at": func(ts *testscript.TestScript, _ bool, args []string) {
			ts.Setenv(client.ProfileEnv, c.Profile(piece.Site(args[0])))
		},
		"exits":      exits,
		"eventually": eventually,
		"answer":     answer,
		"capture":    capture,
		"follow":     follow,
		"gzip":       compress,
	}
}

// userEnv is the environment of a user at a site.
func userEnv(t *testing.T, c *labtest.Cluster, site piece.Site, home string) []string {
	path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	return append([]string{"PATH=" + path, "HOME=" + home, "TERM=xterm", client.ProfileEnv + "=" + c.Profile(site)}, labtest.Env...)
}

// exits is `exits CODE COMMAND...`.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
}

// eventually is `eventually PATTERN COMMAND...`. It runs the command until its output matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(labtest.Patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if ts.Exec(args[1], args[2:]...) == nil && regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("the output never matched %s", args[0])
}

// answer is `answer ROWS SQL`. The rows are written as CSV, with spaces between them and no header.
func answer(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(ts.Exec("braid", "sql", args[1]))
	if rows := strings.Fields(ts.ReadFile("stdout")); strings.Join(rows[1:], " ") != args[0] {
		ts.Fatalf("got %q, want %s", rows[1:], args[0])
	}
}

// capture is `capture VARIABLE PATTERN`. It keeps the pattern's group, from what the last command printed.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	found := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout") + ts.ReadFile("stderr"))
	if found == nil {
		ts.Fatalf("nothing matches %s", args[1])
	}
	ts.Setenv(args[0], found[1])
}

// follow is `follow VERB`. It runs, word for word, the braid command of that verb which the last command advised.
func follow(ts *testscript.TestScript, _ bool, args []string) {
	capture(ts, false, []string{"ADVICE", "`braid (" + args[0] + " [^`]*)`"})
	ts.Check(ts.Exec("braid", strings.Fields(ts.Getenv("ADVICE"))...))
}

// compress is `gzip FILE`. It keeps the file.
func compress(ts *testscript.TestScript, _ bool, args []string) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := io.WriteString(w, ts.ReadFile(args[0]))
	ts.Check(errors.Join(err, w.Close(), os.WriteFile(ts.MkAbs(args[0]+".gz"), packed.Bytes(), 0o600)))
}
