package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

// needPrograms skips a test on a machine that allows no namespaces.
func needPrograms(t *testing.T, c *labtest.Cluster, site piece.Site) {
	c.Load(site, "probe", "SELECT 1")
	job, err := c.At(site).Submit(c.Context(), &api.SubmitRequest{Program: &api.Program{Table: "probe", Mapper: "cat"}})
	c.Must(err)
	if reason := c.Wait(job).Reason; strings.Contains(reason, confine.ErrUnavailable.Error()) {
		t.Skip(reason)
	}
}

func TestAProgramThatAnswersDifferentlyOnARerunFails(t *testing.T) {
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Programs: true})
	needPrograms(t, c, "c")
	c.Load("a", "t", "SELECT 'quick' AS speed")
	c.Load("b", "t", "SELECT 'slow' AS speed") // which keeps the job open
	mapper := `read speed; [ $speed = quick ] || sleep 3600; date +%s%N`
	job, err := c.At("c").Submit(c.Context(), &api.SubmitRequest{Program: &api.Program{Table: "t", Mapper: mapper}})
	c.Must(err)
	labtest.Eventually(t, func() error {
		status, err := c.At("c").Status(c.Context(), job.Id)
		if err == nil && (len(status.Stages) == 0 || status.Stages[0].Sites[0].BatchesMapped == 0) {
			err = fmt.Errorf("site a has not mapped: %v", status)
		}
		return err
	})
	restart := c.Fault("kill: a")
	c.Must(c.Nodes("a")[0].LoseScratch()) // so that it maps again
	restart()
	if ended := c.Wait(job); !strings.Contains(ended.Reason, "answered differently on a rerun at a") {
		t.Errorf("the job ended as %v", ended)
	}
}

// SQL may not toss coins, so it takes a program to show on real processes that runs never mix (rule 4). Each run of this
// mapper gives a row another key, and so an output that was made of two would have some rows twice and lack others.
func TestPiecesOfAnotherRunThatAreFoundAfterARestartDoNotCount(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(2, 1)
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Links: scenario.FullMesh(sites, 5, 10), Programs: true})
	needPrograms(t, c, "a")
	c.Load("a", "t", "SELECT hash(range) FROM range(0, 100000)")
	c.Load("b", "t", "SELECT hash(range) FROM range(100000, 400000)")
	mapper := `awk -v seed=$(date +%N) 'BEGIN { srand(seed) } { print int(rand() * 1e6) "\t" $0 }'`
	c.Hold(crash.BeforePublish) // until the nodes restart, so the job cannot end before the kill
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Name: "shuffled", Program: &api.Program{Table: "t", Mapper: mapper}})
	c.Must(err)
	a, b := c.Nodes("a")[0], c.Nodes("b")[0]
	labtest.Eventually(t, func() error {
		if parts, _ := filepath.Glob(filepath.Join(a.Data, "store", "kept", "job-"+job.Id+"-*", "*")); len(parts) == 0 {
			return errors.New("site a has no part yet")
		}
		return nil
	})
	// Site b must map again, while a has parts of b's first run, and the layout that names it.
	c.Must(errors.Join(a.Kill(), b.Kill(), b.LoseScratch(), a.Restart(), b.Restart()))
	if job = c.Wait(job); job.State != api.State_FINISHED || a.Recoveries() == 0 {
		t.Fatalf("the job is %s, and a found its work %d times: %s", job.State.Word(), a.Recoveries(), job.Reason)
	}
	if got := c.Do("a", "sql", "SELECT count(*) AS n, count(DISTINCT value) AS different FROM shuffled"); got != "n,different\n400000,400000\n" {
		t.Errorf("the output has %q", got)
	}
}
