package tabledb

import (
	"fmt"
	"testing"
)

func TestADropStaysADropHoweverManyRemovalsFollow(t *testing.T) {
	h := Head{Version: 1}.WithDroppedRows([]string{"day=2020-01-01"})
	for h.Version = 2; h.Version < 30; h.Version++ {
		h = h.withRemoval([]string{fmt.Sprint("part=", h.Version)})
		table := Table{removals: h.Removals}
		if dropped, all := table.RemovedSince(1).Dropped().Partitions(); !all && (len(dropped) == 0 || dropped[0] != "day=2020-01-01") {
			t.Fatalf("after version %d, the drops are of %v", h.Version, dropped)
		}
		if later := table.RemovedSince(h.Version); len(later) != 1 || len(later.Dropped()) > 0 {
			t.Fatalf("a job that pinned version %d is told of %v", h.Version, later)
		}
	}
}
