package driver_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

// wrote adds up the bytes that a job's tasks of one sort wrote at some nodes.
func (c sliced) wrote(job *api.Job, op, nodes string) (size int64) {
	for _, n := range c.Nodes(nodes) {
		log, err := os.ReadFile(n.Log())
		c.Must(err)
		for line := range strings.Lines(string(log)) {
			var task struct {
				Owner, Op string
				Wrote     []int64
			}
			if json.Unmarshal([]byte(line), &task) == nil && task.Op == op && strings.Contains(task.Owner, job.Id) && len(task.Wrote) > 0 {
				size += task.Wrote[0]
			}
		}
	}
	return size
}

func TestAnOutputIsCopiedAsADifferenceFromItsSlices(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(5, 1)
	sites[4] = labtest.Sites(5, 2)[4]
	c := joinVoters(t, labtest.StartWith(t, cluster.Config{Sites: sites, Links: scenario.FullMesh(sites, 8, 10), Env: []string{"BRAID_LOG=debug,json"}}))
	c.loadDays("scans", 1, 2, 3)
	c.slice(rollup, 1, 2, 3)
	for _, at := range sites[:3] {
		c.Load(at.Name, "scans/day=2027-01-03", scans(len(c.Data))+" LIMIT 1000")
	}
	job := c.Submit("a", rollup)
	c.check(job, 3)
	packed, rebuilt, output := c.wrote(job, "pack", ""), c.wrote(job, "unpack", ""), c.wrote(job, "reduce", "")
	if copied := packed + max(output-rebuilt, 0); output == 0 || 100*copied > 8*output {
		t.Errorf("of an output of %d bytes, %d were copied as %d", output, rebuilt, packed)
	}

	// Damaged slices at the site that takes the copy cost only bytes.
	twin := "d/0"
	if c.wrote(job, "unpack", twin) == 0 {
		twin = "e/0"
	}
	if files, err := c.Nodes(twin)[0].Corrupt(); err != nil || files == 0 {
		t.Fatalf("%d files were damaged: %v", files, err)
	}
	c.check(c.Submit("a", rollup+" HAVING n > 1"), 3) // the twin has the first job's parts
}
