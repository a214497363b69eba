package kernel

import (
	"testing"

	"braid/internal/kernel/duck"
)

// DuckDB 2.0.0 failed so on an INT96 that was out of range.
func TestAFileOnWhichDuckDBFailsAnAssertionIsNamedAndRefused(t *testing.T) {
	failure := duck.Error("INTERNAL Error: Information loss on integer cast\nThis error signals an assertion failure within DuckDB.\n\nStack Trace:\n\n0x1")
	err := blame([]string{"odd.parquet"}, failure, nil)
	const want = "odd.parquet: INTERNAL Error: Information loss on integer cast; correct the file or leave it out, and load again"
	if ClassOf(err) != Input || err.Error() != want {
		t.Errorf("got %q (%v), want %q", err, ClassOf(err), want)
	}
}
