package labtest

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
	"braid/internal/lab/tier"
)

// StartWithoutRaceDetector is Start for a test of memory, which that would multiply.
func StartWithoutRaceDetector(t testing.TB, sites []scenario.Site) *Cluster {
	t.Helper()
	tier.Slow(t)
	program, err := Build(".", "./cmd/braid", "-race=false")
	if err != nil {
		t.Fatal(err)
	}
	return StartWith(t, cluster.Config{Sites: sites, Program: program})
}

// KeepsUnder waits until a node's own process has stopped growing, and fails the test if it has ever held more than so many bytes.
func (c *Cluster) KeepsUnder(n *cluster.Node, bytes int) {
	c.t.Helper()
	read := func(field string) int {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		c.Must(err)
		kB, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)[1]))
		c.Must(err)
		return kB << 10
	}
	for before, now := 0, read("RssAnon"); now > before && now <= bytes; before, now = now, read("RssAnon") {
		time.Sleep(100 * time.Millisecond)
	}
	c.t.Logf("the node holds %d MiB", read("RssAnon")>>20)
	if most := read("VmHWM"); most > bytes {
		c.t.Fatalf("the node has held %d MiB", most>>20)
	}
}
