package await_test

import (
	"context"
	"testing"
	"time"

	"braid/internal/kernel"
	"braid/internal/plan"
)

// The planner would give up after 30 s of CPU time. The test does so sooner: without the scan, this takes under a second.
func TestBugM318(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	const sql = "FROM t WHERE EXISTS (FROM range(2000) r(i) WHERE seen::VARCHAR LIKE '%' || i::VARCHAR || '%')"
	query := plan.Query{SQL: sql, Now: now, Tables: []plan.Table{{Name: "t", Columns: columns}}}
	if _, err := plan.Partitions(ctx, pool, query, []plan.PartitionQuestion{{Table: "t", Partitions: days("seen_day=2006-01-02", -995, 4), Asked: true}}); err != nil {
		t.Error(err)
	}
}
