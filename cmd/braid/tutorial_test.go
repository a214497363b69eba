package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/client"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	promptLine   = regexp.MustCompile(`(?m)^(\w+)\$ (.*)\n`)
)

// TestTutorials runs the commands in the documents for analysts.
func TestTutorials(t *testing.T) {
	night, err := scenario.Read("../../examples/tutorial")
	if err != nil {
		t.Fatal(err)
	}
	start := func(t *testing.T) *labtest.Cluster {
		return labtest.StartWith(t, cluster.Config{Sites: night.Sites, Programs: true})
	}
	t.Run("tutorial", func(t *testing.T) { followTutorial(t, start(t), "../../docs/tutorial.md") })
	t.Run("programs", func(t *testing.T) {
		c := start(t)
		needPrograms(t, c, "osaka")
		if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
			t.Skip(err)
		}
		followTutorial(t, c, "../../docs/programs.md")
	})
}

// followTutorial runs a document's commands. In what they print, … is any text.
func followTutorial(t *testing.T, c *labtest.Cluster, path string) {
	dir := t.TempDir()
	text, err := os.ReadFile(path)
	c.Must(errors.Join(err, os.CopyFS(dir, os.DirFS("../../examples/tutorial"))))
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
			command := step[2]
			if strings.Contains(command, "psql") {
				labtest.Tool(t, "psql")
			} else if strings.Contains(command, "frame.py") {
				command = strings.Replace(command, "python3", labtest.Python(t, "psycopg", "pandas", "sqlalchemy"), 1)
			}
			var uv []string
			if strings.Contains(command, "fraud") {
				uv = labtest.UV(t)
			}
			if strings.Contains(command, "submit fraud/") {
				defer killWhileItScores(c.For(t))()
			}
			cmd := exec.CommandContext(c.Context(), "bash", "-o", "pipefail", "-c", command)
			cmd.Dir, cmd.Env = dir, slices.Concat(os.Environ(), uv, userEnv(t, c, piece.Site(step[1]), os.Getenv("HOME"))) // where Go keeps its cache
			got, err := cmd.CombinedOutput()
			want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(printed[i+1]), "…", ".+") + "$")
			if err != nil || !want.Match(got) {
				t.Errorf("%sgave %v and printed\n%swant\n%s", step[0], err, got, printed[i+1])
			}
		})
	}
}

// killWhileItScores is called before a job is submitted, and what it gives afterwards. The node dies with scores that no other has, and stays dead.
func killWhileItScores(c *labtest.Cluster) (kill func()) {
	scored := c.Hold(crash.TaskEnded("map"), "lagos")
	return func() {
		c.Must(scored.Await().Kill())
		scored.Release()
	}
}

var crontab = regexp.MustCompile(`(?m)^    (PATH=.*)\n    (?:\S+ ){5} *(.*)$`)

// The line runs as cron would run it: in sh, with next to no variables, and up to its first bare %.
func TestTheCronExampleRunsANightOnce(t *testing.T) {
	c, night := labtest.Start(t, labtest.Sites(1, 1)), t.TempDir()
	text, err := os.ReadFile("../../docs/scheduling.md")
	c.Must(errors.Join(err, os.WriteFile(filepath.Join(night, "yesterday.sql"), []byte("SELECT $day::DATE"), 0o600)))
	example := crontab.FindStringSubmatch(strings.NewReplacer("/usr/local/bin", filepath.Dir(labtest.Program(t)), "/etc/night", night).Replace(string(text)))
	if example == nil {
		t.Fatal("docs/scheduling.md has no crontab")
	}
	line := strings.ReplaceAll(regexp.MustCompile(`^(\\%|[^%])*`).FindString(example[2]), `\%`, "%")
	for range 2 {
		cmd := exec.CommandContext(c.Context(), "/bin/sh", "-c", line)
		cmd.Env = append([]string{example[1], client.ProfileEnv + "=" + c.Profile("a")}, labtest.Env...)
		if printed, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(printed), "(yesterday) finished") {
			t.Fatalf("%s\ngave %v and printed\n%s", line, err, printed)
		}
	}
	jobs, err := c.At("a").Jobs(c.Context(), new(api.JobsRequest))
	if c.Must(err); len(jobs) != 1 && jobs[0].Sql == jobs[1].Sql { // midnight may have come between
		t.Errorf("the night ran twice: %v", jobs)
	}
}
