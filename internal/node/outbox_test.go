package node

import (
	"testing"

	"braid/internal/ledger/tabledb"
)

// An earlier release wrote the sample.
func TestAKeptNoticeIsRead(t *testing.T) {
	notices, err := outbox{dir: "testdata/outbox"}.read()
	if err != nil || len(notices) != 1 {
		t.Fatalf("got %+v, %v", notices, err)
	}
	if n := notices[0]; n.Table != "scans" || n.Stage != tabledb.GaveUp || len(n.Found) != 1 || n.Found[0].Partition != "day=1" {
		t.Errorf("got %+v", n)
	}
}
