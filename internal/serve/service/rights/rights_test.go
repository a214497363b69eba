// Package rights_test tries grants on real clusters, by every way in.
package rights_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/source/origin"
)

// TestScripts runs them in turn on one cluster. Each has tables and users of its own.
func TestScripts(t *testing.T) {
	shared := t.TempDir()
	attach := map[piece.Site]origin.Config{"a": {Folders: []string{shared}}}
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true, Attach: attach})
	adapter, err := filepath.Abs("../../../../adapters/dbt-braid")
	c.Must(err)
	scripts, _ := filepath.Glob("testdata/*.txtar")
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.Base(script), ".txtar")
		t.Run(name, func(t *testing.T) {
			if name == "dbt" || name == "psql" {
				labtest.Tool(t, name)
			}
			testscript.Run(t, testscript.Params{
				Files: []string{script}, Deadline: time.Now().Add(4 * labtest.Patience),
				Setup: func(env *testscript.Env) error {
					path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
					env.Vars = append(append(env.Vars, labtest.Env...), "PATH="+path, client.ProfileEnv+"="+c.Profile("a"),
						"HOME="+env.WorkDir, "SHARED="+shared, "PYTHONPATH="+adapter, "PYTHONDONTWRITEBYTECODE=1")
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){"as": as, "refused": refused},
			})
		})
	}
}

// as is `as USER ARGUMENTS...`, which runs braid with the profile USER.yaml.
func as(ts *testscript.TestScript, mustFail bool, args []string) {
	defer ts.Setenv(client.ProfileEnv, ts.Getenv(client.ProfileEnv))
	ts.Setenv(client.ProfileEnv, filepath.Join(ts.Getenv("WORK"), args[0]+".yaml"))
	if err := ts.Exec("braid", args[1:]...); (err != nil) != mustFail {
		ts.Fatalf("the command ended with %v", err)
	}
}

// refused is `refused USER TABLE ARGUMENTS...`, which must fail because the user may not read that table.
func refused(ts *testscript.TestScript, _ bool, args []string) {
	as(ts, true, append([]string{args[0]}, args[2:]...))
	if want := "user " + args[0] + " may not read " + args[1]; !strings.Contains(ts.ReadFile("stderr"), want) {
		ts.Fatalf("the error does not say that %s", want)
	}
}
