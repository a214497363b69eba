// Package nights_test plays folders of statements, backfills and scripts on real clusters.
package nights_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"braid/client"
	"braid/internal/lab/labtest"
)

// Each script has a cluster of its own, with the sites a, b and c. It submits at c.
func TestNightsWithState(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/tables.md")
	scripts, _ := filepath.Glob("testdata/*.txtar") // the pattern is sound
	if err != nil || len(scripts) == 0 {
		t.Fatal(err, scripts)
	}
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, labtest.Sites(3, 1))
			testscript.Run(t, testscript.Params{
				Files: []string{script}, Deadline: time.Now().Add(3 * labtest.Patience),
				Setup: func(env *testscript.Env) error {
					path := filepath.Dir(labtest.Program(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
					env.Vars = append(append(env.Vars, labtest.Env...), "PATH="+path, client.ProfileEnv+"="+c.Profile("c"), "AT_A="+c.Profile("a"))
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"restart": func(_ *testscript.TestScript, _ bool, site []string) { c.Fault("kill: " + site[0])() },
					"recipe":  func(ts *testscript.TestScript, _ bool, title []string) { followRecipe(ts, string(manual), title[0]) },
				},
			})
		})
	}
}

var codeBlock = regexp.MustCompile(`(?m)(^    .*\n)+`)

// followRecipe writes the files of one section of the manual, and runs its commands.
func followRecipe(ts *testscript.TestScript, manual, title string) {
	_, section, found := strings.Cut(manual, "\n## "+title+"\n")
	if section, _, _ = strings.Cut(section, "\n## "); !found {
		ts.Fatalf("the manual has no section %q", title)
	}
	for _, block := range codeBlock.FindAllString(section, -1) {
		if words := strings.Fields(block); words[0] == "--" {
			ts.Check(os.MkdirAll(filepath.Dir(ts.MkAbs(words[1])), 0o700))
			ts.Check(os.WriteFile(ts.MkAbs(words[1]), []byte(block), 0o600))
		} else {
			ts.Check(ts.Exec(words[0], words[1:]...))
		}
	}
}
