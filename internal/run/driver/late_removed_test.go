package driver

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func TestAJobIsWarnedOfAFailedLoadAtASiteThatWasGivenUp(t *testing.T) {
	table := tabledb.Table{Name: "t", FailedLoads: []tabledb.FailedLoad{{Site: "d", Partitions: []string{"day=2027-01-04"}}}}
	for read, warns := range map[string]bool{"day=2027-01-04": true, "day=2027-01-05": false} {
		var v MissingInput
		v.noteFailedLoads(table, table.OpenFailedLoads(), []string{read}, func(piece.Site) mesh.Standing { return mesh.Removed })
		if len(v.delays) > 0 || strings.Contains(fmt.Sprint(v.Warnings), "`braid forgo t day=2027-01-04`") != warns {
			t.Errorf("a job on %s waits for %v, and is warned of %v", read, v.delays, v.Warnings)
		}
	}
}
