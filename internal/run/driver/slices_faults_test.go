package driver_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/ledger"
)

// submitWhileCIsDark returns once the job has chosen its slices, and waits for c although they have all of c's rows.
func (c sliced) submitWhileCIsDark(at piece.Site, slices int32) (job *api.Job, undo func()) {
	undo = c.Fault("kill: c/0")
	job = c.Submit(at, rollup)
	c.awaitWaitingForC(job, slices)
	return job, undo
}

func (c sliced) awaitWaitingForC(job *api.Job, slices int32) {
	client := c.At("b")
	labtest.Eventually(c.t, func() error {
		status, err := client.Status(c.Context(), job.Id)
		if err == nil && (slicesRead(status) != slices || !strings.Contains(status.Waiting, "site c has been dark")) {
			return fmt.Errorf("it is %s with %d slices: %s", status.Job.State, slicesRead(status), status.Waiting)
		}
		return err
	})
}

func TestAJobGoesOnWithoutTheSlicesThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := startSliced(t)
	c.loadDays("scans", 1, 2, 3, 4) // without the last, a job would wait before its pin for more rows from a dark site
	slices := c.slice(rollup, 1, 2, 3)
	c.run("its driver restarts", func(c sliced) {
		job, undo := c.submitWhileCIsDark("a", 3)
		c.Fault("kill: a/0")()
		undo()
		c.check(job, 3)
	})
	c.run("one is dropped, and the next cannot be made", func(c sliced) {
		job, undo := c.submitWhileCIsDark("a", 3)
		c.Must(ledger.SlicesOf(c.book).Drop(c.Context(), slices[2].Attempt))
		c.await(c.begin(rollup, 3), ledger.Failed)
		undo()
		c.check(job, 2)
	})
	c.run("a home is dark", func(c sliced) {
		defer c.Fault("kill: d/0")()
		c.check(c.Submit("a", rollup), 2)
	})
	for i, home := range []string{"e/0", "d/0"} {
		c.run("the parts are damaged at "+home, func(c sliced) {
			c.Fault("kill: d/0")()                               // or it may remember the last job's map of its parts, and not read them
			c.Check(c.Submit("d", "SELECT count(*) FROM scans")) // so d is back
			if files, err := c.Nodes(home)[0].CorruptOnly(cluster.IsParquet); err != nil || files == 0 {
				c.t.Fatalf("damaged %d files: %v", files, err)
			}
			c.check(c.Submit("a", rollup), []int32{2, 0}[i])
		})
	}
}
