package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"braid/internal/lab/labtest"
)

// A test cannot cut the power, so this one reads the system calls on which a file's survival depends.
func TestWhatIsReportedAsSavedIsSyncedWithItsFolder(t *testing.T) {
	t.Parallel()
	strace, c := labtest.Tool(t, "strace"), labtest.Start(t, labtest.Sites(1, 1))
	job := c.Submit("a", "SELECT 42 AS n")
	c.Wait(job)
	for name, command := range map[string][]string{
		"ledger.backup": {"backup"}, "rows.csv": {"get", job.Id}, "parts": {"get", job.Id}, "ada.yaml": {"user", "add", "ada", "--out"},
	} {
		dir, trace := t.TempDir(), filepath.Join(t.TempDir(), "trace")
		traced := c.Command(c.Context(), "a", append(command, filepath.Join(dir, name))...)
		traced.Args = append([]string{strace, "-f", "-y", "-b", "execve", "-e", "trace=fsync,/^rename", "-o", trace, traced.Path}, traced.Args[1:]...)
		traced.Path, traced.Stderr = strace, t.Output()
		failure := c.Within("a", traced.Run) // strace can fail as the threads exit, and a command that failed has renamed nothing
		calls, err := os.ReadFile(trace)
		c.Must(err)
		folder := regexp.QuoteMeta(dir)
		if !regexp.MustCompile(`(?s)fsync\(\d+<` + folder + `/.*rename[^\n]*` + folder + `/` + name + `".*fsync\(\d+<` + folder + `>`).Match(calls) {
			t.Errorf("%v did not sync %s, rename it and sync its folder (its error: %v):\n%s", command, name, failure, calls)
		}
	}
}
