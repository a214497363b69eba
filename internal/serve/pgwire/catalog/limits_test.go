package catalog

import (
	"errors"
	"testing"
	"time"

	"braid/internal/kernel"
)

// Filling the memory takes a second or two of CPU time, so either limit may stop a query that a client sends.
// Each is tested here with the other out of reach.
func TestEachLimitStopsAQueryAndTheNextIsAnswered(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Slots: 4, Memory: 2 << 30, CallCPU: time.Hour, Dir: t.TempDir()})
	defer pool.Close()
	wantBreakdown := func(err error, how string) {
		t.Helper()
		if breakdown, ok := errors.AsType[*kernel.Breakdown](err); !ok || breakdown.How != how {
			t.Errorf("got %v, want the breakdown %q", err, how)
		}
		if got := ask(t, pool, nil, "SELECT '"+how+"' FROM pg_type LIMIT 1"); got != how {
			t.Errorf("the next query gave %q", got)
		}
	}
	_, err := try(t.Context(), pool, run, Query{SQL: "SELECT repeat(version(), 100000000)", Settings: map[string]string{"server_version": "16.0"}, Now: time.Now()}, time.Hour)
	wantBreakdown(err, "ran out of memory")
	_, err = Run(t.Context(), pool, Query{SQL: "SELECT version(), bit_xor(hash(range)) FROM range(1000000000000000)", Now: time.Now()})
	wantBreakdown(err, "used more than 2s of CPU time")
}
