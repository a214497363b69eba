package ledger_test

import (
	"strings"
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/kv"
)

// A user's budget of memory goes by the meter, and the ledger stores this SQL in a few hundred bytes.
func TestTheMeterCountsARecordAsItIsOnceDecompressed(t *testing.T) {
	f, sql := setUp(t), "SELECT '"+strings.Repeat("x", 200_000)+"'"
	ok(f.Submit(f.ctx, ledger.Spec{RequestID: "1", SQL: sql}, "a", nil, true))
	metered := 0
	jobs := ok(f.FindJobs(kv.WithMeter(f.ctx, func(bytes int) { metered += bytes }), ledger.JobSearch{}))
	f.same(len(jobs), 1)
	if metered < len(sql) || metered > 2*len(sql) {
		t.Fatalf("reading a job with %d bytes of SQL counts as %d bytes", len(sql), metered)
	}
}
