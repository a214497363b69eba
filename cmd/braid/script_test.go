package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"braid/client"
	"braid/internal/lab/labtest"
	"braid/internal/piece"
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
			env.Setenv("PYTHON", python())
			return nil
		},
		Condition: func(string) (bool, error) { return python() != "", nil }, // the only one is [python]
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"at": func(ts *testscript.TestScript, _ bool, args []string) {
				ts.Setenv(client.ProfileEnv, c.Profile(piece.Site(args[0])))
			},
			"exits":      exits,
			"eventually": eventually,
		},
	})
}

// python is the path of an interpreter that has the Postgres clients, or is empty.
var python = sync.OnceValue(func() string {
	path, _ := exec.Command("python3", "-c", "import psycopg, pandas, sqlalchemy, sys; print(sys.executable, end='')").Output()
	return string(path)
})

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
