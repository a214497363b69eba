package ledger_test

import (
	"fmt"
	"testing"
	"time"
)

func TestNightsWithoutRowsDoNotMoveTheHorizon(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=2024-01-01"}, file{"y", "day=2024-01-02"})
	ok(0, f.Retain(f.ctx, "t", 2, false))
	for day := 3; day <= 9; day++ {
		begun := ok(f.begin("t", "a", file{fmt.Sprint("header", day), fmt.Sprint("day=2024-01-0", day)}))
		ok(f.CommitLoad(f.ctx, begun, numbers, nil))
		ok(f.Expire(f.ctx, time.Now()))
		f.same(f.rows("t"), 2)
	}

	// The mended export's days are not passed over, and they do move it.
	f.load("t", "a", file{"mended", "day=2024-01-03"})
	f.same([]any{ok(f.Expire(f.ctx, time.Now()))["t"].Rows, f.rows("t")}, []any{1, 2})
}
