package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

// Each run of the function gives a row another key. So an output that was made of two would count some rows twice, and lack others.
func testAFunctionThatVariesNeverMixesTwoRuns(c pythonCluster) {
	const rows = 60_000
	c.Load("a", "wide", fmt.Sprintf("SELECT range AS id FROM range(0, %d)", rows/2))
	c.Load("b", "wide", fmt.Sprintf("SELECT range AS id FROM range(%d, %d)", rows/2, rows))
	c.define("draw(x BIGINT) RETURNS STRUCT(k VARCHAR, ns BIGINT)", "", "import os, time\ndef f(x): return [{'k': os.urandom(48).hex(), 'ns': time.time_ns()} for _ in x]")
	reduced, unreduced := c.Hold(crash.TaskEnded("reduce"), "a"), c.Hold(crash.TaskBegun("reduce"), "b")
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Name: "drawn", Placement: "hash,no-short-way",
		Sql: "SELECT d.k, max(id) AS id, max(d.ns) AS ns FROM (SELECT id, draw(id) AS d FROM wide) GROUP BY d.k"})
	c.Must(err)
	reduced.Await() // a part of the first run exists
	b := unreduced.Await()
	c.Must(b.Kill())
	c.Must(b.LoseScratch())
	killed := time.Now().UnixNano()
	reduced.Release()
	c.Must(b.Restart())
	c.Do("a", "wait", job.Id)
	c.gives(fmt.Sprintf("SELECT count(*), count(DISTINCT id), min(ns) FILTER (id >= %d) > %d FROM drawn", rows/2, killed), fmt.Sprintf("%d,%[1]d,true", rows))
}

// chunksAt counts the files that a site holds for a build.
func (c pythonCluster) chunksAt(site piece.Site, build string) int {
	var all []string
	for _, n := range c.Nodes(string(site)) {
		files, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", build, "*"))
		all = append(all, files...)
	}
	return len(all)
}

func (c pythonCluster) awaitChunks(site piece.Site, build string, want int) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		if got := c.chunksAt(site, build); got != want {
			return fmt.Errorf("site %s has %d chunks of %s, want %d", site, got, build, want)
		}
		return nil
	})
}

// addRate makes the environment rates with a file, and gives its build.
func (c pythonCluster) addRate(rate string, more ...string) string {
	c.t.Helper()
	printed := c.Do("a", append([]string{"environment", "add", "rates", "--json", "--file", c.file("rate", rate)}, more...)...)
	_, build, _ := strings.Cut(printed, `"build":"`)
	build, _, _ = strings.Cut(build, `"`)
	return build
}

func TestAnEnvironmentLastsForAsLongAsItIsNeeded(t *testing.T) {
	t.Parallel()
	c := startPython(t, labtest.Sites(3, 1))
	c.Load("c", "t", "SELECT 1 AS x")
	const priced = "SELECT price(x) FROM t"

	// Site c is down while the environment is added, and its origin is down when c needs it.
	restartC := c.Fault("kill: c")
	first := c.addRate("3")
	chunks := c.chunksAt("a", first)
	if chunks == 0 || c.chunksAt("b", first) != chunks {
		t.Fatalf("a has %d chunks of %s, and b has %d", chunks, first, c.chunksAt("b", first))
	}
	c.define("price(x INT) RETURNS INT DETERMINISTIC", ", environment = 'rates'", "def f(x): return [int(open('rate').read())] * len(x)")
	restartA := c.Fault("kill: a")
	restartC()
	c.gives(priced, "3")
	restartA()
	c.refuses("used by price", "environment", "remove", "rates")

	// A job that is open keeps the build that it was submitted with, and so does a backup.
	backup := filepath.Join(t.TempDir(), "backup")
	c.Do("b", "backup", backup)
	mapping := c.Hold(crash.TaskBegun("map"), "c")
	job := c.Submit("b", priced)
	second := c.addRate("5", "--replace")
	mapping.Release()
	c.CheckAs(job, `SELECT 3 AS "price(x)"`)
	c.gives(priced, "5")
	c.awaitUnpacked("c", 1) // so the first build has ended
	for _, node := range c.Nodes("") {
		c.Must(node.Kill())
		c.Must(os.RemoveAll(filepath.Join(node.Data, "ledger")))
	}
	c.Do("b", "restore", backup, "--config", c.Nodes("b")[0].Config())
	for _, node := range c.Nodes("") {
		c.Must(node.Restart())
	}
	c.gives(priced, "3")
	if first == second {
		t.Errorf("two environments are both the build %s", first)
	}
}

// awaitUnpacked waits until a site's node has so many environments in folders.
func (c pythonCluster) awaitUnpacked(site piece.Site, want int) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		if found, _ := filepath.Glob(filepath.Join(c.Nodes(string(site))[0].Data, "store", "tmp", "*", "packages")); len(found) != want {
			return fmt.Errorf("site %s has unpacked %v", site, found)
		}
		return nil
	})
}

func testAnEnvironmentOutlivesADrainButNotItsName(c pythonCluster) {
	own := client.Environments{Client: c.At("c")}
	small := client.Environment{Name: "small", Python: "3.11", Packages: filepath.Dir(c.file("empty.py", ""))}
	added, err := own.Add(c.Context(), small)
	c.Must(err)
	if again, err := own.Add(c.Context(), small); err != nil || again.Environment.Build != added.Environment.Build {
		c.t.Errorf("adding the same files again gave %v, %v", again, err)
	}
	small.Files = map[string]string{"more": c.file("more", "more")}
	if _, err := own.Add(c.Context(), small); err == nil || !strings.Contains(err.Error(), "--replace") {
		c.t.Errorf("adding other files gave %v", err)
	}
	c.Do("a", "drain", "c")
	c.Fault("kill: c")
	for _, site := range []piece.Site{"a", "b"} {
		c.awaitChunks(site, added.Environment.Build, 1)
	}
	c.Do("a", "environment", "remove", "small")
	for _, site := range []piece.Site{"a", "b"} {
		c.awaitChunks(site, added.Environment.Build, 0)
	}
	c.gives("SELECT sum(twice(k)) FROM t", "59988")
}
