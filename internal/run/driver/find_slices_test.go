package driver

import (
	"testing"
	"time"

	"braid/internal/ledger/tabledb"
)

func TestTheMoreSlicesCanSpareTheLongerAJobLooksForThem(t *testing.T) {
	for bytes, want := range map[int64]time.Duration{1 << 20: 5 * time.Second, 1000 << 20: 15 * time.Second, 1 << 40: 2 * time.Minute} {
		half := tabledb.Table{Loads: []tabledb.Load{{Partitions: []tabledb.Partition{{Bytes: bytes / 2}}}}}
		if got := findSlicesWithin([]tabledb.Table{half, half}); got != want {
			t.Errorf("a job on %d bytes looks for %v, want %v", bytes, got, want)
		}
	}
}
