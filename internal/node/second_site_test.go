package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"braid/internal/lab/labtest"
)

// If the site with the votes were lost, the rows would be back in every answer.
func TestOneOfTwoSitesConfirmsNoDropOfRowsAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1)) // a has the only vote
	loadRows(c, "t", "a", "b")
	c.Fault("kill: b")
	if _, err := c.Braid(c.Context(), "a", "drop", "--table", "t", "--site", "a", "--patience", "1s"); err == nil || !strings.Contains(err.Error(), "only one site has the record") {
		t.Errorf("the drop gave %v while the other site was down", err)
	}

	c.Do("a", "remove", "b", "--force")
	c.Load("a", "u", "SELECT 1 AS n")
	c.Do("a", "drop", "--table", "u")
}

func TestOneOfTwoSitesMakesAChangeButDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	c, profile := labtest.Start(t, labtest.Sites(2, 1)), filepath.Join(t.TempDir(), "ada.yaml") // a has the only vote
	output := c.Submit("a", "SELECT 42 AS n")
	c.Wait(output)
	c.Do("a", "user", "add", "ada", "--out", profile)
	back := c.Fault("kill: b")
	waiting := c.Submit("a", "SELECT 43 AS n")

	commands := [][]string{{"cancel", waiting.Id}, {"user", "revoke", "ada"}, {"policy", "--outputs", "2400h"}, {"drop", output.Id}}
	var all sync.WaitGroup
	for _, command := range commands {
		all.Go(func() {
			if _, err := c.Braid(c.Context(), "a", append(command, "--patience", "1s")...); err == nil || !strings.Contains(err.Error(), "only one site has the record") {
				t.Errorf("%v gave %v while the other site was down", command, err)
			}
		})
	}
	all.Wait()
	if seen := c.Do("a", "jobs") + c.Do("a", "user", "list"); !strings.Contains(seen, "cancelled") || !strings.Contains(seen, "(revoked)") {
		t.Errorf("the changes have not taken effect:\n%s", seen)
	}
	if printed, err := c.Braid(c.Context(), "a", "get", output.Id, "-"); err == nil {
		t.Errorf("the dropped output gave %q", printed)
	}

	back()
	for _, command := range commands[:3] { // the output is not there to be dropped again
		c.Do("a", command...)
	}
}

func TestOneOfTwoSitesRunsASubmissionButDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	c, night := labtest.Start(t, labtest.Sites(2, 1)), t.TempDir() // a has the only vote
	c.Must(os.WriteFile(filepath.Join(night, "first.sql"), []byte("SELECT 1 AS n"), 0o600))
	c.Must(os.WriteFile(filepath.Join(night, "second.sql"), []byte("SELECT n + 1 AS n FROM first"), 0o600))
	c.Do("a", "submit", "SELECT 0 AS n")
	back := c.Fault("kill: b")

	commands := [][]string{{"submit", "--name", "lone", "--request-id", "lone", "SELECT 3 AS n"}, {"submit", night, "--wait=false", "--request-id", "night"}}
	for _, command := range append(commands, []string{"submit", "--name", "drawn", "SELECT 4 AS n"}) {
		run := c.Command(c.Context(), "a", append(command, "--patience", "1s")...)
		if printed, _ := run.CombinedOutput(); run.ProcessState.ExitCode() != 5 || !strings.Contains(string(printed), "recorded, but not confirmed") {
			t.Errorf("%v gave %v while the other site was down:\n%s", command, run.ProcessState, printed)
		}
	}

	back()
	for _, command := range commands {
		c.Do("a", command...)
	}
	for name, want := range map[string]string{"second": "2", "lone": "3", "drawn": "4"} {
		c.Do("a", "wait", name)
		if got := strings.Fields(c.Do("a", "get", name, "-")); got[len(got)-1] != want {
			t.Errorf("%s gave %v", name, got)
		}
	}
	if jobs := c.Do("a", "jobs"); strings.Count(jobs, "drawn") != 1 || strings.Count(jobs, "lone") != 1 {
		t.Errorf("the wait for confirmation made more jobs:\n%s", jobs)
	}
}

// A drain may last for days, and be undone. Outputs go to the draining site meanwhile, and so must their records.
func TestTheSecondOfTwoSitesKeepsTheRecordsWhileItIsDrained(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 2)) // b has a vote, which the drain takes
	loadRows(c, "t", "a")
	c.Do("a", "drain", "b")
	job := c.Submit("a", rollup)
	c.Check(job)
	c.Fault("kill: a")
	c.Do("b", "get", job.Id, "-", "--unconfirmed", "--patience", "20s")
}

// The error of an unconfirmed change says to run the command again, and the repeat then finds nothing left to do.
func TestARepeatThatFindsNothingToDoConfirmsNothingAtOneOfTwoSites(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1)) // a has the only vote
	c.Load("a", "t", "SELECT 1 AS n")
	output := c.Submit("a", "SELECT 42 AS n")
	c.Wait(output)
	back := c.Fault("kill: b")
	const jobs = 2
	for range jobs {
		c.Submit("a", "SELECT 43 AS n")
	}

	var all sync.WaitGroup
	for _, command := range [][]string{{"cancel", "--all"}, {"drop", output.Id}, {"drop", "--table", "t"}} {
		all.Go(func() {
			for try := range 2 {
				if _, err := c.Braid(c.Context(), "a", append(command, "--patience", "1s")...); err == nil || !strings.Contains(err.Error(), "only one site has the record") {
					t.Errorf("try %d of %v gave %v while the other site was down", try, command, err)
				}
			}
		})
	}
	all.Wait()
	if listed := c.Do("a", "jobs", "--json"); strings.Count(listed, `"state":"cancelled"`) != jobs {
		t.Errorf("not every job has been cancelled:\n%s", listed)
	}

	back()
	c.Do("a", "cancel", "--all")
	if _, err := c.Braid(c.Context(), "a", "drop", output.Id); err == nil || !strings.Contains(err.Error(), "not found") {
		t.Errorf("with both sites up, the repeat gave %v", err)
	}
}
