package lab

import (
	"path/filepath"
	"testing"
	"time"

	"braid/api"
	"braid/internal/lab/labtest"
)

func TestAnOutputIsFetchedThoughTheLedgerHasLostItsMajority(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(2, 1)
	sites[0].Nodes = 3
	c := labtest.Start(t, sites)
	c.Load("a", "t", "SELECT range AS n FROM range(100)")
	job := c.Wait(c.Submit("a", "SELECT sum(n) FROM t"))
	if job.State != api.State_FINISHED {
		t.Fatalf("the job is %v", job)
	}
	c.Check(job)
	c.Fault("kill: a")
	dir := filepath.Join(t.TempDir(), "out")
	c.Must(fetchOutput(c.Context(), c.At("b"), job.Id, dir, 2*time.Second))
	if parts, _ := filepath.Glob(filepath.Join(dir, "*.parquet")); len(parts) != 1 {
		t.Errorf("it saved %v", parts)
	}
}
