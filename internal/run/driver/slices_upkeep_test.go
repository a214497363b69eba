package driver_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
	"braid/internal/ledger"
)

// awaitGone waits until no running node has a file of some slices, which shows that the ledger has dropped them.
func (c sliced) awaitGone(slices []ledger.Slice) {
	c.t.Helper()
	for _, slice := range slices {
		labtest.Eventually(c.t, func() error {
			if files := c.filesOf(slice); len(files) > 0 {
				return fmt.Errorf("these are left: %v", files)
			}
			return nil
		})
	}
}

func (c sliced) filesOf(slice ledger.Slice) (files []string) {
	for _, node := range c.Nodes("") {
		if found, _ := filepath.Glob(filepath.Join(node.Data, "store", "*", string(slice.Attempt), "*")); node.Up() {
			files = append(files, found...)
		}
	}
	return files
}

func (c sliced) requireHidden(slice ledger.Slice) {
	id, dir := string(slice.Job.ID), c.t.TempDir()
	for _, args := range [][]string{{"status", id}, {"explain", id}, {"wait", id}, {"get", id, dir}, {"retry", id}, {"cancel", id}, {"drop", id}, {"submit", "FROM " + id}} {
		if said, err := c.Braid(c.Context(), "a", args...); err == nil {
			c.t.Errorf("braid %v succeeded: %s", args, said)
		}
	}
	_, m, err := ledger.SlicesOf(c.book).Read(c.Context(), slice.Attempt)
	c.Must(err)
	out := &api.Output{Job: &api.Job{Id: id}, Parts: []*api.Part{{File: &api.File{Hash: m.Parts[0].Hash[:], Size: m.Parts[0].Size}}}}
	if err := c.At("d").SavePart(c.Context(), out, 0, filepath.Join(dir, "part")); err == nil {
		c.t.Error("a part of a slice was fetched")
	}
	if _, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: "FROM hidden", Inputs: map[string]string{"hidden": id}}); err == nil {
		c.t.Error("a slice was taken as a job's input")
	}
}

func TestSlicesAreHiddenAndLeaveTheDisks(t *testing.T) {
	t.Parallel()
	c := startSliced(t)
	c.loadDays("scans", 1, 2)
	first, second := c.slice(rollup, 1), c.slice(rollup, 2)
	doctor, _ := c.Braid(c.Context(), "a", "doctor") // it misses the node in whose place the test runs
	if said := c.Do("a", "jobs") + doctor; strings.Contains(said, string(first[0].Job.ID)) {
		t.Errorf("a slice is shown:\n%s", said)
	}
	c.requireHidden(first[0])

	c.Do("a", "drop", "--table", "scans", "--partition", "day=2027-01-01", "--site", "b")
	if c.awaitGone(first); len(c.filesOf(second[0])) == 0 {
		t.Fatal("the other day's slice has gone too")
	}
	for _, step := range [][]string{{"--slices", "off", "on"}, {"--slice-disk", "1KiB", "default"}} {
		c.Do("a", "policy", step[0], step[1])
		c.awaitGone(second)
		c.Do("a", "policy", step[0], step[2])
		labtest.Eventually(t, func() error {
			if series, _ := ledger.SlicesOf(c.book).Series(c.Context(), second[0].Recipe); series.Stopped != "" {
				return fmt.Errorf("the series is still stopped: %s", series.Stopped)
			}
			return nil
		})
		second = c.slice(rollup, 2)
	}

	book := ledger.SlicesOf(c.book)
	adas := ledger.Series{Recipe: [12]byte{1}, Table: "scans", User: "ada"}
	c.Do("a", "user", "add", "ada", "--out", filepath.Join(t.TempDir(), "ada.yaml"))
	_, err := book.Register(c.Context(), adas)
	c.Must(err)
	c.Do("a", "user", "revoke", "ada")
	if left, err := book.AllSeries(c.Context()); err != nil || len(left) != 1 || left[0].User == "ada" {
		t.Errorf("after ada was revoked, the series are %v (%v)", left, err)
	}

	c.Do("a", "drop", "--table", "scans", "--column", "note")
	c.awaitGone(second)
}

func TestSlicesOutliveARestoreAndDelayNoRemoval(t *testing.T) {
	t.Parallel()
	c := sliced{Cluster: labtest.Start(t, append(labtest.Sites(4, 1), labtest.Sites(5, 2)[4])), t: t}
	c.loadDays("scans", 1, 2, 3)
	var kept, forgotten []ledger.Slice
	backup := filepath.Join(t.TempDir(), "backup")
	t.Run("before", func(t *testing.T) { // the test must leave site e before its nodes stop, or it would become the lead
		c.For(t).Fault("kill: e/1")
		c := joinAs(t, c.For(t), "e/1")
		kept = c.slice(rollup, 1, 2)
		c.Do("b", "backup", backup)
		forgotten = c.slice(rollup, 3)
	})
	for _, node := range c.Nodes("") {
		c.Must(node.Kill())
		c.Must(os.RemoveAll(filepath.Join(node.Data, "ledger")))
	}
	c.Do("c", "restore", backup, "--config", c.Nodes("c")[0].Config())
	for _, node := range c.Nodes("") {
		c.Must(node.Restart())
	}
	c.check(c.Submit("a", rollup), 2)
	c.awaitGone(forgotten)

	c.Do("a", "drain", "d")
	c.MayCrash = true // a removed node stops
	c.Do("a", "remove", "d")
	c.Fault("kill: d")
	c.awaitGone(kept)
	c.check(c.Submit("a", rollup), 0)
}

func TestSlicesAreEvictedFromAFullDisk(t *testing.T) {
	t.Parallel()
	sites := append(labtest.Sites(4, 1), labtest.Sites(5, 2)[4])
	cluster := labtest.Start(t, labtest.SmallDisks(t, sites, 160))
	cluster.Load("e", "other", "SELECT 1 AS n") // so its log is founded; M7006's reproduction has a kill before that
	cluster.Fault("kill: e/1")
	c := joinAs(t, cluster, "e/1")
	c.loadDays("scans", 1, 2, 3)
	kept := c.slice(rollup, 1)
	c.check(c.Submit("a", rollup), 1)
	c.Must(c.Nodes("d")[0].Fill())
	c.awaitGone(kept)
}
