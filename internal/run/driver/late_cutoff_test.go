package driver_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

const perParcel = "SELECT parcel, count(*) AS n, sum(kg) AS kg FROM %s GROUP BY parcel"

// tomorrow is after the last midnight, however long a test takes. A job would wait for any earlier watermark.
var tomorrow = time.Now().UTC().AddDate(0, 0, 1).Format(time.DateOnly)

func timedScans(seed int) string {
	return fmt.Sprintf("SELECT *, TIMESTAMP '%s' + to_minutes(parcel %% 1440) AS ts FROM (%s)", tomorrow, scans(seed))
}

// checkCutOff states the watermarks, and demands of a job without a filter just the rows that pass one. It gives the job and its status.
func checkCutOff(t *testing.T, c *labtest.Cluster, column, through, filter string) (*api.Job, *api.JobStatus) {
	c.Do("a", "declare", "scans", "--watermark", column)
	for _, at := range []piece.Site{"a", "b", "c"} {
		c.Do(at, "load", "scans", "--through", through)
	}
	job, dir := c.Wait(c.Submit("a", fmt.Sprintf(perParcel, "scans"))), filepath.Join(t.TempDir(), "output")
	out, err := c.At("a").FindOutput(c.Context(), &api.OutputRequest{Job: job.Id})
	c.Must(err)
	c.Must(c.At("a").Save(c.Context(), out, dir))
	c.Must(oracle.Check(c.Data, fmt.Sprintf(perParcel, "scans WHERE "+filter), dir, oracle.AnyOrder))
	if !strings.Contains(fmt.Sprint(job.Warnings), "table scans is complete before "+column) {
		t.Errorf("its warnings are %q", job.Warnings)
	}
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	return job, status
}

func TestACopyIsReadOnlyUpToTheLowestWatermark(t *testing.T) {
	t.Parallel()
	c := copied{labtest.Start(t, labtest.Sites(3, 1)), t}
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.loadDay("scans", 1, timedScans)
	c.awaitCopy("scans", "parcel")
	if job, _ := checkCutOff(t, c.Cluster, "ts", tomorrow+"T13:30", "ts < '"+tomorrow+" 13:30'"); len(c.copiesOf(job)) == 0 {
		t.Errorf("it read no copy:\n%s", c.Do("b", "explain", job.Id))
	}
}

func TestNoSliceBringsRowsFromBeyondTheLowestWatermark(t *testing.T) {
	t.Parallel()
	c := startSliced(t)
	for day := 1; day <= 3; day++ {
		copied{c.Cluster, t}.loadDay("scans", day, timedScans)
	}
	c.slice(fmt.Sprintf(perParcel, "scans"), 1, 2, 3)
	c.Load("a", "scans/day="+tomorrow, timedScans(len(c.Data)))
	if _, status := checkCutOff(t, c.Cluster, "day", tomorrow+"T12:00", "day < '"+tomorrow+"'"); slicesRead(status) != 3 {
		t.Errorf("it read %d slices, and three days are whole", slicesRead(status))
	}
	checkCutOff(t, c.Cluster, "ts", tomorrow+"T12:00", "ts < '"+tomorrow+" 12:00'")
}
